"""A register that reads back right proves nothing. This holds the output against what was commanded."""

import math
from collections import deque
from typing import NamedTuple

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL
from fairvolt.agent.probe import LEAST_SUN
from fairvolt.agent.ratings import Commands
from fairvolt.agent.settings import AgentSettings

_PATIENCE_S = 10.0  # beyond its own lag
_OFF_SHARE = 0.08  # of its kva
_SAME_SHARE = 0.005


class Fault(NamedTuple):
    control: str
    text: str
    dangerous: bool = False  # it may take a battery past its charge range


class Obedience:
    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self._kva = float(own["kva"])
        self._window_s = _PATIENCE_S + float(own["dead_s"] + 4 * own["lag_s"]) + 2 * settings.poll_s
        self._polls: deque[tuple[Reading, Commands]] = deque()  # the window, and one before it
        self._lowered_kw = self._free_kw = math.inf  # the limit as last lowered, and the output before that
        self._is_stuck = False

    def forget(self) -> None:
        """No command is in force."""
        self._polls.clear()

    def judge(self, reading: Reading, commands: Commands, derated_kw: float = math.inf) -> Fault | None:
        """Once a poll, with the commands that answer this reading. Its caps may hold a roof at `derated_kw`."""
        polls = self._polls
        if polls and polls[-1][1].keys() != commands.keys():
            polls.clear()
        last_kw = polls[-1][1].get(LIMIT_CONTROL, math.inf) if polls else math.inf
        if commands.get(LIMIT_CONTROL, math.inf) < min(last_kw, reading.p_kw):
            self._lowered_kw, self._free_kw, self._is_stuck = commands[LIMIT_CONTROL], reading.sun_kw or 0, False
        self._free_kw = min(self._free_kw, derated_kw)
        polls.append((reading, commands))
        while len(polls) > 1 and reading.at_s - polls[1][0].at_s >= self._window_s:
            polls.popleft()
        if reading.at_s - polls[0][0].at_s < self._window_s:
            return None
        return next(filter(None, map(self._fault, commands)), None)

    def _fault(self, control: str) -> Fault | None:
        """The whole window's outputs must lie to one side of the whole window's commands."""
        asked, off = [commands[control] for _, commands in self._polls], _OFF_SHARE * self._kva
        if control == BATTERY_CONTROL and UNUSED in asked:
            return None
        given = [reading.q_kvar if control == VAR_CONTROL else reading.p_kw for reading, _ in self._polls]
        above, below = min(given) > max(asked) + off, max(given) < min(asked) - off
        if control == LIMIT_CONTROL and not above:
            return self._held_by_old_limit(given[len(given) // 2 :]) if min(asked) > self._lowered_kw + off else None
        in_the_dark = any(LIMIT_CONTROL in each and now.p_kw < LEAST_SUN * self._kva for now, each in self._polls)
        if not (above or below) or (control == VAR_CONTROL and in_the_dark):
            return None
        unit = "kvar" if control == VAR_CONTROL else "kW"
        text = f"it does not obey the command of its {control}: it gives {given[-1]:.2f} {unit} for {asked[-1]:.2f}"
        too_much = min(given) > off if above else max(given) < -off
        return Fault(control, text, dangerous=control == BATTERY_CONTROL and too_much)

    def _held_by_old_limit(self, given: list[float]) -> Fault | None:
        """Less sun would give less too, but hardly that very value."""
        old_kw, off = self._lowered_kw, _OFF_SHARE * self._kva
        flat = all(abs(kw - old_kw) < _SAME_SHARE * self._kva for kw in given) and self._free_kw > old_kw + off
        self._is_stuck = (self._is_stuck or flat) and given[-1] < old_kw + off
        if not self._is_stuck:
            self._lowered_kw = math.inf
            return None
        text = f"it does not obey the command of its {LIMIT_CONTROL}: it stays at an earlier limit of {old_kw:.2f} kW"
        return Fault(LIMIT_CONTROL, f"{text}, and gave {self._free_kw:.2f} kW before")
