"""How many radios each controller really hears. Where that is far more than was surveyed, it revises its settings."""

from dataclasses import replace
from typing import Annotated

import numpy as np

from fairvolt import chance
from fairvolt.compiled import Indices, array_of, kernel
from fairvolt.control.batch.rows import copied
from fairvolt.control.frames import Delivery, Radios, Zones
from fairvolt.control.mesh.airtime import CROWDED_S, is_crowded, voice_dice
from fairvolt.control.mesh.names import count_names
from fairvolt.control.sensing.measured import U32s
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import TICKS_PER_S, Array

_FRAME_S = 0.0037  # a usual frame at 150 kbit/s
_OUTGROWN = 1.5
_COUNT_TICKS, _FORGET_TICKS = 5 * TICKS_PER_S, 600 * TICKS_PER_S
_WORDS, _WORD_BITS = 8, 64  # a bit for each name, as in linear counting
_BITS = _WORDS * _WORD_BITS
_BEACONS = 6  # that a radio usually hears of each zone
_CANDIDATES = 20  # of a crowd, that stay beacons if they were. A survey of links makes a quarter beacons


class Census:
    def __init__(self) -> None:
        self._names = np.zeros((0, 2, _WORDS), np.uint64)  # of other zones, and of its own
        self._unnoted: list[Array] = []  # bits of that table, which in each single tick would come from memory
        self._ticks = 0
        self._fleet: Fleet | None = None
        self._zones = np.empty(0, np.uint32)  # of that fleet

    def revised(self, fleet: Fleet, heard: Delivery) -> tuple[Array, Fleet] | None:
        """Takes one tick's frames. Now and then it returns some rows, and their new settings."""
        self._ticks += 1
        if self._names.shape[0] != len(fleet) or self._ticks % _FORGET_TICKS == 1:
            self._names, self._unnoted = np.zeros((len(fleet), 2, _WORDS), np.uint64), []
        if fleet is not self._fleet:
            self._fleet, self._zones = fleet, fleet.settings["zone"].copy()
        self._unnoted.append(bits := np.empty(len(heard.rows), np.uint32))
        _find_bits(self._zones, heard.rows, heard.index, heard.sent["sender"], heard.sent["zone"], bits)
        if self._ticks % _COUNT_TICKS:
            return None
        _count(self._names, np.concatenate(self._unnoted), counts := np.empty((2, len(fleet))))
        self._unnoted = []
        radios, peers = -_BITS * np.log1p(counts / -(_BITS + 1))
        strangers = radios - (fleet.neighbors != NOBODY).sum(axis=1)  # a listed link may come from beyond its range
        outgrown = strangers * _FRAME_S > _OUTGROWN * np.maximum(fleet.settings["round_s"], CROWDED_S)
        return (at, _among(fleet.take(at), radios[at], peers[at])) if len(at := np.flatnonzero(outgrown)) else None


@kernel
def _find_bits(own_zone: U32s, rows: Indices, index: Indices, sender: Radios, zone: Zones, bits: U32s) -> None:
    for delivery in range(len(rows)):
        row, frame = rows[delivery], np.uint64(index[delivery])  # unsigned, so that no index is wrapped
        name = np.int64(chance.bits_of(np.uint64(sender[frame]), 1) % np.uint64(_BITS))
        bits[delivery] = (2 * row + (zone[frame] == own_zone[np.uint64(row)])) * _BITS + name


@kernel
def _count(
    names: Annotated[Array, array_of(np.uint64, 3)], bits: U32s, counts: Annotated[Array, array_of(np.float64, 2)]
) -> None:
    for bit in bits:
        names.flat[bit // _WORD_BITS] |= np.uint64(1) << np.uint64(bit % _WORD_BITS)
    for row in range(len(names)):
        radios = peers = 0
        for word in range(_WORDS):
            radios += count_names(names[row, 0, word] | names[row, 1, word])
            peers += count_names(names[row, 1, word])
        counts[0, row], counts[1, row] = radios, peers


def _among(fleet: Fleet, radios: Array, peers: Array) -> Fleet:
    settings = copied(fleet.settings)
    was_crowded = is_crowded(settings)
    by_lot = chance.uniform(voice_dice(settings, "census"), 0) * peers < _CANDIDATES
    settings["beacon"] &= was_crowded | by_lot
    for name in ("thinness", "sole_link"):
        settings[name] *= was_crowded | (peers < _CANDIDATES)
    settings["beacon_gap_s"] = 0
    zones = radios / np.maximum(peers, _CANDIDATES)
    settings["beacons_round_s"] = np.maximum(settings["beacons_round_s"], zones * _BEACONS * _FRAME_S)
    settings["peers"], settings["round_s"] = np.rint(peers), radios * _FRAME_S
    return replace(fleet, settings=settings)
