"""A controller's repeated calls to its neighborhood: to store copies of its record, or to give one back."""

from typing import NamedTuple

from fairvolt.control.registry.records import Entry, Record
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import HOPS_LIMIT, Message, MessageType, Transport

_URGENT_TICKS = 20
_URGENT_GAP_TICKS = 2
_ROUTINE_GAP_TICKS = 10
_ROUTINE_TICKS = 80  # a wide call leaves many copies, so a mere check must not make one by bad luck
_WIDEST_GAP_TICKS = 300


class OwnerContext(NamedTuple):
    """Where one controller sits, and its means."""

    device: int
    host: int
    other_copies: int
    first_hops: int
    transport: Transport
    replicas: ReplicaStore


class RepeatedBroadcast:
    """Calls often and nearby at first. Wide floods are dear, so they grow rare when nobody answers."""

    def __init__(self, context: OwnerContext, urgent: bool) -> None:
        self.age_ticks = 0
        self._context, self._urgent = context, urgent
        self._next_call = 0
        self._next_wide_call = _URGENT_TICKS if urgent else _ROUTINE_TICKS

    def call(self, tick: int, message: Message) -> None:
        age = self.age_ticks
        self.age_ticks += 1
        if age < self._next_call:
            return
        hops, gap = self._context.first_hops, _ROUTINE_GAP_TICKS
        if age >= self._next_wide_call:
            hops = HOPS_LIMIT
            self._next_wide_call = age + min(age // 2, _WIDEST_GAP_TICKS)
        elif self._urgent and age < _URGENT_TICKS:
            hops, gap = max(hops, 1 + (age >= _URGENT_TICKS // 2)), _URGENT_GAP_TICKS
        self._next_call = age + gap
        self._context.transport.send(
            self._context.device, message._replace(host=self._context.host, round=tick % 256, hops=hops)
        )


class Replication(RepeatedBroadcast):
    """Gets one record synced on the controller's own host and on enough others."""

    def __init__(self, context: OwnerContext, record: Record, committed: int, urgent: bool) -> None:
        super().__init__(context, urgent)
        self.record = record
        self.hosts: set[int] = set()
        self._entry = Entry(context.device, context.device, record.version, record.encode())
        self._message = Message(
            MessageType.STORE, context.device, record.version, committed, body=self._entry.body or b""
        )
        self._synced_here = False

    @property
    def done(self) -> bool:
        return self._synced_here and self._copied

    @property
    def missing(self) -> str:
        if not self._synced_here:
            return "its host's disk has not synced the change"
        return f"only {len(self.hosts)} of {self._context.other_copies} other hosts have a copy"

    @property
    def _copied(self) -> bool:
        return len(self.hosts) >= self._context.other_copies

    def hear(self, kept: Message) -> None:
        if kept.version == self.record.version and kept.host != self._context.host:
            self.hosts.add(kept.host)

    def step(self, tick: int) -> None:
        self._synced_here = self._synced_here or self._context.replicas.keep(self._entry, self._message.committed)
        if self._copied:
            self.age_ticks += 1
        else:
            self.call(tick, self._message._replace(served_host=min(self.hosts, default=self._context.host)))
