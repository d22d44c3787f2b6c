"""The checks by which a controller makes lost copies again: of its record, and of every page of its request ids."""

from collections.abc import Sequence

from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.registry.replication import OwnerContext, Replication
from fairvolt.control.registry.transport import Message

_CHECK_TICKS = 115
_PAGES_GAP_TICKS = 300  # a device that is changed often is checked often, but its pages stay as they are
_PAGES_PER_GAP = 2  # more pages make the gap longer, so that years of changes add no traffic
_PAGES_AT_ONCE = 8  # over the hosts' network


class Upkeep:
    def __init__(self, context: OwnerContext) -> None:
        self.pages_in_doubt = False  # a holder has lost its copies
        self.uncounted = False  # this start has not yet seen the record on enough hosts
        self._context = context
        self._record: Replication | None = None
        self._pages: list[Replication] = []
        self._checked: set[int] = set()  # pages, since `_began_tick`
        self._put_away, self._put_away_count = range(0), 0  # more of those
        self._began_tick = 0
        self._pages_left = False

    @property
    def busy(self) -> bool:
        return bool(self._record) or self.needs_pages

    @property
    def needs_pages(self) -> bool:
        return bool(self._pages or self._pages_left)

    @property
    def missing(self) -> str:
        """Why an acknowledgment waits for it, if one does."""
        return self._record.missing if self._record and self._record.urgent and self.uncounted else ""

    def check_record(self, record: DeviceRecord, urgent: bool = False) -> None:
        if not self._record or self._record.done or urgent > self._record.urgent:
            self._record = Replication(self._context, record, record.version, urgent)

    def check_pages(self, tick: int) -> None:
        gap_ticks = _PAGES_GAP_TICKS * max((len(self._checked) + self._put_away_count) / _PAGES_PER_GAP, 1)
        if self.pages_in_doubt or (tick - self._began_tick >= gap_ticks and not self._pages_left):
            self._checked, self._began_tick, self.pages_in_doubt = set(), tick, False
            self._put_away, self._put_away_count, self._pages_left = range(0), 0, True

    def put_away(self, pages: Sequence[int]) -> None:
        """All these, newest first, have been checked."""
        if pages:
            self._checked, self._put_away, self._put_away_count = set(), range(pages[-1], pages[0] + 1), len(pages)

    def drop_record(self) -> None:
        """A change is copying its successor."""
        self._record = None

    def hear(self, answer: Message) -> None:
        for check in filter(None, (self._record, *self._pages)):
            check.hear(answer)
        self._count_copies()

    def step(self, tick: int, record: DeviceRecord, pages: Sequence[int] | None) -> None:
        """Without `pages` while they are not in memory."""
        context = self._context
        unchecked = [each for each in pages or () if each not in self._checked and each not in self._put_away]
        radio_is_free = not context.transport.ticks_until_room_for_change(context.device)
        room = max((_PAGES_AT_ONCE if context.backup_hosts else radio_is_free) - len(self._pages), 0)
        for version in unchecked[:room]:
            self._checked.add(version)
            if page := context.stored(version):
                self._pages.append(Replication(context, page, record.version, urgent=False).by_backup_hosts_first())
        self._pages_left = self._pages_left if pages is None else len(unchecked) > room
        for check in filter(None, (self._record, *self._pages)):
            check.step(tick)
        self._pages = [check for check in self._pages if not _is_over(check)]
        self._count_copies()
        if self._record and _is_over(self._record):
            self._record = None

    def _count_copies(self) -> None:
        """At once, since a check that is done may be replaced by the next."""
        self.uncounted &= not (self._record and self._record.done)


def _is_over(check: Replication) -> bool:
    return (check.done and not check.awaits_backup_hosts) or check.age_ticks > _CHECK_TICKS
