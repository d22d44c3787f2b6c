"""A section's extremes, as every radio on its way holds them.

An entry is a value with an age and a generation. Of two entries the later generation wins, and within one the higher
value, less a slow decay with age. That is a total order, so neither the order of frames nor repeats matter. A maximum
cannot fall by itself: the device that set it starts a new generation when its own value has fallen.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, U8, Flag, cells, clip, compiled, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import TICK_S

# Three pairs, for the low and the high side. The first two say how far beyond the band the worst bus is.
READ = 0
UNAIDED = 2  # with the inverters' help to that side taken out, up to MOST_AID_PU
COMING = 4  # the size of a step toward that side that a stepper would like to take
LEASED = 6  # FLAG_PU while a nearest regulator follows its controller, which so renews it every 13 s
DRAGGED = 7  # FLAG_PU while the inverters work for a section upstream, which no member's taps can help
ENTRIES = 8
FLAG_PU = np.float32(0.01)
MOST_AID_PU: Any = np.float32(0.03)  # so that a section far inside the band waits for the inverters to let go
NOTHING_PU: Any = np.float32(-0.3)

FIELDS = [("value", "<i2", (ENTRIES,)), ("age_ticks", "<u2", (ENTRIES,)), ("generation", "<u4", (ENTRIES,))]
UNIT_PU = np.float32(2e-5)

_DECAY_PU_S = np.float32(1.5e-4)
_LIFE_S = 100.0
_RENEWED_BY_S = 80.0
_UNHEARD_S = 18.0
_FALLEN_STEPS = 1.5
_URGENT_PU = -0.013
_ECHO_S = 1.0  # after that, a radio in range that lacks a lane's own entry has missed it


_Values = Annotated[Any, cells(np.float32, ENTRIES, together=True)]
_Orders = Annotated[Any, cells(np.float64, ENTRIES, together=True)]
_Readings = Annotated[Any, cells(np.float32, COMING, together=True)]


@inlined
def raised(side: int, rise_pu: float) -> float:
    """What a rise in voltage does to that side."""
    return where(side == 0, -rise_pu, rise_pu)


@inlined
def resolution_pu(value_pu: float) -> float:
    """The least change that is worth sending. Far from the limit it is coarse, so an easy section says little."""
    return clip(0.2 * abs(value_pu), 0.002, 0.012)


@inlined
def is_known(value_pu: Any) -> Any:
    return value_pu > NOTHING_PU + 0.001


@inlined
def in_units(value_pu: float) -> float:
    return np.rint(clip(value_pu, NOTHING_PU, -NOTHING_PU) / UNIT_PU)


class Envelope(LaneState):
    """A tick's frames each go to `merge`, then each to `is_behind`. `settle` ends that."""

    crossing_s: F32  # an entry stands at least so long: a sooner generation could void news that is still on its way
    value_pu: _Values
    age_s: _Values
    _generation: Annotated[Any, cells(np.uint32, ENTRIES, together=True)]
    _mine: U8  # a bit for each entry
    _sent_pu: _Values  # decayed, and NOTHING_PU again in a new generation
    has_news: Flag
    unsaid: U8  # a bit for each entry of its own that no frame has carried

    _merging: Flag  # the rest is needed only meanwhile
    _held_order: _Orders
    _best_order: _Orders
    _unheeded: U8
    _young: U8  # the entries that may still be on their way to the stepper; and what they were
    _young_pu: _Readings
    _young_age_s: _Readings
    _young_mine: U8

    def start(self, crossing_s: Any) -> None:
        self.crossing_s, self.value_pu, self._sent_pu = crossing_s, NOTHING_PU, NOTHING_PU

    @inlined
    def is_flagged(self, entry: int, crossing_s: float) -> bool:
        """Whether one of a section's flags is up, and was lately renewed."""
        return is_known(self.value_pu[entry]) & (self.age_s[entry] < _UNHEARD_S + crossing_s)

    @inlined
    def grow_older(self, passed_s: float) -> None:
        any_lapsed = False
        for entry in range(ENTRIES):
            self.age_s[entry] += passed_s
            self._sent_pu[entry] -= _DECAY_PU_S * passed_s
            any_lapsed |= self.age_s[entry] > _LIFE_S
        for entry in range(ENTRIES if any_lapsed else 0):
            if self.age_s[entry] > _LIFE_S:
                self._put(entry, NOTHING_PU, np.float32(0), False)
                self._sent_pu[entry] = NOTHING_PU

    @compiled
    def merge(self, frame: Any, flight_s: float) -> None:
        if not self._merging:
            self._begin_merging()
        for entry in range(ENTRIES):
            value_pu, age_s, offered = _offered(frame, entry, flight_s)
            if offered >= self._best_order[entry] and offered > self._held_order[entry]:
                if frame.generation[entry] > self._generation[entry]:
                    self._sent_pu[entry] = 2 * NOTHING_PU
                is_echo = offered - self._held_order[entry] < UNIT_PU  # of its own, rounded up
                self._put(entry, value_pu, age_s, _has(self._mine, entry) & is_echo)
                self._generation[entry], self._best_order[entry] = frame.generation[entry], offered

    @compiled
    def is_behind(self, frame: Any, flight_s: float) -> bool:
        """Whether its sender lacks something of note."""
        lacked = 0
        for entry in range(ENTRIES):
            _, _, offered = _offered(frame, entry, flight_s)
            if self._best_order[entry] - offered > 1.5 * resolution_pu(self.value_pu[entry]):
                lacked |= 1 << entry
                if self.age_s[entry] > _ECHO_S + flight_s:
                    self._unheeded |= self._mine & 1 << entry
        self.unsaid = self.unsaid & lacked | self._unheeded
        return lacked != 0

    @compiled
    def settle(self) -> None:
        if not self._merging:
            return
        self._merging = False
        for entry in range(ENTRIES):
            decayed_pu, sent_pu = self._decayed_pu(entry), self._sent_pu[entry]
            is_higher = decayed_pu - sent_pu > 0.6 * resolution_pu(decayed_pu)
            self.has_news |= is_higher & (is_known(decayed_pu) | (sent_pu < -0.5))
        # Whoever began a new generation had not heard of the young. Their devices would answer two crossings late.
        for entry in range(COMING):
            value_pu, age_s = self._young_pu[entry], self._young_age_s[entry]
            if _has(self._young, entry) and _decayed_pu(value_pu, age_s) > self._decayed_pu(entry) - UNIT_PU:
                self._put(entry, value_pu, age_s, _has(self._young_mine, entry))

    @inlined
    def would_tell(self, entry: int, own_pu: float) -> bool:
        return own_pu - self._decayed_pu(entry) > resolution_pu(own_pu)

    @compiled
    def offer(self, own_pu: tuple[float, ...]) -> None:
        """Its own value for every entry; NOTHING_PU where it has none."""
        fallen = higher = worth_saying = 0
        for entry in range(ENTRIES):
            own, value_pu, age_s = own_pu[entry], self.value_pu[entry], self.age_s[entry]
            is_stale = (value_pu - own > _FALLEN_STEPS * resolution_pu(value_pu)) | (age_s > _RENEWED_BY_S)
            fallen |= (is_stale & (age_s > self.crossing_s)) << entry & self._mine
            higher |= ((own > NOTHING_PU) & (own - self._decayed_pu(entry) > 0)) << entry
            worth_saying |= fallen | higher & self.would_tell(entry, own) << entry
        if not worth_saying:
            return
        for entry in range(ENTRIES):
            if _has(fallen | higher, entry):  # whatever else it could add goes along in the same frame
                self._put(entry, own_pu[entry], np.float32(0), own_pu[entry] > NOTHING_PU)
                self._generation[entry] += _has(fallen, entry)
        self.has_news, self.unsaid = True, self.unsaid | worth_saying

    @inlined
    def void(self, entry: int) -> None:
        """Starts a new generation of that entry, to which every device adds what it reads now."""
        self._put(entry, NOTHING_PU, np.float32(0), False)
        self._generation[entry] += 1
        self.has_news, self.unsaid = True, self.unsaid | 1 << entry

    @inlined
    def write(self, frame: Any) -> None:
        for entry in range(ENTRIES):
            frame.value[entry], frame.generation[entry] = in_units(self.value_pu[entry]), self._generation[entry]
            frame.age_ticks[entry] = np.int64(np.ceil(self.age_s[entry] / TICK_S - 0.01))
        self.unsaid = 0
        self.note_told()

    @inlined
    def note_told(self) -> None:
        for entry in range(ENTRIES):
            self._sent_pu[entry] = self._decayed_pu(entry)
        self.has_news = False

    @inlined
    def _begin_merging(self) -> None:
        self._merging, self._unheeded, self._young, self._young_mine = True, 0, 0, self._mine
        for entry in range(ENTRIES):
            order = _order(self.value_pu[entry], self.age_s[entry], self._generation[entry])
            self._held_order[entry] = self._best_order[entry] = order
        for entry in range(COMING):
            self._young_pu[entry], self._young_age_s[entry] = self.value_pu[entry], self.age_s[entry]
            self._young |= ((self.age_s[entry] < self.crossing_s) & (self.value_pu[entry] > _URGENT_PU)) << entry

    @inlined
    def _put(self, entry: int, value_pu: float, age_s: Any, is_mine: bool) -> None:
        self.value_pu[entry], self.age_s[entry] = value_pu, age_s
        self._mine = self._mine & ~(1 << entry) | is_mine << entry

    @inlined
    def _decayed_pu(self, entry: int) -> float:
        return _decayed_pu(self.value_pu[entry], self.age_s[entry])


@inlined
def _has(entries: int, entry: int) -> bool:
    return entries >> entry & 1 != 0


@inlined
def _offered(frame: Any, entry: int, flight_s: float) -> tuple[float, float, float]:
    """Its value, age and order."""
    value_pu = np.float32(frame.value[entry]) * UNIT_PU
    age_s = np.float32(np.float64(frame.age_ticks[entry]) * TICK_S + flight_s)
    is_void = (age_s > _LIFE_S) | ~is_known(value_pu)
    value_pu, age_s = where(is_void, NOTHING_PU, value_pu), where(is_void, 0.0, age_s)
    return value_pu, age_s, _order(value_pu, age_s, frame.generation[entry])


@inlined
def _decayed_pu(value_pu: Any, age_s: Any) -> Any:
    return maximum(value_pu - _DECAY_PU_S * age_s, NOTHING_PU)


@inlined
def _order(value_pu: Any, age_s: Any, generation: Any) -> Any:
    return generation + np.float64(_decayed_pu(value_pu, age_s)) + 1e-9 * value_pu  # the last breaks ties
