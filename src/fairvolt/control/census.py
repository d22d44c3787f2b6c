"""How many radios each controller really hears. Where that is far more than was surveyed, it revises its settings."""

from dataclasses import replace
from typing import Annotated

import numpy as np

from fairvolt import chance
from fairvolt.compiled import Indices, array_of, kernel
from fairvolt.control.airtime import CROWDED_S, is_crowded, voice_dice
from fairvolt.control.frames import Delivery, Zones
from fairvolt.control.measured import U32s
from fairvolt.control.rows import copied
from fairvolt.control.settings import Fleet
from fairvolt.units import TICKS_PER_S, Array

_FRAME_S = 0.0037  # a usual frame at 150 kbit/s
_OUTGROWN = 1.5
_COUNT_TICKS, _FORGET_TICKS = 5 * TICKS_PER_S, 600 * TICKS_PER_S
_WORDS, _WORD_BITS = 8, 64  # a bit for each name, as in linear counting
_BEACONS = 6  # that a radio usually hears of each zone
_CANDIDATES = 20  # of a crowd, that stay beacons if they were. A survey of links makes a quarter beacons


class Census:
    def __init__(self) -> None:
        self._names = np.zeros((0, _WORDS, 2), np.uint64)  # of any zone, and beside it of its own
        self._ticks = 0
        self._fleet: Fleet | None = None
        self._zones = np.empty(0, np.uint32)  # of that fleet

    def revised(self, fleet: Fleet, heard: Delivery) -> Fleet | None:
        """Takes one tick's frames. Returns new settings, now and then."""
        self._ticks += 1
        if self._names.shape[0] != len(fleet) or self._ticks % _FORGET_TICKS == 1:
            self._names = np.zeros((len(fleet), _WORDS, 2), np.uint64)
        if fleet is not self._fleet:
            self._fleet, self._zones = fleet, fleet.settings["zone"].copy()
        names = chance.bits(heard.sent["sender"].astype(np.uint64), 1)
        _note_names(self._names, self._zones, heard.rows, heard.index, names, heard.sent["zone"])
        if self._ticks % _COUNT_TICKS:
            return None
        bits = _WORDS * _WORD_BITS
        radios, peers = -bits * np.log1p(np.bitwise_count(self._names).sum(axis=1).T / -(bits + 1))
        outgrown = radios * _FRAME_S > _OUTGROWN * np.maximum(fleet.settings["round_s"], CROWDED_S)
        return _among(fleet, at, radios[at], peers[at]) if len(at := np.flatnonzero(outgrown)) else None


@kernel
def _note_names(
    names: Annotated[Array, array_of(np.uint64, 3)],
    own_zone: U32s,
    rows: Indices,
    index: Indices,
    sent: Annotated[Array, array_of(np.uint64)],
    zone: Zones,
) -> None:
    for delivery in range(len(rows)):
        row, frame = np.uint64(rows[delivery]), np.uint64(index[delivery])  # unsigned, so that no index is wrapped
        name = sent[frame]
        word, bit = name // np.uint64(_WORD_BITS) % np.uint64(_WORDS), np.uint64(1) << name % np.uint64(_WORD_BITS)
        names[row, word, 0] |= bit
        names[row, word, 1] |= bit * np.uint64(zone[frame] == own_zone[row])


def _among(fleet: Fleet, at: Array, radios: Array, peers: Array) -> Fleet:
    settings = copied(fleet.settings)
    was_crowded = is_crowded(settings)[at]
    by_lot = chance.uniform(voice_dice(settings[at], "census"), 0) * peers < _CANDIDATES
    settings["beacon"][at] &= was_crowded | by_lot
    for name in ("thinness", "sole_link"):
        settings[name][at] *= was_crowded | (peers < _CANDIDATES)
    zones = radios / np.maximum(peers, _CANDIDATES)
    settings["beacons_round_s"][at] = np.maximum(settings["beacons_round_s"][at], zones * _BEACONS * _FRAME_S)
    settings["peers"][at], settings["round_s"][at] = np.rint(peers), radios * _FRAME_S
    return replace(fleet, settings=settings)
