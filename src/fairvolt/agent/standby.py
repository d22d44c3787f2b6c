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

from fairvolt.agent.back_off import BackOff
from fairvolt.agent.controls import NotKept
from fairvolt.agent.fitness import NO_MOST_VARS, objections
from fairvolt.agent.inverter import Reading, is_same_cap
from fairvolt.agent.kept_limit import LEAP_S
from fairvolt.agent.percentages import var_whole
from fairvolt.agent.points import LIMIT_CONTROL, UNUSED, Point
from fairvolt.agent.power_cap import PowerCap, Roof
from fairvolt.agent.registers import InverterError, Refused, Values
from fairvolt.agent.set_points import Allowed, Capping
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.standby_curve import CURVE_OVERRIDES, OTHER_NOMINAL, Entry, StandbyCurve
from fairvolt.agent.state import ReplicatedState, State
from fairvolt.agent.unit import Unit
from fairvolt.agent.volt_var import Curves, differing
from fairvolt.logs import log

SPARE_WRITES, WRITE_EVERY_S = 24, 3600.0  # so at most 9,000 a year

_LOOK_EVERY_S = 60.0  # at the curve; the caps are read at each poll
_SOON_S = 10.0
_NOTING_S = 5.0  # then its witnesses are taken to be out of reach
_SILENT_TIMERS = 3
_BLOCK_WRITES = 6
_SWITCHED_OFF = [0]  # a written value that no curve matches, for an installer's that an agent has only switched off
_ANOTHERS = "another client has set a curve since"
_KEEPS_CONTROLS = "Its inverter keeps an agent's revert timers and modes until it takes a write"
_HIDES_CAP = "Its `WMax` or `VAMax` reads 0, which may hide an agent's cap: leave its box on until that ends"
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

    def __init__(self, state: ReplicatedState, settings: AgentSettings) -> None:
        self.may_replace_curve, self.rule_has_curves = False, True
        self.power_cap, self._state, self._revert_s = PowerCap(settings), state, settings.inverter.revert_s
        self._no_export_limit, self._poll_s = settings.inverter.no_export_limit, settings.poll_s
        self._rested_s = 0.0  # by then it has all of its spare writes again
        self._resting: str | None = None  # the identity of that inverter
        self._orders_noted: Future[None] | None = None
        self.forget()

    def forget(self) -> None:
        """It is not engaged with the unit that shows."""
        self.problem, self.holds_off, self._curve_is_back = "", False, False
        self.level_kw: float | None = None  # for the record to keep
        self.power_cap.forget()
        self._output, self._may_command, self._rise_due_s = (math.inf, math.inf), False, math.inf
        self._allowed: Allowed | None = None
        self._curve_agrees: Allowed | None = None
        self._is_yet_to_come_off = self._shows_own_curve = False
        self._caps_agree: Allowed | None = None  # as far as they can
        self._capped_scale, self._caps_fall_short, self._why_off = math.inf, False, ""
        self._noted: tuple[list[Any], Future[None]] | None = None
        self._noted_s = self._look_s = self._caps_due_s = self._rose_s = -math.inf
        self._answered_s, self.refuses_controls = -math.inf, False
        self._retry, self._lease, self._may_hide_cap = BackOff(), 0, False
        self._made_up: dict[tuple[Point, float], bool] = {}  # whether the inverter made that cap of an agent's
        self._first_shown: Values = {}  # of its nameplate, what has not changed since
        self._lifts_caps = False  # past a derate, which a limit must hold first
        self._limited_s = math.inf  # since when it has been on; an inverter may ramp down to it from its whole rating

    def delay(self, allowed: Allowed | None, drives: bool) -> str:
        """Why the record in force cannot be acknowledged yet."""
        state = self._state.now
        if state.has_curve and not (allowed and self._curve_agrees == allowed):
            return self.problem or "its inverter's standby curve does not agree with that yet"
        is_retired = bool(allowed and not allowed.enrolled)
        may_be_capped = is_retired and any(name != "curve" for _, name in state.overwritten)
        if state.has_caps and (drives or may_be_capped) and not (allowed and self._caps_agree == allowed):
            return self.problem or "its inverter's stored power limits do not agree with that yet"
        # One that is dead or locked can be retired all the same, since timers and modes alone move nothing.
        answers = time.monotonic() - self._answered_s < _SILENT_TIMERS * self._revert_s
        if is_retired and self.owes_controls and answers and not self.refuses_controls:
            return "its inverter's revert timers and modes are not back yet"
        return ""

    @property
    def has_outdated_curve(self) -> bool:
        """The inverter still holds an agent's curve, which the record or an order has overtaken."""
        return self._shows_own_curve and self._curve_agrees != self._allowed

    @property
    def owes_controls(self) -> bool:
        return bool(self._state.now.as_found) and not self._state.now.is_put_back

    def caveat(self, scale: float, enrolled: bool) -> str:
        """What an acknowledgment must add."""
        if not enrolled:
            return ". ".join([_KEEPS_CONTROLS] * self.owes_controls + [_HIDES_CAP] * self._may_hide_cap)
        may_lapse = scale < 1 and not self._holds_derates
        return "Only its box's commands hold that, so it lapses whenever they do" * may_lapse

    @property
    def _holds_derates(self) -> bool:
        return self._state.now.has_caps and not self._caps_fall_short

    @property
    def can_cap(self) -> bool:
        """Its caps would hold a new derate."""
        return self._state.now.has_caps and self._has_spare_write

    def describe(self) -> str:
        state = self._state.now
        why_not = self._why_off if state.has_curve else state.no_curve or _NOT_PROBED
        curve = f"no standby curve ({why_not})" if why_not else "its standby curve"
        if state.has_curve and self._is_yet_to_come_off:
            curve = f"its standby curve, which has yet to come off ({why_not})"
        limit = f", an export limit of {self.power_cap.stored_kw:.2f} kW" * self.power_cap.holds_limit
        return f"{curve}{limit}, and {'any' if self._holds_derates else 'no'} cut of its power"

    def capping(self, scale: float) -> Capping:
        if self._capped_scale <= scale * (1 + 1e-6):
            return Capping.HELD
        is_due = time.monotonic() < self._caps_due_s or self._capped_scale < math.inf
        return Capping.SOON if is_due else Capping.NONE

    def foresee(self, unit: Unit, allowed: Allowed, is_off_grid: bool, reading: Reading | None) -> None:
        """Before each command, which depends on `capping`. It asks the inverter nothing."""
        self._answered_s = time.monotonic()
        self._output = (reading.p_kw, math.hypot(reading.p_kw, reading.q_kvar)) if reading else (math.inf, math.inf)
        self._may_command = allowed.enrolled and unit.inverter.identity.is_vouched_by(self._no_export_limit)
        if allowed != self._allowed:
            self._allowed, self.problem = allowed, ""
            self._retry.make_due()
            self._curve_agrees = self._caps_agree = None
        self._may_hide_cap = bool(self._state.now.overwritten & unit.inverter.zeroed)
        _require_shown(unit, self._state.now.overwritten - unit.inverter.zeroed)
        self._cap_changes(unit, allowed, is_off_grid)

    def keep(self, unit: Unit, lease: int, is_off_grid: bool, is_ramping: bool) -> None:
        """After each command. It never waits for the neighbors, since the command would lapse meanwhile.

        While that command `is_ramping` into a derate, a cap would drop the output there at once.
        """
        if not (allowed := self._allowed):
            return
        is_noted = self._note_orders(allowed)
        if not self._state.now.lasting:
            return
        if is_off_grid:  # no derate holds there, whichever box has the record
            unit.caps.put_back()
        if doubted := unit.caps.in_doubt(self._state.now.lasting):
            self._caps_agree = None
            return self._settle(unit, doubted) if is_noted else None
        if self._recalls_caps(unit, allowed, is_noted):
            return
        changes = self._cap_changes(unit, allowed, is_off_grid)
        if self._lifts_unnoted(unit, allowed, changes):
            return
        is_owed = changes or (self.power_cap.is_rising and not allowed.enrolled)
        self._caps_agree = allowed if not is_owed or (self.problem and allowed.enrolled) else None
        if self.misses_curve(unit) and allowed.enrolled and (allowed.scale < 1 or not allowed.idle):
            self._curve_agrees = None
        elif self._curve_agrees != allowed or lease != self._lease or time.monotonic() > self._look_s:
            if change := self._curve_change(unit, allowed):
                self._curve_agrees = None
                changes.insert(0, change)
            else:
                self._curve_agrees, self._lease, self._look_s = allowed, lease, time.monotonic() + _LOOK_EVERY_S
        if not changes:
            self.problem, self._noted = self.problem * self.power_cap.is_falling, None
            if is_noted:
                self._note_rest(unit)
        elif is_noted and self._retry.is_due and not is_ramping:
            self._make(unit, changes, allowed.scale)

    def _recalls_caps(self, unit: Unit, allowed: Allowed, may_note: bool) -> bool:
        state, shown = self._state.now, unit.inverter.stated
        self._first_shown = {at: value for at, value in (self._first_shown or shown).items() if shown.get(at) == value}
        entries = unit.caps.forgotten(state.lasting, self._first_shown, allowed.scale)
        if entries and may_note:
            self._orders_noted = self._state.save_in_background(to_restore=state.with_lasting(state.lasting | entries))
        self._caps_agree = None if entries else self._caps_agree
        return bool(entries)

    def _lifts_unnoted(self, unit: Unit, allowed: Allowed, changes: list[_Change]) -> bool:
        """A limit should not outlast its order for want of witnesses. The record has the rating's value already."""
        cap, now_s = self.power_cap, time.monotonic()
        rises = [each for each in changes if each.value > each.entry[1]]
        may_lift = rises and cap.holds_limit and self._may_command and not cap.is_on_stairs
        self._rise_due_s = min(self._rise_due_s, now_s) if may_lift else math.inf
        if now_s < self._rise_due_s + _NOTING_S or not self._retry.is_due:
            return False
        point, found = rises[-1].point, rises[-1].entry[0]
        rated = unit.caps.for_rating(allowed.scale)[point]
        if point != unit.caps.points[-1] or rated not in (found, *self._state.now.rises_w):
            return False
        self._write(unit, [rises[-1]._replace(value=rated)])
        return True

    def _settle(self, unit: Unit, doubted: list[Point]) -> None:
        """The record learns whose each of these caps is before any other write, which would note it as found."""
        state, entries = self._state.now, {}
        for point in doubted:
            (found, _, asked), shown = state.lasting[point], unit.inverter.stated[point]
            if (
                point,
                shown,
            ) not in self._made_up:  # a note that fails must not repeat the trial, which wears its flash
                self._made_up[point, shown] = unit.caps.is_made_of(point, asked)
            entries[point] = [found, shown] if self._made_up[point, shown] else [shown]
        self._orders_noted = self._state.save_in_background(to_restore=state.with_lasting(state.lasting | entries))

    def misses_curve(self, unit: Unit) -> bool:
        """A scan may end early, as while the inverter starts."""
        return self._allowed is not None and self._state.now.has_curve and not unit.curve

    def _make(self, unit: Unit, changes: list[_Change], scale: float) -> None:
        derated_kw, inverter = unit.ratings.within({LIMIT_CONTROL: UNUSED}, scale, None)[LIMIT_CONTROL], unit.inverter
        lifts = [
            each for each in changes if each.point in unit.caps.points and self._lifts_caps and derated_kw != UNUSED
        ]
        lifts *= not unit.caps.are_rates  # no command of a battery with such caps counts from them
        is_limited = lifts and unit.controls.limits_to(derated_kw)
        self._limited_s = min(self._limited_s, time.monotonic()) if is_limited else math.inf
        if time.monotonic() < self._limited_s + LEAP_S:
            inverter.rising_caps = {}
            changes, lifts = [each for each in changes if each not in lifts], []
        if not (
            changes and self._is_next_rise_due(changes) and (self._climbs_on(changes) or self._are_noted(unit, changes))
        ):
            return
        if lifts and not inverter.rising_caps:  # only now, since the roof gives too little until they are written
            inverter.rising_caps = {each.point[1]: each.value for each in lifts}
        else:
            self._write(unit, changes)
            inverter.rising_caps = {}
            if unit.curve and changes[0].point == unit.curve.point:
                self._look_at(unit.curve, changes[0].entry)

    def _is_next_rise_due(self, changes: list[_Change]) -> bool:
        """It waits out a short rest, or every other poll would go without a stair."""
        left_s = self._rose_s + self.power_cap.stair_s - time.monotonic() if any(map(_raises_power, changes)) else 0
        if is_due := left_s < self._poll_s / 4:
            time.sleep(max(left_s, 0))
        return is_due

    def _climbs_on(self, changes: list[_Change]) -> bool:
        """A flight of stairs needs one note, while no pause in it could have let a replacement take over."""
        is_unbroken = not self._noted and time.monotonic() < self._rose_s + self.power_cap.stair_s + self._revert_s
        return is_unbroken and all(_raises_power(each) and each.value in self._state.now.rises_w for each in changes)

    def hold_off(self, unit: Unit) -> None:
        """With each command. It looks first, or it would wipe out a curve that another client has just adopted."""
        if self.holds_off and unit.curve:
            self._look_at(unit.curve, self._state.now.lasting[unit.curve.point])
            if self.holds_off:
                unit.curve.volt_var.hold_off()
            else:
                self._look_s = -math.inf

    def _note_orders(self, allowed: Allowed) -> bool:
        """Whether the record has it. Until then no other note is begun, since that would cancel this one."""
        if self._orders_noted and not self._orders_noted.done():
            return False
        self._orders_noted, state = None, self._state
        level_kw = state.now.level_kw if self.level_kw is None else self.level_kw
        if (state.now.order_mark, state.now.level_kw) != (allowed.order_mark, level_kw):
            self._orders_noted = state.save_in_background(order_mark=allowed.order_mark, level_kw=level_kw)
        return self._orders_noted is None

    def _note_rest(self, unit: Unit) -> None:
        """The writes that it has regained, caps that were kept, and a curve that is back whole, so no agent's."""
        state, news = self._state.now, dict[str, Any]()
        if (spent := _in_blocks(self._spent_writes)) < state.spent_writes:
            news["spent_writes"] = spent
        lasting = state.lasting | unit.caps.confirmed(state.lasting, state.rises_w)
        if (rises_w := self._rises_w(unit)) != state.rises_w and not self.power_cap.is_rising:
            news["rises_w"] = rises_w
        if self._curve_is_back and unit.curve and (point := unit.curve.point) in state.overwritten:
            lasting[point] = lasting[point][:1]
        if lasting != state.lasting:
            news["to_restore"] = state.with_lasting(lasting)
        if news:
            self._orders_noted = self._state.save_in_background(**news)

    def _rises_w(self, unit: Unit) -> list[float]:
        """The installer's own value is worth a note only as the top of a flight."""
        cap, found = self.power_cap, unit.caps.installers().values()
        return [watts for watts in cap.rises_w if cap.is_on_stairs or watts not in list(found)[-1:]]

    @property
    def _rest_left_s(self) -> float:
        """Time for which the box was down does not count, since no clock is sure to tell it."""
        if (state := self._state.now).identity != self._resting:
            self._resting, self._rested_s = state.identity, time.monotonic() + state.spent_writes * WRITE_EVERY_S
        return max(self._rested_s - time.monotonic(), 0)

    @property
    def _spent_writes(self) -> int:
        return math.ceil(self._rest_left_s / WRITE_EVERY_S)

    @property
    def _has_spare_write(self) -> bool:
        return self._spent_writes < SPARE_WRITES

    def _cap_changes(self, unit: Unit, allowed: Allowed, is_off_grid: bool) -> list[_Change]:
        """With no spare write, caps that are too low go back to the installer's, and commands alone hold the derate."""
        caps, shown, now_s = unit.caps, unit.inverter.stated, time.monotonic()
        is_bound = allowed.enrolled and not is_off_grid
        is_zeroed = unit.inverter.zeroed & self._state.now.lasting.keys()
        has_caps = caps.points and self._state.now.lasting.keys() >= set(caps.points)
        has_power_cap = has_caps and not (is_off_grid or is_zeroed or caps.are_rates)
        if not has_power_cap:
            self.power_cap.forget()
        if is_zeroed:
            return self._cap_changes_beside_a_zero(unit, is_bound)
        if not has_caps:
            return []
        installers = caps.installers()
        rated = caps.for_rating(allowed.scale) if is_bound else installers
        wanted = rated | self._next_power_cap(unit, rated, allowed) if has_power_cap else rated
        wanted = {point: value for point, value in wanted.items() if not is_same_cap(value, shown[point])}
        if wanted and (self._capped_scale < math.inf or self._caps_due_s == -math.inf):
            self._caps_due_s = now_s + _SOON_S
        are_too_high = any(cap < shown[point] and not is_same_cap(cap, shown[point]) for point, cap in rated.items())
        will_stay_low = has_power_cap and (self._has_spare_write or self.power_cap.holds_limit)
        self._capped_scale = allowed.scale if is_bound and not (are_too_high if will_stay_low else wanted) else math.inf
        is_stuck = bool(self.problem) or not self._has_spare_write
        self._caps_fall_short = (are_too_high and is_stuck) or not allowed.enrolled
        needed = wanted
        if not self._has_spare_write:
            rises = {point: value for point, value in needed.items() if value > shown[point]}
            wanted = {point: installers[point] if value >= rated[point] else value for point, value in rises.items()}
        self._lifts_caps = any(value > needed[point] for point, value in wanted.items())
        if not self._lifts_caps:
            unit.inverter.rising_caps, self._limited_s = {}, math.inf
        if self.problem or self._lifts_caps or not wanted:
            self._caps_due_s = now_s if is_bound else -math.inf
        return [
            _Change(point, [installers[point], shown[point], value], value, partial(caps.write, point))
            for point, value in wanted.items()
        ]

    def _next_power_cap(self, unit: Unit, rated: Values, allowed: Allowed) -> Values:
        point, rating_kw = unit.caps.points[-1], unit.ratings.listed.kw * allowed.scale
        roof = Roof(
            rating_kw,
            rated[point],
            unit.inverter.stated[point],
            unit.registers.step(point) or 1,
            *self._output,
            unit.controls.commanded_kw(),
            self._may_command,
            self._spent_writes,
            is_stuck=bool(self.problem),
            is_retired=not allowed.enrolled,
        )
        return {point: self.power_cap.next_w(roof)}

    def _cap_changes_beside_a_zero(self, unit: Unit, is_bound: bool) -> list[_Change]:
        """Its owner's 0 stays, and may end at any value, so a limit holds the derate meanwhile."""
        self._capped_scale, self._caps_due_s = math.inf, time.monotonic()
        self._caps_fall_short, self._lifts_caps = True, False
        caps, shown, found = unit.caps, unit.inverter.stated, unit.inverter.installed
        return [
            _Change(point, [found[point], shown[point], found[point]], found[point], partial(caps.write, point))
            for point in caps.stated
            if not is_bound and point in self._state.now.lasting and caps.is_agents(point)
        ]

    def _curve_change(self, unit: Unit, allowed: Allowed) -> _Change | None:
        """With no spare write, a curve only shrinks."""
        curve, state = unit.curve, self._state.now
        if not (curve and (entry := state.lasting.get(curve.point))):
            return None
        volt_var, overrides = curve.volt_var, CURVE_OVERRIDES in state.habits
        self._curve_is_back = False
        if curve.is_another_clients(shown := self._look_at(curve, entry), entry):
            self._why_off, self._is_yet_to_come_off = _ANOTHERS, False
            return None
        if curve.point not in state.overwritten:  # its installer may have switched it off since
            entry = [volt_var.packed(shown)]
        is_held = curve.is_agents(shown, entry) and volt_var.is_enabled(shown)
        why_unfit = OTHER_NOMINAL * (not curve.volts) or NO_MOST_VARS * (not var_whole(unit.inverter))
        why_unwanted = self._why_unwanted(allowed, is_held) or why_unfit
        self._is_yet_to_come_off = is_held and bool(why_unwanted)
        self._why_off = why_unwanted or "it is not set yet" * (not is_held)
        if why_unwanted:
            found = curve.found(entry)
            # It would override a command, or pass a derate while no command is in force.
            would_disobey = allowed.enrolled and (allowed.scale < 1 or (overrides and not allowed.idle))
            if would_disobey:
                found = volt_var.switched_off(found)
            is_spared = allowed.enrolled and not (is_held or self._has_spare_write)
            if not differing(found, shown) or (is_spared and not (would_disobey and volt_var.is_enabled(shown))):
                self._curve_is_back = not differing(curve.found(entry), shown)
                return None
            is_due = is_held or self._retry.is_due
            entry = entry if entry[1:] else [*entry, _SWITCHED_OFF]
            return _Change(curve.point, entry, found, partial(curve.put_back, entry)) if is_due else None
        wanted = curve.for_rating(shown, allowed.scale, overrides)
        pairs = zip(volt_var.vars(shown), volt_var.vars(wanted), strict=False)
        is_too_large = is_held and any(abs(has) > abs(most) for has, most in pairs)
        may_write = self._has_spare_write and not objections(unit.inverter, unit.controls)
        if not (is_too_large or (may_write and differing(wanted, shown))):
            return None
        written = [volt_var.volts(wanted), *(value for value in entry[1:] if value != volt_var.volts(wanted))]
        return _Change(curve.point, [entry[0], *written[:3]], wanted, volt_var.write)

    def _look_at(self, curve: StandbyCurve, entry: Entry) -> Curves:
        shown, overrides = curve.volt_var.read(), CURVE_OVERRIDES in self._state.now.habits
        self._shows_own_curve = curve.is_agents(shown, entry) and curve.volt_var.is_enabled(shown)
        self.holds_off = self._shows_own_curve and overrides and bool(shown.head["RvrtTms"])
        return shown

    def _why_unwanted(self, allowed: Allowed, is_held: bool) -> str:
        reasons = {
            "it is retired": not allowed.enrolled,
            "an order keeps it idle": allowed.idle,
            "its rule has none": not self.rule_has_curves,
            "it has no write to spare": not (is_held or self._has_spare_write),
        }
        return next((reason for reason, holds in reasons.items() if holds), "")

    def _are_noted(self, unit: Unit, changes: list[_Change]) -> bool:
        """Just now, so that no replacement has had the time to take over since."""
        values = [(change.point, change.value) for change in changes]
        is_stale = time.monotonic() > self._noted_s + self._revert_s
        if not self._noted or self._noted[0] != values or self._noted[1].cancelled() or is_stale:
            state, self._noted_s = self._state.now, math.inf
            lasting = state.lasting | unit.caps.confirmed(state.lasting, state.rises_w)
            lasting |= {change.point: change.entry for change in changes}
            news = {"to_restore": state.with_lasting(lasting), "spent_writes": _in_blocks(self._spent_writes + 1)}
            self._noted = values, self._state.save_in_background(**news, rises_w=self._rises_w(unit))
            self._noted[1].add_done_callback(self._note_time)
            return False
        return self._noted[1].done() and self._noted_s < math.inf

    def _note_time(self, saved: Future[None]) -> None:
        if not saved.cancelled():
            self._noted_s = time.monotonic()

    def _write(self, unit: Unit, changes: list[_Change]) -> None:
        now_s, self._noted, writes = time.monotonic(), None, unit.registers.setting_writes
        is_rationed, is_taken = self.power_cap.count_write(self._spent_writes), False
        if unit.curve and changes[0].point == unit.curve.point:
            self.holds_off, is_rationed = False, True  # that would undo an adoption
        try:
            problems = [*filter(None, map(_refusal_of, changes))]
            is_taken = not problems
        finally:
            self._rose_s = time.monotonic() if any(map(_raises_power, changes)) else self._rose_s
            if unit.registers.setting_writes > writes and (is_rationed or not is_taken):
                self._rested_s = now_s + min(self._rest_left_s, SPARE_WRITES * WRITE_EVERY_S) + WRITE_EVERY_S
        self.problem = next(iter(problems), "")
        if problems:
            self._retry.put_off()
        else:
            self._retry.reset()
            log("standby_set", settings=[change.point[1] for change in changes])


def _raises_power(change: _Change) -> bool:
    return change.point[1] == "WMax" and bool(change.value > change.entry[1])


def _in_blocks(writes: int) -> int:
    """As the record counts them, since a box may change that only every few seconds."""
    return _BLOCK_WRITES * math.ceil(writes / _BLOCK_WRITES)


def _refusal_of(change: _Change) -> str:
    try:
        change.write(change.value)
    except (NotKept, Refused) as problem:
        if isinstance(problem, Refused) and not problem.for_good:
            raise
        return f"its {change.point[1]} cannot be set: {problem}"
    return ""


def put_back(unit: Unit, state: State, climb: Callable[[Unit], None] = lambda _: None) -> list[str]:
    """Its curve and its caps, unless another client has set them since. Returns what it would not take back."""
    if state.has_caps:
        unit.inverter.read_nameplate()
    _require_shown(unit, state.overwritten)
    writes, problems = [], []
    curve = unit.curve if unit.curve and unit.curve.point in state.overwritten else None
    if curve and (entry := state.lasting[curve.point]):
        if curve.is_another_clients(curve.volt_var.read(), entry):
            log("left_to_another_client", level="warning", controls=["curve"])
        else:
            writes.append(partial(curve.put_back, entry))
    caps = [point for point in unit.caps.stated if point in state.lasting]
    found = {point: unit.inverter.installed[point] for point in caps}
    for point in unit.caps.in_doubt(state.lasting):
        if unit.caps.is_made_of(point, state.lasting[point][-1]):
            found[point] = state.lasting[point][0]
    for point, value in found.items():
        if point[1] == "WMax" and point in unit.caps.points and unit.caps.is_agents(point):
            writes += [partial(climb, unit), partial(_put_back_unless_changed, unit, point)]
        else:
            writes.append(partial(unit.caps.write, point, value))
    for write in writes:
        try:
            write()
        except (NotKept, Refused) as problem:
            if isinstance(problem, Refused) and not problem.of_value:
                raise
            problems.append(str(problem))
    if problems and any(map(unit.caps.is_agents, caps)):
        raise StillHeld(f"it still holds an agent's cap: {problems[-1]}")
    if problems and curve and entry and curve.follows_agents(curve.volt_var.read(), entry):
        raise StillHeld(f"it still holds an agent's curve: {problems[0]}")
    return problems


def _put_back_unless_changed(unit: Unit, point: Point) -> None:
    """Its installer may have set it during the stairs."""
    unit.inverter.read_nameplate()
    _require_shown(unit, {point})
    unit.caps.write(point, unit.inverter.installed[point])


def _require_shown(unit: Unit, overwritten: set[Point]) -> None:
    for model, name in overwritten - unit.lasting_points:
        raise InverterError(f"it no longer shows its {name} in model {model}, which an agent has set")
