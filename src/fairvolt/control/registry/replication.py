"""A controller's repeated calls, by radio and to its backup hosts: to store copies of a record, or to give one back."""

from typing import NamedTuple

from fairvolt.control.registry.records import Entry, Record
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import HOPS_LIMIT, Message, MessageType, Transport

_URGENT_TICKS = 20
_URGENT_GAP_TICKS = 2
_ROUTINE_GAP_TICKS = 10
_ROUTINE_TICKS = 80  # a wide call leaves many copies, so a mere check must not make one by bad luck
_BACKUP_LEAD_TICKS = 10  # backup hosts are asked this long before the first wide call, and as often


class OwnerContext(NamedTuple):
    """Where one controller runs, and its means."""

    device: int
    host: int
    other_copies: int
    first_hops: int
    backup_hosts: list[int]
    transport: Transport
    replicas: ReplicaStore
    most_hops: int = HOPS_LIMIT
    spare_copies: int = 0  # no change waits for these, but the checks make them

    def stored(self, version: int) -> Record | None:
        """From its own disk."""
        return Record.decode(self.device, version, self.replicas.find(self.device, self.device, version) or b"")

    def save(self, record: Record, committed: int) -> bool:
        """Whether it is synced on its own disk yet."""
        return self.replicas.keep(Entry(self.device, self.device, record.version, record.encode()), committed)


class _RepeatedCall:
    """Calls often and nearby at first. Wide floods are dear, so they grow rare when nobody answers."""

    _widest_gap_ticks: int

    def __init__(self, context: OwnerContext, urgent: bool) -> None:
        self.age_ticks = 0
        self._context, self._urgent = context, urgent
        self._next_call = 0
        self._next_wide_call = _URGENT_TICKS if urgent else _ROUTINE_TICKS
        self._next_backup_call = self._next_wide_call - _BACKUP_LEAD_TICKS

    def _call_by_radio(self, tick: int, message: Message) -> bool:
        age, context = self.age_ticks, self._context
        if age < self._next_call:
            return False
        hops, gap = context.first_hops, _ROUTINE_GAP_TICKS
        if wide := age >= self._next_wide_call:
            hops = HOPS_LIMIT
        elif self._urgent and age < _URGENT_TICKS:
            hops, gap = max(hops, 1 + (age >= _URGENT_TICKS // 2 and not context.backup_hosts)), _URGENT_GAP_TICKS
        hops = min(max(hops, message.hops), context.most_hops)
        message = message._replace(host=context.host, round=tick % 256, hops=hops)
        if not context.transport.send(context.device, message):
            return False
        self._next_call = age + gap
        if wide:
            self._next_wide_call = age + min(age // 2, self._widest_gap_ticks)
        return True

    def _call_backup_hosts(self, message: Message, but: set[int]) -> None:
        if self.age_ticks >= self._next_backup_call:
            self._next_backup_call = self.age_ticks + _BACKUP_LEAD_TICKS
            for host in self._context.backup_hosts:
                if host not in but:
                    self._context.transport.send_to_host(host, message._replace(host=self._context.host))


class Search(_RepeatedCall):
    """Gets one version of the controller's record back."""

    _widest_gap_ticks = 300  # it may go on for ever

    def __init__(self, context: OwnerContext, version: int, urgent: bool) -> None:
        super().__init__(context, urgent)
        self.record: Record | None = None
        self._message = Message(MessageType.FETCH, context.device, version)
        self._next_backup_call = _BACKUP_LEAD_TICKS

    def hear(self, found: Message) -> None:
        self.record = self.record or Record.decode(self._context.device, self._message.version, found.body)

    def step(self, tick: int) -> None:
        self._call_by_radio(tick, self._message)
        self._call_backup_hosts(self._message, set())
        self.age_ticks += 1


class Replication(_RepeatedCall):
    """Gets one record synced on the controller's own host and on enough others.

    The radio carries only its summary, which fits one part, unless a holder that is needed has nothing to add that to.
    """

    _widest_gap_ticks = 50

    def __init__(
        self, context: OwnerContext, record: Record, committed: int, urgent: bool, whole: bool = False
    ) -> None:
        """`whole` if no holder could complete a summary."""
        super().__init__(context, urgent)
        self.record = record
        self.hosts: set[int] = set()
        self._whole = Message(MessageType.STORE, context.device, record.version, committed, body=record.encode())
        self._summary = self._whole if whole else self._whole._replace(body=record.summary())
        self._lacking: dict[int, int] = {}  # hosts that need the whole record, and how many hops away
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
        return len(self.hosts) >= self._context.other_copies + (0 if self._urgent else self._context.spare_copies)

    def hear(self, answer: Message) -> None:
        if answer.version != self.record.version or answer.host == self._context.host:
            return
        if answer.kind == MessageType.STORED:
            self.hosts.add(answer.host)
        elif answer.kind == MessageType.NEEDS_WHOLE:
            self._lacking[answer.host] = min(self._lacking.get(answer.host, HOPS_LIMIT), answer.hops)

    def step(self, tick: int) -> None:
        self._synced_here = self._synced_here or self._context.save(self.record, self._whole.committed)
        if not self._copied:
            message, served = self._summary, min(self.hosts, default=self._context.host)
            # Other holders on those hosts may yet answer, as they have to sync first.
            lacking = [hops for host, hops in self._lacking.items() if host not in self.hosts]
            if whole := bool(lacking) and self.age_ticks >= _ROUTINE_GAP_TICKS - _URGENT_GAP_TICKS:
                message = self._whole._replace(hops=min(lacking))
            sent = self._call_by_radio(tick, message._replace(served_host=served))
            if sent and whole and self._context.most_hops > 1:  # a witness is sent it until it has all the parts
                self._lacking.clear()
            self._call_backup_hosts(self._whole._replace(served_host=self._context.host), self.hosts)
        self.age_ticks += 1
