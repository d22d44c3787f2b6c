"""On a host, an inverter keeps its controller's restraints, and a digest of the store that they came from.

A controller that starts keeps to those restraints until its host's store has all of that one, or a quorum's word.
journal/decisions/store.md
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from itertools import islice

import numpy as np

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.backlog import COPIES_PER_TICK, SETTINGS_COPIES, Backlog
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.keeping import Keeping
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.doubts import Doubts, Place, Review, RowFlags
from fairvolt.control.orders.inheritance import home_noted, inherited, lost_with_disk, note_home, shared_home_note
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.restraints import IDLE, is_idle, presumed_orders, restraints_of
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.control.settings import Fleet
from fairvolt.signals import NO_CURVE, NO_DIGEST, NO_RESTRAINTS, RESTRAINED_IN_DOUBT, TAKES_NO_CURVE
from fairvolt.store.replica import Get, Replica
from fairvolt.units import SENSOR, Array

_PAUSED = IDLE + 1  # as its whole zone is, and not by an opt-out
_WARNING_TICKS = 3


@dataclass(frozen=True)
class _Doubt:
    """What ends it. Many controllers of a host share one."""

    host: int
    get: Get
    digest: int  # as the inverter shows it
    has_grounds: bool  # the inverter shows restraints, which giving up hosts must not lift


class HostDoubts(Doubts):
    """A controller is unseen until its inverter has granted it an epoch, then in doubt or sure, and at last sure."""

    def __init__(self, facts: Facts, keeping: Keeping, backlog: Backlog, hand_inherited: Callable[[int], None]) -> None:
        """`hand_inherited` hands a device what its host's store has of its former homes."""
        super().__init__()
        self._hand_inherited = hand_inherited
        self.unreached: Collection[int] = ()  # hosts that do not even answer greetings
        self.given_up = 0  # how many hosts the operator has told it to go on without
        self._facts, self._keeping, self._backlog = facts, keeping, backlog
        self._unseen: set[int] = set()
        self._unmeasured: set[int] = set()  # those of them that may have just been installed
        self._of_starts: dict[int, _Doubt] = {}
        self._of_moves: dict[int, _Doubt] = {}
        self._gets: dict[int, Get] = {}  # that this tick has begun, by host
        self._unnoted: set[int] = set()  # their home notes wait until they are sure
        self._lost: dict[int, int] = {}  # the restraints of a doubt that has just ended
        self._restraints = np.zeros(0, np.uint16)  # for each row, as are the next
        self._is_sure = np.zeros(0, bool)
        self._reviewed: dict[int, int] = {}  # restraints that have yet to be put in those
        self._ids = np.zeros(0, np.uint32)
        self._to_note: tuple[list[int], Array] | None = None  # each store's digest, and each row's

    @property
    def is_busy(self) -> bool:
        return bool(self._unseen or self.devices)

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
        if self._backlog.binds:  # what its store has learned has yet to reach it
            return
        for device in self._ended(self._of_moves):
            del self.moves[device]
        for device, doubt in self._ended(self._of_starts).items():
            self._lost[device] = self.starts.pop(device) * doubt.has_grounds
            self._hand_inherited(device)

    def warnings(self, tick: int, fleet: Fleet) -> list[HostMail]:
        """Of pauses that its hosts have lost, for peers that were down when those were given."""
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
        """A host that has heard no quorum since its start may have missed that pause, and shares the doubt."""
        warnings = {(to, each.device, each.version) for to, each in mail if each.kind == MessageType.PAUSE_LOST}
        for host, zone, digest in sorted(each for each in warnings if each[0] in self._keeping.stores):
            if not self._is_over(doubt := _Doubt(host, self._replica(host).first_get, digest, has_grounds=False)):
                concerned = (hosts == host) & (fleet.settings["zone"] == zone) & (idle is None or idle == 0)
                for device in {*fleet.settings["id"][concerned].tolist()} - self.starts.keys():
                    self._begin(device, doubt, IDLE)

    def inherited(self, place: Place, unended: Collection[Order]) -> set[Order]:
        """A note that was written from a disk in doubt could displace the true one, which the store is bringing."""
        facts, device, home = self._facts, place.device, place.home
        own, lost = inherited(note := home_noted(facts, device), home, unended), self._lost.pop(device, 0)
        if device in self._unseen or device in self.starts:
            self._unnoted.update([device] * bool(device in self._unseen and (note.zone != home if note else unended)))
            return own
        if lost and not note and (former := facts.former_homes.get(device)) != home:
            own = lost_with_disk(former, is_idle(lost), unended)
        has_moved = device in facts.former_homes or (note and note != (home, ()))
        if (news := note_home(facts, device, home, unended, own)) and has_moved and place.host in self._keeping.stores:
            self._keeping.stores[place.host].file(Kept(shared_home_note(device, news), is_for_radio=True))
        return own

    def note_review(self, device: int, review: Review) -> None:
        if presumed := self.starts.get(device):
            own = restraints_of([*review.standing, *presumed_orders(presumed)])
            self._reviewed[device] = bool(review.standing) * (presumed if is_idle(presumed) else own)
        else:
            self._reviewed[device] = restraints_of(review.standing) if review.standing else 0
        if any(order.kind == OrderKind.PAUSE for order in review.standing):
            self._reviewed[device] = _PAUSED

    def to_note(self, ids: Array, hosts: Array) -> tuple[Array, Array] | None:
        """For each row, the digest and the restraints that its inverter is to keep. With `NO_DIGEST`, no others."""
        if not (stores := self._keeping.stores):
            return None
        if self._reviewed or len(ids) != len(self._ids):
            self._lay_out(ids)
        digests = [store.replica.table.digest for store in stores.values()]
        if not self._to_note or self._to_note[0] != digests:
            is_restrained, noted = self._restraints != 0, np.full(len(ids), NO_RESTRAINTS, np.uint32)
            for host in np.unique(hosts[is_restrained]).tolist():
                noted[is_restrained & (hosts == host)] = stores[host].replica.name_table()
            # In doubt it may have obeyed orders that neither its old digest nor its store's would call for.
            noted[~self._is_sure] = np.where(is_restrained, RESTRAINED_IN_DOUBT, NO_DIGEST)[~self._is_sure]
            ungrounded = [device for device, doubt in self._of_starts.items() if not doubt.has_grounds]
            noted[_rows(ids, [*self._unseen, *ungrounded])] = NO_DIGEST
            self._to_note = digests, noted
        return self._to_note[1], self._restraints

    def _lay_out(self, ids: Array) -> None:
        if len(ids) != len(self._ids):
            restraints = np.zeros(len(ids), np.uint16)
            restraints[ids.searchsorted(self._ids)] = self._restraints
            self._ids, self._restraints = ids, restraints
        self._restraints[_rows(ids, self._reviewed)] = [*self._reviewed.values()]
        self._is_sure = np.ones(len(ids), bool)
        self._is_sure[_rows(ids, self.starts)] = False
        self._reviewed, self._to_note = {}, None

    def _see_installed(self, settings: Array, placement: Placement, measured: Array, rows: Array) -> None:
        """A new inverter shows nothing, so its controller shares the doubt of the nearest one."""
        self._unmeasured.difference_update(settings["id"][rows].tolist())
        rows = rows[(measured["epoch"][rows] == 0) & (settings["mapped_as"][rows] != settings["id"][rows])]
        for row, (device, nearest) in zip(rows.tolist(), settings[["id", "mapped_as"]][rows].tolist(), strict=True):
            if doubt := self._of_starts.get(nearest):
                own = self._new_doubt(int(placement.hosts[row]), doubt.digest, doubt.has_grounds)
                self._begin(device, own, self.starts[nearest])

    def _see_inverters(self, settings: Array, placement: Placement, measured: Array, rows: Array) -> None:
        """No sooner than the grant: until then an earlier twin may write, or a grid process may be catching up."""
        if not len(rows):
            return
        seen, devices = measured[rows], settings["id"][rows].tolist()
        self._unseen.difference_update(devices)
        self.unreviewed |= self._unnoted.intersection(devices)
        self._unnoted.difference_update(devices)
        self._to_note = None
        # One that shows nothing has lost its memory, unless it is new or holds a curve, which a pause takes off.
        holds_curve = (settings["kind"][rows] < SENSOR) & ~np.isin(seen["still_ticks"], (NO_CURVE, TAKES_NO_CURVE))
        may_hide_a_pause = (seen["orders_digest"] == NO_DIGEST) & (seen["epoch"] > 1) & ~holds_curve
        at = np.flatnonzero((seen["restraints"] != 0) | may_hide_a_pause)
        shown = seen[["device", "orders_digest", "restraints"]][at].tolist()
        for host, (device, digest, restraints) in zip(placement.hosts[rows[at]].tolist(), shown, strict=True):
            is_current = not (self._backlog.binds or device in self._facts.changed)
            if not (is_current and self._replica(host).has_all_of(digest)):
                self._begin(device, self._new_doubt(host, digest, has_grounds=bool(restraints)), restraints or IDLE)

    def _begin(self, device: int, doubt: _Doubt, restraints: int) -> None:
        self.starts[device], self._of_starts[device] = restraints, doubt
        self.unreviewed.add(device)

    def _new_doubt(self, host: int, digest: int, has_grounds: bool) -> _Doubt:
        """Earlier answers say nothing of what has been acknowledged since."""
        if host not in self._gets:
            self._gets[host] = self._replica(host).begin_get()
        return _Doubt(host, self._gets[host], digest, has_grounds)

    def _ended(self, doubts: dict[int, _Doubt]) -> dict[int, _Doubt]:
        """Not one whose news of a switch is about to move it, since it must first obey the zone that it leaves."""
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
