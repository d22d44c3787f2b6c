"""How far inside a derate the commands must stay, so that the inverter's own meter reads inside it."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import VAR_CONTROL
from fairvolt.agent.ratings import Commands, Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.units import KVAR_SHARE

MOST_TRIM = METER_SHARE / KVAR_SHARE  # of its rating; more is disobedience
_STILL = 0.6  # of what was past the derate a lag ago; an output that is on its way has 0.37 left
_BEYOND = 0.003  # of its rating, so that the reading crosses the derate and does not only near it
_TRIES = 5  # lags in a row in which the reading comes no nearer
FLAT = 0.01  # of its rating: a command holds an output this still, and a cloud does not


class Trims:
    """One for vars and one for power, so that a meter of vars that is off costs no sun."""

    def __init__(self, settings: AgentSettings) -> None:
        self._kva, self._kw = (float(settings.controller[name][0]) for name in ("kva", "kw"))
        self._vars, self._power = _Trim(settings), _Trim(settings)
        self._derate = 1.0

    @property
    def are_at_work(self) -> bool:
        """The reading is past the derate, and may yet be brought inside."""
        return self._vars.is_at_work or self._power.is_at_work

    def forget(self) -> None:
        """No command inside the derate is in force."""
        self._vars.forget()
        self._power.forget()

    def follow(self, reading: Reading, scale: float, is_derated: bool, keeps_limit: bool) -> None:
        """Once a poll. A roof that `keeps_limit` has only its vars trimmed here."""
        if scale != self._derate or not is_derated:
            self._derate, self._vars.size, self._power.size = scale, 0.0, 0.0
            self.forget()
        if is_derated:
            self._vars.follow(reading.at_s, _share(abs(reading.q_kvar), KVAR_SHARE * self._kva), scale)
        if is_derated and not keeps_limit:
            self._power.follow(reading.at_s, power_share(reading, self._kw, self._kva), scale)

    def within(self, commands: Commands, ratings: Ratings, soc: float | None) -> Commands:
        of_vars = ratings.within(commands, self._derate - self._vars.size, soc)
        kvar = {name: value for name, value in of_vars.items() if name == VAR_CONTROL}
        return ratings.within(commands | kvar, self.power_scale, soc) | kvar

    @property
    def power_scale(self) -> float:
        return self._derate - self._power.size

    def note_held(self, controls: list[str]) -> None:
        """Those whose commands it holds back."""
        self._vars.holds, self._power.holds = VAR_CONTROL in controls, any(name != VAR_CONTROL for name in controls)


class _Trim:
    """Nothing tells a meter that is off from an inverter that gives too much, so the reading is believed."""

    def __init__(self, settings: AgentSettings) -> None:
        self._answer_s = answer_s(settings)
        self.size, self.holds, self.is_at_work, self._tries = 0.0, False, False, 0
        self._earlier: tuple[float, float] | None = None  # a reading's time, and how far it was past the derate
        self._held: deque[float] = deque(maxlen=math.ceil(_TRIES * self._answer_s / settings.poll_s))

    def forget(self) -> None:
        self._earlier, self._tries, self.is_at_work = None, 0, False
        self._held.clear()

    def follow(self, at_s: float, share: float, scale: float) -> None:
        past, most = share - scale, min(MOST_TRIM + _BEYOND, scale)
        earlier_s, earlier_past = self._earlier = self._earlier or (at_s, past)
        if at_s - earlier_s >= self._answer_s:
            if 0 < earlier_past <= MOST_TRIM and past > _STILL * earlier_past:
                self.size = min(self.size + past + _BEYOND, most)
            self._tries = self._tries + 1 if past > max(earlier_past - _BEYOND, 0) else 0
            self._earlier = at_s, past
        self._give_back(past)
        self.is_at_work = past > 0 and self.size < most and self._tries < _TRIES

    def _give_back(self, past: float) -> None:
        """What a slow output or a few bad readings took, once it has long held the reading well inside."""
        held = self._held
        held.append(past) if self.holds else held.clear()
        is_flat = len(held) == held.maxlen and max(held) - min(held) < FLAT
        if is_flat and -self.size - METER_SHARE < max(held) < -FLAT:  # further down, it is the sun that holds it
            self.size = max(self.size + max(held) + _BEYOND, 0)
            held.clear()


def answer_s(settings: AgentSettings) -> float:
    """From a write until a reading shows most of its effect."""
    own = settings.controller[0]
    return float(own["dead_s"] + own["lag_s"]) + settings.poll_s


def power_share(reading: Reading, kw: float, kva: float) -> float:
    """Of whichever of these ratings it comes nearer to."""
    return max(_share(abs(reading.p_kw), kw), _share(math.hypot(reading.p_kw, reading.q_kvar), kva))


def _share(size: float, rating: float) -> float:
    return size / rating if rating else 0
