"""The only thread that talks to the inverter: it polls, probes, drives and hands back.

The revert timers serve as a lease. The driver begins to write only after it has seen every control lapse, and goes on
only while it reads back its own last write. So a twin, a thawed process or an installer's limit is never overwritten.
"""

import random
import threading
import time
from typing import NamedTuple

from fairvolt.agent.inverter import Inverter, NotKept, Reading, Values
from fairvolt.agent.probe import Probe, Probed, Unfit
from fairvolt.agent.registers import InverterError, Registers
from fairvolt.agent.set_points import ControlValues, SetPoint
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import ReplicatedState
from fairvolt.logs import log
from fairvolt.units import TICK_S

_STALL_S = 0.5  # after that the control loop has stalled, and the timers are left to fire
_TAKEOVER_S = 1.0
_FAILURES_BEFORE_DISCOVERY = 3


class Order(NamedTuple):
    lease: int
    at_s: float
    set_point: SetPoint


class _Cancelled(Exception):
    pass


class Driver:
    """Other threads read its attributes, and set `order`, `controller_waits` and `release_wanted`."""

    def __init__(self, settings: AgentSettings, state: ReplicatedState, waiting: bool = False) -> None:
        self.reading: Reading | None = None
        self.order: Order | None = None
        self.lease = 0  # counts up each time that it finds the inverter free
        self.has_lease = self.writing = self.probe_wanted = self.release_wanted = False
        self.problem = self.refusal = ""
        self.failures = 0
        self.read_s = 0.0  # when `reading` came
        self.controller_waits = waiting  # then there is no use in taking over yet
        self.taken_for_s = 0.0  # how long somebody else has been seen to command the inverter
        access = settings.inverter
        self.registers = Registers(access.address, access.unit, (access.revert_s - settings.poll_s) / 3)
        self._settings, self._state, self._values = settings, state, ControlValues(settings)
        self._order_life_s = settings.wake_s + _STALL_S
        self._inverter: Inverter | None = None
        self._written: Values = {}
        self._alone = True
        self._unconfirmed = False  # a write was cut short, so the registers may hold the old values or the new
        self._written_s = self._rest_until_s = self._leased_s = -float("inf")
        self._beat_s = time.monotonic()
        self._closed, self._asking = threading.Event(), threading.Lock()
        self._thread = threading.Thread(target=self._run, name="inverter", daemon=True)
        self._thread.start()

    @property
    def alive(self) -> bool:
        return self._thread.is_alive()

    def ask_for_probe(self, alone: bool = True) -> None:
        with self._asking:
            self.refusal, self.release_wanted, self.probe_wanted, self._alone = "", False, True, alone

    def close(self) -> None:
        self._closed.set()
        self._thread.join(self._settings.inverter.revert_s)

    def _run(self) -> None:
        failures_in_a_row = 0
        while not self._closed.is_set():
            try:
                self._note(self._cycle())
                failures_in_a_row = 0
            except (InverterError, OSError) as error:
                self.failures, failures_in_a_row = self.failures + 1, failures_in_a_row + 1
                self._note(str(error) if isinstance(error, InverterError) else f"cannot save its state: {error}")
                if failures_in_a_row >= _FAILURES_BEFORE_DISCOVERY:
                    self._inverter = None  # it may come back with other firmware
                    self._lose_lease()
            self._await_beat()
        self.registers.close()

    def _cycle(self) -> str:
        """Returns what is wrong, if anything."""
        settings, state = self._settings, self._state
        with self._asking:
            self.probe_wanted &= not self.release_wanted
        if not self._inverter:
            self._inverter = Inverter(self.registers, settings.inverter, int(settings.controller["kind"][0]))
            log("inverter", identity=self._inverter.identity, lacks=self._inverter.lacking)
        inverter, problem = self._inverter, ""
        if state.now.to_restore is not None and inverter.identity != state.now.identity:
            self.refusal = f"{inverter.identity!r} is not the inverter or firmware that was probed: engage it again"
            log("disengaged", level="warning", reason=self.refusal)
            state.save(engaged=False, to_restore=None)
        if state.now.engaged and not self.release_wanted:
            problem = self._drive(inverter)
        elif state.now.to_restore is not None:
            self._hand_back(inverter)
        elif self.probe_wanted:
            self._engage(inverter)
        self._read(inverter)
        return problem

    def _drive(self, inverter: Inverter) -> str:
        seen, order, now_s = inverter.read_controls(), self.order, time.monotonic()
        if not inverter.enabled(seen):
            if self._written:
                self._lose_lease()
            if not (self.has_lease or self.controller_waits):
                self.lease += 1
                self.has_lease, self._leased_s = True, now_s
        elif not self._holds(inverter, seen, now_s):
            if self._written:
                self._rest()
            self._lose_lease()
            self.taken_for_s += self._settings.poll_s
            return f"another client, or an earlier start, commands its {inverter.enabled(seen)[0]}"
        self.taken_for_s = 0.0
        if not (order and order.lease == self.lease and now_s - order.at_s < self._order_life_s and self.reading):
            return ""
        if not order.set_point.enrolled:
            inverter.disable(seen)
            self._written, self.writing = {}, False
            self._values.forget()
        elif now_s >= self._rest_until_s and now_s - self.reading.at_s < self._settings.inverter.revert_s:
            return self._write(inverter, seen, self._values.of(order.set_point, self.reading, self._state.now))
        return ""

    def _holds(self, inverter: Inverter, seen: Values, now_s: float) -> bool:
        in_time = now_s - self._written_s < self._settings.inverter.revert_s
        return in_time and (self._unconfirmed or (bool(self._written) and not inverter.differing(self._written, seen)))

    def _write(self, inverter: Inverter, seen: Values, commands: dict[str, float]) -> str:
        if changed := inverter.setup_changes(seen):
            # Writing it again at each poll could wear out the inverter's flash.
            self.refusal = f"its setting {next(iter(changed))[1]} was changed or lost: engage it again"
            log("disengaged", level="warning", reason=self.refusal)
            self._state.save(engaged=False)
            return self.refusal
        self._unconfirmed = self.writing = True
        self._written_s = time.monotonic()
        try:
            self._written, self._unconfirmed = inverter.command(commands), False
        except NotKept:
            self._rest()
            self._lose_lease()
            inverter.disable(inverter.read_controls())
            raise
        return ""

    def _rest(self) -> None:
        """For a random time, so that twins that began together do not do so again."""
        self._rest_until_s = time.monotonic() + self._settings.inverter.revert_s * random.uniform(1, 3)

    def _lose_lease(self) -> None:
        self.has_lease = self.writing = self._unconfirmed = False
        self._written = {}
        self._values.forget()

    def _engage(self, inverter: Inverter) -> None:
        try:
            probed = self._probe(inverter)
            self._state.save(engaged=True, **probed._asdict())
            log("engaged", **probed._asdict())
        except (Unfit, NotKept) as reason:
            self.refusal = str(reason)
            log("refused_to_engage", level="warning", reason=self.refusal)
            try:
                if self._state.now.to_restore is not None:
                    self._hand_back(inverter)
            finally:
                self.probe_wanted = False
        except _Cancelled:
            pass
        self.probe_wanted = False

    def _probe(self, inverter: Inverter) -> Probed:
        def poll() -> Reading:
            self._await_beat()
            if self.release_wanted or self._closed.is_set():
                raise _Cancelled
            return self._read(inverter)

        if inverter.lacking:
            raise Unfit(
                f"it has no control of its {inverter.lacking[0]} with a revert timer, "
                "so a command could outlive its controller"
            )
        if enabled := inverter.enabled(seen := inverter.read_controls()):
            raise Unfit(f"another client commands its {enabled[0]}")
        changes = inverter.setup_changes(seen)
        self._state.save(identity=inverter.identity, to_restore=[[*point, seen[point]] for point in changes])
        if not inverter.control_names:
            return Probed(1, False)
        inverter.write_checked(changes)
        return Probe(inverter, self._settings, poll).run(self._alone)

    def _hand_back(self, inverter: Inverter) -> None:
        self._lose_lease()
        self.taken_for_s = 0.0
        inverter.disable(inverter.read_controls())
        if enabled := inverter.enabled(seen := inverter.read_controls()):
            raise InverterError(f"its {enabled[0]} is still commanded after being released")
        found = {(model, name): value for model, name, value in self._state.now.to_restore or ()}
        inverter.write({point: value for point, value in found.items() if seen.get(point, value) != value})
        self._state.save(engaged=False, to_restore=None)
        log("released")

    def _read(self, inverter: Inverter) -> Reading:
        self.reading = self._values.with_sun(inverter.read())
        self.read_s = time.monotonic()
        return self.reading

    def _await_beat(self) -> None:
        # A takeover ramps from the actual output, so it needs a reading of that moment.
        taking_over = self.has_lease and not self.writing and time.monotonic() - self._leased_s < _TAKEOVER_S
        self._beat_s = max(self._beat_s + (TICK_S if taking_over else self._settings.poll_s), time.monotonic())
        self._closed.wait(self._beat_s - time.monotonic())

    def _note(self, problem: str) -> None:
        if problem != self.problem:
            log("inverter_problem", level="warning", problem=problem) if problem else log("inverter_well")
        self.problem = problem
