"""From the controller's set-point to the commands for an inverter's controls. Power is commanded only on need."""

import math
from collections.abc import Collection
from enum import Enum, auto
from typing import NamedTuple

from fairvolt.agent.battery_power import IDLE_SHARE, BatteryPower
from fairvolt.agent.fading_vars import FadingVars
from fairvolt.agent.inverter import Reading
from fairvolt.agent.kept_limit import KeptLimit
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, Span
from fairvolt.agent.probe import LEAST_SUN
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.sun import Sun
from fairvolt.agent.trim import FLAT, Trims
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.units import BATTERY, SOLAR

_EXPORT_ADVICE = "could lift an export limit; if it has none, or that outranks Modbus, set `inverter.no_export_limit`"
NO_SPILL = f"it spills no sun, and under a cut gives no more than it has by itself, since a limit {_EXPORT_ADVICE}"
_HELD_LOW = f"it is held below its rating, where it last was by itself, since a higher limit {_EXPORT_ADVICE}"


class SetPoint(NamedTuple):
    kw: float  # a battery's output, or minus the solar kW curtailed
    kvar: float
    scale: float
    enrolled: bool
    version: int = 0  # of the record that it keeps to


class Allowed(NamedTuple):
    """By the record in force, whatever the controller has come to so far."""

    scale: float
    enrolled: bool
    idle: bool = False  # by an order, which takes its standby curve off
    reserve_soc: float = 0.0  # by an order
    order_mark: int = 0  # for its record to keep


class Capping(Enum):
    """Whether a roof's own settings hold it inside its rating."""

    NONE = auto()
    SOON = auto()  # and no cut is acknowledged until then
    HELD = auto()


class ControlValues:
    def __init__(self, settings: AgentSettings) -> None:
        self._kind, self._kw, self._lag_s = (float(settings.controller[name][0]) for name in ("kind", "kw", "lag_s"))
        self._poll_s = settings.poll_s
        self._sun, self._fading, self._battery = Sun(settings), FadingVars(settings), BatteryPower(settings)
        self.span: Span | None = None  # that the last commands leave to a battery's own job
        self.may_force_power = True  # else only a cut uses its control of power, and as mildly as it can
        self._last: Commands = {}
        self._curtailed_kw = 0.0  # by the last limit
        self._ramp_kw_s, self._trims = float(settings.controller["ramp_kw_s"][0]), Trims(settings)
        self._kept = KeptLimit(settings)
        self._allowed_kw = 0.0  # the most that a roof has given by itself since its rating began to need a limit
        # That bounds a cut's limit: 0 until it has one, infinite if none was known then, and None until it is read.
        self.level_kw: float | None = None
        self._is_held_low = False
        self._was_left_to_caps = False
        self._passed_scale: float | None = None  # at which its caps did not hold it
        self.scale = 1.0  # that its last commands were inside
        self.are_final = True  # they are inside the wanted scale, and are not being trimmed further

    @property
    def problem(self) -> str:
        return self._kept.problem or self._battery.problem or _HELD_LOW * self._is_held_low

    @property
    def job_kw(self) -> float:
        """As last seen."""
        return self._battery.job.kw

    def forget(self, but: Collection[str] = ()) -> None:
        """No other control holds a command."""
        self._last = {name: value for name, value in self._last.items() if name in but or (but and value == UNUSED)}
        if BATTERY_CONTROL not in self._last:
            self._battery.forget()

    def interpret(self, reading: Reading, in_force: Collection[str] | None = None) -> Reading:
        """With a roof's sun or a battery's job. The controls `in_force` may be any client's; by default, its own."""
        in_force = [*filter(self._uses, self._last)] if in_force is None else in_force
        if self._kind == SOLAR:
            curtails = self._curtailed_kw > 0 and self._uses(LIMIT_CONTROL)
            self._sun.follow(reading, self._last.get(LIMIT_CONTROL, UNUSED), LIMIT_CONTROL in in_force, curtails)
            self._fading.follow(reading, self._last.get(VAR_CONTROL, 0))
            return reading._replace(sun_kw=self._sun.kw)
        job_kw = self._battery.follow(reading, BATTERY_CONTROL in in_force, self._uses(BATTERY_CONTROL))
        return reading._replace(sun_kw=0.0, job_kw=job_kw, has_job=self._battery.job.has_shown)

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
        trims = self._trims
        if not self._last or wanted.scale < self.scale:
            trims.forget()
        steady_kw = ratings.steady_limit_kw(wanted.scale)
        # Each new limit would let it pass its rating for a moment, and safety comes before voltage.
        keeps_limit = limit_needs_edge and steady_kw < math.inf
        if not (keeps_limit and self._uses(LIMIT_CONTROL)):
            self._kept.forget()
        trims.follow(reading, wanted.scale, ratings.is_cut(wanted.scale), keeps_limit)
        is_cut = wanted.scale != 1 and ratings.is_cut(wanted.scale)  # a battery's listed rating does not bind its job
        from_kw = self._last[BATTERY_CONTROL] if self._uses(BATTERY_CONTROL) else reading.p_kw
        asked: Commands = {}
        if self._kind == BATTERY:
            kw = self._battery.aim_kw(wanted.kw, reading, is_cut, takes_span, self.may_force_power)
            asked = {VAR_CONTROL: wanted.kvar, BATTERY_CONTROL: self._slowed(kw, from_kw) if quick_battery else kw}
        elif self._kind == SOLAR:
            limit_kw = self._limit_kw(wanted._replace(kw=0) if keeps_limit else wanted, reading, step)
            if not self.may_force_power or (keeps_limit and not self._uses(LIMIT_CONTROL)):
                self._curtailed_kw, limit_kw = 0, UNUSED  # no spill holds it down, so it ramps up from none
            asked = {VAR_CONTROL: wanted.kvar, LIMIT_CONTROL: limit_kw}
        aims, untrimmed = trims.within(asked, ratings, reading.soc), ratings.within(asked, wanted.scale, reading.soc)
        trims.note_held([name for name in aims if abs(aims[name]) < abs(untrimmed[name])])
        # A first command ramps from the output, unless that is past a cut.
        outputs = trims.within({VAR_CONTROL: reading.q_kvar, BATTERY_CONTROL: reading.p_kw}, ratings, reading.soc)
        ramped = {
            name: _toward(aims[name], self._last[name] if self._uses(name) else output, step)
            for name, output in outputs.items()
            if name in aims
        }
        self._last, self.scale = self._bounded(aims | ramped, ratings, wanted.scale, reading)
        self.are_final = self.scale == wanted.scale and not trims.are_at_work
        if keeps_limit:
            most_kw = self._inside_export_limit(min(self._last[LIMIT_CONTROL], steady_kw), needs_limit=True)
            self._last[LIMIT_CONTROL] = self._kept.of(reading, ratings, wanted.scale, most_kw)
            self.are_final &= self._kept.has_shown and not self._curtailed_kw  # or more edges follow
        elif self._kind == SOLAR:
            if self._would_lift_own_limit(ratings, wanted.scale, reading, capping):
                self._last[LIMIT_CONTROL] = UNUSED
            self._last[LIMIT_CONTROL] = self._inside_export_limit(self._last[LIMIT_CONTROL], steady_kw < math.inf)
        elif self._kind == BATTERY:
            cut = self._battery_cut(ratings, wanted.scale) if is_cut else None
            self._last[BATTERY_CONTROL], self.span = self._battery.command(
                _toward(asked[BATTERY_CONTROL], from_kw, step),
                self._last[BATTERY_CONTROL],
                reading,
                cut,
                ratings,
                takes_span,
            )
        return self._last

    def _uses(self, control: str) -> bool:
        return self._last.get(control, UNUSED) != UNUSED

    def _battery_cut(self, ratings: Ratings, scale: float) -> Span:
        """On its way to a deeper cut it closes in along the ramp, since nothing else brings a job down."""
        kw, kvar = abs(self._last[BATTERY_CONTROL]), self._last[VAR_CONTROL]
        new = ratings.battery_cut(self._trims.power_scale, kvar)
        if self.scale == scale:
            return new
        old = ratings.battery_cut(self.scale, kvar)
        return Span(old.nearest(min(new.least_kw, -kw)), old.nearest(max(new.most_kw, kw)))

    def _slowed(self, kw: float, last_kw: float) -> float:
        """The controller leads a lagging output, and would make a quick one ring."""
        return kw + (last_kw - kw) * math.exp(-self._poll_s / self._lag_s) if self._lag_s > 0 else kw

    def _limit_kw(self, wanted: SetPoint, reading: Reading, step: float) -> float:
        sun_kw = min(self._sun.kw, self._kw * wanted.scale)
        last_kw = self._curtailed_kw if LIMIT_CONTROL in self._last else max(sun_kw - reading.p_kw, 0)
        kw = self._curtailed_kw = _toward(min(-wanted.kw, max(sun_kw - self._fading.least_kw, 0)), last_kw, step)
        return sun_kw - kw if kw > IDLE_SHARE * self._kw else UNUSED

    def _inside_export_limit(self, limit_kw: float, needs_limit: bool) -> float:
        """No register has that, and a roof under a cut cannot be let go to see what it allows now."""
        self._allowed_kw = max(self._sun.free_kw, self._allowed_kw * needs_limit)
        kw, level_kw = limit_kw, (self.level_kw or 0) if needs_limit else 0
        if not self.may_force_power and limit_kw != UNUSED:
            level_kw = max(level_kw, round(self._allowed_kw, 3))
            if level_kw < LEAST_SUN * self._kw:  # or a cut in the dark would keep it dark
                level_kw = math.inf
            kw = min(limit_kw, level_kw)
        self.level_kw = level_kw
        self._is_held_low = kw < limit_kw - FLAT * self._kw
        return kw

    def _would_lift_own_limit(self, ratings: Ratings, scale: float, reading: Reading, capping: Capping) -> bool:
        """A client's limit may outrank the inverter's export limit.

        So none is above the free output, but for that of a cut which no caps hold.
        """
        limit_kw = self._last[LIMIT_CONTROL]
        cut_kw = ratings.within(self._last | {LIMIT_CONTROL: UNUSED}, scale, None)[LIMIT_CONTROL]
        is_past_cut = reading.p_kw > self._kw * (scale + METER_SHARE)
        if is_past_cut and capping is Capping.HELD and self._was_left_to_caps:
            self._passed_scale = scale
        self._was_left_to_caps = False
        if cut_kw != UNUSED and (capping is Capping.NONE or self._passed_scale == scale):
            return False
        if capping is Capping.HELD and limit_kw >= cut_kw:
            self._was_left_to_caps = not is_past_cut
            return not is_past_cut
        return limit_kw > self._sun.free_kw

    def _bounded(self, ramped: Commands, ratings: Ratings, scale: float, reading: Reading) -> tuple[Commands, float]:
        """And the scale that they are inside. What is written may lag a set-point that is inside a new cut already."""
        old_scale = max(scale, self.scale) if self._last else scale
        new, old = (ratings.within(ramped, each, reading.soc, is_ramped=True) for each in (scale, old_scale))
        limit = {name: min(ramped[name], new[name], old[name]) for name in ramped.keys() & {LIMIT_CONTROL}}
        return old | limit, scale if new | limit == old | limit else old_scale


def _toward(wanted: float, last: float, step: float) -> float:
    return min(max(wanted, last - step), last + step)
