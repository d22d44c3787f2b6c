"""An agent gets its newest record back, and takes no single witness's word for one that lacks its seal."""

from collections.abc import Mapping

from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.registry.replication import OwnerContext, Search
from fairvolt.control.registry.transport import Message


class Vetting:
    def __init__(self, context: OwnerContext, own_version: int, named: Mapping[int, int], table: DeviceRecord) -> None:
        """`named` has the newest version of each witness that has answered."""
        self._context, self._named, self._version = context, named, max((own_version, *named.values()))
        self.record = context.stored(self._version) if self._version else table
        self.liars: set[int] = set()
        self.age_ticks = 0
        self._own = context.stored(own_version)
        self._given: dict[int, DeviceRecord] = {}  # by witness
        self._sought, self._search = self._version, Search(context, self._version, urgent=True)

    def hear(self, found: Message) -> None:
        record = DeviceRecord.decode(self._context.device, self._sought, found.body)
        if record and not self.record:
            self._given.setdefault(found.host, record)
            self._judge()

    def step(self, tick: int) -> None:
        self._search.step(tick)
        self.age_ticks += 1

    def _is_outvoted(self, record: DeviceRecord) -> bool:
        """It frees the device, and is news to its own disk and to a majority. Only two old disks could explain that."""
        if not (own := self._own):
            return False
        unaware = sum(0 < version <= own.version for version in self._named.values())
        return unaware >= self._context.other_copies and (record.scale > own.scale or record.enrolled > own.enrolled)

    def _judge(self) -> None:
        """One with no seal is from before it had the key, unless an earlier one has a seal."""
        is_sealed, given = self._context.seal.passes, [*self._given.values()]
        newest = {witness: record for witness, record in self._given.items() if record.version == self._version}
        unheard = max((version for witness, version in self._named.items() if witness not in self._given), default=0)
        self.record = next((each for each in newest.values() if is_sealed(each) or given.count(each) > 1), None)
        if self.record or unheard == self._version:
            return
        if any(map(is_sealed, filter(None, (self._own, *given)))) or any(map(self._is_outvoted, newest.values())):
            self.liars = set(newest)
        elif len(given) > 1 or not unheard:
            self.record = next(iter(newest.values()))
        elif unheard != self._sought:
            self._sought, self._search = unheard, Search(self._context, unheard, urgent=True)
