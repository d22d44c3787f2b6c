"""When a radio sends a section's frame on a shared channel: as if that were a zone, with beacons of its own."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import F64, I64, Doubles, Flags, Indices, array_of, inlined, kernel, tiles, width
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.mesh.names import name_bit
from fairvolt.control.mesh.sending import Links, Motives, Sending, is_linked
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.envelope import Envelope
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.units import TICKS_PER_S, Array

FIELDS = [("flags", "u1")]

ASKS, INSISTS, _CORRECTS, _BEACON = 1, 2, 4, 8
# Than the survey says: these frames are longer than the rule's, a radio may carry several sections, and taps can wait.
_DEARER_ROUND, _DEARER_BEACONS = 4, 2


class Arrivals(NamedTuple):
    """A tick's frames, a value for each delivery."""

    lane: Indices
    sender: Annotated[Array, array_of(np.uint32)]
    flags: Annotated[Array, array_of(np.uint8)]
    flight_s: Doubles
    behind: Flags  # its sender lacks something of note


def as_zones(settings: Array, lanes: Array) -> Array:
    """The settings of each lane's radio, as they would be if its section were its zone."""
    settings = settings.copy()
    settings["zone"], settings["sole_link"] = NO_SECTION - lanes["section"], False
    settings["beacon"] = lanes["beacon"] & (crowded := is_crowded(settings))
    settings["round_s"][crowded] *= _DEARER_ROUND
    settings["beacons_round_s"] *= _DEARER_BEACONS
    settings["beacon_gap_s"] = 0  # that is for the zones' beacons
    settings["peers"], settings["thinness"] = lanes["peers"], lanes["repeats"]
    return settings


class ChannelSending(LaneState):
    _sending: Sending
    _age_ticks: I64
    _laggard_age_ticks: F64  # of the youngest frame of this tick that is behind

    def __init__(self, fleet: Fleet, lanes: Array) -> None:
        """`fleet` has each lane's radio."""
        super().__init__(len(lanes))
        self._neighbors, self._laggard_age_ticks = np.ascontiguousarray(fleet.neighbors), np.inf
        self._sending.start(Lanes(as_zones(fleet.settings, lanes), fleet.neighbors, np.zeros(len(lanes), bool)))

    def step(
        self, heard: Arrivals, envelopes: Envelope, hearing: Array, curious: Array, at: Array, flags: Array
    ) -> int:
        """Writes the lanes that send now and their flags, and counts them."""
        self._hear(heard, self._neighbors)
        return self._speak(envelopes, hearing, curious, at, flags)

    @kernel
    def _hear(self, heard: Arrivals, links: Links) -> None:
        lane, senders, flags, flight_s, behind = heard
        for i, row in enumerate(lane):
            own = self[row]
            own._sending.hear(name_bit(senders[i]), flags[i] & _BEACON > 0)
            if behind[i]:
                own._laggard_age_ticks = min(own._laggard_age_ticks, flight_s[i] * TICKS_PER_S)
            if flags[i] & ASKS and is_linked(links[row], senders[i]):
                own._sending.answer(flags[i] & INSISTS > 0, own._age_ticks)
        for i, row in enumerate(lane):
            own = self[row]
            if own._laggard_age_ticks < np.inf:
                own._sending.correct(own._laggard_age_ticks, own._age_ticks)
                own._laggard_age_ticks = np.inf
            if flags[i] & _CORRECTS and not behind[i]:
                own._sending.note_correction()

    @kernel
    def _speak(self, envelopes: Envelope, hearing: Flags, curious: Flags, at: Indices, flags: Indices) -> int:
        count = 0
        for tile in range(tiles(self)):
            lanes, few = range(width(self, tile)), NONE
            for i in lanes:
                self[tile, i]._age_ticks += 1
                few |= lane_if(envelopes[tile, i].has_news, i)
            while few:
                i, few = next_of(few)
                envelopes[tile, i].note_told()
                self[tile, i]._sending.tell(False, self[tile, i]._age_ticks)
            for i in lanes:
                few |= lane_if(self[tile, i]._sending.watch(_motives(envelopes[tile, i], hearing, curious)), i)
            while few:
                i, few = next_of(few)
                self[tile, i]._sending.review(self[tile, i]._age_ticks)
            for i in lanes:
                own = self[tile, i]
                few |= lane_if(own._sending.prepare(_motives(envelopes[tile, i], hearing, curious), own._age_ticks), i)
            while few:
                i, few = next_of(few)
                own = self[tile, i]
                voice = own._sending.decide(_motives(envelopes[tile, i], hearing, curious), own._age_ticks)
                flags[count] = asking_flags(voice.asks) + _CORRECTS * voice.corrects + _BEACON * voice.beacon
                at[count] = own.row
                count += voice.sends
            for i in lanes:
                self[tile, i]._sending.age()
        return count


@inlined
def _motives(held: Envelope, hearing: Array, curious: Array) -> Motives:
    row = held.row
    return Motives(False, False, held.unsaid > 0, False, curious[row], False, False, curious[row], False, hearing[row])


@inlined
def asking_flags(asks: Any) -> Any:
    """For lanes that have now asked so many times in a row."""
    return ASKS * (asks > 0) + INSISTS * (asks > 1)
