"""How far a lane leans in a conflict, from the lean that the wires suggest and the room that its own buses have."""

from fairvolt.compiled import F32, Flag, clip, double, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.thresholds import EDGE_PU
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.units import TICK_S, Array

_MEAN_S = 5.0
_LEAST_LEAN = 0.01
_KEPT_ROOM_PU, _SPARE_ROOM_PU = 0.005, 0.012  # with this much more room than the first, it is spared altogether
_OUTSWAYED = 0.7  # others move that bus twice as much
_SPARING_S, _RETURNING_S = 3.0, 0.5
_RETURN_RATIO, _SPILL_PER_TRADE = 0.5, 0.25


class Leaning(LaneState):
    _minds_room: Flag
    _mean: F32
    _spared: F32

    def start(self, minds_room: Array) -> None:
        self._minds_room = minds_room

    @inlined
    def step(self, claims: Claims, lean: float, still_torn: bool, traded: float, outswayed: float) -> float:
        """The neediest bus of a side may change, so it leans to where that is on average."""
        crossed, known = claims.plan.crossed, self._mean * still_torn
        self._mean = mean = (lean if known == 0 else known + (lean - known) * (TICK_S / _MEAN_S)) * crossed
        if crossed and known != 0:
            change = _share_to_spare(claims, traded, outswayed) - self._spared
            self._spared += change * TICK_S / double(_SPARING_S if change > 0 else _RETURNING_S)
        else:
            self._spared = 0.0
        return _bearable(claims, mean + (1 - mean) * self._spared) if self._minds_room else mean


@inlined
def _share_to_spare(claims: Claims, traded: float, outswayed: float) -> float:
    """As the low side spends its reserve, a lane that has room leaves the high bus to those who move it more.

    It comes back as their need nears a spill, or a deeper one in a trade.
    """
    room_pu = EDGE_PU - claims.needs.voltage.strain_pu[HIGH]
    unneeded = 1 + _SPILL_PER_TRADE * traded - claims.plan.capped_need(HIGH)
    share = clip((room_pu - _KEPT_ROOM_PU) / _SPARE_ROOM_PU, 0, 1) * clip(unneeded / _RETURN_RATIO, 0, 1)
    return share * clip(outswayed / _OUTSWAYED, 0, 1) * clip(claims.plan.capped_need(LOW) - 1, 0, 1)


@inlined
def _bearable(claims: Claims, lean: float) -> float:
    """As much as its own buses could bear if the whole zone did the same. The rest follows while they have room."""
    voltage, low, high = claims.needs.voltage, claims.plan.capped_need(LOW), claims.plan.capped_need(HIGH)
    middle = minimum(maximum(-high, 0), low)
    way, strained, whole = (1, HIGH, low - middle) if lean > 0 else (-1, LOW, high + middle)
    room_pu = PRESSED_PU - voltage.strain_pu[strained]
    bearable = way * (claims.needs.prior.reached - middle) + room_pu / voltage.swing.inject
    return way * minimum(abs(lean), maximum(bearable / maximum(whole, _LEAST_LEAN), _LEAST_LEAN))
