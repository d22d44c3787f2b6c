"""How far a lane leans in a conflict, from the lean that the wires suggest and the room that its own buses have."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
)
from fairvolt.units import TICK_S, Array

_MEAN_S = 5.0
_LEAST_LEAN = 0.01
_KEPT_ROOM_PU, _SPARE_ROOM_PU = 0.005, 0.012  # with this much more room than the first, it is spared altogether
_OUTSWAYED = 0.7  # others move that bus twice as much
_SPARING_S = (3.0, 0.5)  # to go, and to come back
_RETURN_RATIO, _SPILL_PER_TRADE = 0.5, 0.25


class Leaning(RowState):
    def __init__(self, minds_room: Array) -> None:
        self._minds_room = minds_room
        self._mean, self._spared = np.zeros((2, len(minds_room)), np.float32)

    def step(self, claims: Claims, at: Array, lean: Array, still_torn: Array, traded: Array, outswayed: Array) -> Array:
        """The neediest bus of a side may change, so it leans to where that is on average."""
        crossed, known = claims.plan.crossed[at], self._mean[at] * still_torn
        lean = self._mean[at] = np.where(known == 0, lean, known + (lean - known) * (TICK_S / _MEAN_S)) * crossed
        change = _share_to_spare(claims, at, traded, outswayed[:, HIGH]) - self._spared[at]
        spared = self._spared[at] + change * TICK_S / np.where(change > 0, *_SPARING_S)
        self._spared[at] = spared * (crossed & (known != 0))
        return np.where(self._minds_room[at], _bearable(claims, at, lean + (1 - lean) * self._spared[at]), lean)


def _share_to_spare(claims: Claims, at: Array, traded: Array, outswayed: Array) -> Array:
    """As the low side spends its reserve, a lane that has room leaves the high bus to those who move it more.

    It comes back as their need nears a spill, or a deeper one in a trade.
    """
    room_pu = EDGE_PU - claims.needs.voltage.strain_pu[at, HIGH]
    unneeded = 1 + _SPILL_PER_TRADE * traded - claims.plan.capped_need(at, HIGH)
    share = clip((room_pu - _KEPT_ROOM_PU) / _SPARE_ROOM_PU, 0, 1) * clip(unneeded / _RETURN_RATIO, 0, 1)
    return share * clip(outswayed / _OUTSWAYED, 0, 1) * clip(claims.plan.capped_need(at, LOW) - 1, 0, 1)


def _bearable(claims: Claims, at: Array, lean: Array) -> Array:
    """As much as its own buses could bear if the whole zone did the same. The rest follows while they have room."""
    voltage, toward_low = claims.needs.voltage, lean > 0
    low, high = (claims.plan.capped_need(at, side) for side in (LOW, HIGH))
    way, middle = np.where(toward_low, 1, -1), np.minimum(np.maximum(-high, 0), low)
    room_pu = PRESSED_PU - voltage.strain_pu[at, np.where(toward_low, HIGH, LOW)]
    bearable = way * (claims.needs.prior.reached[at] - middle) + room_pu / voltage.swing.inject[at]
    whole = np.where(toward_low, low - middle, high + middle)
    return way * np.minimum(abs(lean), np.maximum(bearable / np.maximum(whole, _LEAST_LEAN), _LEAST_LEAN))
