"""What a device tells its section of its own voltage, and what it learns of its regulator."""

import numpy as np

from fairvolt.control.reading import BAND_PU, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.envelope import ENTRIES, MOST_AID_PU, NOTHING_PU, RAISES, READ, UNAIDED
from fairvolt.units import Array

_UNSURE_S = 2.0  # after which it takes back what it has told
_WITNESS_DECAY_PU_S = np.float32(2e-4)
_NO_WITNESS_PU = -0.15
_STARTING_S = 15.0  # more that it allows for its regulator's first word, since all may be starting
_RETURNING_S = 20.0  # for a regulator that is a member again to undo what its own control did


class Reporter(RowState):
    """A row for each controller. Pairs are for the low and the high side."""

    def __init__(self, fleet: Fleet) -> None:
        assert fleet.regulating is not None
        count = len(fleet)
        self.reading = Reading.of(Lanes(fleet.settings, fleet.neighbors, np.ones(count, bool)))
        self.own_pu = np.full((count, 2), NOTHING_PU)  # how far its reading is from 1.0 pu, if it trusts it
        self.witnessed_pu = self.own_pu.copy()  # the most that its section's radios have lately shown
        self._allowance_pu = fleet.regulating["allowance_pu"].copy()
        self._applied, self._unsure_s = np.zeros((2, count), np.float32)

    def read(self, view: View, q_kvar: Array, ratio: Array) -> None:
        """Every tick. What its inverter has reached counts, whatever the rule; without one, the rule's `ratio` does."""
        head = np.divide(q_kvar, view.reach.kvar, out=ratio.clip(-1, 1), where=view.reach.kvar > 0)
        self._applied = (head.clip(-1, 1) + ratio - ratio.clip(-1, 1)).astype(np.float32)
        self.reading.step(view.lanes, self._applied)

    def report(self, passed_s: Array) -> tuple[Array, Array, Array]:
        """Its entries; whether to offer them; and its READ entries as they would be if its neighbors bore them out."""
        reading = self.reading
        sure = reading.seeing[:] & ~reading.stuck[:]
        self._unsure_s = (self._unsure_s + passed_s) * ~sure
        self.own_pu = np.where(sure[:, None], (reading.smooth_pu[:][:, None] - 1) * RAISES, NOTHING_PU)
        self.witnessed_pu = np.maximum(self.witnessed_pu - _WITNESS_DECAY_PU_S * passed_s[:, None], NOTHING_PU)
        # One sensor counts only as far as the wires let it differ from its neighbors.
        doubted_pu = np.maximum(self.own_pu - self.witnessed_pu - self._allowance_pu[:, None], 0)
        claimed_pu = reading.strain_pu[:] - np.float32(BAND_PU)
        reading.swing.voltages_pu(self._applied, moved_pu := np.empty_like(self._applied))
        aid_pu = (moved_pu[:, None] * -RAISES).clip(0, MOST_AID_PU)
        entries_pu = np.full((len(sure), ENTRIES), NOTHING_PU)
        entries_pu[:, READ] = claimed_pu - doubted_pu
        entries_pu[:, UNAIDED] = entries_pu[:, READ] + aid_pu
        entries_pu[~sure | (self.witnessed_pu[:, 0] + self._allowance_pu < _NO_WITNESS_PU)] = NOTHING_PU
        return entries_pu, sure | (self._unsure_s > _UNSURE_S), np.where(doubted_pu > 0.001, claimed_pu, NOTHING_PU)


class RegulatorWatch(RowState):
    """Whether each controller's nearest regulator has gone back to its own settings, or has long been unheard."""

    def __init__(self, count: int) -> None:
        self._unleased_s = np.full(count, -_STARTING_S, np.float32)
        self._own_for_s = np.zeros(count, np.float32)

    @property
    def is_own(self) -> Array:
        return self._own_for_s > 0

    def step(self, at: Array, passed_s: Array, leased: Array, crossing_s: Array) -> None:
        """It waits a crossing before it believes the worst."""
        self._unleased_s[at] = (self._unleased_s[at] + passed_s) * ~leased
        is_own = self._unleased_s[at] > crossing_s + _UNSURE_S
        self._own_for_s[at] = np.where(is_own, _RETURNING_S, self._own_for_s[at] - passed_s)
