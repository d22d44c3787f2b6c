"""A host's disk may be old, and lack an order. So each inverter keeps its restraints, and a digest of their store.

A controller that starts keeps to those restraints until its host's store contains that store, or has heard a quorum.
journal/decisions/store.md
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from itertools import filterfalse, islice

import numpy as np

from fairvolt.control.facts.backlog import COPIES_PER_TICK, SETTINGS_COPIES, Backlog
from fairvolt.control.facts.fact import FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.keeping import Keeping
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.doubts import Doubts, Place, Review, RowFlags
from fairvolt.control.orders.inheritance import held_home_note, home_noted, inherited, lost_with_disk, note_home
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.restraints import (
    IDLE,
    LIMIT_STEPS,
    apart_from_limit,
    is_idle,
    limit_steps,
    presumed_orders,
    restraints_of,
    with_limit,
)
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.control.settings import Fleet
from fairvolt.signals import NO_CURVE, NO_DIGEST, NO_RESTRAINTS, RESTRAINED_IN_DOUBT, TAKES_NO_CURVE, shown_curves
from fairvolt.store.replica import Get, Replica
from fairvolt.units import SENSOR, Array

_PAUSED = IDLE + 1  # as its whole zone is, and not by an opt-out
_WARNING_TICKS = 3


@dataclass(frozen=True)
class _Doubt:
    """What must happen to end a doubt. Many controllers of a host share one."""

    host: int
    get: Get
    digest: int  # as the inverter shows it
    has_grounds: bool  # the inverter shows restraints, which giving up hosts must not lift
    limit_steps: int = 0  # of the export limit that it shows


class HostDoubts(Doubts):
    """A controller is unseen until its inverter grants it an epoch. Then it may be in doubt, and at last it is sure."""

    def __init__(self, facts: Facts, keeping: Keeping, backlog: Backlog, hand_inherited: Callable[[int], None]) -> None:
        """`hand_inherited` hands a device what its host's store has of its former homes."""
        super().__init__()
        self._hand_inherited = hand_inherited
        self.unreached: Collection[int] = ()  # hosts that do not even answer greetings
        self.given_up = 0  # how many hosts the operator has told it to go on without
        self._facts, self._keeping, self._backlog = facts, keeping, backlog
        self._unseen: set[int] = set()
        self._unmeasured: set[int] = set()  # the unseen devices that may have just been installed
        self._of_starts: dict[int, _Doubt] = {}
        self._of_moves: dict[int, _Doubt] = {}
        self._gets: dict[int, Get] = {}  # that this tick has begun, by host
        self._unnoted: set[int] = set()  # their home notes wait until they are sure
        self._lost: dict[int, int] = {}  # the restraints of a doubt that has just ended
        self._restraints = np.zeros(0, np.uint16)  # for each row, as are the next three
        self._is_sure = np.zeros(0, bool)
        self._presumed, self._presumed_steps = np.zeros((2, 0), np.uint16)
        self._reviewed: dict[int, int] = {}  # by device: restraints that have yet to be put into those rows
        self._ids = np.zeros(0, np.uint32)
        self._to_note: tuple[Array, Array] | None = None
        self._noted_from: tuple[list[int], Array | None] = [], None  # each store's digest, and each row's limit

    @property
    def is_busy(self) -> bool:
        return bool(self._unseen or self.devices)

    def presumed_depth(self, device: int) -> float:
        return doubt.limit_steps / LIMIT_STEPS if (doubt := self._of_starts.get(device)) else 0.0

    def start(self, devices: Collection[int]) -> None:
        super().start(devices)
        self._unseen.update(devices if self._keeping.stores else ())
        self._unmeasured.update(self._unseen.intersection(devices))
        self._reviewed |= dict.fromkeys(self._unseen.intersection(devices), 0)
        for doubts in (self._of_starts, self._of_moves):
            for device in doubts.keys() & devices:
                del doubts[device]

    def note_move(self, device: int, left_zone: int) -> None:
        if self._keeping.stores:
            super().note_move(device, left_zone)
            self._of_moves.pop(device, None)

    def step(self, fleet: Fleet, placement: Placement, measured: Array, flags: RowFlags, heard: Delivery) -> None:
        ids, self._gets = fleet.settings["id"], {}
        if self._unmeasured:
            self._see_installed(fleet.settings, placement, measured, _rows(ids, self._unmeasured, flags.fresh))
        if self._unseen:
            self._see_inverters(
                fleet.settings, placement, measured, _rows(ids, self._unseen, flags.fresh & flags.granted)
            )
        self._of_moves = {device: self._of_moves[device] for device in self._of_moves.keys() & self.moves.keys()}
        for row in _rows(ids, self.moves.keys() - self._of_moves.keys(), flags.running).tolist():
            self._of_moves[ids.item(row)] = self._new_doubt(int(placement.hosts[row]), NO_DIGEST, has_grounds=False)
        if self._backlog.binds:  # what the store has learned has yet to reach the controllers
            return
        for device in self._ended(self._of_moves):
            del self.moves[device]
        for device, doubt in self._ended(self._of_starts).items():
            self._lost[device] = self.starts.pop(device) * doubt.has_grounds
            self._hand_inherited(device)

    def warnings(self, tick: int, fleet: Fleet) -> list[HostMail]:
        """Tells of pauses that its hosts have lost. A peer that was down when one was given would not know of it."""
        if not self._of_starts or tick % _WARNING_TICKS:
            return []
        lost = {
            each: doubt for each, doubt in self._of_starts.items() if self.starts[each] == _PAUSED and doubt.has_grounds
        }
        zones = fleet.settings["zone"][_rows(fleet.settings["id"], lost)].tolist()
        return [
            HostMail(peer, Message(MessageType.PAUSE_LOST, zone, digest, host=host))
            for host, zone, digest in sorted(
                {(doubt.host, zone, doubt.digest) for doubt, zone in zip(lost.values(), zones, strict=True)}
            )
            for peer in self._replica(host).peers
            if peer not in self.unreached
        ]

    def hear_warnings(self, mail: Iterable[HostMail], fleet: Fleet, hosts: Array, idle: Array | None) -> None:
        """A host that has heard no quorum since its start may have missed that pause too, so it shares the doubt."""
        warnings = {(to, each.device, each.version) for to, each in mail if each.kind == MessageType.PAUSE_LOST}
        for host, zone, digest in sorted(each for each in warnings if each[0] in self._keeping.stores):
            if not self._is_over(doubt := _Doubt(host, self._replica(host).first_get, digest, has_grounds=False)):
                concerned = (hosts == host) & (fleet.settings["zone"] == zone) & (idle is None or idle == 0)
                for device in filterfalse(self.starts.get, fleet.settings["id"][concerned].tolist()):
                    self._begin(device, self._of_starts.get(device, doubt), IDLE)

    def inherited(self, place: Place, unended: Collection[Order]) -> set[Order]:
        """A note from a disk in doubt could displace the true one, which the store is bringing.

        So none is written yet.
        """
        facts, device, home = self._facts, place.device, place.home
        own, lost = inherited(note := home_noted(facts, device), home, unended), self._lost.pop(device, 0)
        if device in self._unseen or device in self.starts:
            self._unnoted.update([device] * bool(device in self._unseen and (note.zone != home if note else unended)))
            return own
        if lost and not note and (former := facts.former_homes.get(device)) != home:
            own = lost_with_disk(former, is_idle(lost), unended)
        has_moved = device in facts.former_homes or (note and note != (home, ()))
        note_home(facts, device, home, unended, own)
        if has_moved and (store := self._keeping.stores.get(place.host)) and (held := held_home_note(facts, device)):
            store.state(FactKind.HOME.value, device, held.version, held.value)
        return own

    def note_review(self, device: int, review: Review) -> None:
        if presumed := self.starts.get(device):
            own = restraints_of([*review.standing, *presumed_orders(presumed)])
            self._reviewed[device] = bool(review.standing) * (presumed if is_idle(presumed) else own)
        else:
            self._reviewed[device] = restraints_of(review.standing) if review.standing else 0
        if any(order.kind == OrderKind.PAUSE for order in review.standing):
            self._reviewed[device] = _PAUSED

    def to_note(self, ids: Array, hosts: Array, deepest: Array | None) -> tuple[Array, Array] | None:
        """For each row, the digest and the restraints that its inverter is to keep. With `NO_DIGEST`, no others.

        `deepest` is as `Limits` has it.
        """
        if not (stores := self._keeping.stores):
            return None
        if self._reviewed or len(ids) != len(self._ids):
            self._lay_out(ids)
        digests = [store.replica.table.digest for store in stores.values()]
        if not self._to_note or self._noted_from[0] != digests or self._noted_from[1] is not deepest:
            steps = np.zeros(len(ids), np.uint16) if deepest is None else limit_steps(deepest)
            is_restrained, noted = (self._restraints | steps) != 0, np.full(len(ids), NO_RESTRAINTS, np.uint32)
            for host in np.unique(hosts[is_restrained]).tolist():
                noted[is_restrained & (hosts == host)] = stores[host].replica.name_table()
            # A controller in doubt may have obeyed orders that neither its old digest nor its store's would show.
            noted[~self._is_sure] = np.where(is_restrained, RESTRAINED_IN_DOUBT, NO_DIGEST)[~self._is_sure]
            ungrounded = [device for device, doubt in self._of_starts.items() if not doubt.has_grounds]
            noted[_rows(ids, [*self._unseen, *ungrounded])] = NO_DIGEST
            others = np.where(self._restraints, self._restraints, self._presumed)
            self._to_note = noted, with_limit(others, np.maximum(steps, self._presumed_steps))
            self._noted_from = digests, deepest
        return self._to_note

    def _lay_out(self, ids: Array) -> None:
        if len(ids) != len(self._ids):
            restraints = np.zeros(len(ids), np.uint16)
            restraints[ids.searchsorted(self._ids)] = self._restraints
            self._ids, self._restraints = ids, restraints
        self._restraints[_rows(ids, self._reviewed)] = [*self._reviewed.values()]
        self._is_sure = np.ones(len(ids), bool)
        self._presumed, self._presumed_steps = np.zeros((2, len(ids)), np.uint16)
        self._is_sure[unsure := _rows(ids, self.starts)] = False
        self._presumed[unsure] = [*self.starts.values()]
        self._presumed_steps[unsure] = [self._of_starts[device].limit_steps for device in self.starts]
        self._reviewed, self._to_note = {}, None

    def _see_installed(self, settings: Array, placement: Placement, measured: Array, rows: Array) -> None:
        """A new inverter shows no restraints, so its controller shares the doubt of the nearest device."""
        self._unmeasured.difference_update(settings["id"][rows].tolist())
        rows = rows[(measured["epoch"][rows] == 0) & (settings["mapped_as"][rows] != settings["id"][rows])]
        for row, (device, nearest) in zip(rows.tolist(), settings[["id", "mapped_as"]][rows].tolist(), strict=True):
            if doubt := self._of_starts.get(nearest):
                own = self._new_doubt(int(placement.hosts[row]), doubt.digest, doubt.has_grounds, doubt.limit_steps)
                self._begin(device, own, self.starts[nearest])

    def _see_inverters(self, settings: Array, placement: Placement, measured: Array, rows: Array) -> None:
        """Before the grant, an earlier twin may still write, or a grid process may be catching up.

        So this waits for it.
        """
        if not len(rows):
            return
        seen, devices = measured[rows], settings["id"][rows].tolist()
        self._unseen.difference_update(devices)
        self.unreviewed |= self._unnoted.intersection(devices)
        self._unnoted.difference_update(devices)
        self._to_note = None
        # An inverter that shows no digest may have forgotten a pause, unless it is new or holds a curve, which a pause
        # takes off.
        holds_curve = (settings["kind"][rows] < SENSOR) & ~np.isin(shown_curves(seen), (NO_CURVE, TAKES_NO_CURVE))
        may_hide_a_pause = (seen["orders_digest"] == NO_DIGEST) & (seen["epoch"] > 1) & ~holds_curve
        at = np.flatnonzero((seen["restraints"] != 0) | may_hide_a_pause)
        shown = seen[["device", "orders_digest", "restraints"]][at].tolist()
        for host, (device, digest, restraints) in zip(placement.hosts[rows[at]].tolist(), shown, strict=True):
            is_current = not (self._backlog.binds or device in self._facts.changed)
            others, steps = apart_from_limit(restraints)
            if not (is_current and self._replica(host).has_all_of(digest)):
                steps *= digest != NO_DIGEST  # an earlier release kept a hash there
                self._begin(
                    device, self._new_doubt(host, digest, bool(restraints), steps), others if restraints else IDLE
                )
            elif others not in (0, IDLE) and device in self._facts.former_homes:
                self._lost[device] = others  # the digest does not cover its home note, which may be lost alone
                self.unreviewed.add(device)

    def _begin(self, device: int, doubt: _Doubt, restraints: int) -> None:
        self.starts[device], self._of_starts[device] = restraints, doubt
        self.unreviewed.add(device)

    def _new_doubt(self, host: int, digest: int, has_grounds: bool, steps: int = 0) -> _Doubt:
        """Earlier answers say nothing of what was acknowledged since, so a new doubt needs a new get."""
        if host not in self._gets:
            self._gets[host] = self._replica(host).begin_get()
        return _Doubt(host, self._gets[host], digest, has_grounds, steps)

    def _ended(self, doubts: dict[int, _Doubt]) -> dict[int, _Doubt]:
        """Takes out the doubts that are over.

        A device that a switch is about to move must first obey the zone it leaves.
        """
        if not (over := {*filter(self._is_over, {*doubts.values()})}):
            return {}
        ended = {each: doubt for each, doubt in doubts.items() if doubt in over and each not in self._facts.changed}
        ended = dict(islice(ended.items(), COPIES_PER_TICK * len(self._keeping.stores) // SETTINGS_COPIES))
        for device in ended:
            del doubts[device]
        self.unreviewed.update(ended)
        return ended

    def _is_over(self, doubt: _Doubt) -> bool:
        replica = self._replica(doubt.host)
        may_give_up = not doubt.has_grounds and replica.silent_in(doubt.get).issubset(self.unreached)
        return replica.has_all_of(doubt.digest) or replica.has_got(doubt.get, self.given_up * may_give_up)

    def _replica(self, host: int) -> Replica:
        return self._keeping.stores[host].replica


def _rows(ids: Array, devices: Collection[int], wanted: Array | None = None) -> Array:
    rows = ids.searchsorted(np.fromiter(devices, np.uint32, len(devices)))
    return rows if wanted is None else np.sort(rows[wanted[rows]])
