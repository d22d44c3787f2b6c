"""A section's extremes, as every radio on its way holds them.

An entry is a value with an age and a generation. Of two entries the later generation wins, and within one the higher
value, less a slow decay with age. That is a total order, so neither the order of frames nor repeats matter. A maximum
cannot fall by itself: the device that set it starts a new generation when its own value has fallen.
"""

from typing import NamedTuple

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.units import TICK_S, Array

# Pairs are for the low and the high side. The first two say how far beyond the band the worst bus is.
READ = slice(0, 2)
UNAIDED = slice(2, 4)  # with the inverters' help to that side taken out, up to MOST_AID_PU
COMING = slice(4, 6)  # the size of a step toward that side that a stepper would like to take
LEASED = 6  # FLAG_PU while a nearest regulator follows its controller, which so renews it every 13 s
DRAGGED = 7  # FLAG_PU while the inverters work for a section upstream, which no member's taps can help
ENTRIES = 8
FLAG_PU = np.float32(0.01)
RAISES = np.array([-1, 1], np.float32)  # what a rise in voltage does to each side
MOST_AID_PU = np.float32(0.03)  # so that a section far inside the band waits for the inverters to let go
NOTHING_PU = np.float32(-0.3)

FIELDS = [("value", "<i2", (ENTRIES,)), ("age_ticks", "<u2", (ENTRIES,)), ("generation", "<u4", (ENTRIES,))]
UNIT_PU = np.float32(2e-5)

_DECAY_PU_S = np.float32(1.5e-4)
_LIFE_S = 100.0
_RENEWED_BY_S = 80.0
_UNHEARD_S = 18.0
_FALLEN_STEPS = 1.5
_URGENT_PU = -0.013
_ECHO_S = 1.0  # after that, a radio in range that lacks a lane's own entry has missed it


class Young(NamedTuple):
    cell: tuple[Array, Array]  # lanes and entries
    value_pu: Array
    age_s: Array
    mine: Array


def resolution_pu(value_pu: Array) -> Array:
    """The least change that is worth sending. Far from the limit it is coarse, so an easy section says little."""
    return (0.2 * abs(value_pu)).clip(0.002, 0.012)


class Envelope(RowState):
    """Arrays are (lanes, ENTRIES)."""

    def __init__(self, crossing_s: Array) -> None:
        """An entry stands for at least `crossing_s`. A sooner generation could void news that is still on its way."""
        lanes, self._crossing_s = len(crossing_s), crossing_s.copy()
        self.value_pu = np.full((lanes, ENTRIES), NOTHING_PU)
        self.age_s = np.zeros((lanes, ENTRIES), np.float32)
        self._generation = np.zeros((lanes, ENTRIES), np.uint32)
        self._mine = np.zeros((lanes, ENTRIES), bool)
        self._sent_pu = self.value_pu.copy()  # decayed, and NOTHING_PU again in a new generation
        self.has_news = np.zeros(lanes, bool)
        self.unsaid = np.zeros(lanes, np.uint8)  # a bit for each entry of its own that no frame has carried

    def grow_older(self, passed_s: Array) -> None:
        self.age_s += passed_s[:, None]
        self._sent_pu -= _DECAY_PU_S * passed_s[:, None]
        if (lapsed := self.age_s > _LIFE_S).any():
            self.value_pu[lapsed] = self._sent_pu[lapsed] = NOTHING_PU
            self.age_s[lapsed], self._mine[lapsed] = 0, False

    def merge(self, lane: Array, frames: Array, flight_s: Array) -> Array:
        """Takes in `frames[i]`, heard by `lane[i]`. Returns for each whether its sender lacks something of note."""
        value_pu, generation = frames["value"] * UNIT_PU, frames["generation"]
        age_s = (frames["age_ticks"] * TICK_S + flight_s[:, None]).astype(np.float32)
        void = (age_s > _LIFE_S) | ~is_known(value_pu)
        value_pu[void], age_s[void] = NOTHING_PU, 0
        at, place = np.unique(lane, return_inverse=True)
        offered, held = _order(value_pu, age_s, generation), self._held_order(at)
        best = held.copy()
        np.maximum.at(best, place, offered)
        frame, entry = np.nonzero((offered == best[place]) & (offered > held[place]))
        taken = lane[frame], entry
        renewed = generation[frame, entry] > self._generation[taken]
        self._sent_pu[lane[frame[renewed]], entry[renewed]] = 2 * NOTHING_PU
        self.value_pu[taken], self.age_s[taken] = value_pu[frame, entry], age_s[frame, entry]
        self._generation[taken] = generation[frame, entry]
        self._mine[taken] &= (offered - held[place])[frame, entry] < UNIT_PU  # its own echo, rounded up
        self._note_news(at)
        lacking: Array = best[place] - offered > 1.5 * resolution_pu(self.value_pu[lane])
        np.bitwise_and.at(self.unsaid, lane, lacked := _bits(lacking))
        unheeded = lacking & self._mine[lane] & (self.age_s[lane] > _ECHO_S + flight_s[:, None])
        np.bitwise_or.at(self.unsaid, lane, _bits(unheeded))
        return lacked > 0

    def young(self, at: Array) -> Young:
        """The entries of these lanes that may still be on their way to the stepper."""
        row, entry = np.nonzero((self.age_s[at] < self._crossing_s[at, None]) & (self.value_pu[at] > _URGENT_PU))
        cell = at[row[read := entry < UNAIDED.stop]], entry[read]
        return Young(cell, self.value_pu[cell], self.age_s[cell], self._mine[cell])

    def offer_again(self, young: Young) -> None:
        """Whoever began a new generation since had not heard of them. Their devices would answer two crossings late."""
        held_pu, offered_pu = _decayed_pu(self.value_pu[young.cell], self.age_s[young.cell]), _decayed_pu(*young[1:3])
        lost = offered_pu > held_pu - UNIT_PU
        cell = young.cell[0][lost], young.cell[1][lost]
        self.value_pu[cell], self.age_s[cell], self._mine[cell] = (part[lost] for part in young[1:])

    def would_tell(self, at: Array, entries: slice, own_pu: Array) -> Array:
        return own_pu - self._decayed_pu(at)[:, entries] > resolution_pu(own_pu)

    def offer(self, at: Array, own_pu: Array) -> None:
        """These lanes' own values for every entry; NOTHING_PU where they have none."""
        value_pu, above_pu = self.value_pu[at], own_pu - self._decayed_pu(at)
        fallen = (value_pu - own_pu > _FALLEN_STEPS * resolution_pu(value_pu)) | (self.age_s[at] > _RENEWED_BY_S)
        fallen &= self._mine[at] & (self.age_s[at] > self._crossing_s[at, None])
        higher = (own_pu > NOTHING_PU) & (above_pu > 0)
        worth_saying = fallen | (higher & (above_pu > resolution_pu(own_pu)))
        speaking = _bits(worth_saying) > 0
        if not speaking.any():
            return
        # Whatever else it could add goes along in the same frame.
        row, entry = np.nonzero((fallen | higher) & speaking[:, None])
        taken = at[row], entry
        self.value_pu[taken], self.age_s[taken] = own_pu[row, entry], 0
        self._mine[taken] = own_pu[row, entry] > NOTHING_PU
        self._generation[taken] += fallen[row, entry]
        self.has_news[at[speaking]] = True
        self.unsaid[at] |= _bits(worth_saying)

    def void(self, lane: Array, entry: Array) -> None:
        """Starts a new generation of these entries, to which every device adds what it reads now."""
        self.value_pu[lane, entry], self.age_s[lane, entry], self._mine[lane, entry] = NOTHING_PU, 0, False
        self._generation[lane, entry] += 1
        self.has_news[lane] = True
        np.bitwise_or.at(self.unsaid, lane, (1 << entry).astype(np.uint8))

    def take_news(self) -> Array:
        """The lanes that have had any since the last call."""
        self._note_told(at := np.flatnonzero(self.has_news))
        return at

    def write(self, senders: Array, frames: Array) -> None:
        frames["value"] = np.rint(self.value_pu[senders].clip(NOTHING_PU, -NOTHING_PU) / UNIT_PU)
        frames["age_ticks"] = np.ceil(self.age_s[senders] / TICK_S - 0.01)
        frames["generation"] = self._generation[senders]
        self.unsaid[senders] = 0
        self._note_told(senders)

    def _note_told(self, at: Array) -> None:
        self._sent_pu[at], self.has_news[at] = self._decayed_pu(at), False

    def _decayed_pu(self, at: Array) -> Array:
        return _decayed_pu(self.value_pu[at], self.age_s[at])

    def _held_order(self, at: Array) -> Array:
        return _order(self.value_pu[at], self.age_s[at], self._generation[at])

    def _note_news(self, at: Array) -> None:
        decayed_pu, sent_pu = self._decayed_pu(at), self._sent_pu[at]
        news = (decayed_pu - sent_pu > 0.6 * resolution_pu(decayed_pu)) & (is_known(decayed_pu) | (sent_pu < -0.5))
        self.has_news[at] |= news.any(axis=1)


def is_known(value_pu: Array) -> Array:
    return value_pu > NOTHING_PU + 0.001


def is_flagged(entry: int, value_pu: Array, age_s: Array, crossing_s: Array) -> Array:
    """Whether one of a section's flags is up, and was lately renewed."""
    return is_known(value_pu[..., entry]) & (age_s[..., entry] < _UNHEARD_S + crossing_s)


def _bits(entries: Array) -> Array:
    return np.packbits(entries, bitorder="little")


def _decayed_pu(value_pu: Array, age_s: Array) -> Array:
    return np.maximum(value_pu - _DECAY_PU_S * age_s, NOTHING_PU)


def _order(value_pu: Array, age_s: Array, generation: Array) -> Array:
    return generation + _decayed_pu(value_pu, age_s).astype(np.float64) + 1e-9 * value_pu  # the last breaks ties
