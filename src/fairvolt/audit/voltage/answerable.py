"""Which of a group's devices must answer for a bus that is out of band, and which are excused for now."""

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Grouping
from fairvolt.audit.groups.roster import NEVER, RequestExcuse
from fairvolt.audit.physics.plant import EXCUSE_TICKS, SILENT_TICKS, Plant
from fairvolt.audit.stream.stretch import LATE_AGE_TICKS, Stretch
from fairvolt.audit.voltage.overdue import Overdue
from fairvolt.grid.trips import Service
from fairvolt.units import TICKS_PER_S, Array

_LONGEST_LAPSE_TICKS = 30 * TICKS_PER_S
_AIM_INSIDE_PU = 0.005  # a controller must hold back a little before the edge of the band
_CATCHING_UP_TICKS = 2  # a tick that is judged makes up for one that was not
_HEARING_TICKS = TICKS_PER_S  # for a controller that has just started to act on its own reading


class Answerable:
    def __init__(self, plant: Plant, grouping: Grouping) -> None:
        self._plant, self._grouping = plant, grouping
        self._astray_at, self._rerated_at, self._enrolled_at, self._asked_until = np.full((4, len(plant.kind)), -NEVER)
        self._opposed_at = {side: np.full(len(plant.kind), -NEVER) for side in (1, -1)}
        self._requests = RequestExcuse(len(plant.kind))
        self._judged_until = np.full(len(plant.scenario.buses), -1)  # it falls behind while nobody answers
        self._answered_at = np.full(len(plant.scenario.buses), -1)

    def begin(self, stretch: Stretch, in_spell: Array) -> None:
        """A silent controller must aim by its own voltage, and a misled one must heed a reading at the other edge.

        Silence counts only as a lapse in which frames were lost, so that a rule that seldom talks gains nothing by it.
        """
        groups, standing, tick = stretch.groups, stretch.standing, stretch.ticks[-1]
        silent_ticks = stretch.block.silent_ticks.max(axis=0)
        lapse = (silent_ticks >= SILENT_TICKS) & (silent_ticks <= min(_LONGEST_LAPSE_TICKS, stretch.first_tick - 3))
        if np.count_nonzero(lapse):
            astray = lapse & stretch.talking.lately & stretch.talking.missed & (groups.spread(groups.size, 0) > 1)
            self._astray_at[astray] = stretch.first_tick
        # A stretch is up to a second, and the cause may have ended at its start.
        self._rerated_at[stretch.changed("scale")] = stretch.first_tick
        was_out = self._plant.knocked_out(service := stretch.earlier.service[-1]) | (service == Service.TRIPPED.value)
        self._rerated_at[was_out & stretch.able[-1]] = stretch.first_tick
        self._enrolled_at[stretch.changed("enrolled")] = stretch.first_tick
        for side, opposed_at in self._opposed_at.items():
            opposed_at[stretch.misled_toward(-side, _AIM_INSIDE_PU)] = stretch.first_tick
        asked = self._requests.pending(standing) & (self._requests.used_ticks < stretch.excuse_ticks)
        if asked.any():
            lagging = np.zeros((len(stretch), len(asked)), bool)
            sides = self._plant.side_of(stretch.voltages.judged_pu[:, in_spell])
            for side in (1, -1):
                needing = groups.of_bus[in_spell[(sides == side).any(axis=0)]]
                lagging |= asked & np.isin(groups.label, needing) & ~stretch.outputs.settled.at_limit(side)
            self._asked_until[lagging.any(axis=0)] = tick
            restarting = stretch.ticks[:, None] <= standing.back_at + stretch.excuse_ticks  # which is its own excuse
            self._requests.used_ticks += (lagging & ~restarting).sum(axis=0)

    def among(self, case: Overdue, devices: Array) -> Array:
        """The devices that nothing excuses. The others are held as they are, like another group."""
        stretch, tick = case.stretch, case.tick
        over_if_before = tick - stretch.excuse_ticks
        rated = (self._rerated_at < over_if_before) & (self._asked_until < tick)
        alive = ~stretch.just_stopped[case.at]
        bound = self._grouping.long_with(case.buses[0], tick, stretch.excuse_ticks) & rated & alive
        rows = devices[(bound & (stretch.standing.back_at < over_if_before))[devices]]
        informed = self._astray_at < over_if_before
        informed[case.seeing(rows[~informed[rows]])] = True
        heeding = rows[(informed & (self._opposed_at[case.side] < over_if_before))[rows]]
        # Excuses that follow each other must not leave a bus with nobody to answer for it, or only now and then.
        longest_ticks = max(DEADLINE_TICKS, stretch.excuse_ticks[devices].max())
        overdue_since = tick - round(case.elapsed_s * TICKS_PER_S) + DEADLINE_TICKS
        judged_until = max(self._judged_until[case.buses].min(), overdue_since, tick - longest_ticks - _HEARING_TICKS)
        if len(rows):
            self._judged_until[case.buses] = min(judged_until + _CATCHING_UP_TICKS, tick)
            self._answered_at[case.buses] = tick
            return heeding if len(heeding) else rows
        if tick - judged_until <= longest_ticks:
            return rows
        # The zone's restarts then count no more, but a device that is new, dead or being re-rated now cannot answer.
        # One whose own bus is in band must first hear of it, from others that are restarting too.
        hearing_ticks = np.where(np.isin(devices, case.seeing(devices)), _HEARING_TICKS, EXCUSE_TICKS)
        ready = np.maximum(self._enrolled_at, stretch.standing.back_at)[devices] + hearing_ticks <= tick
        commanded = stretch.block.command_age_ticks[case.at, devices] <= LATE_AGE_TICKS
        # Nor can one at its first command, which does not yet show how fast it moves.
        begun = stretch.before("epoch")[case.at, devices] == stretch.block.epoch[case.at, devices]
        able = alive[devices] & begun & rated[devices]
        if (ready & able).any():
            self._answered_at[case.buses] = tick
            ready &= able
        elif tick - max(self._answered_at[case.buses].min(), overdue_since) > 2 * longest_ticks:
            # Those excuses end too, for those that need nobody to tell them.
            ready |= np.isin(devices, np.r_[case.seeing(devices), stretch.groups.nearest[case.buses]])
        else:
            return rows
        acting = ready & able & commanded
        return devices[acting if acting.any() else ready]
