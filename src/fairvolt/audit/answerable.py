"""Which of a group's devices must answer for a bus that is out of band, and which are excused for now."""

import numpy as np

from fairvolt.audit.excuses import LATE_AGE_TICKS
from fairvolt.audit.groups import DEADLINE_TICKS, Grouping
from fairvolt.audit.overdue import Overdue
from fairvolt.audit.plant import SILENT_TICKS, Plant
from fairvolt.audit.roster import RequestExcuse
from fairvolt.audit.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

_LONGEST_LAPSE_TICKS = 30 * TICKS_PER_S
_HEARING_TICKS = TICKS_PER_S  # for a controller that has just started to hear from its group


class Answerable:
    def __init__(self, plant: Plant, grouping: Grouping) -> None:
        self._plant, self._grouping = plant, grouping
        self._astray_until, self._rerated_until = np.full((2, len(plant.kind)), -1)
        self._requests = RequestExcuse(len(plant.kind))
        self._excuse_ticks = np.zeros(len(plant.kind), np.int64)
        self._last_judged = np.full(len(plant.scenario.buses), -1)

    def begin(self, stretch: Stretch, in_spell: Array) -> None:
        """A silent controller must aim by its own voltage, and a misled one cannot know better.

        Silence counts only as a lapse, so that a rule that never talks gains nothing by it.
        """
        groups, standing, tick = stretch.groups, stretch.standing, stretch.ticks[-1]
        silent_ticks = stretch.block.silent_ticks.max(axis=0)
        self._excuse_ticks = excuse_ticks = self._plant.excuse_ticks(stretch.block.scale[-1])
        lapse = (silent_ticks >= SILENT_TICKS) & (silent_ticks <= min(_LONGEST_LAPSE_TICKS, stretch.first_tick - 3))
        astray = standing.faulty | (lapse & stretch.talked_to & (groups.spread(groups.size, 0) > 1))
        rerated = stretch.changed("scale")
        # A stretch is up to a second, and the cause may have ended at its start.
        back_by = stretch.first_tick + excuse_ticks
        self._astray_until[astray], self._rerated_until[rerated] = back_by[astray], back_by[rerated]
        asked = self._requests.pending(standing) & (self._requests.used_ticks < excuse_ticks)
        if asked.any():
            lagging = np.zeros((len(stretch), len(asked)), bool)
            sides = self._plant.side_of(stretch.voltages.judged_pu[:, in_spell])
            for side in (1, -1):
                needing = groups.of_bus[in_spell[(sides == side).any(axis=0)]]
                lagging |= asked & np.isin(groups.label, needing) & ~stretch.outputs.settled.at_limit(side)
            self._rerated_until = np.maximum(self._rerated_until, np.where(lagging.any(axis=0), tick, -1))
            self._requests.used_ticks += lagging.sum(axis=0)

    def among(self, case: Overdue, devices: Array) -> Array:
        """The devices that nothing excuses. The others are held as they are, like another group."""
        stretch, tick = case.stretch, case.tick
        bound = self._grouping.long_with(case.buses[0], tick, self._excuse_ticks) & (self._rerated_until < tick)
        rows = devices[(bound & (stretch.standing.back_at + self._excuse_ticks < tick))[devices]]
        knows = case.is_out(stretch.block.v_pu[case.at, rows]) & ~stretch.standing.faulty[rows]
        heeding = rows[knows | (self._astray_until[rows] < tick)]
        if len(rows):
            self._last_judged[case.buses] = tick
            return heeding if len(heeding) else rows
        # Excuses that follow each other must not leave a bus with nobody to answer for it.
        overdue_since = tick - round(case.elapsed_s * TICKS_PER_S) + DEADLINE_TICKS
        unjudged_ticks = tick - max(self._last_judged[case.buses].min(), overdue_since)
        if unjudged_ticks <= max(DEADLINE_TICKS, self._excuse_ticks[devices].max()):
            return rows
        # The zone's restarts then count no more, but a device that is dead or being re-rated just now cannot answer.
        commanded = stretch.block.command_age_ticks[case.at, devices] <= LATE_AGE_TICKS
        # Nor can one at its first command, which does not yet show how fast it moves, or one that has just started.
        begun = stretch.before("epoch")[case.at, devices] == stretch.block.epoch[case.at, devices]
        begun &= stretch.standing.back_at[devices] + _HEARING_TICKS <= tick
        able = devices[commanded & begun & (self._rerated_until[devices] < tick)]
        return able if len(able) else devices
