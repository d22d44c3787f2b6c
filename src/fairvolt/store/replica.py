"""One member of a cell's store: it pulls what it lacks from the others, and knows when it has caught up."""

from collections import deque
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from fairvolt.store.history import History, unpacked_digests
from fairvolt.store.items import Item, Key, Meaning
from fairvolt.store.letters import ALL_BUCKETS, Answer, Letter, Question, Summary
from fairvolt.store.quorums import most_silent
from fairvolt.store.table import BUCKETS, Table
from fairvolt.store.writes import HISTORY_KEY, Write, Writes

_ROUTINE_STEPS = 10  # between summaries while nothing changes. They make up for any lost letter
_REPEAT_STEPS, _MOST_REPEATS = 5, 4
_MOST_TOLD = 16  # peers that are told of a change. They tell others in turn
_ANSWER_BYTES = 16_000  # an answer takes no further bucket once it is this large
_LARGE_BUCKET = 100  # items. A week of orders puts thousands into each
_ITEMS_PER_STEP = 500  # of large buckets that are sent whole. To send or read one takes about 10 µs
_MOST_PASSED = 512
_CHECKS_PER_STEP = 60  # a signature takes 0.1 ms, and a tick's commands must not wait for thousands


class Get(NamedTuple):
    """A read of the whole store. Only pulls that began after it can show what was acknowledged before it."""

    first_pull: int


@dataclass
class _Pull:
    """Copies all that one peer had when it first answered.

    Asking: `answer` is None, and the question is repeated. Checking: the items of `answer` are being taken in.
    """

    number: int
    open_buckets: int = ALL_BUCKETS
    first: Answer | None = None  # all answers must share its era, and its history holds once the pull ends
    answer: Answer | None = None
    unchecked: deque[Item] = field(default_factory=deque)
    outranked: list[Item] = field(default_factory=list)  # by items that a later one of this pull may void
    due_step: int = 0
    repeats: int = 0
    has_refused: bool = False  # it has refused an item, perhaps for want of a newer key, so it proves nothing
    is_outdated: bool = False  # the peer has had news since, so another pull follows


class Replica:
    def __init__(
        self,
        member: int,
        members: Collection[int],
        boot: int,
        meaning: Meaning,
        found: Iterable[Item] = (),
        apart: Mapping[Key, Item] | None = None,
    ) -> None:
        """`boot` has 32 bits that differ at each start. `found` is what its disk has, beside what lies `apart`."""
        self.member, self.boot, self.peers = member, boot, sorted(set(members) - {member})
        self.counts = True  # toward quorums. A new member does not count until it has the others' items
        self.table = Table(meaning)
        self._era, self._meaning, self._steps = boot, meaning, 0
        self._most_silent = most_silent(len(self.peers) + 1)
        self._pulls: dict[int, _Pull] = {}  # by peer
        self._pulled: dict[int, int] = {}  # by peer that counts: the number of the last pull that has ended
        self._next_pull = boot << 32
        self._letters: list[tuple[int, Letter]] = []
        self._news: list[Item] = []
        self._owed_items = 0
        self._passed = deque[int](maxlen=_MOST_PASSED)  # digests that a large table has had, between two steps too
        items = {item.key: item for item in found} | {**(apart or {})}
        saved_history = unpacked_digests(items.pop(HISTORY_KEY).value) if HISTORY_KEY in items else ()
        self._writes = Writes(saved_history)
        for place, item in items.items():
            for key in self.table.take(item, place) if self.table.lacks(item) else [place]:
                self._writes.erase(key)
        self._history, self._told_digest = History([*saved_history, self.table.digest]), self.table.digest
        self.first_get = self._get = Get(self._next_pull)
        self._has_got = False

    @property
    def is_getting(self) -> bool:
        self._has_got = self._has_got or self.has_got(self._get)
        return not self._has_got

    @property
    def is_synced(self) -> bool:
        return self._writes.are_synced

    def put(self, item: Item) -> None:
        """Stores an item that the caller has admitted. `Acknowledgment` says when it is safe."""
        if self.table.lacks(item):
            if len(self.table.bucket(0)) > _LARGE_BUCKET:
                self._passed.append(self.table.digest)
            self._writes.save(item, place := self.table.place_for(item))
            for key in self.table.take(item, place):
                self._writes.erase(key)
                self._era = (self._era + 1) % 2**32

    def has_synced(self, item: Item) -> bool:
        """Whether its disk has that item, or one that has replaced it."""
        return not all(map(self._writes.awaits, self.table.replacing(item)))

    def name_table(self) -> int:
        """Returns its table's digest. `has_all_of` will hold for that digest here, and wherever the table spreads."""
        self._history.add_own(self.table.digest)
        return self.table.digest

    def has_all_of(self, digest: int) -> bool:
        """Whether its table contains the table that had this digest. It may wrongly say no, but never wrongly yes."""
        return digest == self.table.digest or digest in self._history

    def begin_get(self) -> Get:
        self._get, self._has_got = Get(self._next_pull), False
        return self._get

    def silent_in(self, get: Get) -> set[int]:
        """The members that have yet to answer that get."""
        silent = {peer for peer in self.peers if self._pulled.get(peer, -1) < get.first_pull}
        return silent if self.counts else silent | {self.member}

    def has_got(self, get: Get, given_up: int = 0) -> bool:
        """If so, its table has all that was acknowledged before that get, unless some members are `given_up`."""
        return len(self.silent_in(get)) <= self._most_silent + given_up

    def hear(self, sender: int, letter: Letter) -> None:
        if sender not in self.peers:
            return
        pull = self._pulls.get(sender)
        if isinstance(letter, Question):
            self._letters.append((sender, self._answer(sender, letter)))
        elif isinstance(letter, Answer):
            if pull and pull.number == letter.pull and pull.answer is None:
                pull.answer, pull.unchecked = letter, deque(letter.items)
        elif letter.digest in self._passed:  # the peer is being given the same, and would answer with whole buckets
            self._history.add_inherited([letter.digest])
        elif not self.has_all_of(letter.digest):
            if pull:
                pull.is_outdated, pull.repeats = True, 0
            else:
                self._begin_pull(sender)

    def step(self) -> None:
        """About ten times a second."""
        self._steps, self._owed_items = self._steps + 1, max(self._owed_items - _ITEMS_PER_STEP, 0)
        self._check_answers()
        awaited = self.silent_in(self._get) - {self.member} if self.is_getting else set()
        for peer in sorted(awaited):
            if peer not in self._pulls or (self._pulls[peer].number < self._get.first_pull):
                self._begin_pull(peer)
        for peer, pull in [*self._pulls.items()]:
            if pull.answer is None and pull.due_step <= self._steps:
                if pull.repeats > _MOST_REPEATS and peer not in awaited:
                    del self._pulls[peer]
                    continue
                pull.due_step, pull.repeats = self._steps + _REPEAT_STEPS, pull.repeats + 1
                self._letters.append((peer, Question(pull.number, pull.open_buckets, (*self.table.bucket_digests,))))
        self._tell_peers()

    def note_written(self, write: Write, is_synced: bool) -> None:
        self._writes.note(write, is_synced)

    def take_writes(self) -> list[Write]:
        """Once a step. The caller saves them in this order, and reports each to `note_written`."""
        return self._writes.take(None if self.table.is_empty else self._history)

    def take_letters(self) -> list[tuple[int, Letter]]:
        """Each letter comes with the member that it is for."""
        letters, self._letters = self._letters, []
        return letters

    def take_news(self) -> list[Item]:
        """The items that it has taken from its peers since the last call."""
        news, self._news = self._news, []
        return news

    def _begin_pull(self, peer: int, due_step: int = 0) -> None:
        self._pulls[peer] = _Pull(self._next_pull, due_step=due_step)
        self._next_pull += 1

    def _answer(self, asker: int, question: Question) -> Answer:
        """Each peer begins at another bucket, so that an empty disk fills from all at once."""
        first = self.peers.index(asker) * 53 + self.member * BUCKETS // (len(self.peers) + 1)
        buckets, items, size = 0, list[Item](), 0
        for bucket in ((first + step) % BUCKETS for step in range(BUCKETS)):
            is_alike = self.table.bucket_digests[bucket] in (0, question.bucket_digests[bucket])
            if not (question.buckets >> bucket & 1 and (is_alike or size < _ANSWER_BYTES)):
                continue
            if (lacking := () if is_alike else self._to_send(bucket, question.bucket_digests[bucket])) is not None:
                buckets |= 1 << bucket
                items += lacking
                size += sum(len(item.value) for item in lacking)
        history: tuple[int, ...] = ()
        if question.buckets == ALL_BUCKETS and not self.table.is_empty:
            self.name_table()
            history = self._history.latest
        return Answer(question.pull, self._era, self.counts, buckets, history, (*items,))

    def _to_send(self, bucket: int, askers_digest: int) -> Collection[Item] | None:
        """All that the asker may lack of a bucket. None if that has to wait for a later step."""
        if len(whole := self.table.bucket(bucket)) <= _LARGE_BUCKET:
            return whole
        if (news := self.table.taken_since(bucket, askers_digest)) is not None:
            return news
        if self._owed_items >= _ITEMS_PER_STEP:
            return None
        self._owed_items += len(whole)
        return whole

    def _check_answers(self) -> None:
        checks = _CHECKS_PER_STEP
        for peer, pull in [*self._pulls.items()]:
            while pull.unchecked and checks:
                if self.table.get((item := pull.unchecked.popleft()).key) == item:
                    continue
                if self.table.replacing(item):
                    pull.outranked.append(item)
                elif item.key.kind and self.table.lacks(item):
                    checks -= 1
                    if self._meaning.admits(item):
                        self.put(item)
                        self._news.append(item)
                    else:
                        pull.has_refused = True
            if pull.outranked and not pull.unchecked:
                pull.unchecked += filter(self.table.lacks, pull.outranked)
                pull.outranked = [item for item in pull.outranked if not self.table.lacks(item)]
            if pull.answer and not pull.unchecked:
                self._go_on(peer, pull, pull.answer)

    def _go_on(self, peer: int, pull: _Pull, answer: Answer) -> None:
        first = pull.first = pull.first or answer
        pull.answer, pull.open_buckets = None, pull.open_buckets & ~answer.buckets
        if answer.era != first.era:  # the peer may have forgotten an item in the later buckets, so begin anew
            self._begin_pull(peer)
        elif pull.open_buckets:
            pull.due_step = pull.repeats = 0
        else:
            del self._pulls[peer]
            if not pull.has_refused:
                self._history.add_inherited(first.history)
            if has_counted := first.counts and not pull.has_refused:
                self._pulled[peer] = pull.number
            if pull.is_outdated or (self.is_getting and not has_counted):
                self._begin_pull(peer, self._steps + _REPEAT_STEPS * (not pull.is_outdated))

    def _tell_peers(self) -> None:
        is_news, self._told_digest = self.table.digest != self._told_digest, self.table.digest
        if is_news:
            count = min(len(self.peers), _MOST_TOLD)
        else:
            count = self._steps % _ROUTINE_STEPS == 0 and bool(self.peers) and not self.table.is_empty
        for place in range(count):
            at = self.member + self._steps // _ROUTINE_STEPS + place * len(self.peers) // count
            self._letters.append((self.peers[at % len(self.peers)], Summary(self.name_table())))
