"""Generation numbers: an operator gives a replacement a higher one than the machine that it replaces.

Processes name theirs in every greeting. That a generation has existed stays true, so even a replayed word counts.
They name their placement too, and give a ticket to no process of another in their cell. Next comes their edition.
Then a host names the size of the frames that it takes as deltas. Last is a 1, which 0.4.0 did not send.
"""

from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from fairvolt.saving import Saver, log_failure
from fairvolt.wire.datagram import Refused
from fairvolt.wire.ledger import read_numbers, write_numbers
from fairvolt.wire.taken_up import TakenUp

FILE_NAME = "generations.jsonl"
_BYTES = 4


def generation_in(rows: bytes) -> int:
    return int.from_bytes(rows[:_BYTES], "little")


class WireEdition(NamedTuple):
    number: int = 0
    mark: int = 0  # part of its id. Earlier releases name none

    def may_be(self, other: "WireEdition") -> bool:
        return other.number == self.number and other.mark in (0, self.mark)


def edition_in(greeting: bytes) -> WireEdition:
    return WireEdition(generation_in(greeting[2 * _BYTES :]), generation_in(greeting[3 * _BYTES :]))


def delta_frame_bytes_in(greeting: bytes) -> int:
    return generation_in(greeting[4 * _BYTES :])


def is_after_0_4_0(greeting: bytes) -> bool:
    """That release takes only whole rows, and leaves anything in the `rating` of a measurement."""
    return bool(generation_in(greeting[5 * _BYTES :]))


class Generations:
    def __init__(self, number: int, own: int) -> None:
        self.own = own
        self.why_outranked = ""  # once a peer has heard a later generation of this process
        self.placement = self.latest_placement = 0  # its own, and of any peer
        self.elsewhere: Collection[int] = ()  # the peers in other cells, whose placements are their own
        self.latest_elsewhere = 0
        self.edition = WireEdition()
        self.delta_frame_bytes = 0
        self._number = number
        self._highest: dict[int, int] = {}  # by number on the wire
        self._saver: Saver[dict[int, int]] | None = None

    def keep_in(self, data: Path) -> None:
        """Before any peer is added. A restart then keeps its own, and lets no replaced peer back in."""
        self._highest = read_numbers(path := data / FILE_NAME)
        self._saver = Saver(lambda highest: write_numbers(path, highest), self._highest, log_failure)
        self.own = max(self.own, self.of(self._number))
        self.learn(self._number, self.own)
        self.placement = self.latest_placement = TakenUp.read(data).placement

    def greeting(self, generation: int) -> bytes:
        numbers = [generation, self.placement, *self.edition, self.delta_frame_bytes, 1]
        return b"".join(number.to_bytes(_BYTES, "little") for number in numbers)

    def require_same_placement(self, peer: int, greeting: bytes) -> None:
        placement = generation_in(greeting[_BYTES:])
        if peer in self.elsewhere:
            self.latest_elsewhere = max(self.latest_elsewhere, placement)
            return
        self.latest_placement = max(self.latest_placement, placement)
        if placement != self.placement:
            raise Refused("other_version")

    def of(self, number: int) -> int:
        return self._highest.get(number, 0)

    def learn(self, number: int, generation: int) -> bool:
        """Whether it is higher than any before."""
        if is_news := generation > self.of(number):
            self._highest = self._highest | {number: generation}
            if self._saver:
                self._saver.offer(self._highest)
        return is_news

    def hear_of_successor(self, generation: int) -> None:
        if generation > self.own:
            self.why_outranked = (
                f"this is generation {self.own}, and generation {generation} has replaced it. "
                f"Only if this machine is to replace that one, start it with --generation {generation + 1}"
            )

    def close(self) -> None:
        if self._saver:
            self._saver.close()
