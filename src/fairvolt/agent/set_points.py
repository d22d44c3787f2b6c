"""From the controller's set-point to the commands for an inverter's controls. Power is commanded only on need."""

import math
from collections.abc import Collection
from enum import Enum, auto
from typing import NamedTuple

from fairvolt.agent.battery_power import IDLE_SHARE, BatteryPower
from fairvolt.agent.export_level import EXPORT_ADVICE, ExportLevel
from fairvolt.agent.fading_vars import FadingVars
from fairvolt.agent.inverter import Reading
from fairvolt.agent.kept_limit import KeptLimit
from fairvolt.agent.last_check import LastCheck, Write, toward
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, Span
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.sun import Sun
from fairvolt.agent.trim import FLAT, Trims, answer_s
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.units import BATTERY, SOLAR

NO_SPILL = f"it curtails nothing, since a limit {EXPORT_ADVICE}"
NO_LIMIT = (
    f"it does not keep to its zone's limit, since no stored power limit holds that, and a command {EXPORT_ADVICE}"
)

_TRAILING_LAGS = 2


class SetPoint(NamedTuple):
    kw: float  # a battery's output, or minus the solar kW curtailed
    kvar: float
    scale: float
    enrolled: bool
    version: int = 0  # of the record that it keeps to
    idle: bool = False  # by an order, which the controller may not have come to yet


class Allowed(NamedTuple):
    """By the record in force, whatever the controller has come to so far."""

    scale: float
    enrolled: bool
    idle: bool = False  # by an order, which takes its standby curve off
    reserve_soc: float = 0.0  # by an order
    order_mark: int = 0  # for its record to keep


class Capping(Enum):
    """Whether an inverter's own settings hold it inside its rating."""

    NONE = auto()
    SOON = auto()  # and no derate is acknowledged until then
    HELD = auto()


class ControlValues:
    def __init__(self, settings: AgentSettings) -> None:
        self._kind, self._kw, self._lag_s = (float(settings.controller[name][0]) for name in ("kind", "kw", "lag_s"))
        self._poll_s = settings.poll_s
        self._sun, self._fading, self._battery = Sun(settings), FadingVars(settings), BatteryPower(settings)
        self.span: Span | None = None  # that the last commands leave to a battery's own job
        self.may_force_power = True  # else only a derate uses its control of power, and as mildly as it can
        self.limit_share = 1.0  # of its kw, that an export limit leaves a roof
        self.stored_kw, self.hold_kw, self.limit_is_stored = UNUSED, UNUSED, False  # as in `PowerCap`
        self.may_leave_vars = False  # to its own settings, while only such a limit needs a command
        self._last: Commands = {}
        self._curtailed_kw = 0.0  # by the last limit
        self._earlier_limit_kw = UNUSED  # than the last
        self._ramp_kw_s, self._trims = float(settings.controller["ramp_kw_s"][0]), Trims(settings)
        # An output that follows a rising limit is never further behind it.
        self._trailing_kw = _TRAILING_LAGS * answer_s(settings) * self._ramp_kw_s + METER_SHARE * self._kw
        self._kept, self.level = KeptLimit(settings), ExportLevel(settings)
        self._is_past_level = False  # its owner's word has let an order or a derate set the limit that is in force
        self._was_left_to_caps = False
        self._passed_scale: float | None = None  # at which its caps did not hold it
        self.scale = 1.0  # that its last commands were inside
        self._kept_scale = math.inf  # that they were inside before its limit began to open for a retirement
        self._was_left = False  # to its own settings, which that rating allowed
        self.are_final = True  # they are inside the wanted scale, and are not being trimmed further

    @property
    def problem(self) -> str:
        return self._kept.problem or self._battery.problem or self.level.problem

    @property
    def are_neutral(self) -> bool:
        """Its last commands asked for nothing."""
        return not (self._last.get(VAR_CONTROL) or self._uses(LIMIT_CONTROL) or self._uses(BATTERY_CONTROL))

    @property
    def has_limit(self) -> bool:
        return self._uses(LIMIT_CONTROL)

    @property
    def free_kw(self) -> float:
        return max(self._sun.free_kw, 0)

    @property
    def job_kw(self) -> float:
        """As last seen."""
        return self._battery.job.kw

    def ordered_kw(self, scale: float) -> float:
        """Only a limit of 0 is sure to lift no export limit of the home's own, or a brief one on the way to a cap."""
        if self._kind != SOLAR:
            return UNUSED
        if self.may_force_power or self.limit_share == 0:
            return min(self.limit_share * self._kw * scale if self.limit_share < 1 else UNUSED, self.hold_kw)
        return self.hold_kw if self.hold_kw <= self.free_kw else UNUSED

    def _limited_kw(self, scale: float) -> float:
        return min(self.ordered_kw(scale), self.stored_kw if self.limit_is_stored else UNUSED)

    def leave(self, scale: float) -> None:
        """No command is needed at this rating, so a later derate is a new one, and is reached along the ramp."""
        self.scale, self._was_left = scale, True

    def forget(self, but: Collection[str] = ()) -> None:
        """No other control holds a command."""
        self._last = {name: value for name, value in self._last.items() if name in but or (but and value == UNUSED)}
        if not self._last:
            self._kept_scale = math.inf
        if BATTERY_CONTROL not in self._last:
            self._battery.forget()

    def interpret(self, reading: Reading, in_force: Collection[str] | None = None) -> Reading:
        """With a roof's sun or a battery's job. The controls `in_force` may be any client's; by default, its own."""
        in_force = [*filter(self._uses, self._last)] if in_force is None else in_force
        if self._kind == SOLAR:
            curtails = self.spilled_kw > 0
            self._sun.follow(reading, self._last.get(LIMIT_CONTROL, UNUSED), LIMIT_CONTROL in in_force, curtails)
            self.level.follow(reading.at_s, self._sun.free_kw)
            self._fading.follow(reading, self._last.get(VAR_CONTROL, 0))
            return reading._replace(sun_kw=min(self._sun.kw, self._limited_kw(self.scale)))
        job_kw = self._battery.follow(reading, BATTERY_CONTROL in in_force, self._uses(BATTERY_CONTROL))
        return reading._replace(sun_kw=0.0, job_kw=job_kw, has_job=self._battery.job.has_shown)

    @property
    def spilled_kw(self) -> float:
        """The sun that the last limit curtails for the voltage."""
        return self._curtailed_kw * self._uses(LIMIT_CONTROL)

    def withheld_kw(self, reading: Reading, ratings: Ratings, scale: float) -> float:
        """The sun that its rating or a limit keeps from a roof. Where it hides its sun, the most that this can be."""
        if self._kind != SOLAR or not (ratings.is_derated(scale, reading.q_kvar) or self._limited_kw(scale) != UNUSED):
            return 0.0
        derated_kw = ratings.within({VAR_CONTROL: reading.q_kvar, LIMIT_CONTROL: UNUSED}, scale, None)[LIMIT_CONTROL]
        derated_kw, spilled_kw = min(derated_kw, self._limited_kw(scale)), self.spilled_kw
        left_kw = reading.p_kw + spilled_kw
        is_held = left_kw > min(derated_kw, self._last.get(LIMIT_CONTROL, UNUSED) + spilled_kw) - METER_SHARE * self._kw
        # It may count its caps into what it calls available.
        is_capped = derated_kw > 0 and abs(self._sun.most_kw - derated_kw) < FLAT * self._kw
        sun_kw = min(math.inf if is_capped else self._sun.most_kw, ratings.nameplate.kw)
        return is_held * max(sun_kw - max(left_kw, 0), 0)

    def of(
        self,
        wanted: SetPoint,
        reading: Reading,
        ratings: Ratings,
        quick_battery: bool,
        since_s: float | None = None,
        limit_needs_edge: bool = False,
        takes_span: bool = False,
        capping: Capping = Capping.NONE,
    ) -> Commands:
        """`since_s` has passed since the last commands landed; by default a poll.

        The set-point keeps to the ramp by the controller's clock, but a write that came late leaves the next less time.
        """
        step = self._ramp_kw_s * (self._poll_s if since_s is None or not self._last else since_s)
        trims, scale = self._trims, wanted.scale
        if not self._last or scale < self.scale:
            trims.forget()
        # Each new limit would let it pass its rating for a moment, and safety comes before voltage.
        keeps_limit = limit_needs_edge and min(ratings.steady_limit_kw(scale), self.ordered_kw(scale)) < math.inf
        if not (keeps_limit and self._uses(LIMIT_CONTROL)):
            self._kept.forget()
        trims.follow(reading, scale, ratings.is_derated(scale), keeps_limit)
        held_scale = self._held_scale(wanted)
        if self.span and self._uses(BATTERY_CONTROL) and not self._battery.binds:  # its job moves freely inside that
            self._last = self._last | {BATTERY_CONTROL: self.span.nearest(reading.p_kw)}
        check = LastCheck(ratings, reading, Write(self._last, self.span), step, held_scale, wanted.idle)
        if wanted.idle:
            wanted = wanted._replace(kw=0)
        write = Write({})
        if self._kind == BATTERY:
            write, check = self._battery_write(wanted, check, quick_battery, takes_span, capping)
        elif self._kind == SOLAR:
            is_bound = self.ordered_kw(scale) != UNUSED or ratings.is_derated(scale)
            self._is_past_level = self.may_force_power and (is_bound or (self._is_past_level and self.has_limit))
            check = check._replace(limit_ramps=not keeps_limit, ordered_kw=self.ordered_kw(scale))
            if self.has_limit:
                check = check._replace(risen_kw=max(self._last[LIMIT_CONTROL] - self._earlier_limit_kw, 0))
            check = check._replace(open_kw=0 if limit_needs_edge else self._open_kw(reading, ratings, scale))
            write = self._roof_write(wanted, check, capping)
        write = check.of(write)
        if self.may_leave_vars and not self._last.get(VAR_CONTROL):  # held at 0, they would silence its own curve
            write.commands.pop(VAR_CONTROL)
        self._earlier_limit_kw = self._last.get(LIMIT_CONTROL, UNUSED)
        self._last, self.span = write
        self.scale, self._was_left = scale if check.is_inside(write, scale) else held_scale, False
        self.are_final = self.scale == scale and not trims.are_at_work
        if keeps_limit:
            self.are_final &= self._kept.has_shown and not self._curtailed_kw  # or more edges follow
        return self._last

    def _held_scale(self, wanted: SetPoint) -> float:
        """The rating that binds already. An enrollment brings it back at once, however far the limit had opened."""
        reached = min(self.scale, self._kept_scale)
        self._kept_scale = math.inf if wanted.enrolled else reached
        return max(wanted.scale, reached) if self._last or self._was_left else wanted.scale

    def _uses(self, control: str) -> bool:
        return self._last.get(control, UNUSED) != UNUSED

    def _open_kw(self, reading: Reading, ratings: Ratings, scale: float) -> float:
        """Up to this a limit rises along the ramp. One that could lift the home's export limit must end sooner."""
        kvar = self._last.get(VAR_CONTROL, 0)
        derated_kw = ratings.within({VAR_CONTROL: kvar, LIMIT_CONTROL: UNUSED}, scale, None)[LIMIT_CONTROL]
        proven_kw = math.inf if self._is_past_level else self.level.proven_kw
        return min(ratings.nameplate.kw, derated_kw, self.stored_kw, proven_kw, reading.p_kw + self._trailing_kw)

    def _aims(self, asked: Commands, scale: float, check: LastCheck) -> Commands:
        aims = self._trims.within(asked, check.ratings, check.reading.soc)
        untrimmed = check.ratings.within(asked, scale, check.reading.soc)
        self._trims.note_held([name for name in aims if abs(aims[name]) < abs(untrimmed[name])])
        return aims

    def _battery_write(
        self, wanted: SetPoint, check: LastCheck, is_quick: bool, takes_span: bool, capping: Capping
    ) -> tuple[Write, LastCheck]:
        """And the check, once that knows what is the job's doing."""
        battery, ratings, reading = self._battery, check.ratings, check.reading
        is_derated = ratings.binds_job(wanted.scale) and capping is not Capping.HELD  # caps leave its job running
        whole_derate = ratings.battery_derate(wanted.scale, 0) if is_derated else None
        kw = battery.asked_kw(wanted.kw, reading, whole_derate, takes_span, self.may_force_power and not wanted.idle)
        if is_quick:
            kw = self._slowed(kw, check.origin(BATTERY_CONTROL))
        check = check._replace(job_kws=battery.job_kws(check))
        aims = self._aims({VAR_CONTROL: wanted.kvar, BATTERY_CONTROL: kw}, wanted.scale, check)
        kvar = check.kvar(aims[VAR_CONTROL])
        derate = ratings.battery_derate(self._trims.power_scale, kvar) if is_derated else None
        aim_kw = battery.aim_kw(kw, aims[BATTERY_CONTROL], check)
        kw, span = battery.command(kw, derate.nearest(aim_kw) if derate else aim_kw, kvar, derate, check, takes_span)
        return Write({VAR_CONTROL: kvar, BATTERY_CONTROL: kw}, span), check

    def _roof_write(self, wanted: SetPoint, check: LastCheck, capping: Capping) -> Write:
        ratings, reading, scale, keeps_limit = check.ratings, check.reading, wanted.scale, not check.limit_ramps
        limit_kw = self._limit_kw(wanted._replace(kw=0) if keeps_limit else wanted, reading, check.step)
        if not self.may_force_power or (keeps_limit and not self._uses(LIMIT_CONTROL)):
            self._curtailed_kw, limit_kw = 0, UNUSED  # no spill holds it down, so it ramps up from none
        aims = self._aims({VAR_CONTROL: wanted.kvar, LIMIT_CONTROL: limit_kw}, scale, check)
        kvar, steady_kw = check.kvar(aims[VAR_CONTROL]), ratings.steady_limit_kw(scale)
        bounded = ratings.within(aims | {VAR_CONTROL: kvar}, scale, None)
        limit_kw = min(aims[LIMIT_CONTROL], bounded[LIMIT_CONTROL])
        if keeps_limit:
            most_kw = self.level.bound(min(limit_kw, steady_kw), True, self.may_force_power)
            limit_kw = self._kept.of(reading, ratings, scale, most_kw)
        else:
            if self._would_lift_own_limit(limit_kw, kvar, scale, check, capping):
                limit_kw = UNUSED
            limit_kw = self.level.bound(limit_kw, steady_kw < math.inf, self.may_force_power)
        return Write({VAR_CONTROL: kvar, LIMIT_CONTROL: limit_kw})

    def _slowed(self, kw: float, last_kw: float) -> float:
        """The controller leads a lagging output, and would make a quick one ring."""
        return kw + (last_kw - kw) * math.exp(-self._poll_s / self._lag_s) if self._lag_s > 0 else kw

    def _limit_kw(self, wanted: SetPoint, reading: Reading, step: float) -> float:
        sun_kw = min(self._sun.kw, self._kw * wanted.scale, self.ordered_kw(wanted.scale))
        last_kw = self._curtailed_kw if LIMIT_CONTROL in self._last else max(sun_kw - reading.p_kw, 0)
        kw = self._curtailed_kw = toward(min(-wanted.kw, max(sun_kw - self._fading.least_kw, 0)), last_kw, step)
        return sun_kw - kw if kw > IDLE_SHARE * self._kw else UNUSED

    def _would_lift_own_limit(
        self, limit_kw: float, kvar: float, scale: float, check: LastCheck, capping: Capping
    ) -> bool:
        """A client's limit may outrank the inverter's export limit.

        So none is above the free output, but for that of a derate which no caps hold.
        """
        derated_kw = check.ratings.within({VAR_CONTROL: kvar, LIMIT_CONTROL: UNUSED}, scale, None)[LIMIT_CONTROL]
        is_past_derate = check.reading.p_kw > self._kw * (scale + METER_SHARE)
        if is_past_derate and capping is Capping.HELD and self._was_left_to_caps:
            self._passed_scale = scale
        self._was_left_to_caps = False
        if derated_kw != UNUSED and (capping is Capping.NONE or self._passed_scale == scale):
            return False
        if capping is Capping.HELD and limit_kw >= derated_kw:
            self._was_left_to_caps = not is_past_derate
            return not is_past_derate
        return limit_kw > self._sun.free_kw and not (self._curtailed_kw and self.ordered_kw(scale) != UNUSED)
