"""From the controller's set-point to the commands for an inverter's controls."""

import math
from collections import deque
from typing import NamedTuple

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, VAR_CONTROL
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.units import BATTERY, SOLAR

_HELD_SHARE = 0.03  # of its kw: an output this near its limit is held by it
_RISING_SHARE = 0.005  # of its kw, in a poll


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
        answer_s = float(settings.controller["dead_s"][0]) + self._lag_s
        self._limits_kw: deque[float] = deque(maxlen=math.ceil(answer_s / self._poll_s) + 2)  # of the last polls
        self._last: Commands = {}
        self._step_kw = float(settings.controller["ramp_kw_s"][0]) * self._poll_s
        self.scale = 1.0  # that its last commands were inside

    def forget(self) -> None:
        """No command is in force."""
        self._last = {}

    def with_sun(self, reading: Reading) -> Reading:
        """Few inverters tell what the panels could give. Under a limit, the last free output stands for it."""
        if self._kind != SOLAR:
            return reading._replace(sun_kw=0.0)
        # An output that is still on its way up to a raised limit is no measure of the sun either.
        self._limits_kw.append(self._last.get(LIMIT_CONTROL, math.inf))
        is_rising = self._is_held and reading.p_kw > self._last_kw + _RISING_SHARE * self._kw
        self._is_held = is_rising or reading.p_kw > min(self._limits_kw) - _HELD_SHARE * self._kw
        self._last_kw = reading.p_kw
        guess_kw = max(self._sun_kw, reading.p_kw) if self._is_held else reading.p_kw
        self._sun_kw = max(guess_kw if reading.sun_kw is None else reading.sun_kw, 0)
        return reading._replace(sun_kw=self._sun_kw)

    def of(self, wanted: SetPoint, reading: Reading, ratings: Ratings, quick_battery: bool) -> Commands:
        commands = {}
        if self._kind == BATTERY:
            kw = wanted.kw
            if quick_battery and self._lag_s > 0:
                # The controller leads a lagging output, and would make a quick one ring.
                kw += (self._last.get(BATTERY_CONTROL, reading.p_kw) - kw) * math.exp(-self._poll_s / self._lag_s)
            commands = {VAR_CONTROL: wanted.kvar, BATTERY_CONTROL: kw}
        elif self._kind == SOLAR:
            limit_kw = min(self._sun_kw, self._kw * wanted.scale) + wanted.kw if wanted.kw < 0 else math.inf
            commands = {VAR_CONTROL: wanted.kvar, LIMIT_CONTROL: limit_kw}
        bounded, scale = ratings.within(commands, wanted.scale, reading.soc), wanted.scale
        # What is written may lag a set-point that is already inside a new cut. It then ramps in too.
        last_kw = self._last.get(BATTERY_CONTROL)
        if scale < self.scale and last_kw is not None and abs(bounded[BATTERY_CONTROL] - last_kw) > self._step_kw:
            kw, scale = last_kw + math.copysign(self._step_kw, bounded[BATTERY_CONTROL] - last_kw), self.scale
            bounded = ratings.within(bounded | {BATTERY_CONTROL: kw}, scale, reading.soc)
        self._last, self.scale = bounded, scale
        return bounded
