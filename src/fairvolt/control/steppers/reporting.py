"""What a device tells its section of its own voltage, and what it learns of its regulator."""

from typing import Any, NamedTuple

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.device import Device
from fairvolt.control.sensing.reading import BAND_PU, BySide, Reading
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.envelope import MOST_AID_PU, NOTHING_PU, raised
from fairvolt.control.view import LaneView

_UNSURE_S = 2.0  # after which it takes back what it has told
_WITNESS_DECAY_PU_S = np.float32(2e-4)
_NO_WITNESS_PU = -0.15
_STARTING_S = 15.0  # more that it allows for its regulator's first word, since all may be starting
_RETURNING_S = 20.0  # for a regulator that is a member again to undo what its own control did


class _Sight(NamedTuple):
    """What a `Reading` needs of a view. The rule's own leaves steppers out, and may be blinded."""

    v_pu: float
    member: bool
    sun: float


class Reporter(LaneState):
    """A lane for each controller."""

    reading: Reading
    own_pu: BySide  # how far its reading is from 1.0 pu, if it trusts it
    witnessed_pu: BySide  # the most that its section's radios have lately shown
    offering: Flag  # the next two
    read_pu: BySide
    unaided_pu: BySide
    doubted_pu: BySide  # `read_pu` as it would be if its neighbors bore it out
    _allowance_pu: F32
    _applied: F32
    _unsure_s: F32

    def start(self, fleet: Fleet) -> None:
        assert fleet.regulating is not None
        self.reading.start(fleet.settings)
        self.own_pu = self.witnessed_pu = NOTHING_PU
        self._allowance_pu = fleet.regulating["allowance_pu"]

    @inlined
    def read(self, device: Device, view: LaneView, ratio: float) -> None:
        """Every tick. What its inverter has reached counts, whatever the rule; without one, the rule's `ratio` does."""
        head = where(view.reach.kvar > 0, device.seen.q_kvar / view.reach.kvar, ratio)
        self._applied = clip(head, -1, 1) + ratio - clip(ratio, -1, 1)
        sight: Any = _Sight(device.seen.v_pu, device.seeing, view.sun)
        self.reading.read(sight, self._applied, sight.member)

    @compiled
    def report(self, passed_s: float, sun: float) -> None:
        reading = self.reading
        reading.add_margins(sun, self._applied)
        sure, helped_pu = reading.seeing and not reading.stuck, reading.swing.voltage_pu(self._applied)
        self._unsure_s = (self._unsure_s + passed_s) * (not sure)
        self.offering = sure or self._unsure_s > _UNSURE_S
        for side in range(2):
            self.own_pu[side] = raised(side, reading.smooth_pu - 1) if sure else NOTHING_PU
            self.witnessed_pu[side] = maximum(self.witnessed_pu[side] - _WITNESS_DECAY_PU_S * passed_s, NOTHING_PU)
            # One sensor counts only as far as the wires let it differ from its neighbors.
            doubt_pu = maximum(self.own_pu[side] - self.witnessed_pu[side] - self._allowance_pu, 0)
            claimed_pu, aid_pu = reading.strain_pu[side] - BAND_PU, clip(-raised(side, helped_pu), 0, MOST_AID_PU)
            counts = sure and not self.witnessed_pu[0] + self._allowance_pu < _NO_WITNESS_PU
            self.read_pu[side] = claimed_pu - doubt_pu if counts else NOTHING_PU
            self.unaided_pu[side] = self.read_pu[side] + aid_pu if counts else NOTHING_PU
            self.doubted_pu[side] = claimed_pu if doubt_pu > 0.001 else NOTHING_PU


class RegulatorWatch(LaneState):
    """Whether a controller's nearest regulator has gone back to its own settings, or has long been unheard."""

    _unleased_s: F32
    _own_for_s: F32

    def start(self) -> None:
        self._unleased_s = -_STARTING_S

    @inlined
    def is_own(self) -> bool:
        return self._own_for_s > 0

    @inlined
    def step(self, passed_s: float, leased: bool, crossing_s: float) -> None:
        """It waits a crossing before it believes the worst."""
        self._unleased_s = where(leased, 0.0, self._unleased_s + passed_s)
        self._own_for_s = where(self._unleased_s > crossing_s + _UNSURE_S, _RETURNING_S, self._own_for_s - passed_s)
