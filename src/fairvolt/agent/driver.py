"""The only thread that talks to the inverter: it polls, probes, drives and hands back.

The revert timers serve as a lease. The driver begins to write only after it has seen every control lapse, and goes on
only while it reads back its own last write. So a twin, a thawed process or an installer's limit is never overwritten.
Where any message restarts the timers, it falls silent whenever a command must lapse, and looks only while it may write:
a new start's look would prolong an earlier one's command, so it ends that command.
"""

import contextlib
import math
import random
import threading
import time
from collections import deque
from functools import partial
from typing import NamedTuple

from fairvolt.agent.back_off import BackOff
from fairvolt.agent.control_state import Memory
from fairvolt.agent.controls import READS_RENEW, Controls, NotKept, needs_edge
from fairvolt.agent.custody import Custody
from fairvolt.agent.export_level import barred_scales
from fairvolt.agent.fitness import BARRED_FROM_GRID, NO_TIE, objections
from fairvolt.agent.grid_tie import OffGrid
from fairvolt.agent.handing_back import hand_back, put_controls_back, take_controls_again
from fairvolt.agent.identity import Identity, Match
from fairvolt.agent.inverter import Inverter, Reading
from fairvolt.agent.last_stairs import climb
from fairvolt.agent.lost_settings import LostSettings, are_lost
from fairvolt.agent.obedience import Obedience
from fairvolt.agent.pace import Closed, Pace
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL
from fairvolt.agent.probe import Unfit
from fairvolt.agent.probing import Cancelled, Probing, nominal_habit
from fairvolt.agent.problems import cause, noted
from fairvolt.agent.ratings import Rating, Ratings
from fairvolt.agent.registers import InverterError, Refused, Registers, Values
from fairvolt.agent.set_points import NO_LIMIT, NO_SPILL, Allowed, Capping, ControlValues, SetPoint
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.silence import Hushed, Silence
from fairvolt.agent.standby import Standby, StillHeld
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.stray_command import StrayCommand
from fairvolt.agent.unit import Unit, discover
from fairvolt.agent.var_sign import OTHER_METER_SIGN, MeterSign, var_sign
from fairvolt.control.registry.records import BarredScales
from fairvolt.logs import log
from fairvolt.units import TICK_S

RECHECK_S = 3600.0  # how often an idle command is left to lapse, where a poller may have come since the probe

_STALL_S = 0.5  # after that the control loop has stalled, and the timers are left to fire
_TAKEOVER_S = 1.0
_LEAST_TURN_S = 0.15  # that its settings get between two polls, even if those leave no time
_IDLE_KW = 0.05
_CLEAR_OF_LIMIT = 0.8  # of a limit: below it, an output is not held by it
_PAST_WHOLE = 1.002  # of the rating that binds nothing, whatever the rounding
_FAILURES_BEFORE_DISCOVERY = 3
_BARRED_S = 5.0  # beyond a lapse: in so long without a lease, waiting changes are answered as not in force
_REPEAT_S = 10.0  # by then an operator who still waits for an answer has asked again
_LONGEST_RETRY_S = 600.0  # of settings that it does not take back, since each try may wear its flash
_NO_RATE = "its `WChaMax` is 0, from which a command of its power counts, so it gives vars only"
_MAY_BE_POLLED = (
    "it gives vars only, since any poller would keep a dead box's command alive past its battery's floor; "
    "if nothing else can ever poll it, set `inverter.only_client`"
)
_HELD_LOW = (
    "its `WMax` holds a lower limit than the one in force: "
    "a higher one needs its witnesses, a spare write and, if it has an end, `inverter.no_export_limit`"
)
_NOT_BACK = "it has not taken all of its timers and modes back"
_NO_CURVE_SHOWN = "it no longer shows its volt-var curve"
_NOT_WRITTEN = 0, 0, 0.0
_TIMED_READS = 10  # the quickest of so many shows how long this inverter needs


class Order(NamedTuple):
    lease: int
    at_s: float
    set_point: SetPoint


class Driver:
    """Other threads read its attributes, and set `order`, `allowed`, `controller_waits` and those `wanted`."""

    def __init__(self, settings: AgentSettings, state: ReplicatedState, waiting: bool = False) -> None:
        self.reading: Reading | None = None
        self.nameplate: Rating | None = None
        self.barred_scales = BarredScales()  # for which it could write no safe limit just now
        self.withheld_kw = 0.0  # of a roof's sun, by its rating, at most
        self.spilled_kw = 0.0  # of that sun, for the voltage. Its controller may wish for more than is written
        self.order: Order | None = None
        self._first_written, self._held_until_s = _NOT_WRITTEN, -math.inf
        self.allowed: Allowed | None = Allowed(1, True)  # None while its record is unknown
        self.limit_wanted = 1.0  # the share of its kw that an export limit leaves a roof
        self.lease = 0  # counts up each time that it finds the inverter free
        self.has_lease = self.writing = self.probe_wanted = self.release_wanted = False
        self.let_go_scale: float | None = None  # at which an order has had it leave the inverter to its own settings
        self.commands_lapsed = False  # no agent's command can be in force, whether or not the inverter answers
        self.only_settings_remain = False  # it refuses to be handed back, but shows no agent's command
        self.problem = self.refusal = self.why_no_spill = ""
        self.custody = Custody(state, settings.inverter.revert_s)
        self.standby = Standby(state, settings)
        self.answer_wanted_s = -math.inf  # when an operator last asked for a change
        self.sees_twin = False  # another start commands the inverter, which this one has had or only watches
        self.failures = 0
        self.read_s = 0.0  # when `reading` came, or would have if nothing had held it up
        self.poll_needs_s = self._poll_took_s = 0.0  # the quicker of its last two polls, since one may be held up
        self._read_takes_s: deque[float] = deque(maxlen=_TIMED_READS)
        self.controller_waits = waiting  # then there is no use in taking over yet
        access = settings.inverter
        first_timeout_s = (access.revert_s - settings.poll_s) / 3
        self.registers = Registers(access.address, access.unit, first_timeout_s, lambda: state.may_write)
        self._settings, self._state = settings, state
        self._values, self._obedience = ControlValues(settings), Obedience(settings)
        self._meter_sign, self._lost_settings = MeterSign(settings), LostSettings()
        self._unit: Unit | None = None
        self._memory = Memory(
            lambda: state.now.as_found, {}, lambda: state.now.revert_s, lambda: state.now.lasting_with_rises, {}
        )
        self._described: object = None
        self._identity: Identity | None = None
        self._shown_timer_s = 0  # where the record does not tell the probe's
        self._written: Values = {}
        self._limit_kw = UNUSED  # of that command
        self._alone, self._is_off_grid = True, False
        self._is_derated = False  # by the last record that it knew, since each new lease puts that in doubt
        self._rescan, self._putting_back = BackOff(), BackOff()
        self._believed = False  # its voltage has borne out `nominal_v`
        self._unconfirmed = False  # a write was cut short, so the registers may hold the old values or the new
        self._must_lapse = False  # an agent's command may be in force, and is not renewed
        self._is_handed_back = False  # and that is not stored yet
        self._owed_caps: Values = {}  # but for these
        self._still_held: tuple[str, float, float] | None = None  # why, since when, and when to try again
        self._has_evicted = False  # so no lapse has shown that it is the only client
        self._is_rechecking = False  # an idle command is left to lapse, to show that
        self._disobeyed = self._barred = ""  # the latter is why it refused the last command, if it did so for good
        self._written_s = self._rest_until_s = self._barred_until_s = self._leased_s = -float("inf")
        self._turn_ends_s = -math.inf
        self._commanded_s = self._landed_s = self._polled_s = time.monotonic()
        self._pace, self._asking = Pace(settings, self._probed_timer_s), threading.Lock()
        self._silence = Silence(settings, self.registers, lambda: self._reads_renew and not self._hands_back)
        self.registers.check = self._silence.check
        self._stray = StrayCommand(settings, self.registers, self._pace, self._present_unit)
        self._thread = threading.Thread(target=self._run, name="inverter", daemon=True)
        self._thread.start()

    @property
    def alive(self) -> bool:
        return self._thread.is_alive()

    @property
    def first_written(self) -> tuple[int, int, float]:
        """The lease and version of its last command, and since when such a one has been in force without a lapse."""
        return self._first_written if time.monotonic() < self._held_until_s else _NOT_WRITTEN

    def keeps_to(self, share: float) -> bool:
        """Whether a roof that it drives gives no more than an export limit of that share."""
        return not self.why_no_spill or not 0 < share < 1 or self.standby.power_cap.holds(share)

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

    def _end_if_late(self) -> None:
        if self._unit and self.writing and self._silence.was_broken:
            self._end_own_command(self._unit.controls)

    def _end_own_command(self, controls: Controls) -> None:
        """A silence would now end it too late."""
        self._silence.forget()
        self._lose_lease()
        self._must_lapse = not controls.end_unseen()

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

    def _present_unit(self) -> Unit:
        return self._unit if self._unit and not self.registers.has_moved else self._discover()

    def _discover(self) -> Unit:
        self._unit = None  # a scan that fails leaves it none of its models
        inverter, controls, *_ = self._unit = discover(self._settings, self.registers, self._memory)
        self._unit.caps.recount_limit = partial(self._recount_limit, controls)
        self.nameplate = self._unit.ratings.nameplate
        may_spill = inverter.identity.is_vouched_by(self._settings.inverter.no_export_limit)
        self.why_no_spill = NO_SPILL * (LIMIT_CONTROL in controls.points and not may_spill)
        self._forget_earlier_unit(inverter.identity)
        if self._state.now.to_restore and not self._state.now.revert_s:
            self._shown_timer_s = controls.longest_timer_s(controls.read())
        if (described := (str(inverter.identity), controls.lacking)) != self._described:
            log("inverter", identity=str(inverter.identity), lacks=controls.lacking)
        self._described = described
        return self._unit

    def _forget_earlier_unit(self, identity: Identity) -> None:
        """Its job, its sun, its trims and what its export limit allowed say nothing of a replacement."""
        match = identity.match(str(self._identity or identity))
        if match == Match.OTHER:
            self._values = ControlValues(self._settings)
        if match != Match.PARTIAL:
            self._identity = identity

    def _probed_timer_s(self) -> int:
        state = self._state.now
        return 0 if state.to_restore is None else state.revert_s or self._shown_timer_s

    def _read_nameplate(self, unit: Unit) -> None:
        state = self._state.now
        unit.inverter.read_nameplate(state.habits if self._is_engaged else ())
        self.nameplate = unit.ratings.nameplate

    def _identify(self, unit: Unit) -> str:
        """Returns why it may only watch this unit, if so."""
        stranger = self.custody.stranger
        if reason := self.custody.follow(unit, self._hands_back):
            self._note_disengaged(reason)
            if self._state.now.to_restore is None:
                self._memory.forget()
        self._believed &= not reason and self.custody.stranger in ("", stranger)
        return self.custody.doubt

    def _disengage(self, reason: str) -> str:
        self._note_disengaged(reason)
        self._state.save(engaged=False)
        return self.refusal

    def _note_disengaged(self, reason: str) -> None:
        self.refusal = f"{reason}: engage it again"
        log("disengaged", level="warning", reason=self.refusal)

    def _look(self, controls: Controls) -> Values:
        seen = controls.read()
        may_be_earlier = self._state.now.engaged and not self.lease  # the command of a start that this one replaces
        self.sees_twin = not may_be_earlier and controls.has_twin(seen)
        self._must_lapse = controls.has_agents_command(seen)
        if self._must_lapse:
            self._note_command()
            return seen
        self._silence.forget()
        self._stray.forget()
        if self.lease:
            self.commands_lapsed = not controls.perhaps_agents(seen)
        return seen

    def _note_command(self) -> None:
        self._commanded_s, self.commands_lapsed = time.monotonic(), False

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

    def _recount_limit(self, controls: Controls) -> None:
        """Where a limit needs an edge, a value alone would hide from the next command that one is due."""
        is_in_force = self._written and not self._unconfirmed and self._limit_kw != UNUSED
        if is_in_force and self._wanted() and needs_edge(LIMIT_CONTROL) not in self._state.now.habits:
            self._unconfirmed = True
            try:
                self._written |= controls.recount_limit(self._limit_kw)
            finally:
                self._note_command()
            self._unconfirmed = False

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

    def _command(self, unit: Unit) -> str:
        controls, self._polled_s = unit.controls, time.monotonic()
        if missing := controls.lacking or [f"it does not show {name}" for name in unit.inverter.unshown]:
            raise InverterError(missing[0])
        self._read_nameplate(unit)
        seen, now_s = self._look(controls), time.monotonic()
        if self._reads_renew and (prolonged := self._prolonged(controls, seen, now_s)):
            seen = self._evict(controls, seen, prolonged)
        if not controls.perhaps_agents(seen):
            controls.note_left(seen)
        if allowed := self.allowed:
            unit.ratings.reserve_soc, self._is_derated = allowed.reserve_soc, allowed.scale < 1
            self.standby.foresee(unit, allowed, self._is_off_grid, self.reading)
            power_cap = self.standby.power_cap
            self._values.stored_kw, self._values.hold_kw = power_cap.stored_kw, power_cap.hold_kw
            self._values.limit_is_stored = power_cap.holds_limit
            if self.let_go_scale is not None and not allowed.idle:  # as after any lapse, it may have been replaced
                self._lose_lease()
        objected = objections(unit.inverter, controls)
        if objected and controls.points and not self._is_derated:  # only its commands hold a derate
            self._lose_lease()
            if allowed:
                self._values.leave(allowed.scale)
            seen = controls.disable(seen, controls.own(seen))
            self.commands_lapsed |= not (self.controller_waits or controls.perhaps_agents(seen))
            return objected[0]
        if not (enabled := controls.enabled(seen)):
            has_lapsed = self._written or (self.writing and self._is_overdue(now_s))  # though it was never read back
            if has_lapsed or self._leased_s < self._rest_until_s <= now_s:  # after a rest the ramp begins anew
                self._lose_lease()
            if now_s < self._barred_until_s:
                return self._barred
            is_off_grid = self.lease and not self.reading  # each new lease would cost its neighbors a write
            if not (self.has_lease or self.controller_waits or is_off_grid):
                self.lease += 1
                self.has_lease, self._leased_s = True, now_s
                self._lost_settings.predate_lease = bool(controls.setup_changes(seen))
        elif not self._holds(controls, seen, now_s):
            if controls.has_lost_its_timer(seen):
                return self._mend_settings(controls, seen)
            if self._written:
                self._rest()
            self._lose_lease()
            # An earlier start that has lost its command asks its witnesses before it writes again, and is fenced.
            self.commands_lapsed |= not (self.controller_waits or controls.perhaps_agents(seen))
            kept_alive = ", or its polls keep an old command alive" * (READS_RENEW in self._state.now.habits)
            return f"another client, or an earlier start, commands its {enabled[0]}{kept_alive}"
        if not ((wanted := self._wanted()) and (reading := self.reading)):
            return ""
        self._values.limit_share, self._values.may_force_power = self.limit_wanted, not self._why_no_power(unit)
        if lets_rise := self._lets_rise:
            self._values.limit_share, self._values.hold_kw = 1, UNUSED
        # The standby curve comes off only once the neighbors have noted that, and would give vars until then.
        is_free = wanted.idle and not (self._must_hold(unit, wanted.scale) or self.standby.has_outdated_curve)
        is_limited = self._values.ordered_kw(wanted.scale) != UNUSED
        # A later start knows an earlier one's command by its vars, and must end one that its polls keep alive.
        self._values.may_leave_vars = is_free and (is_limited or self._values.has_limit) and not self._reads_renew
        if not (wanted.enrolled or lets_rise):
            self._end_commands(controls, seen)
        elif self._state.now.is_put_back or self._state.now.is_partly_back:
            take_controls_again(controls, seen, self._state)
        elif is_free and self._values.are_neutral and not is_limited:
            self._end_commands(controls, seen)  # vars that are held at 0 would silence the inverter's own curve
            self._values.leave(wanted.scale)
            self.let_go_scale = wanted.scale
        elif now_s >= self._rest_until_s and now_s - reading.at_s < self._settings.inverter.revert_s:
            try:
                return self._write(unit, seen, wanted, reading)
            except Refused as refusal:
                self._barred = cause(refusal) if refusal.for_good else ""
                raise
        return ""

    def _end_commands(self, controls: Controls, seen: Values) -> None:
        controls.disable(seen, controls.perhaps_agents(seen))
        self._stop_writing()
        self._silence.forget()
        self._must_lapse = False

    def _must_hold(self, unit: Unit, scale: float) -> bool:
        """Whether its own settings could pass its rating. No cap binds the vars of a derate."""
        has_no_caps = LIMIT_CONTROL in unit.controls.points and self.standby.capping(scale) is Capping.NONE
        return unit.ratings.binds_job(scale) or (has_no_caps and unit.ratings.is_derated(scale))

    def _prolonged(self, controls: Controls, seen: Values, now_s: float) -> list[str]:
        """The controls with a command that should end, and that this look has kept alive."""
        if self._written_s == -float("inf"):  # an earlier start's has vars, unlike an installer's limit
            return controls.perhaps_agents(seen) if controls.has_agents_command(seen, VAR_CONTROL) else []
        return controls.own(seen) if self._is_overdue(now_s) and not self._is_rechecking else []

    def _is_overdue(self, now_s: float) -> bool:
        return now_s - self._written_s >= self._settings.inverter.revert_s

    def _evict(self, controls: Controls, seen: Values, names: list[str]) -> Values:
        """The new lease that follows makes each start ask its witnesses, so only the latest goes on."""
        self._lose_lease()
        seen = controls.disable(seen, names)
        self._must_lapse, self._has_evicted = False, True
        seen_by_twin_s = self._settings.poll_s + self._pace.lapse_s
        self._rest_until_s = time.monotonic() + seen_by_twin_s
        log("ended_earlier_command")
        return seen

    def _wanted(self) -> SetPoint | None:
        """The controller's latest set-point, if it is fresh, and no more than the record allows."""
        order, allowed, life_s = self.order, self.allowed, self._settings.wake_s + _STALL_S
        if self._lets_rise and self._unit and self._state.may_write:
            return SetPoint(0, 0, _PAST_WHOLE * self._unit.ratings.whole_scale, enrolled=False, idle=True)
        if not (order and allowed and order.lease == self.lease and time.monotonic() - order.at_s < life_s):
            return None
        if not self._state.may_write:
            return None
        wanted = order.set_point._replace(idle=allowed.idle)
        return wanted._replace(scale=min(wanted.scale, allowed.scale), enrolled=wanted.enrolled and allowed.enrolled)

    def _holds(self, controls: Controls, seen: Values, now_s: float) -> bool:
        is_as_written = bool(self._written) and not controls.differing(self._written, seen)
        return not self._is_overdue(now_s) and (self._unconfirmed or is_as_written)

    def _write(self, unit: Unit, seen: Values, wanted: SetPoint, reading: Reading) -> str:
        controls, state = unit.controls, self._state.now
        if not self.writing and self._take_new_timer(controls, seen):
            return ""
        if controls.setup_changes(seen):
            return self._mend_settings(controls, seen)
        is_due = self._has_evicted or time.monotonic() - self._leased_s > RECHECK_S
        if READS_RENEW in state.habits and self.writing and is_due and self._may_lapse(wanted, reading, unit):
            self._has_evicted, self._is_rechecking = False, True
            self._lose_lease()
            return ""
        self._values.forget(but=(enabled := controls.enabled(seen)))
        # A control that it begins to use ramps from the output, which may have moved since the last poll.
        needs_power = wanted.kw or wanted.scale < self._values.scale or self.limit_wanted < 1
        needs_power = needs_power or self._values.hold_kw != UNUSED
        if any(needs_power or name == VAR_CONTROL for name in controls.points.keys() - enabled):
            reading = self._read(unit.inverter)
        # A write that got no answer may have landed only now.
        since_s = 0 if self._unconfirmed else time.monotonic() - self._landed_s
        if doubts_vars := self._meter_sign.has_changed(state):
            wanted = wanted._replace(kvar=0)
        misses_power = BATTERY_CONTROL in controls.points or wanted.kw < -_IDLE_KW  # most roofs never need to spill
        if why_no_power := self._why_no_power(unit):
            wanted = wanted._replace(kw=0)
        on_edge, capping = needs_edge(LIMIT_CONTROL) in state.habits, self.standby.capping(wanted.scale)
        if (level := self._values.level).kw is None:
            level.kw = state.level_kw
        commands = self._values.of(
            wanted, reading, unit.ratings, state.quick_battery, since_s, on_edge, controls.takes_span, capping
        )
        if self.why_no_spill and (capping is Capping.NONE or not level.kw):
            self.standby.level_kw = level.kw
        derated_kw = unit.ratings.within(commands | {LIMIT_CONTROL: UNUSED}, wanted.scale, None)[LIMIT_CONTROL]
        fault = self._obedience.judge(reading, commands, derated_kw)
        if fault and fault.dangerous:
            return self._disengage(fault.text)
        if fault and fault.control == BATTERY_CONTROL and unit.inverter.barred_from_grid and wanted.kw < 0:
            fault = None
        if fault and fault.control != self._disobeyed:
            self._unconfirmed = True
            seen = controls.disable(seen, [fault.control])  # an inverter may take a value when it is enabled anew
        self._meter_sign.follow(reading, commands.get(VAR_CONTROL, 0))
        self._disobeyed = fault.control if fault else ""
        self._stray.note_command()
        self._unconfirmed = self.writing = True
        self.let_go_scale = None
        self._written_s, self.commands_lapsed, self._is_rechecking = time.monotonic(), False, False
        used = [name for name, value in commands.items() if value != UNUSED]
        self._silence.guard([controls.points[name] for name in (*used, *enabled)])
        try:
            sign = var_sign(state, self._settings.inverter)
            signed = {name: value * (sign if name == VAR_CONTROL else 1) for name, value in commands.items()}
            self._written = controls.command(seen, {VAR_CONTROL: UNUSED} | signed, state.habits, self._values.span)
            self._silence.guard([controls.points[name] for name in used])
            if VAR_CONTROL in commands:
                self.standby.hold_off(unit)
        except NotKept:
            self._rest()
            self._lose_lease()
            controls.disable(seen := controls.read(), controls.perhaps_agents(seen))
            raise
        finally:
            self._note_command()
            self._landed_s = self._commanded_s
        self._unconfirmed = self._must_lapse = False
        self._limit_kw = commands.get(LIMIT_CONTROL, UNUSED)
        self._first_written = self.first_written
        self._held_until_s = self._written_s + self._settings.inverter.revert_s
        if self._first_written[:2] != (self.lease, wanted.version) and self._values.are_final:
            self._first_written = self.lease, wanted.version, time.monotonic()
        problem = OTHER_METER_SIGN * doubts_vars or unit.ratings.oversized(wanted.scale) or self._values.problem
        is_held_low = self.standby.power_cap.is_stuck_low
        problem = problem or NO_LIMIT * (not self.keeps_to(self.limit_wanted)) or _HELD_LOW * is_held_low
        return fault.text if fault else problem or why_no_power * misses_power

    def _may_lapse(self, wanted: SetPoint, reading: Reading, unit: Unit) -> bool:
        is_clear = reading.p_kw < _CLEAR_OF_LIMIT * self._values.ordered_kw(wanted.scale)
        return is_clear and _is_idle(wanted, reading, unit.ratings)

    def _why_no_power(self, unit: Unit) -> str:
        if BATTERY_CONTROL not in unit.controls.points:
            return self.why_no_spill
        is_only_client = unit.inverter.identity.is_vouched_by(self._settings.inverter.only_client)
        if READS_RENEW in self._state.now.habits and not is_only_client:
            return _MAY_BE_POLLED
        return NO_TIE * unit.inverter.may_island_unseen or _NO_RATE * unit.controls.has_no_rate

    def _mend_settings(self, controls: Controls, seen: Values) -> str:
        """Its timers or modes are not as the probe set them."""
        lost, found = self._lost_settings, self._state.now.as_found
        _, name = next(iter(controls.setup_changes(seen)))
        if controls.has_earlier_timers(seen) or not are_lost(controls, seen, found):
            return self._disengage(f"its setting {name} was changed")
        if time.monotonic() < lost.due_s:
            self._barred, self._barred_until_s = f"it keeps losing its setting {name}", lost.due_s
        elif lost.predate_lease and not controls.enabled(seen):
            lost.set_again(controls, seen, found)
            return ""
        self._lose_lease()
        controls.disable(seen, controls.own(seen))
        return f"it has lost its setting {name}"

    def _take_new_timer(self, controls: Controls, seen: Values) -> bool:
        """If `revert_s` has changed since the probe. The record has it before any command, for the next start."""
        revert_s = self._settings.inverter.revert_s
        if controls.has_earlier_timers(seen):
            if not controls.retime(seen):
                return False
        elif controls.setup_changes(seen) or self._state.now.revert_s in (0, revert_s):
            return False
        self._state.save(revert_s=revert_s)
        log("new_timer", revert_s=revert_s)
        return True

    def _rest(self) -> None:
        """For a random time, so that twins that began together do not do so again."""
        self._rest_until_s = time.monotonic() + self._settings.inverter.revert_s * random.uniform(1, 3)

    def _lose_lease(self) -> None:
        self.has_lease, self.let_go_scale = False, None
        self._stop_writing()

    def _stop_writing(self) -> None:
        self._written, self.writing, self._unconfirmed = {}, False, False
        self._values.forget()
        self._obedience.forget()
        self._meter_sign.forget()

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

    def _read(self, inverter: Inverter) -> Reading:
        try:
            reading = inverter.read()
        except OffGrid:
            self.reading, self._is_off_grid = None, True
            if self._unit and self.writing:
                self._end_own_command(self._unit.controls)
            raise
        state, self._is_off_grid = self._state.now, False
        if not (self._believed or (self._is_engaged and nominal_habit(self._settings.inverter) in state.habits)):
            inverter.check_nominal(reading)
        took_s, needs_s = time.monotonic() - reading.at_s, min(self._read_takes_s, default=0)
        self._read_takes_s.append(took_s)
        in_force = self._unit.controls.in_force if self._unit else ()
        self._values.level.note_request(self.answer_wanted_s)
        self._believed, self.reading = True, self._values.interpret(reading, in_force)
        inverter.note_job(self._values.job_kw)
        if self._unit:
            self._note_cost_of_derates(self._unit.ratings, self.reading)
        self.read_s = reading.at_s + min(took_s, needs_s)
        return self.reading

    def _note_cost_of_derates(self, ratings: Ratings, reading: Reading) -> None:
        allowed, is_engaged = self.allowed, self._is_engaged
        is_bound = allowed and allowed.enrolled and is_engaged
        self.withheld_kw = self._values.withheld_kw(reading, ratings, allowed.scale) if allowed and is_bound else 0.0
        self.spilled_kw = self._values.spilled_kw if is_bound else 0.0
        needs_proof = is_engaged and self.why_no_spill and not self.standby.can_cap
        self.barred_scales = barred_scales(ratings, self._values.level.proven_kw) if needs_proof else BarredScales()

    def _await_beat(self) -> None:
        # A takeover ramps from the actual output, so it needs a reading of that moment.
        taking_over = self.has_lease and not self.writing and time.monotonic() - self._leased_s < _TAKEOVER_S
        self._pace.await_beat(TICK_S if taking_over else None)

    @property
    def _lets_rise(self) -> bool:
        """At a retirement or a release, a roof's limit opens along the ramp before its commands end."""
        is_leaving = self.release_wanted or (self.allowed is not None and not self.allowed.enrolled)
        takes_steps = needs_edge(LIMIT_CONTROL) not in self._state.now.habits
        return is_leaving and takes_steps and self.writing and self._values.has_limit

    @property
    def _is_engaged(self) -> bool:
        """With the unit that shows."""
        return self._state.now.engaged and not self.custody.doubt

    @property
    def _reads_renew(self) -> bool:
        """Until a probe has passed, any inverter may be one whose timers its reads would restart."""
        state = self._state.now
        is_unprobed = state.to_restore is None or bool(self.custody.doubt) or not (state.engaged or state.habits)
        return is_unprobed or READS_RENEW in state.habits

    @property
    def _hands_back(self) -> bool:
        state = self._state.now
        return state.to_restore is not None and (self.release_wanted or not state.engaged)

    def _silence_left_s(self, has_failed: bool) -> float:
        if self._hands_back and not has_failed:  # that ends a command sooner
            return 0
        if not (self._reads_renew and (self._must_lapse or (self.writing and not self._wanted()))):
            return 0
        return max(self.registers.asked_s + self._pace.lapse_s - time.monotonic(), 0)


def _is_idle(wanted: SetPoint, reading: Reading, ratings: Ratings) -> bool:
    """Whether its command may lapse for a moment. Only the command holds an inverter inside a derate."""
    limit_kw = ratings.within({LIMIT_CONTROL: math.inf}, wanted.scale, None)[LIMIT_CONTROL]
    is_whole = wanted.scale == 1 or not ratings.is_derated(wanted.scale)
    return is_whole and reading.p_kw < _CLEAR_OF_LIMIT * limit_kw and max(abs(wanted.kw), abs(wanted.kvar)) < _IDLE_KW
