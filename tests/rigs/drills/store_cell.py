"""A cell's store under a seeded schedule of faults, checked at every step. `python store_cell.py FIRST COUNT`"""

import random
import sys
from collections import Counter
from typing import NamedTuple

from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.store.items import Item, Key
from fairvolt.store.letters import decoded_letter
from fairvolt.store.replica import Replica

PLAIN, SERIES = 1, 2
FORGED = b"forged"


class Series:
    """An item of a series has a key of its own, and voids those of its shelf with lower stamps."""

    def admits(self, item):
        return item.value != FORGED

    def spares(self, item, lesser):
        return False

    def voided_by(self, item, shelf):
        return [key for key, each in shelf.items() if self.is_void(each, shelf)]

    def is_void(self, item, shelf):
        later = (each for each in shelf.values() if each.key.kind == SERIES and each.stamp > item.stamp)
        return item.key.kind == SERIES and any(later)


class Member:
    def __init__(self, number, count, dice):
        self.number, self._count, self._dice = number, count, dice
        self.disk, self.backup, self.unsynced = {}, {}, []
        self.is_full, self.sync_chance = False, 1.0
        self.start()

    def start(self):
        self.replica = Replica(
            self.number, range(self._count), self._dice.getrandbits(32), Series(), self.disk.values()
        )

    def cut_power(self):
        """Any of the unsynced writes may have landed."""
        for write in self.unsynced:
            if self._dice.random() < 0.5 and not self.is_full:
                self._land(write)
        self.replica, self.unsynced = None, []

    def step(self):
        if self._dice.random() < self.sync_chance:
            for write in self.unsynced:
                if not self.is_full:
                    self._land(write)
                self.replica.note_written(write, not self.is_full)
            self.unsynced = []
        self.replica.step()
        self.unsynced += self.replica.take_writes()

    def _land(self, write):
        self.disk.pop(write.key, None)
        if write.item:
            self.disk[write.key] = write.item


class Cell:
    def __init__(self, count, seed=0):
        self.dice = random.Random(seed)
        self.members = [Member(number, count, self.dice) for number in range(count)]
        self.loss, self.most_delay, self.cut_off = 0.0, 0, set()
        self.now = self.sent_bytes = 0
        self._under_way = []

    @property
    def running(self):
        return [member for member in self.members if member.replica]

    def run(self, steps):
        for _ in range(steps):
            self.now += 1
            due = [each for each in self._under_way if each[0] <= self.now]
            self._under_way = [each for each in self._under_way if each[0] > self.now]
            for _, sender, to, data in due:
                if replica := self.members[to].replica:
                    replica.hear(sender, decoded_letter(data))
            for member in self.running:
                member.step()
                for to, letter in member.replica.take_letters():
                    self._send(member.number, to, letter.encode())

    def _send(self, sender, to, data):
        self.sent_bytes += len(data)
        for _ in range(1 + (self.dice.random() < self.loss / 3)):
            if self.dice.random() >= self.loss and (sender in self.cut_off) == (to in self.cut_off):
                self._under_way.append((self.now + 1 + self.dice.randint(0, self.most_delay), sender, to, data))


def covers(replica, item):
    return not replica.table.lacks(item)


class Writer:
    """It reaches the members one after the other, so that faults fall within a round."""

    def __init__(self, item, cell):
        self.item, self._cell, self._unasked, self._yes = item, cell, [], {}
        self.acknowledgment = Acknowledgment(range(len(cell.members)))
        self._reach = cell.dice.choice([0.6, 1.0])

    def step(self):
        if not self._unasked:
            self.acknowledgment.take_round(self._yes)
            self._unasked, self._yes = self._cell.dice.sample(self._cell.members, len(self._cell.members)), {}
        member = self._unasked.pop()
        if member.replica and self._cell.dice.random() < self._reach:
            member.replica.put(self.item)
            self._yes |= {member.number: member.replica.boot} if member.replica.has_synced(self.item) else {}


class Read(NamedTuple):
    replica: Replica
    get: object
    owed: list


class Schedule:
    """At most one disk is bad at a time, until its member has finished a get and synced it."""

    def __init__(self, seed):
        self.dice = dice = random.Random(seed)
        self.cell = Cell(dice.choice([3, 3, 4, 5, 5, 6, 7, 10]), seed)
        self.counts = Counter()
        self._writers, self._acknowledged, self._reads, self._named = [], [], [], {}
        self._bad, self._value_bytes = None, dice.choice([8, 8, 6000])

    def run(self, steps=400):
        for _ in range(steps):
            self._act()
            self.cell.run(1)
            self._check()
        self._calm_down()
        return self.counts

    def _act(self):
        cell, dice = self.cell, self.dice
        member, draw = dice.choice(cell.members), dice.random()
        if not member.replica:
            if draw < 0.4:
                member.start()
                self._reads.append(Read(member.replica, member.replica.begin_get(), [*self._acknowledged]))
        elif draw < 0.15:
            kind = dice.choice([PLAIN, SERIES])
            key = Key(dice.randrange(3), kind, dice.randrange(6) if kind == PLAIN else cell.now)
            item = Item(key, cell.now + dice.randrange(20), dice.randbytes(self._value_bytes))
            self._writers = [*self._writers[-5:], Writer(item, cell)]
        elif draw < 0.2:
            member.cut_power()
            if self._bad in (None, member) and dice.random() < 0.7:
                self._bad, member.disk = member, dict(dice.choice([{}, member.backup]))
                self.counts["bad disks"] += 1
        elif draw < 0.21:
            self.counts["unsynced writes in a power cut"] += sum(len(each.unsynced) for each in cell.running)
            for each in cell.running:
                each.cut_power()
        elif draw < 0.25:
            member.backup = dict(member.disk)
        elif draw < 0.29:
            member.is_full, member.sync_chance = dice.random() < 0.15, dice.choice([1.0, 1.0, 0.2])
        elif draw < 0.32:
            cell.loss, cell.most_delay = dice.choice([0, 0.1, 0.4]), dice.choice([0, 2, 12])
            cell.cut_off = {each.number for each in cell.members if dice.random() < dice.choice([0, 0, 0.5])}
        elif draw < 0.36:
            self._reads.append(Read(member.replica, member.replica.begin_get(), [*self._acknowledged]))
        elif draw < 0.5:
            self._named[member.replica.name_table()] = [*member.replica.table]
        for writer in self._writers:
            writer.step()
        self._acknowledged += [each.item for each in self._writers if each.acknowledgment.is_due]
        self._writers = [each for each in self._writers if not each.acknowledgment.is_due]

    def _check(self):
        if self._bad and (replica := self._bad.replica) and not replica.is_getting and replica.is_synced:
            self._bad = None
        self._reads = [read for read in self._reads if self.cell.members[read.replica.member].replica is read.replica]
        for read in [read for read in self._reads if read.replica.has_got(read.get)]:
            assert all(covers(read.replica, item) for item in read.owed), "a get missed an acknowledged item"
            self._reads.remove(read)
            self.counts["gets"] += 1
        if running := self.cell.running:
            replica = self.dice.choice(running).replica
            for items in (items for digest, items in self._named.items() if replica.has_all_of(digest)):
                assert all(covers(replica, item) for item in items), "a history claims too much"

    def _calm_down(self):
        cell = self.cell
        cell.loss, cell.most_delay, cell.cut_off = 0, 0, set()
        for member in cell.members:
            member.is_full, member.sync_chance = False, 1.0
            if not member.replica:
                member.start()
        cell.run(150)
        for member in cell.members:
            assert set(member.replica.table) == set(cell.members[0].replica.table), "they differ for good"
            assert all(covers(member.replica, item) for item in self._acknowledged), "an acknowledged item is lost"
            assert {each for each in member.disk.values() if each.key.kind} == set(member.replica.table)
            assert not member.replica.is_getting
        self.counts["acknowledged"] += len(self._acknowledged)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    print(dict(sum((Schedule(seed).run() for seed in range(first, first + count)), Counter())))
