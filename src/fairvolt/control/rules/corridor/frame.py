"""The codec. No other module knows the frame's fields, their units, or which meanings share one."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.packing import Packing
from fairvolt.control.reading import HIGH, LOW
from fairvolt.control.rule import FRAME_HEADER, Heard
from fairvolt.control.rules.corridor.plan import CAP_VALUES, FADED, MARKS, NEVER, SHAPE
from fairvolt.control.selection import Selection
from fairvolt.control.settings import NOBODY
from fairvolt.control.zone_clock import TIME_DIGITS
from fairvolt.units import TICKS_PER_S, Array

PAYLOAD: list[tuple] = [
    ("stamp", "<u4"),  # zone time, in its smallest steps,
    ("era", "i1"),  # and how often that count has wrapped
    ("v", "<u2"),  # a voltage, `_RETIRED` or a name; 0 if it has no reading
    ("flags", "u1"),
    ("called", "<u2"),  # a name
    ("caps", "<u2", 2),  # a side with no date lends its room: the low one to a rating, the high one to the sun
    ("cap_dates", "<i2", 2),  # in ticks from the stamp
    ("levels", "u1", SHAPE),
    ("marks", "<i2", MARKS),  # in ticks from the stamp
]
_NO_DATE = np.iinfo(np.int16).min
_STAMPS_PER_S, _STAMPS_IN_ERA = 10**TIME_DIGITS, 2**32
_V_STEP_PU = 1e-4
_RETIRED, _FIRST_NAME = 2**15 - 1, 2**15
_ASKS, _INSISTS, _CORRECTS, _BEACON, _SHOCKED, _RESUMING, _STRANDED = (1 << bit for bit in range(7))
_SUN_STEP, _MOST_SUN = 1e-3, 2.0  # counted from 1, since 0 stands for no panels
_USUAL_PERMILLE, _MOST_PERMILLE = 1000, 2**16 - 1


class _PlanPacking(Packing):
    """A need mostly stays as it was at the knot before, or goes on fading once it has begun to."""

    def subtract_guesses(self, frames: Array) -> None:
        by_knot = np.ascontiguousarray(frames["levels"].T)
        by_knot[2:] ^= _guess(by_knot[:-2], by_knot[1:-1])
        by_knot[1] ^= by_knot[0]
        frames["levels"] = by_knot.T

    def add_guesses(self, frames: Array) -> None:
        by_knot = frames["levels"].T
        by_knot[1] ^= by_knot[0]
        for knot in range(2, len(by_knot)):
            by_knot[knot] ^= _guess(by_knot[knot - 2], by_knot[knot - 1])


def _guess(earlier: Array, last: Array) -> Array:
    return np.where(FADED.take(earlier) == last, FADED.take(last), last)


PACKING = _PlanPacking(
    np.dtype(FRAME_HEADER + PAYLOAD), {"caps": (_USUAL_PERMILLE, 0), "cap_dates": _NO_DATE, "marks": _NO_DATE}
)


def name_of(ids: Array) -> Array:
    """Fifteen bits of an id, by which a device is called or spoken of. 0 for NOBODY."""
    return (_FIRST_NAME + ids % _FIRST_NAME).astype(np.uint16) * (ids != NOBODY)


@dataclass(frozen=True)
class Speech:
    """What is to be said, with a row for each frame."""

    stamp_s: Array
    levels: Array
    marks: Array | None  # None if no sender has any
    caps: Array | None  # likewise
    rating_permille: Array  # of its first rating, or 0. A low cap displaces it
    sun: Array  # NaN without panels. A high cap displaces it
    v_pu: Array
    measuring: Array  # if not, it gives neither a voltage nor a name
    named: Array  # the ward that it asks around for or vouches for, or NOBODY. That displaces its voltage
    retired: Array  # which displaces both
    called: Array  # the ward that should answer, or NOBODY
    resuming: Array
    shocked: Array
    asks: Array  # these four are as in `Voices`
    stranded: Array
    corrects: Array
    beacon: Array


@dataclass(frozen=True)
class News:
    """What was heard, with a row for each delivery. The bulky and the rare parts are decoded on demand."""

    lane: Array
    sender: Array
    stamp_s: Array
    v_pu: Array  # or 0
    name: Array  # see `name_of`
    retired: Array
    called: Array  # a name too
    resuming: Array
    shocked: Array
    asks: Array
    insists: Array  # it has asked before
    stranded: Array
    corrects: Array
    beacon: Array
    _frames: Array

    def levels(self, rows: Selection) -> Array:
        return self._frames["levels"][rows].copy()

    def marks(self, rows: Selection) -> Array | None:
        """None if none of these frames has any."""
        ahead_ticks = self._frames["marks"][rows].copy()
        if not np.count_nonzero(told := ahead_ticks != _NO_DATE):
            return None
        return np.where(told, _tick(self.stamp_s[rows]) + ahead_ticks, NEVER)

    def caps(self, rows: Selection) -> Array | None:
        """None if none of these frames has any."""
        ahead_ticks = self._frames["cap_dates"][rows]
        if not np.count_nonzero(told := ahead_ticks != _NO_DATE):
            return None
        date = _tick(self.stamp_s[rows]) + ahead_ticks
        return np.where(told, date * CAP_VALUES + self._frames["caps"][rows], NEVER)

    def rating_permille(self, rows: Selection) -> Array:
        """0 where none was told."""
        return self._in_place_of_cap(rows, LOW)

    def sun(self, rows: Selection) -> Array:
        """NaN where none was told."""
        steps = self._in_place_of_cap(rows, HIGH)
        return np.where(steps > 0, (steps - 1) * np.float32(_SUN_STEP), np.nan)

    def _in_place_of_cap(self, rows: Selection, side: int) -> Array:
        return self._frames["caps"][rows, side] * (self._frames["cap_dates"][rows, side] == _NO_DATE)


def decode(heard: Heard) -> News:
    frames = heard.frames
    v, flags = frames["v"].copy(), frames["flags"].copy()
    return News(
        lane=heard.lane,
        sender=frames["sender"].copy(),
        stamp_s=(frames["era"] * float(_STAMPS_IN_ERA) + frames["stamp"]) / _STAMPS_PER_S,
        v_pu=v * (v < _RETIRED) * np.float32(_V_STEP_PU),
        name=v * (v >= _FIRST_NAME),
        retired=v == _RETIRED,
        called=frames["called"].copy(),
        resuming=flags & _RESUMING > 0,
        shocked=flags & _SHOCKED > 0,
        asks=flags & _ASKS > 0,
        insists=flags & _INSISTS > 0,
        corrects=flags & _CORRECTS > 0,
        stranded=flags & _STRANDED > 0,
        beacon=flags & _BEACON > 0,
        _frames=frames,
    )


def encode(speech: Speech, frames: Array) -> Array:
    """Fills in the payload of these blank frames."""
    tick = _tick(speech.stamp_s)
    frames["era"], frames["stamp"] = np.divmod(np.rint(speech.stamp_s * _STAMPS_PER_S).astype(np.int64), _STAMPS_IN_ERA)
    frames["levels"], frames["called"] = speech.levels, name_of(speech.called)
    frames["marks"] = _NO_DATE if speech.marks is None else (speech.marks - tick).clip(_NO_DATE, -1 - _NO_DATE)

    frames["cap_dates"] = _NO_DATE
    frames["caps"][:, LOW] = np.minimum(speech.rating_permille, _MOST_PERMILLE)
    frames["caps"][:, HIGH] = np.fmax(np.rint(speech.sun.clip(0, _MOST_SUN) / _SUN_STEP) + 1, 0)
    if speech.caps is not None:
        (date, steps), capped = np.divmod(speech.caps, CAP_VALUES), speech.caps != NEVER
        frames["caps"][capped], frames["cap_dates"][capped] = steps[capped], (date - tick)[capped]

    v = np.where(speech.named != NOBODY, name_of(speech.named), np.rint(speech.v_pu / _V_STEP_PU))
    frames["v"] = np.where(speech.retired, _RETIRED, v * speech.measuring)
    asking = _ASKS * (speech.asks > 0) + _INSISTS * (speech.asks > 1) + _CORRECTS * speech.corrects
    frames["flags"] = _RESUMING * speech.resuming + _SHOCKED * speech.shocked + _BEACON * speech.beacon + asking
    frames["flags"][speech.stranded] |= _STRANDED
    return frames


def _tick(stamp_s: Array) -> Array:
    """(frames, 1): the tick from which a frame's dates count."""
    return (stamp_s * TICKS_PER_S).astype(np.int64)[:, None]
