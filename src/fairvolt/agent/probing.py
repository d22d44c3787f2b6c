"""One `engage`: the checks before the probe, its new attempts after a stall, and the storing of what it found."""

import contextlib
import time
from collections.abc import Callable
from typing import Any, Protocol

from fairvolt.agent.custody import SHOWS_SERIAL, before_a_probe
from fairvolt.agent.export_level import barred_scales
from fairvolt.agent.fitness import objections, obstacles
from fairvolt.agent.identity import Match
from fairvolt.agent.inverter import Inverter, Reading, states
from fairvolt.agent.pace import Closed, Pace
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL
from fairvolt.agent.probe import Probed, Stalled, Unfit
from fairvolt.agent.problems import cause, noted
from fairvolt.agent.registers import Fenced, InverterError, Registers, Unanswered
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.settings import AgentSettings, InverterAccess
from fairvolt.agent.standby import Standby
from fairvolt.agent.standby_probe import StandbyProbe
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit
from fairvolt.agent.var_sign import meter_habit
from fairvolt.control.registry.floor import round_of_turns_s
from fairvolt.logs import log
from fairvolt.units import TICK_S

_ATTEMPTS = 3
_LONGEST_OUTAGE_S = 30.0
_RETURNING_LAGS = 3
_STALLS = (Stalled, Fenced, Unanswered)
_VOUCHED = {BATTERY_CONTROL: ("only_client", "no_backup"), LIMIT_CONTROL: ("no_export_limit",)}


class Cancelled(Exception):
    pass


class Asker(Protocol):
    """The driver, whose attributes other threads change meanwhile."""

    allowed: Allowed | None
    release_wanted: bool
    problem: str
    registers: Registers
    standby: Standby


def nominal_habit(access: InverterAccess) -> str:
    """So that a restart in a deep sag believes the inverter too."""
    return f"its nominal is {access.nominal_v:g} V"


class Probing:
    def __init__(
        self,
        settings: AgentSettings,
        state: ReplicatedState,
        pace: Pace,
        asker: Asker,
        unit: Unit,
        read: Callable[[Inverter], Reading],
    ) -> None:
        self._settings, self._state, self._pace, self._asker = settings, state, pace, asker
        self._unit, self._read, self._allowed = unit, read, asker.allowed

    def engage(self, alone: bool) -> None:
        """A save that has timed out may still count at a later start, so until a release nothing is handed back."""
        probed = self._probe(alone)
        while not self._asker.release_wanted:
            try:
                self._state.save(engaged=True, **probed._asdict())
                return log("engaged", **probed._asdict())
            except TimeoutError as error:
                self._asker.problem = noted(cause(error), self._asker.problem)
            if self._pace.closed.is_set():
                raise Closed
        raise Cancelled

    def _probe(self, alone: bool) -> Probed:
        (inverter, controls, ratings, *_), allowed = self._unit, self._allowed
        if not (allowed and allowed.enrolled):
            raise Unfit("it is retired: `enroll` it first")
        if allowed.idle:
            raise Unfit("an order keeps it idle, and a probe would move it: engage it again once that has ended")
        ratings.reserve_soc = allowed.reserve_soc
        inverter.check_nominal(reading := self._poll(0))
        free_kw = reading.p_kw
        if reasons := obstacles(inverter, controls, seen := controls.read()):
            raise Unfit("; ".join(reasons))
        self._require_own_vouching()
        found = before_a_probe(self._unit, self._state.now, seen) | {"revert_s": self._settings.inverter.revert_s}
        if not controls.points:
            self._save(**found)
            return Probed(1, False, [], "it is a sensor")
        if oversized := ratings.oversized(allowed.scale):
            raise Unfit(f"{oversized}: correct that with `set-capacity`")

        def attempt() -> Probed:
            probe = StandbyProbe(
                self._settings, self._unit, allowed.scale, self._poll, self._state, self._save, self._asker.standby
            )
            trial_kw = probe.plan(may_charge=not inverter.barred_from_grid)
            found["to_restore"] = self._state.now.to_restore or found["to_restore"]
            self._save(**found, habits=[])  # each time, since a box that has been replaced meanwhile cannot
            return probe.run(trial_kw, alone)

        has_caps = bool(self._unit.caps.points) and not self._unit.caps.would_cap_a_battery
        if not has_caps:
            self._require_safe_limit(allowed.scale, free_kw)
        probed = self._despite_stalls(attempt)
        if not self._state.now.has_caps and self._require_safe_limit(allowed.scale, free_kw):
            self._save(level_kw=round(free_kw, 3))
        access = self._settings.inverter
        habits = [
            *probed.habits,
            *map(states, inverter.stated),
            nominal_habit(access),
            meter_habit(access.meter_var_sign),
        ]
        return probed._replace(habits=habits + [SHOWS_SERIAL] * inverter.identity.shows_serial)

    def _require_safe_limit(self, scale: float, free_kw: float) -> bool:
        """Of an inverter without caps. Returns whether `free_kw` bounds the limit that holds it inside its rating."""
        inverter, controls, ratings, *_ = self._unit
        is_vouched = inverter.identity.is_vouched_by(self._settings.inverter.no_export_limit)
        if LIMIT_CONTROL not in controls.points or is_vouched or scale >= ratings.whole_scale:
            return False
        if (barred := barred_scales(ratings, free_kw)).includes(scale):
            raise Unfit(f"it is rated below its nameplate of {ratings.nameplate.kva:g} kVA: {barred.reason}")
        return True

    def _require_own_vouching(self) -> None:
        """What an installer has said of one inverter need not be true of its replacement."""
        identity, earlier = self._unit.inverter.identity, self._state.now.identity
        match = identity.match(earlier)
        if not earlier or match == Match.SAME or (match == Match.NEW_FIRMWARE and identity.shows_serial):
            return
        for key in (key for control in self._unit.controls.points for key in _VOUCHED.get(control, ())):
            if getattr(self._settings.inverter, key) is True:
                raise Unfit(
                    f"`inverter.{key}` stands for {earlier!r}: remove it, or set it to "
                    f'"{identity.name}" if it is true of this one too, and restart the box'
                )

    def _save(self, **changes: Any) -> None:
        """On a shared channel, every box in range may have its turn first."""
        until_s = time.monotonic() + round_of_turns_s(self._settings.controller[0])

        def waits_on() -> bool:
            self._keep_silent(0)
            return time.monotonic() < until_s

        self._state.save(waits_on, **changes)

    def _despite_stalls(self, attempt: Callable[[], Probed]) -> Probed:
        """What a probe saw across a stall says nothing of the inverter. Settings that it made are not written again."""
        for _ in range(_ATTEMPTS - 1):
            try:
                return attempt()
            except _STALLS as stall:
                log("probe_interrupted", level="warning", reason=str(stall))
            self._come_to_rest()
        return attempt()

    def _come_to_rest(self) -> None:
        """Until it may write again, and the inverter is back on its own settings."""
        controls, own = self._unit.controls, self._settings.controller[0]
        until_s = time.monotonic() + _LONGEST_OUTAGE_S
        while True:
            try:
                controls.disable(seen := controls.read(), controls.own(seen))  # its timers may be dead
                self._poll(float(own["dead_s"] + _RETURNING_LAGS * own["lag_s"]))
                if not self._state.may_write:
                    raise Fenced
                return
            except _STALLS:
                if time.monotonic() > until_s:
                    raise
            self._keep_silent(self._pace.lapse_s)  # a read may keep a command alive

    def _poll(self, silent_s: float) -> Reading:
        self._pace.await_beat()
        self._keep_silent(silent_s)
        with contextlib.suppress(InverterError):  # one bad frame
            return self._read_all()
        self._pace.await_beat()
        return self._read_all()

    def _read_all(self) -> Reading:
        inverter = self._unit.inverter
        if inverter.has_changed():
            raise Unfit("the inverter or its firmware changed while it was probed: engage it again")
        inverter.read_nameplate()
        if inverter.zeroed:
            raise InverterError(f"its {min(inverter.zeroed)[1]} was set to 0 while it was probed")
        if self._state.now.to_restore is not None and (objected := objections(inverter, self._unit.controls)):
            raise Unfit(objected[0])
        return self._read(inverter)

    def _keep_silent(self, silent_s: float) -> None:
        asker, closed = self._asker, self._pace.closed
        while True:
            if asker.release_wanted or closed.is_set():
                raise Cancelled
            if asker.allowed not in (self._allowed, None):
                raise Unfit("it was paused, derated or retired while it was probed: engage it again")
            if (left_s := asker.registers.asked_s + silent_s - time.monotonic()) <= 0:
                return
            closed.wait(min(left_s, TICK_S))
