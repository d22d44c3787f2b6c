"""Where one controller's disk has its facts. An order whose row a namesake has taken gets one apart."""

from collections.abc import Iterable
from itertools import count

from fairvolt.control.facts.fact import APART, FIRST_ON_DISK, Fact, FactKind, Key
from fairvolt.control.orders.namesakes import slot_of
from fairvolt.control.registry.records import Entry

Row = tuple[int, int]  # as an entry's `device` and `version`


class Rows:
    def __init__(self, holder: int) -> None:
        self._holder = holder
        self._of_orders: dict[Key, Row] = {}  # by slot
        self._used: set[Row] = set()

    def entry_of(self, fact: Fact) -> Entry:
        entry = fact.entry(self._holder)
        return Entry(self._holder, *self._of_orders.get(slot_of(fact), entry[1:3]), entry.body)

    def note(self, fact: Fact, row: Row) -> None:
        """Unless it has one already."""
        if fact.kind == FactKind.ORDER and row not in self._used:
            self._used.add(self._of_orders.setdefault(slot_of(fact), row))

    def is_used(self, row: Row) -> bool:
        return row in self._used

    def writes(self, taken: Iterable[Fact], dropped: Iterable[Fact]) -> list[Entry]:
        """One that is dropped leaves its row to the one that replaces it, so a power cut keeps either."""
        erasures = [*map(self._erasure, dropped)]
        entries = [*map(self._placed, taken)]
        return entries + [entry for entry in erasures if entry[1:3] not in self._used]

    def _erasure(self, fact: Fact) -> Entry:
        entry = self.entry_of(fact)._replace(body=None)
        if row := self._of_orders.pop(slot_of(fact), None):
            self._used.remove(row)
        return entry

    def _placed(self, fact: Fact) -> Entry:
        if (row := fact.entry(self._holder)[1:3]) in self._used:
            row = next(each for number in count() if (each := (FIRST_ON_DISK + APART, number)) not in self._used)
        self.note(fact, row)
        return self.entry_of(fact)
