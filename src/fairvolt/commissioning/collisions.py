"""How often each frame is understood, given how often every radio speaks. Distances are in ranges."""

from typing import NamedTuple

import numpy as np
import scipy

from fairvolt.array_types import Complexes
from fairvolt.compiled import Doubles, Indices, inlined, kernel
from fairvolt.units import Array

_DELIVERED = 0.8
_OVERLAPS = (
    4  # in lengths of a frame. As in ALOHA it is 2; the rest is for weaker rivals that add up, and for others' frames
)
_SENSED_SHARE = 0.1  # of the rivals that a sender can sense, those that still overlap it
_CAPTURE_RATIO, _NOISE, _FALL = 10.0, 0.05, 3.5  # as in `radio.reception`
_DROWNING_RANGES = 2.4


class Collisions(NamedTuple):
    """For each link, from a speaker to a hearer."""

    hearer: Indices
    speaker: Indices
    first: Indices  # of its rivals: the speakers that are loud enough at its hearer to drown it
    stop: Indices
    rivals: Indices
    at: Complexes  # of each radio
    overlap: float  # the odds that two frames of one opening do

    @classmethod
    def of(cls, at: Array, hearers: Array, speakers: Array, listed: Array, frame_share: float) -> "Collisions":
        """`listed` has pairs of a hearer and a speaker, which are linked however far apart they are."""
        near = tree_of(at[hearers]).sparse_distance_matrix(
            tree_of(at[speakers]), _DROWNING_RANGES, output_type="ndarray"
        )
        near = near[hearers[near["i"]] != speakers[near["j"]]]
        key = hearers[near["i"]] * 2 * _DROWNING_RANGES + near["v"]
        order = np.lexsort((near["j"], key))  # whatever else is on the map, so that a region alone gets the same
        pairs = np.c_[hearers[near["i"]], speakers[near["j"]]][order]
        is_long = abs(np.subtract(*at[listed].T)) > 1
        hearer, speaker = np.r_[pairs[near["v"][order] <= 1], listed[is_long]].T.astype(np.intp, order="C")
        signal = abs(at[hearer] - at[speaker]).clip(0.01, 1) ** -_FALL
        loud_within = (signal / _CAPTURE_RATIO - _NOISE) ** (-1 / _FALL)
        first, stop = (key[order].searchsorted(hearer * 2 * _DROWNING_RANGES + far) for far in (0, loud_within))
        return cls._make([hearer, speaker, first, stop, pairs[:, 1].astype(np.intp), at, _OVERLAPS * frame_share])

    def understood(self, rate: Array) -> Array:
        """The share of each link's frames. `rate` has each radio's frames for an opening."""
        self._count_rivals(rate, frames := np.zeros(len(self.hearer)))
        return _DELIVERED * np.exp(-self.overlap * frames)

    def harm(self, at_stake: Array) -> Array:
        """What one more frame of each radio destroys, given what each link's understood frames are worth."""
        self._blame_rivals(at_stake, blamed := np.zeros(len(self.at)))
        return self.overlap * blamed

    @kernel
    def _count_rivals(self, rate: Doubles, frames: Doubles) -> None:
        for link, speaker in enumerate(self.speaker):
            for rival in self.rivals[self.first[link] : self.stop[link]]:
                frames[link] += rate[rival] * self._exposure(speaker, rival)

    @kernel
    def _blame_rivals(self, at_stake: Doubles, blamed: Doubles) -> None:
        for link, speaker in enumerate(self.speaker):
            for rival in self.rivals[self.first[link] : self.stop[link]]:
                blamed[rival] += at_stake[link] * self._exposure(speaker, rival)

    @inlined
    def _exposure(self, speaker: int, rival: int) -> float:
        apart = self.at[speaker] - self.at[rival]
        return 1.0 if apart.real**2 + apart.imag**2 > 1 else _SENSED_SHARE * (speaker != rival)


def tree_of(at: Array) -> "scipy.spatial.KDTree":
    return scipy.spatial.KDTree(np.c_[at.real, at.imag])


def counts_in_range(at: Array, others: Array) -> Array:
    return tree_of(others).query_ball_point(np.c_[at.real, at.imag], 1, return_length=True)
