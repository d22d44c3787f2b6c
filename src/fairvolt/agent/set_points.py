"""From the controller's set-point to the commands for an inverter's controls."""

import math
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from fairvolt.agent.inverter import Reading
from fairvolt.agent.kept_limit import KeptLimit
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, VAR_CONTROL
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import Trims, answer_s
from fairvolt.units import BATTERY, SOLAR

_HELD_SHARE = 0.03  # of its kw: an output this near its limit is held by it
_RISING_SHARE = 0.005  # of its kw, in a poll
_SHADOW_LAGS = 4  # a dip that ends sooner says nothing of the sun that a curtailment hides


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


class ControlValues:
    def __init__(self, settings: AgentSettings) -> None:
        self._kind, self._kw, self._lag_s = (float(settings.controller[name][0]) for name in ("kind", "kw", "lag_s"))
        self._poll_s = settings.poll_s
        self._sun_kw = self._last_kw = 0.0
        self._is_held = False
        self._shaded_s, self._shadow_s = 0.0, _SHADOW_LAGS * answer_s(settings)
        polls = math.ceil((float(settings.controller["dead_s"][0]) + self._lag_s) / self._poll_s) + 2
        self._limits_kw: deque[float] = deque(maxlen=polls)  # of the last polls
        self._last: Commands = {}
        self._curtailed_kw = 0.0  # by the last limit
        self._ramp_kw_s, self._trims = float(settings.controller["ramp_kw_s"][0]), Trims(settings)
        self._kept = KeptLimit(settings)
        self.scale = 1.0  # that its last commands were inside
        self.are_final = True  # they are inside the wanted scale, and are not being trimmed further

    @property
    def problem(self) -> str:
        return self._kept.problem

    def forget(self, but: Collection[str] = ()) -> None:
        """No other control holds a command."""
        self._last = {name: value for name, value in self._last.items() if name in but}

    def with_sun(self, reading: Reading) -> Reading:
        """Few inverters tell what the panels could give. Under a limit, the last free output stands for it."""
        if self._kind != SOLAR:
            return reading._replace(sun_kw=0.0)
        # An output that is still on its way up to a raised limit is no measure of the sun either.
        self._limits_kw.append(self._last.get(LIMIT_CONTROL, math.inf))
        is_rising = self._is_held and reading.p_kw > self._last_kw + _RISING_SHARE * self._kw
        self._is_held = is_rising or reading.p_kw > min(self._limits_kw) - _HELD_SHARE * self._kw
        self._last_kw = reading.p_kw
        # A guess that is lowered lowers the limit, which then hides the sun's return until the curtailment ends.
        self._shaded_s = 0 if self._is_held else self._shaded_s + self._poll_s
        may_pass = self._curtailed_kw > 0 and LIMIT_CONTROL in self._last and self._shaded_s <= self._shadow_s
        guess_kw = max(self._sun_kw, reading.p_kw) if self._is_held or may_pass else reading.p_kw
        self._sun_kw = max(guess_kw if reading.sun_kw is None else reading.sun_kw, 0)
        return reading._replace(sun_kw=self._sun_kw)

    def of(
        self,
        wanted: SetPoint,
        reading: Reading,
        ratings: Ratings,
        quick_battery: bool,
        since_s: float | None = None,
        limit_needs_edge: bool = False,
    ) -> Commands:
        """`since_s` has passed since the last commands landed; by default a poll.

        The set-point keeps to the ramp by the controller's clock, but a write that came late leaves the next less time.
        """
        step = self._ramp_kw_s * (self._poll_s if since_s is None or not self._last else since_s)
        trims = self._trims
        if not self._last or wanted.scale < self.scale:
            trims.forget()
        # Each new limit would let it pass its rating for a moment, and safety comes before voltage.
        keeps_limit = limit_needs_edge and ratings.steady_limit_kw(wanted.scale) < math.inf
        if not (keeps_limit and LIMIT_CONTROL in self._last):
            self._kept.forget()
        trims.follow(reading, wanted.scale, ratings.is_cut(wanted.scale), keeps_limit)
        asked = self._aims(wanted._replace(kw=0) if keeps_limit else wanted, reading, quick_battery, step)
        if keeps_limit and LIMIT_CONTROL not in self._last:  # no limit holds it down, so it ramps up from none
            self._curtailed_kw, asked[LIMIT_CONTROL] = 0, math.inf
        aims, untrimmed = trims.within(asked, ratings, reading.soc), ratings.within(asked, wanted.scale, reading.soc)
        trims.note_held([name for name in aims if abs(aims[name]) < abs(untrimmed[name])])
        # A first command ramps from the output, unless that is past a cut.
        outputs = trims.within({VAR_CONTROL: reading.q_kvar, BATTERY_CONTROL: reading.p_kw}, ratings, reading.soc)
        ramped = {
            name: _toward(aims[name], self._last.get(name, output), step)
            for name, output in outputs.items()
            if name in aims
        }
        self._last, self.scale = self._bounded(aims | ramped, ratings, wanted.scale, reading)
        self.are_final = self.scale == wanted.scale and not trims.are_at_work
        if keeps_limit:
            self._last[LIMIT_CONTROL] = self._kept.of(reading, ratings, wanted.scale, self._last[LIMIT_CONTROL])
            self.are_final &= self._kept.has_shown and not self._curtailed_kw  # or more edges follow
        return self._last

    def _aims(self, wanted: SetPoint, reading: Reading, quick_battery: bool, step: float) -> Commands:
        if self._kind == BATTERY:
            kw = wanted.kw
            if quick_battery and self._lag_s > 0:
                # The controller leads a lagging output, and would make a quick one ring.
                kw += (self._last.get(BATTERY_CONTROL, reading.p_kw) - kw) * math.exp(-self._poll_s / self._lag_s)
            return {VAR_CONTROL: wanted.kvar, BATTERY_CONTROL: kw}
        if self._kind == SOLAR:
            sun_kw = min(self._sun_kw, self._kw * wanted.scale)
            last_kw = self._curtailed_kw if LIMIT_CONTROL in self._last else max(sun_kw - reading.p_kw, 0)
            kw = self._curtailed_kw = _toward(-wanted.kw, last_kw, step)
            return {VAR_CONTROL: wanted.kvar, LIMIT_CONTROL: sun_kw - kw if kw > 0 else math.inf}
        return {}

    def _bounded(self, ramped: Commands, ratings: Ratings, scale: float, reading: Reading) -> tuple[Commands, float]:
        """And the scale that they are inside. What is written may lag a set-point that is inside a new cut already."""
        old_scale = max(scale, self.scale) if self._last else scale
        new, old = (ratings.within(ramped, each, reading.soc) for each in (scale, old_scale))
        limit = {name: min(ramped[name], new[name], old[name]) for name in ramped.keys() & {LIMIT_CONTROL}}
        return old | limit, scale if new | limit == old | limit else old_scale


def _toward(wanted: float, last: float, step: float) -> float:
    return min(max(wanted, last - step), last + step)
