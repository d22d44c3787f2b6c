"""An agent that has started gets the pages of request ids that its disk lacks, since the next disk may then be lost.

Its record's owner seeks its own pages. Those of each neighbor are asked of that neighbor, one at a time.
"""

from dataclasses import dataclass

from fairvolt.control.registry.records import PAGES_LIMIT, DeviceRecord, Entry
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.witness_messages import Memory
from fairvolt.control.registry.witnesses import WitnessStore

_GAP_TICKS = 15  # a page takes most of what the neighbor may send in that time
_PATIENCE_TICKS = 300  # for one page; then whoever has it is down, or this disk is full


@dataclass
class _Chain:
    lacked: int  # the version of the newest page that is not on disk; 0 once there is none to wait for
    pages: int = 0
    waited_ticks: int = 0


class PageCollection:
    def __init__(self, context: OwnerContext, store: WitnessStore) -> None:
        self._context, self._store, self._holder = context, store, context.device
        self._chains: dict[int, _Chain] = {}  # by device
        self._next_tick = 0

    @property
    def awaited(self) -> set[int]:
        return {device for device, chain in self._chains.items() if chain.lacked}

    def step(self, tick: int, own_is_lost: bool) -> None:
        """`own_is_lost` if every neighbor has denied having the page that it lacks of its own record."""
        store, holder = self._store, self._holder
        briefed = (device for device in self._context.witnesses if store.memory(device) == Memory.CAUGHT_UP)
        for device in {holder, *briefed} - self._chains.keys():
            newest = self._held(device, store.newest(holder, device))
            self._chains[device] = _Chain(newest.previous_page if newest else 0)
        for device in self.awaited:
            self._advance(device)
        if own_is_lost:
            self._chains[holder].lacked = 0
        asked = min(self.awaited - {holder}, default=None)
        for device in self.awaited & {holder, asked}:
            chain = self._chains[device]
            chain.waited_ticks += 1
            chain.lacked *= chain.waited_ticks < _PATIENCE_TICKS
        if asked in self.awaited and tick >= self._next_tick:
            question = Message(MessageType.FETCH_PAGE, holder, self._chains[asked].lacked, asked, self._context.host)
            if self._context.transport.send(holder, question._replace(round=tick % 256)):
                self._next_tick = tick + _GAP_TICKS

    def hear(self, message: Message) -> None:
        """A neighbor's question, or its answer."""
        holder, context = self._holder, self._context
        if message.kind == MessageType.FETCH_PAGE:
            if message.asked_neighbor == holder:
                body = self._store.find(holder, holder, message.version) or b""
                context.transport.send(holder, message.answer(MessageType.PAGE, context.host, body))
        elif (chain := self._chains.get(message.host)) and chain.lacked == message.version:
            if message.body:
                self._store.take_over(Entry(holder, message.host, message.version, message.body))
            else:  # if it finds that page later, its checks will bring it
                chain.lacked = 0

    def _advance(self, device: int) -> None:
        chain = self._chains[device]
        while chain.lacked and (page := self._held(device, chain.lacked)):
            chain.pages, chain.waited_ticks = chain.pages + 1, 0
            chain.lacked = page.previous_page * (chain.pages < PAGES_LIMIT)

    def _held(self, device: int, version: int) -> DeviceRecord | None:
        return DeviceRecord.decode(device, version, self._store.find(self._holder, device, version) or b"")
