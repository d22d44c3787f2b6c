"""An agent's frames and letters on a network with broadcast: each is one datagram, whoever may hear it."""

import time
from collections.abc import Iterable

import numpy as np

from fairvolt.control.frames import Mail
from fairvolt.control.node import Output
from fairvolt.control.rule import Rule
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.host.frame_bytes import pack, unpack
from fairvolt.host.open_radio import OpenRadio
from fairvolt.host.peer_link import traffic
from fairvolt.wire.broadcast import Broadcaster, Cargo, Cast
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.group import Group

_TO_ALL = 0xFFFF
_GREETINGS_IN_A_CALL = 6  # by airtime, with its answers
_MISSING_S = 600.0  # nobody is greeted for being quiet, and a heartbeat may be a minute apart


def letter_in(cast: Cast) -> Mail:
    to = int.from_bytes(cast.body[:2])
    return Mail(cast.sender, int(NOBODY) if to == _TO_ALL else to, cast.body[2:])


class BroadcastLink:
    def __init__(
        self, endpoint: Endpoint, group: Group, key: bytes, fleet: Fleet, rule: type[Rule], radio: OpenRadio
    ) -> None:
        """The endpoint gets no peers. It keeps the counts and the generations."""
        own, self._neighbors = fleet.settings[0], fleet.neighbors[0].tolist()
        self._counts, self._rule, self._radio = endpoint.counts, rule, radio
        self._no_frames = np.empty(0, rule.frame_type())
        gap_s = float(own["radios_in_range"] * own["call_gap_s"]) / _GREETINGS_IN_A_CALL
        self._caster = Broadcaster(
            int(own["id"]), group, key, endpoint.generations, self._counts, self._neighbors, gap_s
        )
        self.peers: list[int] = []

    def send(self, tick: int, output: Output) -> None:
        for frame in pack(self._rule, output.frames):
            self._caster.send(Cargo.FRAME, frame)
        for letter in output.mail:
            self._caster.send(Cargo.LETTER, min(letter.to, _TO_ALL).to_bytes(2) + letter.body)

    def deliver(self, arrived: object) -> None:
        """Hands the radio what has come to the group. Nothing arrives at the endpoint."""
        for cast in self._caster.receive():
            if cast.kind == Cargo.FRAME and cast.is_recent:
                try:
                    self._radio.hear(cast.sender, unpack(self._rule, [cast.body]))
                except ValueError:
                    self._counts["malformed"] += 1
            elif cast.kind == Cargo.LETTER and cast.is_proven and cast.sender in self._neighbors:
                self._radio.arrive(0, self._no_frames, [letter_in(cast)])
            elif cast.kind == Cargo.LETTER:
                self._radio.count_calls([letter_in(cast)])
                if cast.is_recent:
                    self._radio.overhear(letter_in(cast))

    def has_heard_twin(self) -> bool:
        """Since the last call."""
        has_heard, self._caster.has_twin = self._caster.has_twin, False
        return has_heard

    def displaced_at(self, peers: Iterable[int]) -> int:
        """Neighbors hear both twins, and their registries fence the earlier."""
        return 0

    def missing(self) -> list[int]:
        return [peer for peer, at_s in list(self._caster.heard_s.items()) if time.monotonic() - at_s > _MISSING_S]

    def numbers(self) -> dict[str, float]:
        return traffic(len(self.missing()), self._counts)
