"""The codec. No other module knows the frame's fields, their units, or which meanings share one."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import (
    F32,
    F64,
    I64,
    TILE,
    Flag,
    Lane,
    array_of,
    cells,
    clip,
    copy_cells,
    fmax,
    inlined,
    integer,
    kernel,
    minimum,
    single,
)
from fairvolt.control.batch.few import NONE, lane_if
from fairvolt.control.clocks.zone_clock import STEPS_PER_S
from fairvolt.control.mesh.airtime import U64
from fairvolt.control.mesh.names import name_bit
from fairvolt.control.mesh.packing import Packing
from fairvolt.control.rule import FRAME_HEADER, Heard
from fairvolt.control.rules.corridor.plan import CAP_VALUES, FADED, KNOTS, MARKS, NEVER, SHAPE, Copy, cap_date
from fairvolt.control.sensing.measured import U32s
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICKS_PER_S, Array

PAYLOAD: list[tuple] = [
    ("stamp", "<u4"),  # zone time, in its smallest steps
    ("era", "i1"),  # how often the stamp has wrapped
    ("v", "<u2"),  # a voltage, `_RETIRED` or a name; 0 if it has no reading
    ("flags", "u1"),
    ("called", "<u2"),  # the name of a ward that should answer
    ("caps", "<u2", 2),  # if a side has no cap, the low one carries a rating and the high one the sun
    ("cap_dates", "<i2", 2),  # in ticks from the stamp
    ("levels", "u1", SHAPE),
    ("marks", "<i2", MARKS),  # in ticks from the stamp
]
_FRAME = np.dtype(FRAME_HEADER + PAYLOAD)
_NO_DATE = -(2**15)
_STAMPS_IN_ERA = 2**32
_V_STEP_PU = 1e-4
_RETIRED, _FIRST_NAME = 2**15 - 1, 2**15
_ASKS, _INSISTS, _CORRECTS, _BEACON, _SHOCKED, _RESUMING, _STRANDED = (1 << bit for bit in range(7))
_SUN_STEP, _MOST_SUN = 1e-3, 2.0  # counted from 1, since 0 stands for no panels
_USUAL_PERMILLE, _MOST_PERMILLE = 1000, 2**16 - 1

_Frames = Annotated[Array, array_of(_FRAME)]
_HeardFrames = Annotated[Array, array_of(_FRAME, read_only=True)]
_HeardIndices = Annotated[Array, array_of(np.intp, read_only=True)]
Id = Annotated[Any, cells(np.uint32)]
_U16 = Annotated[Any, cells(np.uint16)]


class _PlanPacking(Packing):
    """A need mostly stays as it was at the knot before, or goes on fading. So only its difference from that is sent."""

    def subtract_guesses(self, frames: Array) -> None:
        _flip_guesses(frames, False)

    def add_guesses(self, frames: Array) -> None:
        _flip_guesses(frames, True)


@kernel
def _flip_guesses(frames: _Frames, adding: bool) -> None:
    for frame in frames:
        for side in range(2):
            for need in frame["levels"][side]:
                guess = last = need[0]
                for knot in range(1, KNOTS):
                    true = np.uint8(need[knot] ^ guess) if adding else need[knot]
                    need[knot] ^= guess
                    guess, last = FADED[true] if FADED[last] == true else true, true


PACKING = _PlanPacking(_FRAME, {"caps": (_USUAL_PERMILLE, 0), "cap_dates": _NO_DATE, "marks": _NO_DATE})


@inlined
def name_of(device: Any) -> Any:
    """Fifteen bits of an id, by which a device is called or spoken of. 0 for NOBODY."""
    return np.uint16((_FIRST_NAME + device % _FIRST_NAME) * (device != NOBODY))


class Speech(Lane):
    """What is to be said in a frame."""

    stamp_s: F64
    plan: Copy
    rating_permille: F32  # as in `Sensed`, or 0. A low cap takes its place in the frame
    sun: F32  # NaN without panels. A high cap takes its place in the frame
    v_pu: F32
    measuring: Flag  # if not, it gives neither a voltage nor a name
    named: Id  # the ward that it asks around for or vouches for, or NOBODY. It takes the voltage's place
    retired: Flag  # this takes the place of both voltage and name
    called: Id  # the ward that should answer, or NOBODY
    resuming: Flag
    shocked: Flag
    asks: I64  # these four are as in `Voice`
    stranded: Flag
    corrects: Flag
    beacon: Flag

    @kernel
    def encode(self, frames: _Frames) -> None:
        """Fills in the payload of these blank frames from its first rows."""
        for row in range(len(frames)):
            self[row]._encode(frames[row])

    @inlined
    def _encode(self, frame: Any) -> None:
        tick, stamp = _tick(self.stamp_s), integer(np.rint(self.stamp_s * STEPS_PER_S))
        frame["era"], frame["stamp"] = stamp // _STAMPS_IN_ERA, stamp % _STAMPS_IN_ERA
        copy_cells(frame["levels"], self.plan.levels)
        for column in range(MARKS):
            frame["marks"][column] = clip(self.plan.marks[column] - tick, _NO_DATE, -1 - _NO_DATE)

        frame["caps"][LOW] = minimum(self.rating_permille, _MOST_PERMILLE)
        frame["caps"][HIGH] = fmax(np.rint(clip(self.sun, 0, _MOST_SUN) / _SUN_STEP) + 1, 0)
        for side in range(2):
            key, frame["cap_dates"][side] = self.plan.caps[side], _NO_DATE
            if key != NEVER:
                frame["caps"][side], frame["cap_dates"][side] = key % CAP_VALUES, cap_date(key) - tick

        if self.retired:
            frame["v"] = _RETIRED
        elif self.measuring:
            frame["v"] = name_of(self.named) if self.named != NOBODY else np.rint(self.v_pu / _V_STEP_PU)
        frame["called"] = name_of(self.called)
        asking = _ASKS * (self.asks > 0) + _INSISTS * (self.asks > 1) + _STRANDED * self.stranded
        state = _RESUMING * self.resuming + _SHOCKED * self.shocked + _BEACON * self.beacon
        frame["flags"] = asking + state + _CORRECTS * self.corrects


class Said(Lane):
    """What a frame says."""

    sender: Id
    sender_name: _U16  # see `name_of`
    sender_bit: U64  # see `name_bit`
    stamp_s: F64
    plan: Copy
    marked: U64  # a bit for each column in which the plan has a mark
    capped: Flag  # it has a cap
    v_pu: F32  # or 0
    name: _U16
    retired: Flag
    called: _U16  # a name too
    rating_permille: _U16  # 0 if none was told
    sun: F32  # NaN if none was told
    resuming: Flag
    shocked: Flag
    asks: Flag
    insists: Flag  # it has asked before
    stranded: Flag
    corrects: Flag
    beacon: Flag

    @inlined
    def decode(self, frame: Any) -> None:
        self.sender = sender = frame["sender"]
        self.sender_name, self.sender_bit = name_of(sender), name_bit(sender)
        self.stamp_s = (frame["era"] * _STAMPS_IN_ERA + frame["stamp"]) / STEPS_PER_S
        plan, tick, v, flags = self.plan, _tick(self.stamp_s), frame["v"], frame["flags"]
        marks, caps, self.marked = plan.marks, plan.caps, NONE
        copy_cells(plan.levels, frame["levels"])
        for column, ahead_ticks in enumerate(frame["marks"]):
            marks[column] = NEVER if ahead_ticks == _NO_DATE else tick + ahead_ticks
            self.marked |= lane_if(ahead_ticks != _NO_DATE, column)
        for side, ahead_ticks in enumerate(frame["cap_dates"]):
            caps[side] = NEVER if ahead_ticks == _NO_DATE else (tick + ahead_ticks) * CAP_VALUES + frame["caps"][side]
        self.capped = caps[LOW] != NEVER or caps[HIGH] != NEVER
        self.rating_permille = frame["caps"][LOW] if caps[LOW] == NEVER else 0
        steps = frame["caps"][HIGH]
        self.sun = single(steps - 1) * _SUN_STEP if steps > 0 and caps[HIGH] == NEVER else np.nan

        self.v_pu = single(v) * _V_STEP_PU if v < _RETIRED else 0.0
        self.name, self.retired, self.called = v if v >= _FIRST_NAME else 0, v == _RETIRED, frame["called"]
        self.resuming, self.shocked, self.beacon = flags & _RESUMING, flags & _SHOCKED, flags & _BEACON
        self.asks, self.insists, self.stranded = flags & _ASKS, flags & _INSISTS, flags & _STRANDED
        self.corrects = flags & _CORRECTS


class News(NamedTuple):
    """What was heard. The deliveries are sorted by lane, and a frame is decoded once for all that heard it."""

    lane: U32s
    frame: U32s  # its row in `said`
    first: U32s  # each lane's first delivery, and at the end the number of deliveries
    said: Said

    @inlined
    def of(self, row: int) -> range:
        """A lane's deliveries."""
        return range(self.first[row], self.first[row + 1])

    @inlined
    def in_tile(self, tile: int) -> range:
        """Its deliveries. A processor foresees one such loop far better than a short one for each lane."""
        return range(self.first[tile * TILE], self.first[min((tile + 1) * TILE, len(self.first) - 1)])

    @inlined
    def has_reached(self, row: int) -> bool:
        return self.first[row + 1] > self.first[row]

    @inlined
    def told(self, delivery: int) -> Said:
        return self.said[self.frame[delivery]]


class Decoder:
    def __init__(self) -> None:
        self._said = Said(0)

    def decode(self, heard: Heard, lanes: int) -> News:
        if len(heard.sent) > len(self._said):
            self._said = Said(2 * len(heard.sent))
        lane, frame = np.empty(len(heard.lane), np.uint32), np.empty(len(heard.lane), np.uint32)
        news = News(lane, frame, np.empty(lanes + 1, np.uint32), self._said)
        _decode(heard.lane, heard.index, heard.sent, news)
        return news


@kernel
def _decode(lane: _HeardIndices, index: _HeardIndices, frames: _HeardFrames, news: News) -> None:
    for row in range(len(frames)):
        news.said[row].decode(frames[row])
    first = news.first
    first[:] = 0
    for row in lane:
        first[np.uint64(row)] += 1
    deliveries = 0
    for row in range(len(first)):
        first[row] = deliveries = deliveries + first[row]
    for delivery in range(len(lane) - 1, -1, -1):
        hearer = np.uint64(lane[delivery])  # unsigned, so that no index is wrapped
        first[hearer] = place = first[hearer] - 1
        news.lane[place], news.frame[place] = hearer, index[delivery]


@inlined
def _tick(stamp_s: float) -> int:
    """From which a frame's dates count."""
    return integer(stamp_s * TICKS_PER_S)
