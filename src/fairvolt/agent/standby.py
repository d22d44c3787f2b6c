"""What an inverter does with no command: its standby curve and its caps follow the record, and go back at a release.

They last, so each write is first noted in the record. A later start then knows the value for an agent's, and a box that
was replaced, which can note nothing, writes none. They live in flash, so a write that safety does not need is rationed.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, NamedTuple

from fairvolt.agent.controls import NotKept
from fairvolt.agent.fitness import objections
from fairvolt.agent.inverter import is_same_cap
from fairvolt.agent.points import Point
from fairvolt.agent.registers import InverterError, Refused
from fairvolt.agent.set_points import Allowed, Capping
from fairvolt.agent.standby_curve import CURVE_OVERRIDES, Entry, StandbyCurve
from fairvolt.agent.state import ReplicatedState, State
from fairvolt.agent.unit import Unit
from fairvolt.agent.volt_var import Curves, differing
from fairvolt.logs import log

SPARE_WRITES, WRITE_EVERY_S = 24, 3600.0  # so at most 9,000 a year

_LOOK_EVERY_S = 60.0  # at the curve; the caps are read at each poll
_FIRST_RETRY_S, _LONGEST_RETRY_S = 2.0, 3600.0
_SOON_S = 10.0
_ANOTHERS = "another client has set a curve since"
_NOT_PROBED = "an earlier version engaged it: release it, and engage it again"


class StillHeld(InverterError):
    """The record must not forget it, or it would pass for an installer's."""


class _Change(NamedTuple):
    point: Point
    entry: list[Any]  # that the record must have first
    value: Any
    write: Callable[[Any], None]


class Standby:
    """Other threads call `delay` and `describe`, and set `may_replace_curve` and `rule_has_curves`."""

    def __init__(self, state: ReplicatedState, revert_s: int) -> None:
        self.may_replace_curve, self.rule_has_curves = False, True
        self._state, self._revert_s = state, revert_s
        self._rested_s = -math.inf  # by then it has all of its spare writes again
        self._orders_noted: Future[None] | None = None
        self.forget()

    def forget(self) -> None:
        """It is not engaged with the unit that shows."""
        self.problem, self.holds_off = "", False
        self._allowed: Allowed | None = None
        self._curve_agrees: Allowed | None = None
        self._caps_agree: Allowed | None = None  # as far as they can
        self._capped_scale, self._caps_fall_short, self._why_off = math.inf, False, ""
        self._noted: tuple[list[Any], Future[None]] | None = None
        self._noted_s = self._look_s = self._retry_s = self._caps_due_s = -math.inf
        self._gap_s, self._lease = _FIRST_RETRY_S, 0

    def delay(self, allowed: Allowed | None, drives: bool) -> str:
        """Why the record in force cannot be acknowledged yet."""
        state = self._state.now
        if state.has_curve and not (allowed and self._curve_agrees == allowed):
            return self.problem or "its inverter's standby curve does not agree with that yet"
        if state.has_caps and drives and not (allowed and self._caps_agree == allowed):
            return "its inverter's `WMax` and `VAMax` do not agree with that yet"
        return ""

    def describe(self) -> str:
        state = self._state.now
        why_not = self._why_off if state.has_curve else state.no_curve or _NOT_PROBED
        curve = f"no standby curve ({why_not})" if why_not else "its standby curve"
        return f"{curve}, and {'any' if state.has_caps and not self._caps_fall_short else 'no'} cut of its power"

    def capping(self, scale: float) -> Capping:
        if self._capped_scale <= scale * (1 + 1e-6):
            return Capping.HELD
        is_due = time.monotonic() < self._caps_due_s or self._capped_scale < math.inf
        return Capping.SOON if is_due else Capping.NONE

    def keep(self, unit: Unit, allowed: Allowed, lease: int, is_off_grid: bool) -> None:
        """At each poll. It never waits for the neighbors, since the command would lapse meanwhile."""
        is_noted = self._note_orders(allowed)
        if not self._state.now.lasting:
            return
        if allowed != self._allowed:
            self._allowed, self._retry_s, self.problem = allowed, -math.inf, ""
        _require_shown(unit, self._state.now)
        if is_off_grid:  # no cut holds there, whichever box has the record
            unit.caps.put_back()
        changes = self._cap_changes(unit, allowed, is_bound=allowed.enrolled and not is_off_grid)
        # Holding off would wipe out a curve that another client has adopted since the last look.
        if self.holds_off or self._curve_agrees != allowed or lease != self._lease or time.monotonic() > self._look_s:
            if change := self._curve_change(unit, allowed):
                self._curve_agrees = None
                changes.insert(0, change)
            else:
                self._curve_agrees, self._lease, self._look_s = allowed, lease, time.monotonic() + _LOOK_EVERY_S
        if not changes:
            self.problem, self._noted = "", None
        elif is_noted and time.monotonic() >= self._retry_s and self._are_noted(changes):
            self._write(changes)
            if unit.curve and changes[0].point == unit.curve.point:
                self._look_at(unit.curve, changes[0].entry)

    def _note_orders(self, allowed: Allowed) -> bool:
        """Whether the record has it. Until then no other note is begun, since that would cancel this one."""
        if self._orders_noted and not self._orders_noted.done():
            return False
        self._orders_noted, state = None, self._state
        if (state.now.was_idle, state.now.reserve_soc) != (allowed.idle, allowed.reserve_soc):
            self._orders_noted = state.save_in_background(was_idle=allowed.idle, reserve_soc=allowed.reserve_soc)
        return self._orders_noted is None

    @property
    def _has_spare_write(self) -> bool:
        return self._rested_s - time.monotonic() <= (SPARE_WRITES - 1) * WRITE_EVERY_S

    def _cap_changes(self, unit: Unit, allowed: Allowed, is_bound: bool) -> list[_Change]:
        """With no spare write, caps that are too low go back to the installer's, and commands alone hold the cut."""
        caps, shown, now_s = unit.caps, unit.inverter.stated, time.monotonic()
        if not (caps.points and self._state.now.lasting.keys() >= set(caps.points)):
            self._caps_agree = allowed
            return []
        installers = caps.installers()
        wanted = caps.for_rating(allowed.scale) if is_bound else installers
        wanted = {point: value for point, value in wanted.items() if not is_same_cap(value, shown[point])}
        if wanted and (self._capped_scale < math.inf or self._caps_due_s == -math.inf):
            self._caps_due_s = now_s + _SOON_S
        self._capped_scale = math.inf if wanted or not is_bound else allowed.scale
        are_too_high = any(value < shown[point] for point, value in wanted.items())
        is_stuck = bool(self.problem) or not self._has_spare_write
        self._caps_fall_short = (are_too_high and is_stuck) or not allowed.enrolled
        if not self._has_spare_write:
            wanted = {point: installers[point] for point, value in wanted.items() if value > shown[point]}
        self._caps_agree = allowed if self.problem or not wanted else None
        if self._caps_agree:
            self._caps_due_s = now_s if is_bound else -math.inf
        return [
            _Change(point, [installers[point], shown[point], value], value, partial(caps.write, point))
            for point, value in wanted.items()
        ]

    def _curve_change(self, unit: Unit, allowed: Allowed) -> _Change | None:
        """With no spare write, a curve only shrinks."""
        curve, state = unit.curve, self._state.now
        if not (curve and (entry := state.lasting.get(curve.point))):
            return None
        volt_var, overrides = curve.volt_var, CURVE_OVERRIDES in state.habits
        if curve.is_another_clients(shown := self._look_at(curve, entry), entry):
            self._why_off = _ANOTHERS
            return None
        is_held = curve.is_agents(shown, entry) and volt_var.is_enabled(shown)
        why_unwanted = self._why_unwanted(allowed, is_held)
        self._why_off = why_unwanted or "it is not set yet" * (not is_held)
        if why_unwanted:
            found = curve.found(entry)
            would_disobey = allowed.enrolled and (overrides or allowed.scale < 1)  # a command, or a cut with none
            if would_disobey:
                found = volt_var.switched_off(found)
            is_spared = allowed.enrolled and not (is_held or self._has_spare_write)
            if not differing(found, shown) or (is_spared and not (would_disobey and volt_var.is_enabled(shown))):
                return None
            is_due = is_held or time.monotonic() >= self._retry_s
            return _Change(curve.point, entry, found, partial(curve.put_back, entry)) if is_due else None
        wanted = curve.for_rating(shown, allowed.scale, overrides)
        pairs = zip(volt_var.vars(shown), volt_var.vars(wanted), strict=False)
        is_too_large = is_held and any(abs(has) > abs(most) for has, most in pairs)
        may_write = self._has_spare_write and not objections(unit.inverter, unit.controls)
        if not (is_too_large or (may_write and differing(wanted, shown))):
            return None
        marks = [volt_var.volts(wanted), *(mark for mark in entry[1:] if mark != volt_var.volts(wanted))]
        return _Change(curve.point, [entry[0], *marks[:3]], wanted, volt_var.write)

    def _look_at(self, curve: StandbyCurve, entry: Entry) -> Curves:
        shown, overrides = curve.volt_var.read(), CURVE_OVERRIDES in self._state.now.habits
        is_held = curve.is_agents(shown, entry) and curve.volt_var.is_enabled(shown)
        self.holds_off = is_held and overrides and bool(shown.head["RvrtTms"])
        return shown

    def _why_unwanted(self, allowed: Allowed, is_held: bool) -> str:
        reasons = {
            "it is retired": not allowed.enrolled,
            "an order keeps it idle": allowed.idle,
            "its rule has none": not self.rule_has_curves,
            "it has no write to spare": not (is_held or self._has_spare_write),
        }
        return next((reason for reason, holds in reasons.items() if holds), "")

    def _are_noted(self, changes: list[_Change]) -> bool:
        """Just now, so that no replacement has had the time to take over since."""
        values = [(change.point, change.value) for change in changes]
        is_stale = time.monotonic() > self._noted_s + self._revert_s
        if not self._noted or self._noted[0] != values or self._noted[1].cancelled() or is_stale:
            state, self._noted_s = self._state.now, math.inf
            lasting = state.lasting | {change.point: change.entry for change in changes}
            self._noted = values, self._state.save_in_background(to_restore=state.with_lasting(lasting))
            self._noted[1].add_done_callback(self._note_time)
            return False
        return self._noted[1].done() and self._noted_s < math.inf

    def _note_time(self, saved: Future[None]) -> None:
        if not saved.cancelled():
            self._noted_s = time.monotonic()

    def _write(self, changes: list[_Change]) -> None:
        now_s, problems = time.monotonic(), []
        self._noted, self._rested_s = None, min(max(self._rested_s, now_s), now_s + SPARE_WRITES * WRITE_EVERY_S)
        self._rested_s += WRITE_EVERY_S
        for change in changes:
            try:
                change.write(change.value)
            except (NotKept, Refused) as problem:
                if isinstance(problem, Refused) and not problem.for_good:
                    raise
                problems.append(f"its {change.point[1]} cannot be set: {problem}")
        self.problem = next(iter(problems), "")
        if problems:
            self._retry_s, self._gap_s = now_s + self._gap_s, min(2 * self._gap_s, _LONGEST_RETRY_S)
        else:
            self._gap_s = _FIRST_RETRY_S
            log("standby_set", settings=[change.point[1] for change in changes])


def put_back(unit: Unit, state: State) -> list[str]:
    """Its curve and its caps, unless another client has set them since. Returns what it would not take back."""
    _require_shown(unit, state)
    writes, problems = [], []
    if (curve := unit.curve) and (entry := state.lasting.get(curve.point)):
        if curve.is_another_clients(curve.volt_var.read(), entry):
            log("left_to_another_client", level="warning", controls=["curve"])
        else:
            writes.append(partial(curve.put_back, entry))
    if state.has_caps:
        unit.inverter.read_nameplate()
        writes += [partial(unit.caps.write, *cap) for cap in unit.caps.installers().items()]
    for write in writes:
        try:
            write()
        except (NotKept, Refused) as problem:
            if isinstance(problem, Refused) and not problem.of_value:
                raise
            problems.append(str(problem))
    if problems and state.has_caps and unit.caps.are_agents:
        raise StillHeld(f"it still holds an agent's cap: {problems[-1]}")
    if problems and curve and entry and curve.follows_agents(curve.volt_var.read(), entry):
        raise StillHeld(f"it still holds an agent's curve: {problems[0]}")
    return problems


def _require_shown(unit: Unit, state: State) -> None:
    for model, name in state.marked - unit.lasting_points:
        raise InverterError(f"it no longer shows its {name} in model {model}, which an agent has set")
