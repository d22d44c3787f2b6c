"""An agent's frames and letters on a network with broadcast: each is one datagram, whoever may hear it."""

import time
from collections.abc import Collection, Iterable

import numpy as np

from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Mail
from fairvolt.control.node import Output
from fairvolt.control.registry.transport import speaks_for_another
from fairvolt.control.rule import Rule
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.host.frame_bytes import own_frame, pack
from fairvolt.host.open_radio import OpenRadio
from fairvolt.host.peer_link import traffic
from fairvolt.host.peer_watch import HEARS_NOBODY
from fairvolt.keys.keyring import Keyring
from fairvolt.wire.broadcast import TO_ALL, Broadcaster, Cargo, Cast, addressee_in
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.group import Group
from fairvolt.wire.relay.packets import Packet, Way

_GREETINGS_IN_A_CALL = 6  # by airtime, with its answers
_MISSING_S = 600.0  # nobody is greeted for being quiet, and a heartbeat may be a minute apart


def letter_in(cast: Cast) -> Mail:
    to = addressee_in(cast.body)
    return Mail(cast.sender, int(NOBODY) if to == TO_ALL else to, cast.body[2:])


class BroadcastLink:
    def __init__(
        self, endpoint: Endpoint, group: Group, keys: Keyring, fleet: Fleet, rule: type[Rule], radio: OpenRadio
    ) -> None:
        """The endpoint gets no peers. It keeps the counts and the generations."""
        own, self._neighbors = fleet.settings[0], fleet.neighbors[0].tolist()
        self._counts, self._group, self._rule, self._radio = endpoint.counts, group, rule, radio
        self._no_frames = np.empty(0, rule.frame_type())
        gap_s = float(own["radios_in_range"] * own["call_gap_s"]) / _GREETINGS_IN_A_CALL
        self._caster = Broadcaster(
            int(own["id"]), group, keys, endpoint.generations, self._counts, self._neighbors, gap_s
        )
        self.peers: list[int] = []
        self._relayed: list[tuple[int, bytes]] = []

    @property
    def radios_heard(self) -> int:
        return sum(time.monotonic() - at_s < _MISSING_S for at_s in self._caster.any_heard_s.values())

    def relay(self, to: int, packet: bytes) -> None:
        self._caster.send(Cargo.RELAYED, packet)

    def take_relayed(self) -> list[tuple[int, bytes]]:
        relayed, self._relayed = self._relayed, []
        return relayed

    def add_neighbor(self, number: int, address: object) -> None:
        if number not in self._caster.heard_s:
            self._neighbors.append(number)
            self._caster.heard_s[number] = float("-inf")
        self._caster.expected.discard(number)

    def expect(self, number: int, address: object) -> None:
        """That neighbor may not have been installed yet, so its silence is no fault."""
        self.add_neighbor(number, address)
        self._caster.expected.add(number)

    def call_expected(self) -> None:
        """Any word from a new start makes its neighbors greet it."""
        self._caster.send(Cargo.RELAYED, Packet(Way.TAKEN).encode())

    def call(self, numbers: Collection[int]) -> None:
        self._caster.ask(numbers)

    def heard_s(self, number: int) -> float:
        return self._caster.heard_s[number]

    def send(self, tick: int, output: Output) -> None:
        for frame in pack(self._rule, output.frames):
            self._caster.send(Cargo.FRAME, frame)
        for letter in output.mail:
            cargo = Cargo.NEWS if is_about_facts(letter.body) else Cargo.LETTER
            self._caster.send(cargo, min(letter.to, TO_ALL).to_bytes(2) + letter.body)

    def deliver(self, arrived: object) -> None:
        """Hands the radio what has come to the group. Nothing arrives at the endpoint."""
        for cast in self._caster.receive():
            if cast.kind == Cargo.FRAME and cast.is_recent:
                try:
                    self._radio.hear(cast.sender, own_frame(self._rule, cast.sender, cast.body))
                except ValueError:
                    self._counts["malformed"] += 1
            elif cast.kind == Cargo.RELAYED:
                self._relayed += [(cast.sender, cast.body)] * cast.is_recent
            elif cast.kind != Cargo.FRAME:
                self._take(cast, letter_in(cast))
        self._group.tend(time.monotonic())
        self._caster.ask_if_quiet()

    def why_deaf(self) -> str | None:
        return self._group.problem or (HEARS_NOBODY if self._caster.is_deaf else None)

    def _take(self, cast: Cast, letter: Mail) -> None:
        if speaks_for_another(letter) or (cast.kind == Cargo.NEWS) != is_about_facts(letter.body):
            self._counts["forged"] += 1
        elif cast.is_proven and cast.sender in self._neighbors:
            self._radio.arrive(0, self._no_frames, [letter])
        else:
            self._radio.count_calls([letter])
            if cast.is_recent:
                self._radio.overhear(letter)

    def has_heard_twin(self) -> bool:
        """Since the last call."""
        has_heard, self._caster.has_twin = self._caster.has_twin, False
        return has_heard

    def displaced_at(self, peers: Iterable[int]) -> int:
        """Neighbors hear both twins, and their registries fence the earlier one. So none is displaced here."""
        return 0

    def missing(self) -> list[int]:
        silent = [peer for peer, at_s in list(self._caster.heard_s.items()) if time.monotonic() - at_s > _MISSING_S]
        return [peer for peer in silent if peer not in self._caster.expected]

    def numbers(self) -> dict[str, float]:
        return traffic(len(self.missing()), self._counts)
