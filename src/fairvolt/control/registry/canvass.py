"""A controller's repeated calls to its neighborhood: to store copies of its record, or to give one back."""

from typing import NamedTuple

from fairvolt.control.registry.post import HOPS_LIMIT, Note, Post, Says
from fairvolt.control.registry.records import Entry, Record
from fairvolt.control.registry.shelf import Shelf

_HURRY_TICKS = 20
_HURRIED_GAP_TICKS = 2
_CALM_GAP_TICKS = 10
_CALM_TICKS = 80  # a wide call leaves many copies, so a mere check must not make one by bad luck
_WIDEST_GAP_TICKS = 300


class Seat(NamedTuple):
    """Where one controller sits, and its means."""

    device: int
    host: int
    other_copies: int
    first_hops: int
    post: Post
    shelf: Shelf


class Canvass:
    """Calls often and nearby at first. Wide floods are dear, so they grow rare when nobody answers."""

    def __init__(self, seat: Seat, hurried: bool) -> None:
        self.age_ticks = 0
        self._seat, self._hurried = seat, hurried
        self._next_call = 0
        self._next_wide_call = _HURRY_TICKS if hurried else _CALM_TICKS

    def call(self, tick: int, note: Note) -> None:
        age = self.age_ticks
        self.age_ticks += 1
        if age < self._next_call:
            return
        hops, gap = self._seat.first_hops, _CALM_GAP_TICKS
        if age >= self._next_wide_call:
            hops = HOPS_LIMIT
            self._next_wide_call = age + min(age // 2, _WIDEST_GAP_TICKS)
        elif self._hurried and age < _HURRY_TICKS:
            hops, gap = max(hops, 1 + (age >= _HURRY_TICKS // 2)), _HURRIED_GAP_TICKS
        self._next_call = age + gap
        self._seat.post.send(self._seat.device, note._replace(host=self._seat.host, round=tick % 256, hops=hops))


class Copying(Canvass):
    """Gets one record synced on the controller's own host and on enough others."""

    def __init__(self, seat: Seat, record: Record, committed: int, hurried: bool) -> None:
        super().__init__(seat, hurried)
        self.record = record
        self.hosts: set[int] = set()
        self._entry = Entry(seat.device, seat.device, record.version, record.encode())
        self._note = Note(Says.KEEP, seat.device, record.version, committed, body=self._entry.body or b"")
        self._synced_here = False

    @property
    def done(self) -> bool:
        return self._synced_here and self._copied

    @property
    def lack(self) -> str:
        if not self._synced_here:
            return "its host's disk has not synced the change"
        return f"only {len(self.hosts)} of {self._seat.other_copies} other hosts have a copy"

    @property
    def _copied(self) -> bool:
        return len(self.hosts) >= self._seat.other_copies

    def hear(self, kept: Note) -> None:
        if kept.version == self.record.version and kept.host != self._seat.host:
            self.hosts.add(kept.host)

    def step(self, tick: int) -> None:
        self._synced_here = self._synced_here or self._seat.shelf.keep(self._entry, self._note.committed)
        if self._copied:
            self.age_ticks += 1
        else:
            self.call(tick, self._note._replace(served_host=min(self.hosts, default=self._seat.host)))
