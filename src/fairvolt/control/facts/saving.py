"""The writes of holders of facts, on their way to the disk."""

from collections.abc import Callable, Collection, Iterable

from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.holder import Holder
from fairvolt.control.registry.records import Entry

_REWRITE_TICKS = 50


class Saving:
    def __init__(self) -> None:
        self.due: list[Entry] = []
        self._failed: list[Entry] = []

    def save(self, holder: Holder, taken: Iterable[Fact] = (), dropped: Iterable[Fact] = ()) -> None:
        self.due += holder.writes(taken, dropped)

    def cancel(self, holders: Collection[int]) -> None:
        self.due = [entry for entry in self.due if entry.holder not in holders]

    def take(self) -> list[Entry]:
        due, self.due = self.due, []
        return due

    def note(self, tick: int, written: Iterable[tuple[Entry, bool]], holder_of: Callable[[int], Holder | None]) -> None:
        """Those that failed are tried again from time to time."""
        for entry, synced in written:
            if not synced:
                self._failed.append(entry)
            elif holder := holder_of(entry.holder):
                holder.note_synced(entry)
        if self._failed and tick % _REWRITE_TICKS == 0:
            failed, self._failed = self._failed, []
            self.due += [each for each in failed if (own := holder_of(each.holder)) and own.awaits(each)]
