"""A host keeps the facts of its whole cell in its replica of the store. journal/decisions/store.md"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

from fairvolt.control.facts.as_items import (
    FactMeaning,
    Kept,
    facts_in,
    host_of_store,
    is_apart,
    is_for_store,
    kept_in,
    key_of,
    row_of,
    stored_item,
    write_in,
)
from fairvolt.control.facts.fact import OF_THE_WIRES, Fact, FactKind, is_fact, stored_fact
from fairvolt.control.facts.gossip import allow_undoing
from fairvolt.control.facts.host_letters import Binders, pages
from fairvolt.control.facts.statements import STATED, Notary, Statement, statement_in
from fairvolt.control.orders.focus import ALWAYS_TOLD, Life
from fairvolt.control.orders.order import member_named, needs_signature
from fairvolt.control.registry.records import Entry
from fairvolt.control.registry.transport import HostMail, MessageType
from fairvolt.store.items import Key
from fairvolt.store.replica import Replica
from fairvolt.store.writes import Write

_MOST_RECENT, _RECENT_STEPS = 2000, 100
_ERASURES_PER_STEP = 1000


class SwitchFilter:
    """For a simulation, where nobody lies. A host's process has a `HostKeeper`."""

    def standing(self, stored: list[Fact]) -> list[Fact]:
        """These, with the states that count in place of each switch's."""
        return stored

    def is_displaced(self, fact: Fact) -> bool:
        """Whether a state that does not count has taken that one's key."""
        return False


class HostStore:
    """One start of one host's replica, in terms of facts."""

    def __init__(
        self, host: int, cell: Collection[int], boot: int, meaning: FactMeaning, notary: Notary, rows: list[Entry]
    ) -> None:
        found = {item: row for row in rows if not is_apart(row) and (item := stored_item(row))}
        apart = {place: item for place, item in map(write_in, filter(is_apart, rows)) if item}
        # A peer that meets an item which it does not admit never counts that pull, and so would never catch up.
        self._unsigned = {
            item: row for item, row in found.items() if item.key.kind in STATED and not meaning.admits(item)
        }
        signed = (item for item in found if item not in self._unsigned)
        self.replica = Replica(host, cell, boot, meaning, signed, apart)
        self.host, self._notary, self._steps = host, notary, 0
        self.switch_filter, self._switch_changes = SwitchFilter(), set[Key]()
        self._lives, meaning.table = meaning.lives, self.replica.table
        self._wires: set[Key] = set()
        self._opt_outs: dict[int, set[Key]] = defaultdict(set)  # by member
        self._news: list[Fact] = []
        self._recent: deque[tuple[int, Fact]] = deque(maxlen=_MOST_RECENT)  # orders, with the step of their arrival
        self._converted: deque[Entry] = deque()  # rows of an earlier release, to be erased
        for kept in filter(None, map(kept_in, self.replica.table)):
            self._index(kept.fact)
        self.convert(rows)

    @property
    def unconverted_rows(self) -> int:
        return len(self._converted)

    def convert(self, rows: Iterable[Entry]) -> None:
        """Earlier releases saved a fact once for each controller, and an order also in a book."""
        facts: dict[tuple, Fact | None] = {}  # by all that a row has but its holder
        for row in filter(is_fact, rows):
            if row[1:] not in facts:
                facts[row[1:]] = stored_fact(row)
            if (fact := facts[row[1:]]) and is_for_store(fact):
                self._converted.append(row)
        for fact in sorted(fact for fact in facts.values() if fact and is_for_store(fact)):
            self.file(Kept(fact, is_for_radio=False))

    def restate(self) -> None:
        """0.4.0 signed nothing, and kept a zone's leaps on that zone's shelf. They become this host's own word.

        Home notes need not, since each controller's disk has its own, and `HostDoubts` states that.
        """
        for kept in filter(None, map(kept_in, self._unsigned)):
            kind, subject, version, zones, value = kept.fact
            if kind == FactKind.LEAPS and zones == (subject,) and version < 2**32:
                self.state(kind, subject, version, value)
        self._converted += self._unsigned.values()
        self._unsigned = {}

    def file(self, kept: Kept) -> None:
        """One that its caller has admitted."""
        if kept_in(item := kept.item) and self.replica.table.lacks(item):
            self.replica.put(item)
            self._note(kept, is_wanted=not kept.is_for_radio)

    def has_synced(self, fact: Fact) -> bool:
        """That one, or one that outranks or voids it."""
        item, replica = Kept(fact, is_for_radio=True).item, self.replica
        if fact.kind == FactKind.SWITCH and self.switch_filter.is_displaced(fact):
            return (latest := self.latest(fact)) is not None and latest >= fact and replica.is_synced  # in a statement
        return replica.has_synced(item) or (not replica.table.lacks(item) and replica.is_synced)

    def latest(self, fact: Fact) -> Fact | None:
        """The state of that switch that counts."""
        states = self.switch_filter.standing(self._facts_at([key_of(fact)]))
        return max((each for each in states if key_of(each) == key_of(fact)), default=None)

    def stored_under(self, fact: Fact) -> Fact | None:
        return next(iter(self._facts_at([key_of(fact)])), None)

    def on_shelf(self, zone: int) -> list[Fact]:
        return [*facts_in(self.replica.table.shelf(zone).values())]

    def orders_of(self, zone: int) -> list[Fact]:
        return [*filter(needs_signature, self.on_shelf(zone))]

    def lives_in(self, zone: int) -> Mapping[int, Life]:
        """Of that zone's orders, by subject."""
        shared = {key.subject: ALWAYS_TOLD for key in self.replica.table.shared_keys(zone)}
        return self._lives.get(zone, {}) | shared if shared else self._lives.get(zone, {})

    def orders_at(self, zone: int, subjects: Iterable[int]) -> list[Fact]:
        """With the zone's sweep."""
        keys = (Key(zone, FactKind.ORDER.value, subject) for subject in subjects)
        return self._facts_at([Key(zone, FactKind.ORDER_SWEEP.value, zone), *keys])

    def stated(self, kind: int, subject: int) -> Statement | None:
        """By this host."""
        return next(self.standing(self._facts_at([Key(self.host, kind, subject)])), None)

    def has_stated(self, host: int, kind: int, subject: int) -> bool:
        """Even if that host was revoked since."""
        return self.replica.table.get(Key(host, kind, subject)) is not None

    def statements(self, kind: int) -> list[Statement]:
        """By any host."""
        return [*self.standing(self._facts_at(item.key for item in self.replica.table if item.key.kind == kind))]

    def standing(self, held: Iterable[Fact]) -> Iterator[Statement]:
        """Among facts that it holds. Their signatures were checked as they came, from a peer or from its disk."""
        for each in filter(None, map(statement_in, held)):
            if not self._notary.is_void(each):
                yield each
            elif each.kind == FactKind.HOME:  # all that a replaced host has left of its devices' inherited orders
                yield each._replace(version=0)

    def is_void(self, statement: Statement) -> bool:
        return self._notary.is_void(statement)

    def state(self, kind: int, subject: int, version: int, content: bytes) -> None:
        """Unless it has already, or with a higher version."""
        if not (held := self.stated(kind, subject)) or (held.version, held.content) < (version, content):
            signed = self._notary.signed(Statement(self.host, kind, subject, version, content))
            self.file(Kept(signed.fact(), is_for_radio=False))

    def opt_outs_of(self, device: int) -> list[Fact]:
        held = self._facts_at(self._opt_outs[device]) if device in self._opt_outs else []
        return [fact for fact in held if member_named(fact) == device]

    def of_the_wires(self, is_vetted: bool = True) -> list[Fact]:
        stored = self._facts_at(sorted(self._wires))
        return self.switch_filter.standing(stored) if is_vetted else stored

    def take_switch_changes(self) -> list[Fact]:
        """States and statements about them. The statements come first."""
        keys, self._switch_changes = self._switch_changes, set()
        return self._facts_at(sorted(keys, key=lambda key: (-key.kind, key))) if keys else []

    def announce(self, facts: Iterable[Fact]) -> None:
        """To its running controllers."""
        self._news += facts

    def recent_orders(self) -> set[Fact]:
        """Those that it has taken in the last ten seconds."""
        return {fact for step, fact in self._recent if step > self._steps - _RECENT_STEPS}

    def step(self) -> list[HostMail]:
        self._steps += 1
        is_catching_up = self.replica.is_getting  # then its controllers have missed whatever the radio has carried
        self.replica.step()
        for kept in filter(None, map(kept_in, self.replica.take_news())):
            self._note(kept, is_wanted=is_catching_up or not kept.is_for_radio)
        return [page for to, letter in self.replica.take_letters() for page in pages(self.host, to, letter)]

    def take_news(self) -> list[Fact]:
        """For its running controllers."""
        self.switch_filter.standing([])  # which may announce more
        news, self._news = self._news, []
        return self.switch_filter.standing(news)

    def take_writes(self) -> list[Entry]:
        erasures = []
        if self._converted and self.replica.is_synced:  # no sooner, or a power cut could leave a fact in neither place
            rows = [self._converted.popleft() for _ in range(min(len(self._converted), _ERASURES_PER_STEP))]
            erasures = [row._replace(body=None) for row in rows if not self._is_overwritten(row)]
        return erasures + [row_of(self.host, write) for write in self.replica.take_writes()]

    def _is_overwritten(self, row: Entry) -> bool:
        return host_of_store(row.holder) is not None and self.replica.table.get(write_in(row).key) is not None

    def _note(self, kept: Kept, is_wanted: bool) -> None:
        self._index(kept.fact)
        self._news += [kept.fact] * is_wanted
        if needs_signature(kept.fact):
            self._recent.append((self._steps, kept.fact))

    def _index(self, fact: Fact) -> None:
        if fact.kind in (FactKind.SWITCH, FactKind.SWITCH_WORDS):
            self._switch_changes.add(key_of(fact))
        if fact.kind in OF_THE_WIRES:
            self._wires.add(key_of(fact))
        elif (member := member_named(fact)) is not None:
            unswept = filter(self.replica.table.under, self._opt_outs[member])
            self._opt_outs[member] = {*unswept, key_of(fact)}

    def _facts_at(self, keys: Iterable[Key]) -> list[Fact]:
        return [*facts_in(item for key in keys for item in self.replica.table.under(key).values())]


class Keeping:
    """The stores of a batch's hosts: one in a host's process, all of the cell's in a simulation, and none in a box."""

    def __init__(self, admits: Callable[[Fact], bool], nonce: int) -> None:
        self.admits = admits  # asked of what comes from other hosts. All of them must answer alike
        self.may_undo: Callable[[Fact, Fact], bool] = allow_undoing  # as for `Facts`
        self.notary = Notary()
        self.on_start: Callable[[HostStore], None] | None = None  # before any controller is handed a fact
        self.stores: dict[int, HostStore] = {}  # by host
        self._boot, self._binders = nonce, Binders()

    def start(self, host: int, cell: Collection[int], rows: list[Entry]) -> None:
        """With what that host finds on its disk, and nothing else."""
        self.open(host, cell, rows)
        self.stores[host].restate()

    def open(self, host: int, cell: Collection[int], rows: list[Entry]) -> None:
        """For a caller that cannot sign for that host. Its unsigned items stay on its disk until it starts."""
        self._boot = (self._boot + 1) % 2**32
        meaning = FactMeaning(self._admits, self._may_undo)
        self.stores[host] = HostStore(host, cell, self._boot, meaning, self.notary, rows)

    def _may_undo(self, fact: Fact, held: Fact) -> bool:
        return self.may_undo(fact, held)

    def _admits(self, fact: Fact) -> bool:
        if fact.kind in STATED:
            return (statement := statement_in(fact)) is not None and self.notary.is_genuine(statement)
        return self.admits(fact)

    def step(
        self, hosts: Collection[int], arrived: Sequence[HostMail], written: Sequence[tuple[Entry, bool]]
    ) -> tuple[list[HostMail], list[Entry]]:
        """For those `hosts` that are up. Returns their mail and their writes. It needs no measurement."""
        for row, is_synced in written:
            if (host := host_of_store(row.holder)) is not None and host in self.stores:
                self.stores[host].replica.note_written(write_in(row), is_synced)
        for page in arrived:
            is_page = page.message.kind == MessageType.STORE_PAGE
            if is_page and page.to_host in hosts and (letter := self._binders.letter_with(page)):
                self.stores[page.to_host].replica.hear(page.message.host, letter)
        mail = [page for host in hosts for page in self.stores[host].step()]
        return mail, [row for host in hosts for row in self.stores[host].take_writes()]


def carried_to(host: int, row: Entry) -> Entry | None:
    """That row of another host's disk, as this host's store would have it. None unless it has a fact for the store."""
    fact = stored_fact(row)
    item = Kept(fact, is_for_radio=False).item if fact and is_for_store(fact) else stored_item(row)
    return row_of(host, Write(item.key, item)) if item and kept_in(item) else None
