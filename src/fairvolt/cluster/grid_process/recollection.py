"""Gets back from the hosts whatever this process has shown them, and its own disk has lost.

A host that has run on knows exactly what that was, unless another has taken its place meanwhile. One that has
restarted may have shared the lost disk. So the devices of either skip every epoch that was reserved, and go by the
copies of their records, unless the witnesses show that no change is missing.

This is the read phase of a quorum register, as in Paxos. Giving up hosts does not shrink its quorum. A host that goes
on without one is provisional: it commands but begins no change, so nothing hides or replaces what the others may hold.
So is a host that has run on, while the process waits for a quorum on data that is known to be its last save.
"""

import math
from collections.abc import Collection, Mapping

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.copies import choose, later_copies, newest_on, only_of
from fairvolt.cluster.grid_process.holders import Holders, keepers_of
from fairvolt.cluster.grid_process.own_data import OwnData
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.upgrade import UNCONFIRMED
from fairvolt.cluster.grid_process.witnesses import Witnesses
from fairvolt.grid.nameplates import Saved
from fairvolt.logs import log
from fairvolt.signals import ON_STANDBY
from fairvolt.store.quorums import OTHER_COPIES, copies, most_silent, quorum
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import AWAITED, RECALL, RECALLED, TALLY, WITNESSED, Source, Wait, advice

RECOLLECTED: dict[Kind, np.dtype] = {Kind.RECALLED: RECALLED, Kind.TALLIES: TALLY, Kind.WITNESSED: WITNESSED}

# In place of the tick that must have been saved before a device is measured.
_AT_ONCE, _NEXT_TICK, _UNDECIDED = -1, 2**62, 2**62 + 1
_MOST_NAMED = 100
_UNRESERVED_EPOCHS = 1000  # earlier releases reserved none, and granted one at each start of a controller
_MOST_MISSED_TICKS = TICKS_PER_S  # a host that was away for longer may have been replaced
_GRACE_TICKS = TICKS_PER_S  # for a host that is given up, but is there all the same, or whose disk is slow


def whole_second_from(tick: int) -> int:
    return math.ceil(tick / TICKS_PER_S) * TICKS_PER_S


def first_tick_after(found: Saved | None) -> int:
    return whole_second_from(found.tick + 1) if found else 0


class Recollection:
    def __init__(
        self,
        part: Part,
        backing: Backing,
        send: Send,
        holders: Holders,
        own: OwnData,
        given_up: Collection[int],
        former: Collection[int] = (),
    ) -> None:
        """Control waits only a moment for the hosts that are `given_up`, unless a change is known to be missing.

        `former` are the witnesses of the placement before this one, if its handover may not be over.
        """
        self.reached_tick = 0  # the latest that a host has seen
        self.hosts_tick = 0  # the same, from any grid process. A host steps on no earlier one
        self.has_taken_copies = False
        self.was_behind = False  # a host has shown a commit that its own data lacks
        self._part, self._backing, self._send, self._reservation = part, backing, send, backing.reservation
        self._holders, self._own = holders, own
        self._to_give_up, self._given_up = set(given_up), set[int]()
        self._has_begun = self._is_due = self._has_upgraded = False
        backing.holders_by_id, backing.gives_up = None, bool(given_up) or own.is_last_save
        self._everyone = {*holders, *keepers_of(holders)}
        self._former = set(former)
        self._new_hosts: set[int] = set()  # have yet to say that this placement is still in force
        self._has_a_host_run_on = False
        self._lacking = self._everyone | self._former  # have yet to tell all
        self.provisional = set(own.provisional)
        self.witnesses = Witnesses(part, self._everyone, send)
        self._vouched: set[int] = set()  # hosts of which no acknowledged change is missing
        self._doubts = set(own.doubted)
        self._is_blank = own.is_blank or not part.state(0).nameplates["epoch"].any()  # or no host came to its last run
        self.stays_blank = self._is_blank  # to be saved, until enough hosts have told whether they were upgraded
        self._gone_back: set[int] = set()  # hosts that have lacked a witnessed change
        self._short: set[int] = set()  # those that still do
        self._stopping: set[int] = set()  # are decided again once their commands have lapsed, as a cut needs
        self._other_copies = copies(len(self._everyone)) - 1
        self._rows: dict[int, Array] = {}  # by host: the latest for each device and source
        self._whole: set[int] = set()
        self._news: set[int] = set()
        self._new: list[int] = []
        self._earlier = self._ticks = self._lane_ticks = 0
        self._logged: dict[Wait, set[int]] = {}
        # For each device of the part.
        self._ids = part.ids
        self._since_tick = np.full(len(part), _UNDECIDED)
        self._epochs = np.zeros(len(part), np.int64)
        self._seen_epochs = np.full(len(part), -1)  # by a host that is believed. They were reserved then
        self._run_on_epochs = np.full(len(part), -1)  # the same, while it commands undecided

    @property
    def silent(self) -> list[int]:
        return sorted(self._lacking.difference(self._given_up))

    @property
    def has_reserved(self) -> bool:
        return self._reservation.is_made

    @property
    def has_a_quorum(self) -> bool:
        """Which shows that this placement is still in force."""
        return self._has_quorum_told and not self._new_hosts

    @property
    def knows_every_successor(self) -> bool:
        """Of any host, that has had a change acknowledged."""
        return self._own.is_last_save or (self.has_a_quorum and self.knows_epochs)

    @property
    def lets_hosts_run_on(self) -> bool:
        return bool((self._run_on_epochs >= 0).any())

    @property
    def doubted(self) -> list[int]:
        """To be saved. While some devices of such a host wait, changes of the others may hide what those lack."""
        is_undecided = self._since_tick == _UNDECIDED
        for host in self.provisional:
            is_undecided[self._part.host_rows[host]] = True
        waiting = {
            host: is_undecided[rows].all()
            for host, rows in self._part.host_rows.items()
            if host not in self._vouched and (is_undecided[rows].any() or not self._backing.settled)
        }
        risen = self.witnesses.risen(self._part.state(0).nameplates) if waiting else set()
        return [
            host
            for host, in_whole in waiting.items()
            if host in self._doubts or not in_whole or (host in risen and not self._ran_in_whole(host))
        ]

    @property
    def _is_reserved(self) -> Array:
        """For each device: the next epoch."""
        return (self._epochs <= self._seen_epochs) | self._reservation.covers(self._epochs + 1)

    @property
    def _has_quorum_told(self) -> bool:
        return len(self._everyone - self._lacking) >= quorum(len(self._everyone))

    @property
    def _is_handing_over(self) -> bool:
        """No tally can show yet whether a change is missing, so it goes by the newest copy on any host."""
        return bool(self._former) and not self.witnesses.is_covered

    @property
    def _may_hide_a_change(self) -> bool:
        """Of its three disks one may be lost, so only one host may be silent. benchmarks/models/handover.m"""
        has_three_copies = min(len(self._former), len(self._everyone)) > OTHER_COPIES
        return self._is_handing_over and len(self._lacking) > has_three_copies

    @property
    def knows_epochs(self) -> bool:
        if self._may_hide_a_change or self._new_hosts:
            return False
        return len(self.silent) <= most_silent(len(self._everyone - (self._given_up & self._lacking)))

    def handover_wait(self) -> str:
        """Why no handover may begin, or why the last one is not over. For any thread."""
        if awaited := sorted(self._lacking.copy()) or (self.witnesses.unaware if self._former else []):
            return f"it waits for these hosts: {' '.join(map(str, awaited[:_MOST_NAMED]))}"
        return "" if self._has_caught_up else "it is catching up with its hosts"

    @property
    def _has_caught_up(self) -> bool:
        return self._has_begun and self.has_reserved and not (self.provisional or _UNDECIDED in self._since_tick)

    def await_new_hosts(self, hosts: set[int]) -> None:
        """A handover to them may have been forgotten with a disk, but not by a host that has run on."""
        if hosts and not self._has_a_host_run_on:
            self._has_a_host_run_on = any(len(self._from(host, Source.SEEN)) for host in self._rows)
        hosts = set() if self._has_a_host_run_on else hosts
        self._is_due, self._new_hosts = self._is_due or hosts != self._new_hosts, hosts

    def begin(self) -> None:
        """The hosts have had their time to answer."""
        self._is_due |= not self._has_begun
        self._has_begun = True

    def may_show(self, measured: Array, tick: int, saved_tick: int) -> Array:
        """For each of this tick's measurements. A controller asks for the epoch after the one that it is shown.

        What came from copies is saved first. After another crash, a host that had seen a measurement would be believed.
        """
        self.begin()
        self._epochs = measured["epoch"].astype(np.int64)
        self._reservation.stay_ahead_of(int(self._epochs.max()))
        self._since_tick[self._since_tick == _NEXT_TICK] = tick
        for host in list(self._stopping):
            own = measured[self._part.host_rows[host]]
            if not (own["cmd_kw"].any() or own["cmd_kvar"][own["position"] < ON_STANDBY].any()):
                self._stopping.remove(host)
                self._is_due = True
        return ((self._since_tick <= saved_tick) & self._is_reserved) | (self._epochs == self._run_on_epochs)

    def ask(self) -> None:
        """Once a tick."""
        for host in self._lacking:
            self._send(host, Kind.RECALL, 0, np.zeros(1, RECALL))
        for host in self._reservation.behind:
            self._backing.tell(host)
        # Hosts that went on without a quorum begin no change until one has told what they may lack.
        self.witnesses.tell(self._reservation.on_quorum * self._has_quorum_told)
        self._ticks += 1
        if self._ticks == _GRACE_TICKS:
            self._given_up = self._backing.given_up = self._to_give_up
            self._is_due = True
        if self._ticks % TICKS_PER_S == 0:
            self._say_who_is_awaited()
            if self._has_caught_up if self._is_handing_over else self.witnesses.may_miss_changes and not self.doubted:
                self.witnesses.cover(self._part.state(0).nameplates)

    def hear(self, datagram: Datagram) -> None:
        """The rows of several answers add up, since each may lose some datagrams."""
        if datagram.kind == Kind.WITNESSED and self._may_be_provisional(datagram.sender):
            return
        if datagram.kind != Kind.RECALLED:
            knew = self.witnesses.may_miss_changes
            self.witnesses.hear(datagram)
            if self.witnesses.may_miss_changes and not knew:
                self._hear_of_an_upgrade()
            return
        host, rows = datagram.sender, rows_of([datagram], RECALLED)
        rows = np.concatenate([rows, self._rows.get(host, rows[:0])])
        sorts = (rows["source"] == Source.COPY) + 2 * (rows["source"] == Source.COUNTED)
        keys = rows["device"].astype(np.int64) * 3 + sorts
        self._rows[host] = rows = rows[np.unique(keys, return_index=True)[1]]
        self._news.add(host)
        if (rows["source"] == Source.UPGRADED).any():
            self._reservation.earlier = max(self._reservation.earlier, _UNRESERVED_EPOCHS)
            self._hear_of_an_upgrade()
        if len(rows) >= datagram.total_rows:
            self._whole.add(host)

    def catch_up(self, added: Mapping[int, bool]) -> None:
        """Once a tick. `added` has the ids that the part has just gained, and whether no earlier start had each."""
        if grown := bool(added):
            self._grow()
            self._new += [id_ for id_, is_new in added.items() if is_new]
        for host in self._rows.keys() if grown else self._news:
            self._take_shown(self._rows[host])
        if self._backing.settled and (self._news or self._backing.holders_by_id is None):
            self._name_strangers()
        self._news = set()
        if self._reservation.earlier > self._earlier:  # a late host knows of a run that all the others have forgotten
            self._earlier = self._reservation.earlier
            self._skip(np.flatnonzero(self._since_tick != _UNDECIDED), self._earlier)
        told = {host for host in self._lacking & self._whole if self._backing.has_all_of(host)}
        told = {host for host in told if host not in self._everyone or self.witnesses.has_heard(host)}
        if self._former and self.witnesses.is_covered:  # those that were drained may be switched off
            told |= self._lacking - self._everyone
        self._lacking -= told
        is_due, self._is_due = self._is_due or grown, False
        if told or is_due:
            self._decide(told)
            if self._own.is_last_save:
                self._let_run_on()
        if self._reservation.has_news or is_due:
            self._reservation.has_news = False
            remaining = self._everyone - self._given_up or self._everyone - self._lacking
            self._reservation.count_on(self._everyone, remaining)
        self._lane_ticks = (self._lane_ticks + 1) * self._reservation.is_made_in_one_lane
        if self._has_begun and (self._reservation.is_made or self._lane_ticks > _GRACE_TICKS):
            rows = np.flatnonzero((self._since_tick != _UNDECIDED) & ~self._is_reserved)
            if len(rows):
                self._skip(rows, self._reservation.before_an_open_block(self._epochs[rows]))

    def _hear_of_an_upgrade(self) -> None:
        """Only its own data says which hosts have changes that no tally covers."""
        self._has_upgraded = True
        if self._is_blank:
            self._doubts, self._vouched = set(self._holders), set()

    def _say_who_is_awaited(self) -> None:
        waiting = (self._since_tick == _UNDECIDED) | ~self._is_reserved | (not self._has_begun)
        is_unmeasured = waiting & (self._epochs != self._run_on_epochs)
        all_awaited: dict[Wait, set[int]] = {}
        for host in self._holders.keys() - self._lacking if waiting.any() else self.provisional:
            wait, awaited = self._wait_of(host, is_unmeasured[self._part.host_rows[host]].any())
            if awaited:
                self._send(host, Kind.AWAITED, wait, np.array(sorted(awaited)[:_MOST_NAMED], AWAITED))
                all_awaited.setdefault(wait, set()).update(awaited)
        for wait, awaited in all_awaited.items():
            if awaited != self._logged.get(wait):
                level = "warning" if self._reservation.earlier else "info"  # at a first start, hosts come one by one
                log("waiting_for_hosts", level=level, advice=advice(wait, sorted(awaited)[:_MOST_NAMED]))
        self._logged = all_awaited

    def _wait_of(self, host: int, is_unmeasured: bool) -> tuple[Wait, set[int]]:
        silent, holders = self._lacking - self._given_up, self._holders[host]
        if self._new_hosts:
            return Wait.FOR_A_LOST_CHANGE, self._new_hosts
        if not is_unmeasured:
            is_barred = host in self.provisional or not self._has_gone_on(host)
            return Wait.TO_TAKE_CHANGES, self._lacking if is_barred else set()
        if self._may_hide_a_change:
            return Wait.FOR_A_LOST_CHANGE, self._lacking
        if not len(self._undecided(host)):
            return Wait.FOR_WITNESSES, silent.union(self._reservation.behind) - self._given_up
        if host in self._short and self._lacking & holders:
            return Wait.FOR_A_LOST_CHANGE, self._lacking & holders
        return Wait.FOR_WITNESSES, silent & holders if self.knows_epochs else silent

    def _name_strangers(self) -> None:
        """The devices that hosts hold records of, and that may be installations of which no ledger knows."""
        unheard = self._everyone - self._whole - self._given_up
        if self._backing.holders_by_id is None:
            doubted = self._doubts - self._vouched if self._has_upgraded else ()
            if any(len(self._holders[host] & unheard) >= max(self._other_copies, 1) for host in doubted):
                return
            if not self._backing.is_majority(self._whole):
                return
        holders: dict[int, list[int]] = {}
        for host in self._rows:
            ids = self._from(host, Source.COPY)["device"]
            for id_ in ids[ids > self._ids.max()].tolist():
                holders.setdefault(id_, []).append(host)
        self._backing.holders_by_id = holders

    def _take_shown(self, rows: Array) -> None:
        """An epoch says that no earlier one has committed a later version, which a recovering host cannot say."""
        rows = rows[rows["source"] != Source.COPY]
        self.hosts_tick = int(rows["tick"].max(initial=self.hosts_tick))
        rows["epoch"][rows["source"] == Source.RECOVERING] = 0
        self.was_behind |= self._take(rows)

    def _take(self, rows: Array) -> bool:
        """Whether any was later."""
        commits = self._part.commits
        self.reached_tick = max(self.reached_tick, self._part.catch_up(rows))
        if self._part.commits > commits:
            log("caught_up", level="warning", devices=self._part.commits - commits)
        return self._part.commits > commits

    def _grow(self) -> None:
        is_new = ~np.isin(self._part.ids, self._ids)
        at = np.flatnonzero(is_new) - np.arange(is_new.sum())
        self._ids, self._since_tick = self._part.ids, np.insert(self._since_tick, at, _UNDECIDED)
        self._epochs, self._seen_epochs = np.insert(self._epochs, at, 0), np.insert(self._seen_epochs, at, -1)
        self._run_on_epochs = np.insert(self._run_on_epochs, at, -1)

    def _ran_in_whole(self, host: int) -> bool:
        """By its own word, it last measured all its devices at once, and had their records. So none was waiting."""
        rows, ids = self._rows.get(host, np.zeros(0, RECALLED)), self._part.ids[self._part.host_rows[host]]
        rows = rows[np.isin(rows["source"], (Source.SEEN, Source.STORED)) & np.isin(rows["device"], ids)]
        return len(rows) == len(ids) and bool(rows["epoch"].all()) and len(np.unique(rows["tick"])) == 1

    def _undecided(self, host: int) -> Array:
        rows = self._part.host_rows[host]
        return rows[self._since_tick[rows] == _UNDECIDED]

    def _has_gone_on(self, host: int) -> bool:
        return host in self._holders and len(self._undecided(host)) < len(self._part.host_rows[host])

    def _may_be_provisional(self, host: int) -> bool:
        return self._backing.gives_up and (host in self.provisional or not self._has_gone_on(host))

    def _unheard_holders(self, host: int) -> int:
        """How many might have a change that it lacks, given up or not."""
        return 0 if host in self._vouched else len(self._holders[host] & self._lacking)

    def _would_wait(self, host: int) -> bool:
        """If nobody were given up."""
        too_few_told = len(self._lacking) > most_silent(len(self._everyone))
        return too_few_told or self._unheard_holders(host) >= max(self._other_copies, 1)

    def _reconsider(self, hosts: set[int]) -> None:
        """Another has told what it holds, which these went on without."""
        for host in filter(self._has_gone_on, hosts):
            if host in self._short:
                self._vouched.discard(host)
            elif self._would_wait(host):
                continue
            if host in self._vouched:
                self.provisional.discard(host)
            else:
                self._since_tick[self._part.host_rows[host]] = _UNDECIDED
                self._stopping.add(host)

    def _decide(self, told: set[int]) -> None:
        """These hosts have just `told` all."""
        plates, doubted = self._part.state(0).nameplates, set(self.doubted)
        self.stays_blank &= not self.knows_epochs
        whole, short = self.witnesses.judge(plates)
        self._vouched, self._short = self._vouched | (whole - doubted), short
        if told:
            self._reconsider(self.provisional.union(short if told & self._given_up else ()))
        # Their epochs and their own word are from a run that may have lacked a change.
        disbelieved = short | (self.provisional & doubted)
        self._gone_back |= disbelieved
        self._stopping |= {host for host in disbelieved if self._run_on_epochs[self._part.host_rows[host]].max() >= 0}
        hosts = [host for host in self._holders.keys() - self._lacking - self._stopping if self.knows_epochs]
        # No sooner, or the witnesses could not vouch for a host that is decided in part.
        for host in hosts if self._new else ():
            self._since_tick[(rows := self._undecided(host))[np.isin(self._ids[rows], self._new)]] = _AT_ONCE
        awaited = set(self.silent)
        silent = {
            host: len(self._holders[host] & (self._lacking if host in short else awaited))
            for host in hosts
            if len(self._undecided(host))
        }
        hiding = {host: count * (host not in self._vouched) for host, count in silent.items()}
        # Until it begins, the holders have time to answer: they may complete a change that a crash has cut short.
        # Then the silent ones must be too few to have all copies of an acknowledged one.
        hosts = [host for host in silent if not silent[host] or (self._has_begun and hiding[host] < self._other_copies)]
        # What their old disks show as dropped, a run on empty data may have put in force since.
        plates["epoch"][np.isin(self._part.hosts_by_id(plates["device"]), list(self._gone_back))] = 0
        behind = short | (self._doubts - self._vouched)
        held_copies = {host: self._from(host, Source.COPY) for host in self._rows} if hosts or behind else {}
        later = later_copies(held_copies, plates)
        renewed, taken = [np.zeros(0, int)], [np.zeros(0, RECALLED)]
        self.provisional = self.provisional.difference(hosts).union(filter(self._would_wait, hosts))
        for host in hosts:
            ids = self._ids[self._undecided(host)]
            held = {holder: rows[np.isin(rows["device"], ids)] for holder, rows in later.items()}
            if host not in disbelieved:
                has_all_holders = self._lacking.isdisjoint(self._holders[host])
                renewed.append(self._believe(host, np.concatenate([taken[0], *held.values()]), has_all_holders))
            if len(rows := self._undecided(host)):
                if is_whole := host in self._vouched and host not in short and not self._is_handing_over:
                    held = only_of(held, host)
                for some, needed in self._by_copies_needed(host, rows, is_whole):
                    taken.append(self._choose_copies(host, some, held, needed, min(hiding[host], 1)))
                renewed.append(rows[self._since_tick[rows] != _UNDECIDED])
        self._skip(np.concatenate(renewed), self._reservation.earlier)
        self._take(np.concatenate(taken))
        if self._to_give_up:
            completed = self._part.hosts_by_id(np.concatenate(taken)["device"]).tolist()  # which raised their tallies
            self._doubts |= self.provisional & doubted.union(completed)
            self._forget_erasable_copies()
        # Their inverters run meanwhile, and must not do so by records that are out of date, or that no tally can check.
        waiting = self._ids[np.concatenate([np.zeros(0, int), *map(self._undecided, behind)])]
        self._part.presume(newest_on(1, [rows[np.isin(rows["device"], waiting)] for rows in later.values()]))
        self.has_taken_copies |= any(map(len, taken))
        self._reservation.stay_ahead_of(int(self._part.state(0).nameplates["epoch"].max()))

    def _let_run_on(self) -> None:
        """A host that was measured to the end, in epochs that the last save still has, was never replaced.

        It goes on in those until it is decided. They were reserved, and it is granted no other.
        """
        has_run_on, self._run_on_epochs = self._run_on_epochs >= 0, np.full(len(self._ids), -1)
        is_open = (self._since_tick == _UNDECIDED) & ~self._part.lacks_first_command()
        in_doubt = self._doubts | self._gone_back | self._stopping | self.provisional
        all_wait = self._is_blank or self._is_handing_over or self._new_hosts
        for host in () if all_wait else self._holders.keys() - self._lacking - in_doubt:
            rows, seen = self._seen_by(host, (own := self._part.host_rows[host])[is_open[own]])
            goes_on = has_run_on[rows] | (seen["tick"] + _MOST_MISSED_TICKS >= max(self._own.tick, self.reached_tick))
            self._run_on_epochs[rows[goes_on]] = seen["epoch"][goes_on]
        self._backing.gives_up = bool(self._to_give_up) or self.lets_hosts_run_on or not self.knows_epochs

    def _seen_by(self, host: int, rows: Array) -> tuple[Array, Array]:
        """Those that it has measured since its own start, with what it last saw of each."""
        seen = self._from(host, Source.SEEN)
        _, ours, theirs = np.intersect1d(self._ids[rows], seen["device"], return_indices=True)
        return rows[ours], seen[theirs]

    def _forget_erasable_copies(self) -> None:
        """A device's next change erases its dropped proposals. Decided again, it must not be given one of those."""
        running = self._ids[self._since_tick != _UNDECIDED]
        changeable = running[~np.isin(self._part.hosts_by_id(running), list(self.provisional))]
        for host in self._rows.keys() - self._lacking if self._has_quorum_told else ():
            rows = self._rows[host]
            self._rows[host] = rows[(rows["source"] != Source.COPY) | ~np.isin(rows["device"], changeable)]

    def _from(self, host: int, source: Source) -> Array:
        return self._rows[host][self._rows[host]["source"] == source]

    def _believe(self, host: int, later: Array, has_all_holders: bool) -> Array:
        """What it has seen since its own start. Returns the rows of which a successor may have spent epochs.

        Data from the end of the last run would show a successor. But a backup from when this host was cut off looks the
        same, and any silent holder may have that successor's proposal, which this host's changes must outrank.
        """
        rows, seen = self._seen_by(host, self._undecided(host))
        later, tick = later[np.isin(later["device"], seen["device"])], int(seen["tick"].max(initial=0))
        has_successor = (later["epoch"] > seen["epoch"][seen["device"].searchsorted(later["device"])]).any()
        if has_successor or tick + _MOST_MISSED_TICKS < self.reached_tick:
            return rows[:0]
        self._since_tick[rows] = _AT_ONCE
        self._seen_epochs[rows] = seen["epoch"]
        if has_all_holders and self._own.is_confirmed_by(tick, self.reached_tick):
            # Their controllers may have seen a first command taken, and must give one again.
            return rows[self._part.lacks_first_command()[rows]]
        return rows

    def _by_copies_needed(self, host: int, rows: Array, is_whole: bool) -> list[tuple[Array, int]]:
        """Under an earlier release a host noted no commit, and one of its holders may have shared the lost disk."""
        if is_whole or not self._has_upgraded:
            return [(rows, self._other_copies)]
        shown = np.concatenate([self._from(host, Source.SEEN), self._from(host, Source.STORED)])
        is_noted = np.isin(self._ids[rows], shown["device"][shown["epoch"] > 0])
        return [(rows[is_noted], self._other_copies), (rows[~is_noted], max(self._other_copies - 1, 0))]

    def _choose_copies(self, host: int, rows: Array, later: dict[int, Array], needed: int, silent: int) -> Array:
        ids = self._ids[rows]
        held = {holder: own[np.isin(own["device"], ids)] for holder, own in later.items()}
        own = np.zeros(0, RECALLED) if self._is_handing_over else held.pop(host, np.zeros(0, RECALLED))
        taken, unsure = choose(own, list(held.values()), needed, silent)
        if self._unheard_holders(host) and not silent and len(choose(own, list(held.values()), needed, 1)[1]):
            self.provisional.add(host)
        if needed < self._other_copies:
            confirmed, _ = choose(own, list(held.values()), self._other_copies, 0)
            self._warn_of_unconfirmed(np.setdiff1d(taken["device"], confirmed["device"]))
        is_sure, recovering = ~np.isin(ids, unsure), self._from(host, Source.RECOVERING)
        self._part.catch_up(recovering[np.isin(recovering["device"], ids[is_sure])])
        self._since_tick[rows[is_sure]] = np.where(np.isin(ids[is_sure], taken["device"]), _NEXT_TICK, _AT_ONCE)
        return taken

    def _warn_of_unconfirmed(self, ids: Array) -> None:
        for region in self._part.regions.values() if len(ids) else ():
            for name in region.devices.name[np.isin(region.devices.id, ids)].tolist():
                log("unconfirmed_change", level="warning", device=name, advice=UNCONFIRMED)

    def _skip(self, rows: Array, to_epoch: Array | int) -> None:
        """The skipped epochs go to the latest known start. If that is still running, it asks for the next."""
        spent = np.zeros(len(rows), RECALLED)
        spent["device"], spent["epoch"] = self._ids[rows], to_epoch
        spent["start"] = self._part.state(0).nameplates["start"][rows]
        self._part.catch_up(spent)
