"""The only thread that talks to the inverter: it polls, probes, drives and hands back."""

import contextlib
import math
import threading
import time
from functools import partial

from fairvolt.agent.back_off import BackOff
from fairvolt.agent.commander import Commander
from fairvolt.agent.controls import Controls, NotKept
from fairvolt.agent.fitness import BARRED_FROM_GRID
from fairvolt.agent.grid_tie import OffGrid
from fairvolt.agent.handing_back import hand_back, put_controls_back
from fairvolt.agent.last_stairs import climb
from fairvolt.agent.pace import Closed
from fairvolt.agent.probe import Unfit
from fairvolt.agent.probing import Cancelled, Probing
from fairvolt.agent.problems import cause, noted
from fairvolt.agent.registers import InverterError, Refused, Values
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.silence import Hushed
from fairvolt.agent.standby import StillHeld
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit
from fairvolt.logs import log
from fairvolt.units import TICK_S

_TAKEOVER_S = 1.0
_LEAST_TURN_S = 0.15  # that its settings get between two polls, even if those leave no time
_FAILURES_BEFORE_DISCOVERY = 3
_BARRED_S = 5.0  # beyond a lapse: in so long without a lease, waiting changes are answered as not in force
_REPEAT_S = 10.0  # by then an operator who still waits for an answer has asked again
_LONGEST_RETRY_S = 600.0  # of settings that it does not take back, since each try may wear its flash
_NOT_BACK = "it has not taken all of its timers and modes back"
_NO_CURVE_SHOWN = "it no longer shows its volt-var curve"


class Driver(Commander):
    """Other threads read its attributes, and set `order`, `allowed`, `controller_waits` and those `wanted`."""

    def __init__(self, settings: AgentSettings, state: ReplicatedState, waiting: bool = False) -> None:
        super().__init__(settings, state, waiting)
        self.probe_wanted = False
        self.only_settings_remain = False  # it refuses to be handed back, but shows no agent's command
        self.problem, self.failures = "", 0
        self.poll_needs_s = self._poll_took_s = 0.0  # the quicker of its last two polls, since one may be held up
        self._alone, self._asking = True, threading.Lock()
        self._rescan, self._putting_back = BackOff(), BackOff()
        self._is_handed_back = False  # and that is not stored yet
        self._owed_caps: Values = {}  # but for these
        self._still_held: tuple[str, float, float] | None = None  # why, since when, and when to try again
        self._turn_ends_s = -math.inf
        self._thread = threading.Thread(target=self._run, name="inverter", daemon=True)
        self._thread.start()

    @property
    def alive(self) -> bool:
        return self._thread.is_alive()

    def ask_for_probe(self, alone: bool = True) -> None:
        with self._asking:
            self.refusal, self.release_wanted, self.probe_wanted, self._alone = "", False, True, alone

    def close(self) -> None:
        self._pace.closed.set()
        self._thread.join(self._settings.inverter.revert_s)

    def _run(self) -> None:
        failures_in_a_row = 0
        # Only its record tells whether a first read would keep an earlier start's command alive.
        while not (self._state.may_write or self._pace.closed.wait(TICK_S / 5)):
            self._stray.attend()
        self._unit = None  # its record tells which controls were probed
        self._must_lapse = self._state.now.to_restore is not None
        while not self._pace.closed.wait(self._silence_left_s(has_failed=failures_in_a_row > 0)):
            if self._reads_renew and not self._state.may_write:  # its polls would keep a command alive
                self._end_if_late()
                self._stray.attend()
                self._pace.closed.wait(TICK_S / 5)
                continue
            began_s, renewed_s = time.monotonic(), self.registers.asked_s if self._reads_renew else -math.inf
            try:
                self.problem = noted(self._cycle(), self.problem)
                failures_in_a_row, took_s = 0, time.monotonic() - began_s
                self.poll_needs_s, self._poll_took_s = min(took_s, self._poll_took_s), took_s
            except Closed:
                break
            except Hushed as lateness:
                self._must_lapse, self.problem = True, noted(str(lateness), self.problem)
                self._end_if_late()
            except (InverterError, OSError) as error:
                self.failures, failures_in_a_row = self.failures + 1, failures_in_a_row + 1
                self.problem = noted(cause(error), self.problem)
                if failures_in_a_row >= _FAILURES_BEFORE_DISCOVERY:
                    self._unit = None  # it may come back with other firmware
                    self._lose_lease()
                    if self._barred == self.problem and began_s - self.answer_wanted_s < _REPEAT_S:
                        self._barred_until_s = time.monotonic() + self._pace.lapse_s + _BARRED_S
            quiet_s = began_s - max(self._commanded_s, renewed_s)
            # Until it has once had the lease, an earlier start may still be writing.
            self.commands_lapsed |= bool(self.lease) and quiet_s >= self._pace.lapse_s
            self._await_beat()
        self.registers.close()

    def _cycle(self) -> str:
        """Returns what is wrong, if anything."""
        state, self._must_lapse = self._state, self._must_lapse or self.writing
        self._is_handed_back &= self._hands_back
        self.only_settings_remain &= self._hands_back
        with self._asking:
            self.probe_wanted &= not self.release_wanted
        if self.probe_wanted and self.allowed and state.may_write and state.now.to_restore is None:
            self._engage()
        is_held = state.now.to_restore is not None or state.now.owed
        if self._unit and is_held and not self.registers.has_moved and self._unit.inverter.has_changed():
            self._unit = None
        if self._unit and not self.standby.misses_curve(self._unit):
            self._rescan.reset()
        elif self._unit and self._rescan.is_due:
            self._unit = None
            self._rescan.put_off()
        unit, problem = self._present_unit(), ""
        try:
            problem = self._identify(unit)
            if self.release_wanted and self._lets_rise and not problem:
                problem = self._command(unit)
            elif self._hands_back and not problem:
                self._hand_back(unit)
            elif self._is_engaged and not self.release_wanted:
                problem = self._drive(unit) or self.standby.problem
            else:
                self.standby.forget()
                self._lose_lease()
                self._look(unit.controls)
                self._read_nameplate(unit)
                if unit.inverter.unshown:
                    unit.inverter.find_readings()
        finally:
            self._read(unit.inverter)
        return problem or (BARRED_FROM_GRID if unit.inverter.barred_from_grid else "")

    def _drive(self, unit: Unit) -> str:
        """The command comes first, and is renewed for as long as the inverter's settings take."""
        try:
            problem = self._command(unit)
        except (NotKept, Refused):
            self._keep_settings(unit)
            raise
        settings_problem = self._keep_settings(unit)
        return problem or settings_problem

    def _keep_settings(self, unit: Unit) -> str:
        if not (allowed := self.allowed):
            return ""
        try:
            with self.registers.giving_way_to(partial(self._poll_if_due, unit)):
                is_ramping, stated = self.writing and self._values.scale > allowed.scale, unit.inverter.stated
                self.standby.keep(unit, self.lease, self._is_off_grid, is_ramping)
            # A limit counts from `WMax`, so a new cap has just moved it too.
            if self.writing and self._values.has_limit and unit.inverter.stated != stated:
                self._poll_now(unit)
        except InverterError as error:
            if isinstance(error, Hushed) or not (self.writing and unit.ratings.is_derated(allowed.scale)):
                raise
            return cause(error)  # failures in a row would cost the lease, and so the derate
        if self.standby.owes_controls and not allowed.enrolled:
            return self._put_controls_back(unit.controls)
        self.standby.refuses_controls = False
        self._putting_back.reset()
        return _NO_CURVE_SHOWN * self.standby.misses_curve(unit)

    def _put_controls_back(self, controls: Controls) -> str:
        if self._state.may_write and self._putting_back.is_due and not self.writing:
            try:
                self.standby.refuses_controls = bool(put_controls_back(controls, self._state))
            except Refused as refusal:
                self.standby.refuses_controls = refusal.for_good
                return cause(refusal)
            if self.standby.refuses_controls:
                self._putting_back.put_off()
        return _NOT_BACK * self.standby.refuses_controls

    def _poll_if_due(self, unit: Unit, before_write: bool) -> None:
        """A write may take long to be answered, so a poll that is half due goes before it."""
        if time.monotonic() < max(self._polled_s + self._settings.poll_s / (1 + before_write), self._turn_ends_s):
            return
        self._poll_now(unit)

    def _poll_now(self, unit: Unit) -> None:
        with contextlib.suppress(NotKept, Refused, OffGrid):  # those are not the setting's, and show at the next poll
            self._command(unit)
            self._read(unit.inverter)
        self._turn_ends_s = time.monotonic() + _LEAST_TURN_S

    def _engage(self) -> None:
        """It probes once for each time that it is asked, whatever goes wrong: a probe writes to flash."""
        try:
            Probing(self._settings, self._state, self._pace, self, self._discover(), self._read).engage(self._alone)
        except (Unfit, InverterError, OSError) as reason:
            self.refusal = cause(reason)
            log("refused_to_engage", level="warning", reason=self.refusal)
            if self._unit and self._state.now.to_restore is not None and not self._unit.inverter.has_changed():
                self._hand_back(self._unit)
        except Cancelled:
            pass
        finally:
            self._note_command()
            self._values.level.kw = None
            self.probe_wanted = False

    def _hand_back(self, unit: Unit) -> None:
        controls = unit.controls
        self._lose_lease()
        self._silence.forget()
        self.standby.forget()
        now_s = time.monotonic()
        why_held, held_s, retry_s = self._still_held or ("", now_s, now_s)
        if now_s < retry_s:
            raise StillHeld(why_held)
        if not self._is_handed_back:  # a box that cannot store that may have been replaced, by one that drives again
            self._must_lapse = True  # if it fails
            try:
                by_stairs = partial(climb, self._settings, self._state, self._pace, self._read)
                self._owed_caps = hand_back(unit, self._state.now, self._pace, by_stairs)
            except Refused as refusal:
                self.only_settings_remain = refusal.for_good and not controls.perhaps_agents(controls.read())
                raise
            except StillHeld as held:
                self._still_held = str(held), held_s, time.monotonic() + min(now_s - held_s, _LONGEST_RETRY_S)
                self.only_settings_remain = not controls.perhaps_agents(controls.read())
                raise
            self._must_lapse, self._is_handed_back, self._still_held = False, True, None
        self.custody.release(self._owed_caps)
        self._is_handed_back = False
        log("released")

    def _await_beat(self) -> None:
        # A takeover ramps from the actual output, so it needs a reading of that moment.
        taking_over = self.has_lease and not self.writing and time.monotonic() - self._leased_s < _TAKEOVER_S
        self._pace.await_beat(TICK_S if taking_over else None)

    def _silence_left_s(self, has_failed: bool) -> float:
        if self._hands_back and not has_failed:  # that ends a command sooner
            return 0
        if not (self._reads_renew and (self._must_lapse or (self.writing and not self._wanted()))):
            return 0
        return max(self.registers.asked_s + self._pace.lapse_s - time.monotonic(), 0)
