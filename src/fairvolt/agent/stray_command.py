"""What a box that may not write does about a command that another client's polls keep alive.

It looks only after a silence in which that command should have lapsed, and all that it ever writes is a disable.
"""

import math
import time
from collections.abc import Callable

from fairvolt.agent.pace import Pace
from fairvolt.agent.points import BATTERY_CONTROL, VAR_CONTROL
from fairvolt.agent.problems import cause
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.unit import Unit
from fairvolt.control.registry.records import MOST_SCALE
from fairvolt.logs import log
from fairvolt.units import BATTERY

_TAPERED_SHARE = 0.75  # of a battery's output: before its charge allows so little, a live agent has lowered it
_RESTING_KW = 0.05
_STARTING_LAPSES = 2


class StrayCommand:
    def __init__(self, settings: AgentSettings, registers: Registers, pace: Pace, unit: Callable[[], Unit]) -> None:
        self._registers, self._pace, self._unit = registers, pace, unit
        self._is_battery, self._poll_s = settings.controller["kind"][0] == BATTERY, settings.poll_s
        self._may_exist = self._is_battery  # an earlier start's
        self._own_until_s = -math.inf
        # An earlier start may be giving way to this one, and a look would prolong its last command.
        self._first_look_s = time.monotonic() + _STARTING_LAPSES * pace.lapse_s
        self._has_failed = False
        self._seen: Values = {}

    def note_command(self) -> None:
        """For a while no replacement can have begun to command, so one with these values is surely this start's."""
        self._may_exist, self._has_failed, self._seen = True, False, {}
        self._own_until_s = time.monotonic() + 2 * self._pace.lapse_s

    def forget(self) -> None:
        """No agent's command is in force."""
        self._may_exist = False

    def attend(self) -> None:
        now_s = time.monotonic()
        is_own = now_s < self._own_until_s
        silence_s = self._poll_s / 2 if is_own and self._has_failed else self._pace.lapse_s
        if not self._may_exist or now_s < self._registers.asked_s + silence_s:
            return
        if now_s < self._first_look_s and not is_own:
            return
        try:
            self._may_exist, self._has_failed = self._look(self._unit(), is_own), False
        except (InverterError, OSError) as error:
            if not self._has_failed:
                log("cannot_check_last_command", level="warning", problem=cause(error))
            self._has_failed = True

    def _look(self, unit: Unit, is_own: bool) -> bool:
        """Whether it must look again. A command that may be a replacement's is ended only to spare the battery."""
        controls, earlier = unit.controls, self._seen
        seen = self._seen = controls.read()
        names = controls.own(seen) if is_own else []
        if not names:
            if not all(controls.has_agents_command(seen, name) for name in (VAR_CONTROL, BATTERY_CONTROL)):
                return False
            if seen != earlier:
                return not earlier  # whoever changes it is alive
            if not _forces_end_of_range(unit, seen):
                return True
            names = [VAR_CONTROL, BATTERY_CONTROL]
        controls.end_without_leave(names)
        log("ended_stray_command", level="warning", controls=names)
        return True


def _forces_end_of_range(unit: Unit, seen: Values) -> bool:
    reading = unit.inverter.read()
    allowed_kw = unit.ratings.within({BATTERY_CONTROL: reading.p_kw}, MOST_SCALE, reading.soc)[BATTERY_CONTROL]
    most_kw = allowed_kw / _TAPERED_SHARE
    is_past = abs(reading.p_kw) > max(_RESTING_KW, abs(most_kw))
    return is_past and unit.controls.forces_battery_past(seen, most_kw, way=reading.p_kw)
