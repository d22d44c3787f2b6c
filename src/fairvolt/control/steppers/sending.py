"""When a radio sends a section's frame on a shared channel: as if that were a zone, with beacons of its own."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F64, I64, Doubles, Flags, Indices, array_of, inlined, kernel
from fairvolt.control.airtime import is_crowded
from fairvolt.control.names import name_bit
from fairvolt.control.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.sending import Links, Motives, Sending, is_linked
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


class ChannelSending(LaneState):
    _sending: Sending
    _age_ticks: I64
    _laggard_age_ticks: F64  # of the youngest frame of this tick that is behind

    def __init__(self, fleet: Fleet, lanes: Array) -> None:
        """`fleet` has each lane's radio."""
        super().__init__(len(lanes))
        self._neighbors, self._laggard_age_ticks = np.ascontiguousarray(fleet.neighbors), np.inf
        self._sending.start(Lanes(as_zones(fleet.settings, lanes), fleet.neighbors, np.zeros(len(lanes), bool)))

    def hear(self, lane: Array, frames: Array, flight_s: Array, behind: Array) -> None:
        """`lane[i]` has heard `frames[i]`, whose sender may be `behind`."""
        self._hear(lane, frames["sender"].copy(), frames["flags"].copy(), flight_s, behind, self._neighbors)

    @kernel
    def _hear(
        self,
        lane: Indices,
        senders: Annotated[Array, array_of(np.uint32)],
        flags: Annotated[Array, array_of(np.uint8)],
        flight_s: Doubles,
        behind: Flags,
        links: Links,
    ) -> None:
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

    def step(self, envelope: Envelope, hearing: Array, curious: Array) -> tuple[Array, Array]:
        """The lanes that send now, and their flags."""
        senders, flags = np.empty((2, len(self)), np.intp)
        count = self._step(envelope.take_news(), envelope.unsaid > 0, hearing, curious, senders, flags)
        return senders[:count], flags[:count]

    @kernel
    def _step(
        self, telling: Indices, unsaid: Flags, hearing: Flags, curious: Flags, at: Indices, flags: Indices
    ) -> int:
        for row in telling:
            self[row]._sending.tell(False, self[row]._age_ticks + 1)
        count = 0
        for row in range(len(self)):
            own, sending = self[row], self[row]._sending
            own._age_ticks += 1
            motives = Motives(False, False, unsaid[row], False, curious[row], False, False, curious[row], hearing[row])
            sending.watch(motives)
            sending.review(own._age_ticks)
            sending.prepare(motives, own._age_ticks)
            if sending.deciding:
                voice, at[count] = sending.decide(motives, own._age_ticks), row
                flags[count] = asking_flags(voice.asks) + _CORRECTS * voice.corrects + _BEACON * voice.beacon
                count += voice.sends
            sending.age()
        return count


@inlined
def asking_flags(asks: Any) -> Any:
    """For lanes that have now asked so many times in a row."""
    return ASKS * (asks > 0) + INSISTS * (asks > 1)
