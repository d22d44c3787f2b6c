"""When a radio sends a section's frame on a shared channel: as if that were a zone, with beacons of its own."""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.sending import Motives, Sending
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.envelope import Envelope
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.units import TICKS_PER_S, Array

FIELDS = [("flags", "u1")]

ASKS, INSISTS, _CORRECTS, _BEACON = 1, 2, 4, 8
# Than the survey says: these frames are longer than the rule's, a radio may carry several sections, and taps can wait.
_DEARER_ROUND, _DEARER_BEACONS = 4, 2


def as_zones(settings: Array, lanes: Array) -> Array:
    """The settings of each lane's radio, as they would be if its section were its zone."""
    settings = settings.copy()
    settings["zone"], settings["sole_link"] = NO_SECTION - lanes["section"], False
    settings["beacon"] = lanes["beacon"] & (crowded := is_crowded(settings))
    settings["round_s"][crowded] *= _DEARER_ROUND
    settings["beacons_round_s"] *= _DEARER_BEACONS
    settings["peers"], settings["thinness"] = lanes["peers"], lanes["repeats"]
    return settings


class ChannelSending(RowState):
    def __init__(self, fleet: Fleet, lanes: Array) -> None:
        """`fleet` has each lane's radio."""
        self._neighbors, self._age_ticks = fleet.neighbors, np.zeros(len(lanes), np.int64)
        self._sending = Sending(Lanes(as_zones(fleet.settings, lanes), fleet.neighbors, np.zeros(len(lanes), bool)))

    def hear(self, lane: Array, frames: Array, flight_s: Array, behind: Array) -> None:
        """`lane[i]` has heard `frames[i]`, whose sender may be `behind`."""
        sending, flags = self._sending, frames["flags"]
        sending.hear(lane, frames["sender"], flags & _BEACON > 0)
        corrected = lane[(flags & _CORRECTS > 0) & ~behind]
        sending.correct(lane[behind], flight_s[behind] * TICKS_PER_S, corrected, self._age_ticks)
        if len(asked := np.flatnonzero(flags & ASKS)):
            asked = asked[(self._neighbors[lane[asked]] == frames["sender"][asked, None]).any(axis=1)]
            sending.answer(lane[asked], lane[asked[flags[asked] & INSISTS > 0]], self._age_ticks)

    def step(self, envelope: Envelope, hearing: Array, curious: Array) -> tuple[Array, Array]:
        """The lanes that send now, and their flags."""
        self._age_ticks += 1
        self._sending.tell(news_at := envelope.take_news(), np.zeros(len(news_at), bool), self._age_ticks)
        no = np.zeros(len(hearing), bool)
        motives = Motives(
            active=no,
            acting=no,
            unsaid=envelope.unsaid > 0,
            lonesome=no,
            curious=curious,
            watching=no,
            insisting=no,
            alarmed=curious,
        )
        voices = self._sending.step(self._age_ticks, hearing, motives)
        return voices.lane, asking_flags(voices.asks) + _CORRECTS * voices.corrects + _BEACON * voices.beacon


def asking_flags(asks: Array) -> Array:
    """For lanes that have now asked so many times in a row."""
    return ASKS * (asks > 0) + INSISTS * (asks > 1)
