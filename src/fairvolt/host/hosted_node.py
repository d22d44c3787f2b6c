"""A node joined to a radio and a disk. This is all that a real host needs around the pure step."""

from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, Protocol

import numpy as np

from fairvolt.commissioning.installed_zone import BEHIND, zone_behind
from fairvolt.control.facts.as_items import host_of_store
from fairvolt.control.facts.backlog import COPIES_PER_TICK
from fairvolt.control.facts.fact import is_fact
from fairvolt.control.facts.host_letters import is_for_the_store
from fairvolt.control.frames import Delivery, Mail
from fairvolt.control.node import Inputs, Node, Output, needs_no_note
from fairvolt.control.registry.join import NewDevice, joined
from fairvolt.control.registry.owner import UNNOTED
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.registry.records import Answer, DeviceRecord, Entry, Request
from fairvolt.control.registry.transport import HostMail
from fairvolt.control.settings import Fleet
from fairvolt.host.api_messages import answer_message
from fairvolt.host.order_authors import with_bylines
from fairvolt.host.order_desk import OrderRequest, answer_from_stores, answer_orders
from fairvolt.host.order_states import OrderStates
from fairvolt.host.store import Disk, Written
from fairvolt.host.store_votes import votes
from fairvolt.host.switch_desk import SwitchRequest, answer_switch
from fairvolt.host.switch_radios import VERSIONS_PER_TICK
from fairvolt.host.zone_figures import Outputs
from fairvolt.radio.log import RadioLog
from fairvolt.units import Array

_RECLAIM_TICKS = 100
_NOTING_TICKS = 20
_SLICE = 0.25  # of `COPIES_PER_TICK`: some 5 ms
_SLOWEST_HANDING_TICKS = 80  # for all controllers, since a limit is due in 15 s
_HOST_MAIL_LIMIT, _HOST_MAIL_PER_ROW = 2000, 8  # for one tick. In a simulation, all rows may be changed at once
_NO_CLOCK = {"status": "retry", "reason": "the host has no current measurements"}


class Radio(Protocol):
    """`radio.medium.Medium` models loss and delay; `radio.direct.DirectRadio` passes on whatever really arrives."""

    log: RadioLog

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None: ...
    def deliver(self, tick: int, listening: Array) -> Delivery: ...
    def relink(self, ids: Array, neighbors: Array) -> None: ...
    def hosts_in_reach(self) -> Array:
        """Pairs of a row and a host that must get all that it sends, to work out a shared channel."""


class HostedNode:
    def __init__(self, core: Node, radio: Radio, disk: Disk, nonce: int = 0) -> None:
        self.core, self.radio, self.disk = core, radio, disk
        self.frame_type = core.frame_type
        self.up_to_date = True  # whoever has a real clock clears this when the last measurements are old
        self.unreached: Callable[[], Collection[int]] = tuple  # the hosts that do not even answer greetings
        self.is_blank: Callable[[], bool] = bool  # a handover has added it, and has yet to bring it the store
        self.hindrance = ""  # why measurements or changes are withheld, if that is known
        # Whether this host's disk says that the record is in force, should the inverter forget it.
        self.is_noted: Callable[[DeviceRecord], bool] = needs_no_note
        self._tick = 0
        self._answers: list[Answer] = []
        self._held_since_ticks: dict[Request, int] = {}  # an answer's own tick is that of a grid process that may lag
        self._host_mail: list[HostMail] = []
        self._store_mail: list[HostMail] = []
        self._written: list[Written] = []  # for the next step, if the store was tended without one
        self._shelves_written: set[int] = set()  # their holders, so that a crash also meets the first write to one
        self._names: dict[int, str] = {}  # of the devices that the API knows
        self._order_states: OrderStates | None = None
        self._split_ticks = 0
        self._reclaim_after_ticks = _RECLAIM_TICKS + nonce % _RECLAIM_TICKS
        self._pages = core.leave_old_pages_on_disk() if disk.shelves else None
        self._load(np.arange(len(core.ids)))
        for host in range(core.placement.count):
            self._load_backup(host)

    @property
    def fleet(self) -> Fleet:
        return self.core.fleet

    @property
    def placement(self) -> Placement:
        return self.core.placement

    @property
    def fenced(self) -> Array:
        return self.core.fenced

    def open_store(self, public_key: bytes, hosts: Collection[int] | None = None) -> None:
        """From now on these hosts, by default those of its rows, keep their cell's facts. Orders need that key."""
        self.core.orders.public_key = public_key
        for host in np.unique(self.placement.hosts).tolist() if hosts is None else hosts:
            self._load_store(host)
        self.core.move_to_store(self.disk.load(self.core.ids.tolist()))

    def tend_store(self) -> list[HostMail]:
        """Call it in place of a step while there are no measurements. Other hosts' quorums may need this store."""
        self._note_standing()
        mail, self._store_mail, written = self._store_mail, [], self.disk.poll(self._tick)
        self._written += (each for each in written if host_of_store(each[0].holder) is None)
        mail, writes = self.core.keeping.step(self.core.hosts_up, mail, written)
        self._write(writes)
        return mail

    def step(self, tick: int, clock_s: float, measurements: Array) -> Output:
        """One tick. The caller sends the commands, frames and mail; the writes are begun here."""
        self._tick, self._order_states = tick, None
        self._reclaim(tick)
        self._note_standing()
        heard = self.radio.deliver(tick, self.core.running)
        host_mail, self._host_mail, self._store_mail = self._host_mail + self._store_mail, [], []
        written, self._written = self._written + self.disk.poll(tick), []
        if self._pages and (wanted := self._pages.exchange(self.disk.pages_read())):
            self.disk.read_pages(wanted)
        output = self.core.step(Inputs(tick, clock_s, measurements, heard, written, host_mail, self.is_noted))
        self._write(output.writes)
        self.radio.log.count(output.sender_rows, output.frames, output.mail)
        running = slice(None) if len(output.reports) == len(output.running) else output.running
        self.radio.log.fill(output.reports, running)
        self._answers += output.answers
        return output

    def catch_up(self, has_time: Callable[[], bool]) -> None:
        """Call it once a tick's commands have left. From then on a step does only what must not wait for spare time."""
        self.core.pace = max(len(self.core.ids) / (COPIES_PER_TICK * _SLOWEST_HANDING_TICKS), _SLICE)
        self.core.follow_switches_ahead()
        while has_time() and self.core.catch_up(_SLICE):
            pass
        self._order_states = None

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """Radio traffic from any host, this one included."""
        self.radio.arrive(sent_tick, frames, mail)

    def arrive_from_hosts(self, mail: Sequence[HostMail]) -> None:
        """Host mail that is addressed to a host which this node stands for."""
        most = _HOST_MAIL_LIMIT + _HOST_MAIL_PER_ROW * len(self.core.ids)
        for each in mail:
            if len(queue := self._store_mail if is_for_the_store(each) else self._host_mail) < most:
                queue.append(each)

    def submit(self, request: Request) -> None:
        """Each request gets one answer from `answers`."""
        if self.up_to_date:
            self._answers += self.core.submit(request)
        else:
            self._answers.append(Answer(request, "retry", "its host has no current measurements of the inverter"))

    def answers(self) -> list[Answer]:
        waiting, self._answers, answers = self._answers, [], []
        since_ticks, self._held_since_ticks = self._held_since_ticks, {}
        for answer in waiting:
            if answer.status != "acknowledged" or answer.record is None or self.is_noted(answer.record):
                answers.append(answer)
            elif self._tick - (since_tick := since_ticks.get(answer.request, self._tick)) < _NOTING_TICKS:
                self._held_since_ticks[answer.request] = since_tick
                self._answers.append(answer)
            else:
                answers.append(Answer(answer.request, "retry", UNNOTED))
        reason = self.hindrance or UNNOTED
        return [answer._replace(reason=reason) if answer.reason == UNNOTED else answer for answer in answers]

    @property
    def holds_answers(self) -> bool:
        return bool(self._answers)

    def switch_version(self) -> int:
        """For a switch that moves now. All hosts, and the scenario's switches, share the grid's ticks."""
        return max(self._tick + 1, 0) * VERSIONS_PER_TICK

    def take_switch(self, request: SwitchRequest, ids: Mapping[str, int]) -> dict[str, Any]:
        hosts = self._hosts_reached()
        answer = answer_switch(self.core, self.switch_version(), request, ids, hosts) if self.up_to_date else _NO_CLOCK
        return self._as_synced(answer | votes(self.core, hosts, [request.awaited] if request.awaited else None))

    def outputs(self) -> Outputs:
        measured, depth = self.core.readings()[0], self._limit_depths()
        columns = measured["p_kw"], measured["q_kvar"], self.core.scale
        depth = np.zeros(len(measured)) if depth is None else depth
        return Outputs._make(np.array([*columns, depth, -measured["cmd_kw"]], np.float32))

    def take_orders(self, request: OrderRequest, ids: Mapping[str, int]) -> dict[str, Any]:
        hosts = self._hosts_reached()
        if len(self._names) != len(ids):
            self._names, self._order_states = {device: name for name, device in ids.items()}, None
        if self.up_to_date:
            if not (self._order_states and request.is_brief):
                self._order_states = OrderStates(self.core, self._names, self._may_hold_curve)
            return self._as_synced(
                answer_orders(self.core, self._tick, request, self._names, self._order_states, hosts)
            )
        return self._as_synced(_NO_CLOCK | answer_from_stores(self.core, self._tick, request, hosts))

    def _hosts_reached(self) -> list[int]:
        return sorted({*self.core.hosts_up} - self._unreached_hosts())

    def _as_synced(self, answer: dict[str, Any]) -> dict[str, Any]:
        """A controller takes all that it has loaded for saved.

        So nothing is called saved until the disk is known to be synced.
        """
        holders = (holder for sort in ("devices", "stores", "relays") for holder in answer.get(sort, ()))
        for holder in () if (is_synced := self.disk.is_synced()) else holders:
            holder["saved"] = False
        for relay in answer.get("relays", ()) if self.disk.is_failing or not is_synced else ():
            relay["cannot_save"] = not relay["saved"]
        return answer

    @property
    def _may_hold_curve(self) -> Array:
        return self.core.may_hold_curve

    def describe(self, answer: Answer) -> dict[str, Any]:
        return answer_message(answer)

    def join(self, *joins: NewDevice) -> bool:
        """Take in newly installed devices, or the links to them. False if there was nothing new for this node."""
        return bool(list(self.joining(*joins)))

    def joining(self, *joins: NewDevice) -> Iterator[None]:
        """As `join`, but in stages, between which the node may be stepped."""
        if grown := joins and joined(self.core.following.commissioned, self.placement, *joins):
            yield
            self.core.build_ahead(grown[0])
            yield
        for join in (join for join in joins if BEHIND in join.settings):
            if self.core.following.take_zone_finder(join.id, partial(zone_behind, join.settings[BEHIND])):
                self.core.facts.note_change([join.id])
        if grown:
            self._grow(*grown)

    def status(self, device: int) -> dict[str, Any]:
        return self._completed(with_bylines(self.core.status(device, self.up_to_date), self.core, device), device)

    def listed_status(self, device: int, firsts: dict[Hashable, str], name: str) -> dict[str, Any]:
        """In place of `orders`, it may name an earlier device of its list that had the same in this tick."""
        core = self.core
        likeness = self._tick, core.facts.likeness(device), core.orders.likeness(device)
        if likeness in firsts:
            status = core.status(device, self.up_to_date, with_orders=False)
            return self._completed(status, device) | {"orders_as": firsts[likeness]}
        if "orders" in (status := self.status(device)):
            firsts[likeness] = name
        return status

    def _completed(self, status: dict[str, Any], device: int) -> dict[str, Any]:
        if (
            status["state"] == "enrolled"
            and (depths := self._limit_depths()) is not None
            and depths[row := self.core.row(device)]
        ):
            status["limit"] = round(1 - depths.item(row), 4)
        is_hindered = self.hindrance and status["state"] in ("starting", "unmeasured")
        return status | {"problem": self.hindrance} if is_hindered else status

    def records(self) -> list[Entry]:
        """All records on its disk, even of controllers whose installation this host has yet to hear of again."""
        return [entry for entry in self.disk.load(self.disk.holders) if not is_fact(entry)]

    def counts(self) -> dict[str, int]:
        return self.core.counts() | {"disk_writes": self.disk.writes, "disk_failed_writes": self.disk.failed_writes}

    def _limit_depths(self) -> Array | None:
        return self.core.orders.export_limits.depth

    def _grow(self, fleet: Fleet, placement: Placement, relinked: Sequence[int]) -> Array:
        old_rows, self._order_states = self.core.grow(fleet, placement, relinked), None
        self.radio.relink(self.core.ids, fleet.neighbors)
        self._load(np.delete(np.arange(len(fleet)), old_rows))
        return old_rows

    def _write(self, entries: list[Entry]) -> None:
        if entries:
            self._shelves_written.update(each.holder for each in entries if host_of_store(each.holder) is not None)
            self.disk.write(self._tick, entries)

    def _note_standing(self) -> None:
        if stores := self.core.keeping.stores:
            doubts = self.core.host_doubts
            doubts.unreached, counts = self._unreached_hosts(), bool(doubts.given_up) or not self.is_blank()
            for store in stores.values():
                store.replica.counts = counts

    def _unreached_hosts(self) -> set[int]:
        return set(self.unreached())

    def _reclaim(self, tick: int) -> None:
        """A successor takes over every row.

        If only some rows stay fenced, twins have split them, and one must win all.
        """
        self._split_ticks = self._split_ticks + 1 if 0 < np.count_nonzero(self.fenced) < len(self.fenced) else 0
        if self._split_ticks >= self._reclaim_after_ticks:
            rows = np.flatnonzero(self.fenced & self.core.awake)
            self._stop(tick, rows, "kept")
            self._restart(rows)

    def _stop(self, tick: int, rows: Array, disk_state: str) -> None:
        self.core.stop(rows)
        self.disk.crash(tick, set(self.core.ids[rows].tolist()), disk_state)

    def _restart(self, rows: Array) -> None:
        self.radio.log.restart(rows)
        self.core.restart(rows, *self._stored(rows))

    def _load(self, rows: Array) -> None:
        self.core.load(rows, *self._stored(rows))

    def _load_backup(self, host: int) -> None:
        self.core.load_backup(host, self.disk.load([backup_holder(host)]))

    def _load_store(self, host: int) -> None:
        self.core.keeping.start(host, self.placement.cell_hosts, self.disk.load(self._store_holders(host)))

    def _store_holders(self, host: int) -> set[int]:
        return {holder for holder in (*self.disk.holders, *self._shelves_written) if host_of_store(holder) == host}

    def _stored(self, rows: Array) -> tuple[list[Entry], Array]:
        ids = self.core.ids[rows].tolist()
        return self.disk.load(ids), np.array([self.disk.is_blank(id_) for id_ in ids], bool)
