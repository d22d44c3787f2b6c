"""What was really heard: cuts between hosts, and whether anybody talked to a silent device."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import Int32s
from fairvolt.audit.stream.columns import Bytes
from fairvolt.compiled import Flags, Indices, kernel, where
from fairvolt.errors import InputError, require_format
from fairvolt.grid.block import Block
from fairvolt.units import TICKS_PER_S, Array

FORMAT = 1

_STOPPED_TALKING_TICKS = 10 * TICKS_PER_S
_SHORTEST_CUT_TICKS = 3 * TICKS_PER_S  # a shorter gap is loss, or the greetings of a host that has just started
_UNHEALED = 2**62


class HostLink(NamedTuple):
    """From this tick on, one host does or does not hear another."""

    tick: int
    up: bool
    sender: int
    receiver: int


def host_links(lines: Iterable[Mapping[str, Any]]) -> list[HostLink]:
    """The changes that the lines of hearing.jsonl tell of, in order of time."""
    cuts: defaultdict[tuple[int, int], list[list[int]]] = defaultdict(list)  # from and until, by sender and receiver
    unheard: dict[int, set[int]] = {}
    for number, line in enumerate(lines, 1):
        where = f"hearing.jsonl, line {number}"
        require_format(where, line.get("format"), FORMAT)
        try:
            host, tick = int(line["host"]), round(line["t_s"] * TICKS_PER_S)
            since = {int(peer): round(t_s * TICKS_PER_S) for peer, t_s in line["unheard_since_s"].items()}
        except (KeyError, TypeError, ValueError, OverflowError, AttributeError) as error:
            raise InputError(f"{where}: needs a host, a t_s and an unheard_since_s of hosts and times") from error
        before = unheard.get(host, set())
        for peer in before - since.keys():
            cuts[peer, host][-1][1] = tick
        for peer in since.keys() - before:
            # At commit b27fd7b, a host that had just started missed nobody, and said later whom it had never heard.
            earlier = cuts[peer, host]
            from_tick = earlier.pop()[0] if earlier and since[peer] <= earlier[-1][1] else since[peer]
            earlier.append([from_tick, _UNHEALED])
        unheard[host] = set(since)
    return sorted(
        HostLink(tick, up, *pair)
        for pair, spans in cuts.items()
        for from_tick, until_tick in spans
        for tick, up in ((from_tick, False), (until_tick, True))
        if until_tick - from_tick >= _SHORTEST_CUT_TICKS and tick != _UNHEALED
    )


class HostCuts:
    """Which of these directed links cross between two hosts that are cut apart. Ticks must rise."""

    def __init__(self, sender_host: Array, receiver_host: Array, changes: Sequence[HostLink]) -> None:
        self._sender, self._receiver = sender_host, receiver_host
        pairs = set(zip(sender_host.tolist(), receiver_host.tolist(), strict=True)) if changes else set()
        self._coming = [change for change in changes if (change.sender, change.receiver) in pairs][::-1]
        self._cut = np.zeros(len(sender_host), bool)
        self._given = self._left = self._cut
        self.any = False

    def left_of(self, up: Array, tick: int) -> Array:
        """Those of the links that are `up` and not cut. The same array comes back until one changes."""
        changed = False
        while self._coming and self._coming[-1].tick <= tick:
            change, changed = self._coming.pop(), True
            self._cut[(self._sender == change.sender) & (self._receiver == change.receiver)] = not change.up
        if changed or up is not self._given:
            self.any = bool(self._cut.any())
            self._given, self._left = up, up & ~self._cut if self.any else up
        return self._left


@dataclass(frozen=True)
class Talking:
    """What each device's neighbors did around one block. Few blocks have a silence that asks."""

    neighbors: tuple[Array, Array]
    block: Block
    sent_before: Array  # the last tick at which each sent a frame, before the block
    sent_by_end: Array

    @cached_property
    def lately(self) -> Array:
        """For each device, whether any of its neighbors has sent a frame in the last 10 s."""
        return self._any_after(self.sent_by_end, np.full(len(self.sent_by_end), _STOPPED_TALKING_TICKS + 1))

    @cached_property
    def missed(self) -> Array:
        """For each device, whether a neighbor has sent in its silence and before this block."""
        return self._any_after(self.sent_before, self.block.silent_ticks[0].astype(np.int64))

    def _any_after(self, sent_at: Array, ago_ticks: Array) -> Array:
        _find_senders(
            *self.neighbors, sent_at, self.block.first_tick - ago_ticks, found := np.zeros(len(sent_at), bool)
        )
        return found


class Talk:
    """Silence excuses a device whose neighbors' frames were lost, and not a rule that has stopped sending any."""

    def __init__(self, neighbors: tuple[Array, Array]) -> None:
        self._neighbors, self._last_sent = neighbors, np.zeros(len(neighbors[0]) - 1, np.int64)

    def feed(self, block: Block) -> Talking:
        before, self._last_sent = self._last_sent, self._last_sent.copy()
        _note_sending(block.transmissions, block.first_tick, self._last_sent)
        return Talking(self._neighbors, block, before, self._last_sent)


@kernel
def _note_sending(transmissions: Bytes, first_tick: int, last_sent: Indices) -> None:
    for at in range(len(transmissions)):
        for d in range(len(last_sent)):
            last_sent[d] = where(transmissions[at, d] > 0, first_tick + at, last_sent[d])


@kernel
def _find_senders(first: Int32s, others: Int32s, sent_at: Indices, after: Indices, found: Flags) -> None:
    for d in range(len(found)):
        for other in others[first[d] : first[d + 1]]:
            if sent_at[other] > after[d]:
                found[d] = True
                break
