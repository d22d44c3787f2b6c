"""The durable side of a batch of controllers. Pure: mail and finished writes in, mail and things to save out.

A quiet tick is a few compiled loops. Only a row with something in flight is stepped as a Python object.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from fairvolt.control.batch.rows import every
from fairvolt.control.controllers import Outcome, Standing
from fairvolt.control.frames import Mail
from fairvolt.control.registry.budget import Budget
from fairvolt.control.registry.columns import Columns
from fairvolt.control.registry.epochs import Epochs
from fairvolt.control.registry.links import LinksByNeighbor
from fairvolt.control.registry.old_pages import ShelvingStore
from fairvolt.control.registry.orphans import Orphans
from fairvolt.control.registry.owner import RecordOwner, is_as_shown
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.registry.rating import Rating
from fairvolt.control.registry.records import Answer, DeviceRecord, Entry, Request, is_record
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.restarts import Restarts
from fairvolt.control.registry.seal import Seal
from fairvolt.control.registry.stocktaking import ROUND_TICKS, Stock, Stocktaking, checked_off
from fairvolt.control.registry.timers import BackgroundTimers
from fairvolt.control.registry.transport import HostMail, Message, MessageType, Transport
from fairvolt.control.settings import Fleet
from fairvolt.signals import Action
from fairvolt.units import TICK_S, Array

_STILL_S = 2.0
_REFILLS_PER_TICK = 100  # copies
_OWNERS_AT_A_START = 50  # on each host. Other records rest until they are needed
# A host's checks by radio: in each round, and saved up at most. One may flood two hops seven times, and find nobody.
_CALLS_BUDGET = 0.5, 64


class Registry:
    def __init__(self, fleet: Fleet, placement: Placement, seed: int, nonce: int) -> None:
        self.commands_lapsed = False  # an agent cannot drive its inverter, and no command of an agent is in force
        self.transport = Transport()
        self.replicas = ReplicaStore(self._answer_as_holder)
        self._start_seed = seed ^ nonce
        self._timers = BackgroundTimers(seed)
        self._orphans, self._restarts = Orphans(), Restarts()
        self._stocktaking, self._steps = Stocktaking(), 0
        self._calls = Budget(*_CALLS_BUDGET)
        self._owners: dict[int, RecordOwner] = {}  # by device id, as is all that outlives a change of rows
        self._resting: dict[int, tuple[DeviceRecord, int]] = {}  # in force since that tick, with no owner yet
        self._busy: set[int] = set()
        self._answers: list[Answer] = []
        self._tick = 0
        self._allocate_rows(fleet, placement)

    def _allocate_rows(self, fleet: Fleet, placement: Placement) -> None:
        settings = self._settings = fleet.settings
        self._placement = placement
        self.transport.tune(settings)
        self._neighbors, self._links = fleet.neighbors, LinksByNeighbor(fleet.neighbors)
        self._ids = np.ascontiguousarray(settings["id"])
        self.epochs = Epochs(self._ids, self._start_seed)
        self.seal = Seal()
        self.columns = Columns(settings)

    def leave_old_pages_on_disk(self) -> ShelvingStore:
        """Before any start. The caller must then read them for it."""
        self.replicas = store = ShelvingStore(self._answer_as_holder)
        return store

    def grow(self, fleet: Fleet, placement: Placement) -> None:
        """Go on with more rows. The new ones have yet to `start`."""
        before = np.arange(len(self._ids))
        rows, epochs, columns = fleet.settings["id"].searchsorted(self._ids), self.epochs, self.columns
        self._allocate_rows(fleet, placement)
        self.epochs.restore(rows, epochs.save(before))
        self.columns.restore(rows, columns.save(before))

    def stop(self, rows: Array) -> None:
        """These controllers lose all that is not on disk."""
        self._release(rows, "the controller has stopped")
        self.epochs.ask(rows)
        for device in self._ids[rows].tolist():
            self._owners.pop(device, None)
            self._resting.pop(device, None)
            self.replicas.forget(device)
            self.transport.forget(device)

    def start(self, rows: Array, stored: Iterable[Entry], blank: Array) -> None:
        self.replicas.load(stored := list(stored))
        self.columns.blank[rows] = blank
        for holder, device in {entry[:2] for entry in stored}:
            row = self._row(holder)
            for owners_host in self._placement.neighbor_hosts[row, self._neighbors[row] == device].tolist():
                self._orphans.note(int(self._placement.hosts[row]), holder, device, owners_host)

    def start_backup(self, host: int, stored: Iterable[Entry]) -> None:
        """What this host finds on disk of the copies that it holds for other hosts."""
        self.replicas.forget(holder := backup_holder(host))
        self.replicas.load(stored)
        self._restarts.unannounced.add(host)
        for device, owners_host in self.replicas.homes(holder):
            self._orphans.note(host, holder, device, owners_host)

    def submit(self, row: int, request: Request) -> None:
        if not self.epochs.held[row]:
            self.turn_away(request, "the controller is waiting for its inverter")
            return
        self._owner(row).submit(self._tick, request)
        self._busy.add(request.device)

    def turn_away(self, request: Request, reason: str) -> None:
        self._answers.append(Answer(request, "retry", reason))

    def answers(self) -> list[Answer]:
        answers = self._answers.copy()
        self._answers.clear()
        return answers

    def take_writes(self) -> list[Entry]:
        return self.replicas.collect()

    def take_mail(self) -> list[Mail]:
        return self.transport.collect()

    def take_host_mail(self) -> list[HostMail]:
        return self.transport.collect_host_mail()

    @property
    def malformed_mail(self) -> int:
        return self.transport.malformed

    def record(self, row: int) -> DeviceRecord | None:
        """The one in force, if the controller has it."""
        if not self.columns.ready[row]:
            return None
        if (device := int(self._ids[row])) in self._resting:
            return self._resting[device][0]
        owner = self._owners.get(device)
        return owner.record if owner else self._table_record(row)

    def lacking(self, row: int) -> str:
        """The state of a controller that has no record in force."""
        return "recovering" if self.epochs.held[row] else "starting"

    def see(self, tick: int, measured: Array, fresh: Array) -> None:
        """First in a tick. `fresh` is False for rows that are not running."""
        self._tick = tick
        if self.epochs.are_echoed(measured, fresh, self.columns.version):
            return
        if changes := self.epochs.observe(measured, fresh):
            self._release(changes.lost, "a later start of this controller has taken over")
            self._begin(changes.granted, measured)
        behind = self.columns.behind(measured, fresh, self.epochs.held)
        behind_on = Counter(self._placement.hosts[behind].tolist())
        for row in self._without_resting(behind, measured, behind_on):
            version = int(measured["version"][row])
            owner = self._owner(row)
            was_starting = owner.committing is None
            owner.see_version(version, int(measured["rating"][row]))
            self.columns.version[row] = version
            device = int(self._ids[row])
            self._busy.add(device)
            self._timers.check_soon(tick, device, behind_on[self._placement.hosts.item(row)] if was_starting else 1)
            if owner.record and not was_starting:
                placement = self._placement
                self._send_to_neighbors(placement.hosts.item(row), owner.record, placement.other_neighbor_hosts(row))
            if was_starting and owner.record is None and not self.columns.blank[row]:
                self._timers.announce_soon(tick, device)  # its disk is behind, so its copies of others' may be too

    def step(
        self,
        measured: Array,
        fresh: Array,
        running: Array,
        mail: Sequence[tuple[int, Mail]],
        written: Sequence[tuple[Entry, bool]],
        host_mail: Sequence[HostMail],
        is_noted: Callable[[DeviceRecord], bool],
    ) -> Standing:
        """Second in a tick. Afterwards `take_writes` and `take_mail` give what is to be saved and sent."""
        for entry, synced in written:
            self.replicas.finish(entry, synced, entry.holder >= backup_holder(0) or running[self._row(entry.holder)])
        for to_host, whole in host_mail:
            self._hear_from_host(to_host, whole, running)
        for row, item in mail:
            if running[row] and (message := self.transport.receive(self._tick, int(self._ids[row]), item)):
                self._hear(row, message)
        self._announce_lost_copies(running)
        self._refill_backup_hosts(running)
        handed_on = self._orphans.step(self._tick, self._placement, self.replicas)
        for to_host, whole in (*self._restarts.step(self._tick), *handed_on):
            self.transport.send_to_host(to_host, whole)
        self._steps += 1
        if not self._placement.backups:
            for device in self._timers.checks(self._tick, self.transport.check_gap_ticks):
                self._check_copies(device)
        elif self._steps % ROUND_TICKS == 0:
            self._calls.refill()
            self._restock()
            self._take_stock()
        for device in sorted(self._busy):
            row = self._row(device)
            if running[row]:
                self._step_owner(row, device, measured[row] if fresh[row] else None, is_noted)
        return self.columns.standing(measured, running)

    def commands(self, fresh: Array, outcome: Outcome) -> tuple[Array, Array]:
        """Last in a tick: a command for every row, and which of them to send."""
        wanted = outcome.usable & self.columns.ready
        if not every(self.epochs.held):
            assert self.epochs.held[wanted].all(), "a controller commands without an epoch"
            asking = fresh & ~self.epochs.held & ~self.epochs.fenced & (self.epochs.epoch > 0)
            self._stamp(np.flatnonzero(asking), Action.START)
            wanted |= asking
        return self.columns.issue(outcome.kw, outcome.kvar), wanted & fresh

    def _without_resting(self, rows: list[int], measured: Array, count_on: Counter[int]) -> list[int]:
        """At a start thousands may find their records on their own disks. To make owners for all would take seconds."""
        others, resting, records, seen = [], [], [], Counter[int]()
        columns = self._ids[rows], self._placement.hosts[rows], measured["version"][rows]
        for row, device, host, version in zip(rows, *(column.tolist() for column in columns), strict=True):
            seen[host] += 1
            may_rest = seen[host] > _OWNERS_AT_A_START and device not in self._owners and device not in self._resting
            body = may_rest and self.replicas.find(device, device, version)
            record = DeviceRecord.decode(device, version, body) if body else None
            if record and is_as_shown(record, measured["rating"].item(row)):
                self._resting[device] = record, self._tick
                self._timers.check_soon(self._tick, device, count_on[host])
                resting.append(row)
                records.append(record)
            else:
                others.append(row)
        if records:
            self.columns.put_in_force(resting, records)
        return others

    def _stamp(self, rows: Array, action: Action) -> None:
        commands = self.columns.commands
        commands["action"][rows] = action
        commands["epoch"][rows], commands["start"][rows] = self.epochs.epoch[rows], self.epochs.nonce[rows]

    def _release(self, rows: Array, reason: str) -> None:
        self.columns.ready[rows] = self.columns.member[rows] = False
        for device in self._owners.keys() & self._ids[rows].tolist():
            self._owners[device].stop(reason)
            self._busy.discard(device)

    def _begin(self, rows: Array, measured: Array) -> None:
        """These rows have been granted an epoch. A record with no version is the table's row, and is never stored."""
        columns, settings = self.columns, self._settings
        for device in self._resting.keys() & self._ids[rows].tolist():
            self._owner(self._row(device))
        self._stamp(rows, Action.SET)
        columns.ready[rows] = True
        columns.member[rows] = columns.commands["enrolled"][rows] = settings["enrolled"][rows]
        columns.scale[rows] = columns.commands["scale"][rows] = 1
        columns.version[rows] = columns.commands["version"][rows] = 0
        columns.anchor_soc[rows] = settings["soc"][rows]
        for device in self._owners.keys() & self._ids[rows].tolist():
            # It has run on since its last epoch, so it still knows its record and its copies.
            earlier, row = self._owners.pop(device), self._row(device)
            self._owner(row).resume(earlier.record or self._table_record(row), earlier.upkeep.uncounted)
            self._busy.add(device)
        emptied = rows[columns.blank[rows] & (self.epochs.epoch[rows] > 1)]
        for device in self._ids[emptied].tolist():
            self._timers.announce_soon(self._tick, device)
        hosts, restarts = self._placement.hosts, self._restarts
        restarted = restarts.unannounced.intersection(hosts[rows[self.epochs.epoch[rows] > 1]].tolist())
        restarts.unannounced.difference_update(hosts[rows].tolist())
        for host in sorted(restarted.union(hosts[emptied].tolist())):
            restarts.announce(self._tick, host, self._placement)

    def _hear(self, row: int, message: Message) -> None:
        device = int(self._ids[row])
        if message.kind in (MessageType.STORE, MessageType.FETCH):
            self._serve(device, int(self._placement.hosts[row]), message)
        elif message.kind == MessageType.COPIES_LOST:
            self._doubt_copies(device)
        elif device in self._busy:
            self._owners[device].hear(message)

    def _hear_from_host(self, to_host: int, message: Message, running: Array) -> None:
        holder = backup_holder(to_host)
        if message.kind == MessageType.STORE:
            self.replicas.keep_home(holder, message.device, message.host)
            self._serve(holder, to_host, message)
        elif message.kind == MessageType.FETCH:
            self._search_disk(to_host, message, running)
        elif message.kind == MessageType.STOCK_LIST:
            self.transport.send_to_host(message.host, checked_off(to_host, message, self.replicas))
        elif message.kind == MessageType.IN_STOCK:
            self._stocktaking.hear(to_host, message)
        elif message.kind == MessageType.RESTOCK:
            self._keep_for_neighbor(to_host, message, running)
        elif message.kind == MessageType.PING:
            self.transport.send_to_host(message.host, message.answer(MessageType.PONG, to_host))
        elif message.kind == MessageType.PONG:
            self._orphans.hear(to_host, message.host)
        elif message.kind == MessageType.HAND_ON:
            self.replicas.keep_home(holder, message.device, message.served_host)
            self.replicas.take_over(Entry(holder, message.device, message.version, message.body))
            self._orphans.note(to_host, holder, message.device, message.served_host)
        elif message.kind == MessageType.COPIES_LOST:
            if not self.epochs.held[self._placement.hosts == to_host].any():
                return  # it does not know its records yet, and will be told again
            own = self._ids[self._placement.hosts == to_host].tolist()
            changed = sorted((self._owners.keys() | self._resting.keys()).intersection(own))
            if message.host in self._placement.backup_hosts(to_host):  # the next disk may go before any check is due
                self._timers.refills += ((message.host, device) for device in changed)
            for device in changed:
                self._doubt_copies(device, len(changed))
            self.transport.send_to_host(message.host, message.answer(MessageType.LOSS_HEARD, to_host))
        elif message.kind == MessageType.LOSS_HEARD:
            self._restarts.hear(to_host, message.host)
        elif message.device in self._owners and running[row := self._row(message.device)]:
            self._hear(row, message._replace(hops=0))

    def _keep_for_neighbor(self, host: int, copy: Message, running: Array) -> None:
        device, version, body = copy.device, copy.version, copy.body
        if copy.host < self._placement.count and is_record(device, version, body):
            for row in self._links.rows_next_to(device):
                if running[row] and self._placement.hosts.item(row) == host:
                    self.replicas.keep(Entry(holder := self._ids.item(row), device, version, body), committed=version)
                    self._orphans.note(host, holder, device, copy.host)

    def _send_to_neighbors(self, host: int, record: DeviceRecord, their_hosts: Iterable[int]) -> None:
        """The record in force. An island has only their copies to go by."""
        copy = Message(MessageType.RESTOCK, record.device, record.version, host=host, body=record.encode())
        for other in sorted(their_hosts) if self._placement.backups else ():
            self.transport.send_to_host(other, copy)

    def _search_disk(self, host: int, fetch: Message, running: Array) -> None:
        """A host answers for all its controllers. It denies nothing while a neighbor of the asker is down."""
        hosts = self._placement.hosts
        for holder, body in self.replicas.copies(fetch.device, fetch.version).items():
            if holder == backup_holder(host) or (holder < backup_holder(0) and hosts[self._row(holder)] == host):
                self.transport.send_to_host(fetch.host, fetch.answer(MessageType.FOUND, host, body))
                return
        is_down = (self._neighbors[~running & (hosts == host)] == fetch.device).any()
        if self.replicas.has_all_pages(fetch.device) and not is_down:
            self.transport.send_to_host(fetch.host, fetch.answer(MessageType.NOT_HELD, host))

    def _doubt_copies(self, device: int, among: int = 1) -> None:
        """A holder may have lost them."""
        if (owner := self._owners.get(device)) and self.columns.version[self._row(device)]:
            owner.upkeep.pages_in_doubt = True
            self._timers.check_soon(self._tick, device, among)

    def _serve(self, holder: int, host: int, message: Message) -> None:
        self.replicas.serve(holder, host, message)
        if message.kind == MessageType.STORE and message.host < self._placement.count:
            self._orphans.note(host, holder, message.device, message.host)

    def _answer_as_holder(self, holder: int, answer: Message, asking_host: int) -> None:
        if holder >= backup_holder(0):
            self.transport.send_to_host(asking_host, answer)
        else:
            self.transport.send(holder, answer)

    def _announce_lost_copies(self, running: Array) -> None:
        for device in self._timers.announcements(self._tick):
            if running[self._row(device)]:
                self.transport.send(device, Message(MessageType.COPIES_LOST, device, round=self._tick % 256))

    def _refill_backup_hosts(self, running: Array) -> None:
        room = _REFILLS_PER_TICK
        while self._timers.refills and room > 0:
            host, device = self._timers.refills.popleft()
            if running[self._row(device)] and (owner := self._owner_of_changed(device)):
                room -= owner.refill(host)

    def _check_copies(self, device: int) -> None:
        if (owner := self._owner_of_changed(device)) and self.epochs.held[self._row(device)]:
            owner.check_copies(self._tick)
            self._busy.add(device)

    def _take_stock(self) -> None:
        """Two rounds early, so that a controller that must then call for itself does so no later than is due."""
        stocks, placement = [], self._placement
        for device in self._timers.checks(self._tick, self.transport.check_gap_ticks, 2 * ROUND_TICKS):
            if not ((owner := self._owner_of_changed(device)) and (record := self._to_list(owner, device))):
                self._check_copies(device)
            elif self.epochs.held[row := self._row(device)]:
                host = placement.hosts.item(row)
                around = zip(self._neighbors[row].tolist(), placement.neighbor_hosts[row].tolist(), strict=True)
                neighbors = {neighbor: its for neighbor, its in around if its not in (host, -1)}
                backup_hosts = placement.backup_hosts(host)
                stocks.append(Stock(host, device, record.version, record.encode(), backup_hosts, neighbors))
                if record.previous_page:
                    owner.check_pages(self._tick)
                    self._busy.add(device)
        for to_host, listing in self._stocktaking.begin(self._tick, stocks):
            self.transport.send_to_host(to_host, listing)

    def _to_list(self, owner: RecordOwner, device: int) -> DeviceRecord | None:
        """A controller that has yet to count its copies does so itself, while its host can afford that."""
        if not (owner.record and owner.record.version and owner.upkeep.uncounted):
            return owner.counted_record
        return None if self._calls.spend(self._placement.hosts.item(self._row(device)), 1) else owner.record

    def _restock(self) -> None:
        for stock, has_enough, lacking in self._stocktaking.findings(self._placement.other_copies):
            if (has_enough and not lacking) or not self.epochs.held[self._row(stock.device)]:
                continue
            owner = self._owners.get(stock.device)
            if owner and owner.record and owner.record.version == stock.version:
                self._send_to_neighbors(stock.host, owner.record, {stock.neighbors[each] for each in lacking})
                if has_enough:
                    continue
                if self._calls.spend(stock.host, 1):
                    owner.check_record()
                    self._busy.add(stock.device)
                else:
                    self._timers.refills += ((host, stock.device) for host in self._stocktaking.lacking_backups(stock))

    def _step_owner(
        self, row: int, device: int, measurement: np.void | None, is_noted: Callable[[DeviceRecord], bool]
    ) -> None:
        owner, columns = self._owners[device], self.columns
        owner.step(self._tick, measurement, self.commands_lapsed, is_noted)
        self._commit(owner, measurement)
        columns.member[row], columns.scale[row] = owner.allowance()
        record = owner.carried
        columns.ready[row] = record is not None
        if record:
            command = columns.commands[row]
            command["version"], command["scale"], command["enrolled"] = record.version, record.scale, record.enrolled
            columns.anchor_soc[row] = record.anchor_soc
        if not owner.busy:
            self._busy.discard(device)
        if owner.needs_epoch:
            self._renew_epoch(np.array([row]))

    def _commit(self, owner: RecordOwner, measurement: np.void | None) -> None:
        """Nothing is left to do: the inverter commits what a command carries."""

    def _renew_epoch(self, rows: Array) -> None:
        self._release(rows, "the controller is taking a new epoch")
        self.epochs.ask(rows)

    def _owner_of_changed(self, device: int) -> RecordOwner | None:
        if device in self._resting and self.epochs.held[row := self._row(device)]:
            return self._owner(row)
        return self._owners.get(device)

    def _owner(self, row: int) -> RecordOwner:
        device = int(self._ids[row])
        if device not in self._owners:
            placement = self._placement
            host, hops = int(placement.hosts[row]), placement.first_hops(row)
            backups = placement.backup_hosts(host)
            context = OwnerContext(device, host, placement.other_copies, hops, backups, self.transport, self.replicas)
            self._owners[device] = RecordOwner(
                context._replace(neighbor_hosts=placement.other_neighbor_hosts(row) if backups else frozenset()),
                self._rating(row),
                self._table_record(row),
                int(self.epochs.epoch[row]),
                self._answers,
            )
        if device in self._resting:
            record, since_tick = self._resting.pop(device)
            self._owners[device].resume(record, uncounted=True, age_ticks=self._tick - since_tick)
            self._owners[device].upkeep.pages_in_doubt = True  # it has heard of no holder's restart meanwhile
            self._busy.add(device)
        return self._owners[device]

    def _rating(self, row: int) -> Rating:
        own = self._settings[row]
        # A polled inverter takes a set-point at one beat, and shows the outcome at a later one.
        delay_s = 2 * max(float(own["poll_s"]) - TICK_S, 0) + float(own["dead_s"])
        ticks = round(delay_s / TICK_S), round((_STILL_S + float(own["lag_s"]) + delay_s) / TICK_S)
        sizes, lag_ticks = (float(own["kva"]), float(own["kw"])), float(own["lag_s"]) / TICK_S
        return Rating(int(own["kind"]), *sizes, *ticks, lag_ticks, has_own_curve=bool(own["has_own_curve"]))

    def _table_record(self, row: int) -> DeviceRecord:
        own = self._settings[row]
        return DeviceRecord(
            int(own["id"]), 0, 1.0, bool(own["enrolled"]), float(own["soc"]), absent=not own["enrolled"]
        )

    def _row(self, device: int) -> int:
        return bisect_left(self._ids.data, device)
