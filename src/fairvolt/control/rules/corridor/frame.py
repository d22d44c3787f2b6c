"""The codec. No other module knows the frame's fields, their units, or which meanings share one."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.reading import HIGH, LOW
from fairvolt.control.rule import Heard
from fairvolt.control.rules.corridor.plan import CAP_VALUES, MARKS, NEVER, SHAPE
from fairvolt.control.selection import Selection
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICKS_PER_S, Array

PAYLOAD: list[tuple] = [
    ("stamp_s", "<f8"),  # zone time
    ("levels", "u1", SHAPE),
    ("marks", "<i2", MARKS),  # in ticks from the stamp
    ("caps", "<u2", 2),  # a side with no date lends its room: the low one to a rating, the high one to the sun
    ("cap_dates", "<i2", 2),  # in ticks from the stamp
    ("v", "<u2"),  # a voltage, `_RETIRED` or a name; 0 if it has no reading
    ("flags", "u1"),  # a bit each for resuming and a shock, and a call sign
    ("answer_odds", "u1"),
]
_NO_DATE = np.iinfo(np.int16).min
_V_STEP_PU = 1e-4
_RETIRED, _FIRST_NAME = 2**15 - 1, 2**15
_RESUMING, _SHOCKED, _CALL_SIGNS = 128, 64, 63
_SUN_STEP, _MOST_SUN = 1e-3, 2.0  # counted from 1, since 0 stands for no panels
_MOST_PERMILLE = 2**16 - 1


def call_sign_of(ids: Array) -> Array:
    """Six bits of an id, by which a neighbor is asked to answer. 0 for NOBODY."""
    return ((ids % _CALL_SIGNS + 1) * (ids != NOBODY)).astype(np.uint8)


def name_of(ids: Array) -> Array:
    """Fifteen bits of an id, by which a third device is spoken of. 0 for NOBODY."""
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
    answer_odds: Array  # out of 255; 0 unless it asks


@dataclass(frozen=True)
class News:
    """What was heard, with a row for each delivery. The bulky and the rare parts are decoded on demand."""

    lane: Array
    sender: Array
    stamp_s: Array
    v_pu: Array  # or 0
    name: Array  # see `name_of`
    retired: Array
    call_sign: Array  # see `call_sign_of`
    resuming: Array
    shocked: Array
    answer_odds: Array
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
        stamp_s=frames["stamp_s"].copy(),
        v_pu=v * (v < _RETIRED) * np.float32(_V_STEP_PU),
        name=v * (v >= _FIRST_NAME),
        retired=v == _RETIRED,
        call_sign=flags & _CALL_SIGNS,
        resuming=flags & _RESUMING > 0,
        shocked=flags & _SHOCKED > 0,
        answer_odds=frames["answer_odds"],
        _frames=frames,
    )


def encode(speech: Speech, frames: Array) -> Array:
    """Fills in the payload of these blank frames."""
    tick = _tick(speech.stamp_s)
    frames["stamp_s"], frames["levels"] = speech.stamp_s, speech.levels
    frames["marks"] = _NO_DATE if speech.marks is None else (speech.marks - tick).clip(_NO_DATE, -1 - _NO_DATE)

    frames["cap_dates"] = _NO_DATE
    frames["caps"][:, LOW] = np.minimum(speech.rating_permille, _MOST_PERMILLE)
    frames["caps"][:, HIGH] = np.fmax(np.rint(speech.sun.clip(0, _MOST_SUN) / _SUN_STEP) + 1, 0)
    if speech.caps is not None:
        (date, steps), capped = np.divmod(speech.caps, CAP_VALUES), speech.caps != NEVER
        frames["caps"][capped], frames["cap_dates"][capped] = steps[capped], (date - tick)[capped]

    v = np.where(speech.named != NOBODY, name_of(speech.named), np.rint(speech.v_pu / _V_STEP_PU))
    frames["v"] = np.where(speech.retired, _RETIRED, v * speech.measuring)
    frames["flags"] = _RESUMING * speech.resuming + _SHOCKED * speech.shocked + call_sign_of(speech.called)
    frames["answer_odds"] = speech.answer_odds
    return frames


def _tick(stamp_s: Array) -> Array:
    """(frames, 1): the tick from which a frame's dates count."""
    return (stamp_s * TICKS_PER_S).astype(np.int64)[:, None]
