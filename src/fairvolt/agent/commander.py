"""The layer of the driver that turns its controller's set-point into one poll's write, if one is needed."""

import math
import time
from functools import partial
from typing import NamedTuple

from fairvolt.agent.controls import READS_RENEW, Controls, NotKept, needs_edge
from fairvolt.agent.fitness import NO_TIE, objections
from fairvolt.agent.handing_back import take_controls_again
from fairvolt.agent.inverter import Reading
from fairvolt.agent.leaseholder import Leaseholder
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL
from fairvolt.agent.problems import cause
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import InverterError, Refused, Values
from fairvolt.agent.set_points import NO_LIMIT, Capping, SetPoint
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit
from fairvolt.agent.var_sign import OTHER_METER_SIGN, var_sign

RECHECK_S = 3600.0  # how often an idle command is left to lapse, where a poller may have come since the probe
_STALL_S = 0.5  # after that the control loop has stalled, and the timers are left to fire
_IDLE_KW = 0.05
_CLEAR_OF_LIMIT = 0.8  # of a limit: below it, an output is not held by it
_PAST_WHOLE = 1.002  # of the rating that binds nothing, whatever the rounding
_NO_RATE = "its `WChaMax` is 0, from which a command of its power counts, so it gives vars only"
_MAY_BE_POLLED = (
    "it gives vars only, since any poller would keep a dead box's command alive past its battery's floor; "
    "if nothing else can ever poll it, set `inverter.only_client`"
)
_HELD_LOW = (
    "its `WMax` holds a lower limit than the one in force: "
    "a higher one needs its witnesses, a spare write and, if it has an end, `inverter.no_export_limit`"
)
_NOT_WRITTEN = 0, 0, 0.0


class Order(NamedTuple):
    lease: int
    at_s: float
    set_point: SetPoint


class Commander(Leaseholder):
    def __init__(self, settings: AgentSettings, state: ReplicatedState, waiting: bool) -> None:
        super().__init__(settings, state, waiting)
        self.order: Order | None = None
        self.limit_wanted = 1.0  # the share of its kw that an export limit leaves a roof
        self._first_written, self._held_until_s = _NOT_WRITTEN, -math.inf
        self._limit_kw = UNUSED  # of its last command
        self._is_derated = False  # by the last record that it knew, since each new lease puts that in doubt
        self._disobeyed = ""
        self._landed_s = self._polled_s = time.monotonic()

    @property
    def first_written(self) -> tuple[int, int, float]:
        """The lease and version of its last command, and since when such a one has been in force without a lapse."""
        return self._first_written if time.monotonic() < self._held_until_s else _NOT_WRITTEN

    def keeps_to(self, share: float) -> bool:
        """Whether a roof that it drives gives no more than an export limit of that share."""
        return not self.why_no_spill or not 0 < share < 1 or self.standby.power_cap.holds(share)

    def _discover(self) -> Unit:
        unit = super()._discover()
        unit.caps.recount_limit = partial(self._recount_limit, unit.controls)
        return unit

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
            power_cap = self.standby.power_cap
            power_cap.free_kw = self._values.free_kw * self._limit_takes_steps
            self.standby.foresee(unit, allowed, self._is_off_grid, self.reading)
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
        if (why_not := self._claim(controls, seen, now_s)) is not None:
            return why_not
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

    @property
    def _lets_rise(self) -> bool:
        """At a retirement or a release, a roof's limit opens along the ramp before its commands end."""
        is_leaving = self.release_wanted or (self.allowed is not None and not self.allowed.enrolled)
        return is_leaving and self._limit_takes_steps and self.writing and self._values.has_limit

    @property
    def _limit_takes_steps(self) -> bool:
        return needs_edge(LIMIT_CONTROL) not in self._state.now.habits

    def _must_hold(self, unit: Unit, scale: float) -> bool:
        """Whether its own settings could pass its rating. No cap binds the vars of a derate."""
        has_no_caps = LIMIT_CONTROL in unit.controls.points and self.standby.capping(scale) is Capping.NONE
        return unit.ratings.binds_job(scale) or (has_no_caps and unit.ratings.is_derated(scale))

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

    def _recount_limit(self, controls: Controls) -> None:
        """Where a limit needs an edge, a value alone would hide from the next command that one is due."""
        is_in_force = self._written and not self._unconfirmed and self._limit_kw != UNUSED
        if is_in_force and self._wanted() and self._limit_takes_steps:
            self._unconfirmed = True
            try:
                self._written |= controls.recount_limit(self._limit_kw)
            finally:
                self._note_command()
            self._unconfirmed = False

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


def _is_idle(wanted: SetPoint, reading: Reading, ratings: Ratings) -> bool:
    """Whether its command may lapse for a moment. Only the command holds an inverter inside a derate."""
    limit_kw = ratings.within({LIMIT_CONTROL: math.inf}, wanted.scale, None)[LIMIT_CONTROL]
    is_whole = wanted.scale == 1 or not ratings.is_derated(wanted.scale)
    return is_whole and reading.p_kw < _CLEAR_OF_LIMIT * limit_kw and max(abs(wanted.kw), abs(wanted.kvar)) < _IDLE_KW
