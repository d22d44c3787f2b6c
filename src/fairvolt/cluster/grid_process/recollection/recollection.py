"""Asks the hosts each tick, hears their answers, and has devices decided whenever there is news."""

from collections.abc import Collection, Mapping

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.holders import Holders, keepers_of
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.attendance import Attendance
from fairvolt.cluster.grid_process.recollection.decisions import Decisions
from fairvolt.cluster.grid_process.recollection.gates import Gates
from fairvolt.cluster.grid_process.recollection.inverters import Inverters
from fairvolt.cluster.grid_process.recollection.notices import MOST_NAMED, Notices
from fairvolt.cluster.grid_process.recollection.own_data import OwnData
from fairvolt.cluster.grid_process.recollection.recalled import Recalled
from fairvolt.cluster.grid_process.recollection.trust import Trust
from fairvolt.cluster.grid_process.recollection.witnesses import Witnesses
from fairvolt.signals import ON_STANDBY
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import RECALL, RECALLED, TALLY, WITNESSED, Source

RECOLLECTED: dict[Kind, np.dtype] = {Kind.RECALLED: RECALLED, Kind.TALLIES: TALLY, Kind.WITNESSED: WITNESSED}

_UNRESERVED_EPOCHS = 1000  # earlier releases reserved none, and granted one at each start of a controller
_GRACE_TICKS = TICKS_PER_S  # for a host that is given up, but is there all the same, or whose disk is slow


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
        self._part, self._backing, self._send, self._own = part, backing, send, own
        self._reservation = reservation = backing.reservation
        backing.holders_by_id, backing.gives_up = None, bool(given_up) or own.is_last_save
        members = {*holders, *keepers_of(holders)}
        self.witnesses = witnesses = Witnesses(part, members, send)
        self.inverters = inverters = Inverters(part)
        self._recalled = recalled = Recalled()
        self._gates = gates = Gates(part, reservation)
        self._attendance = attendance = Attendance(holders, members, former, given_up, witnesses)
        self.trust = trust = Trust(part, own, attendance, recalled, gates, witnesses)
        self._decisions = Decisions(part, own, attendance, recalled, trust, gates, inverters, witnesses, reservation)
        self._notices = Notices(part, attendance, trust, gates, reservation, send)
        self._has_begun = False  # the hosts have had their time to answer. It stays set
        self._has_a_host_run_on = False  # it stays set
        self._is_decision_due = False  # for another reason than that a host has told all
        self._skipped_to_epoch = 0  # every decided device has skipped what earlier starts reserved up to here
        self._ticks = 0  # since this start
        self._partly_reserved_ticks = 0  # for how long only some of the hosts have had the reservation

    @property
    def silent(self) -> list[int]:
        return sorted(self._attendance.awaited)

    @property
    def has_reserved(self) -> bool:
        return self._reservation.is_made

    @property
    def has_a_quorum(self) -> bool:
        """A quorum shows that this placement is still in force."""
        return self._attendance.has_quorum_told and not self._attendance.new_hosts

    @property
    def has_heard_most(self) -> bool:
        return self._backing.is_majority(self._attendance.members - self._attendance.untold)

    @property
    def knows_epochs(self) -> bool:
        return self._attendance.knows_epochs

    @property
    def knows_every_successor(self) -> bool:
        """Whether it knows of each host that has replaced another, and has had a change acknowledged."""
        return self._own.is_last_save or (self.has_a_quorum and self.knows_epochs)

    @property
    def lets_hosts_run_on(self) -> bool:
        return bool(self._gates.may_run_on.any())

    @property
    def doubted(self) -> list[int]:
        """To be saved."""
        return self.trust.doubted(self._backing.settled)

    @property
    def _has_caught_up(self) -> bool:
        if not (self._has_begun and self.has_reserved):
            return False
        return not (self.trust.provisional or self._gates.is_undecided.any())

    def handover_wait(self) -> str:
        """Why no handover may begin, or why the last one is not over. For any thread."""
        attendance = self._attendance
        if awaited := sorted(attendance.untold.copy()) or (self.witnesses.unaware if attendance.former else []):
            return f"it waits for these hosts: {' '.join(map(str, awaited[:MOST_NAMED]))}"
        return "" if self._has_caught_up else "it is catching up with its hosts"

    def await_new_hosts(self, hosts: set[int]) -> None:
        """A disk may have forgotten a handover to these hosts. A host that has run on shows that there was none."""
        if hosts and not self._has_a_host_run_on:
            self._has_a_host_run_on = any(len(self._recalled.of(host, Source.SEEN)) for host in self._recalled.rows)
        hosts = set() if self._has_a_host_run_on else hosts
        self._is_decision_due |= hosts != self._attendance.new_hosts
        self._attendance.new_hosts = hosts

    def begin(self) -> None:
        """The hosts have had their time to answer."""
        self._is_decision_due |= not self._has_begun
        self._has_begun = True

    def may_show(self, measured: Array, tick: int, saved_tick: int) -> Array:
        """For each of this tick's measurements, whether its host may see it."""
        self.begin()
        epochs = measured["epoch"].astype(np.int64)
        self._reservation.stay_ahead_of(int(epochs.max()))
        for host in list(self.trust.stopping):
            own = measured[self._part.host_rows[host]]
            if not (own["cmd_kw"].any() or own["cmd_kvar"][own["position"] < ON_STANDBY].any()):
                self.trust.stopping.remove(host)
                self._is_decision_due = True
        return self._gates.step(epochs, tick, saved_tick)

    def ask(self) -> None:
        """Once a tick."""
        attendance, witnesses = self._attendance, self.witnesses
        for host in attendance.untold:
            self._send(host, Kind.RECALL, 0, np.zeros(1, RECALL))
        for host in self._reservation.behind:
            self._backing.tell(host)
        # Hosts that went on without a quorum begin no change until a quorum has told what they may lack.
        witnesses.tell(self._reservation.on_quorum if attendance.has_quorum_told else 0)
        self._ticks += 1
        if self._ticks == _GRACE_TICKS:
            attendance.given_up = self._backing.given_up = attendance.to_give_up
            self._is_decision_due = True
        if self._ticks % TICKS_PER_S == 0:
            self._notices.give(self._has_begun)
            if self._has_caught_up if attendance.is_handing_over else witnesses.may_miss_changes and not self.doubted:
                witnesses.cover(self._part.state(0).nameplates)

    def hear(self, datagram: Datagram) -> None:
        host = datagram.sender
        if datagram.kind == Kind.RECALLED:
            self._recalled.add(host, rows_of([datagram], RECALLED), datagram.total_rows)
            if len(self._recalled.of(host, Source.UPGRADED)):
                self._reservation.earlier = max(self._reservation.earlier, _UNRESERVED_EPOCHS)
                self.trust.hear_of_an_upgrade()
        elif not (datagram.kind == Kind.WITNESSED and self._may_be_provisional(host)):
            knew = self.witnesses.may_miss_changes
            self.witnesses.hear(datagram)
            if self.witnesses.may_miss_changes and not knew:
                self.trust.hear_of_an_upgrade()

    def catch_up(self, added: Mapping[int, bool]) -> None:
        """Once a tick. `added` has the ids that the part has just gained, and whether no earlier start had each."""
        if added:
            self._gates.grow()
            self._decisions.new_ids += [id_ for id_, is_new in added.items() if is_new]
        self._take_rows(has_grown=bool(added))
        if self._reservation.earlier > self._skipped_to_epoch:  # a late host knows of a run that the others forgot
            self._skipped_to_epoch = self._reservation.earlier
            self.inverters.skip_epochs(np.flatnonzero(~self._gates.is_undecided), self._skipped_to_epoch)
        told = self._newly_told()
        self._attendance.untold -= told
        is_due, self._is_decision_due = self._is_decision_due or bool(added), False
        if told or is_due:
            self._decide(told)
        if self._reservation.has_news or is_due:
            self._count_reservation()
        self._skip_unreserved_epochs()

    def _take_rows(self, has_grown: bool) -> None:
        recalled = self._recalled
        for host in recalled.rows.keys() if has_grown else recalled.fresh:
            self.inverters.take_shown(recalled.rows[host])
        has_named_holders = self._backing.holders_by_id is not None
        if self._backing.settled and (recalled.fresh if has_named_holders else self._knows_holders):
            self._backing.holders_by_id = recalled.holders_beyond(self._gates.ids.max())
        recalled.fresh = set()

    @property
    def _knows_holders(self) -> bool:
        """Whether enough hosts have answered to name every device of which a record exists."""
        attendance, complete = self._attendance, self._recalled.complete
        unheard = attendance.members - complete - attendance.given_up
        doubted = self.trust.open_doubts if self.trust.has_upgraded else ()
        if any(attendance.may_have_all_copies(len(attendance.holders[host] & unheard)) for host in doubted):
            return False
        return self._backing.is_majority(complete)

    def _newly_told(self) -> set[int]:
        attendance = self._attendance
        told = {host for host in attendance.untold & self._recalled.complete if self._backing.has_all_of(host)}
        told = {host for host in told if host not in attendance.members or self.witnesses.has_heard(host)}
        if attendance.former and self.witnesses.is_covered:  # hosts that were drained may be switched off
            told |= attendance.untold - attendance.members
        return told

    def _decide(self, told: set[int]) -> None:
        self._decisions.make(told, self._has_begun, self._backing.settled)
        if self._own.is_last_save:
            self._gates.let_run_on(self._decisions.running_on())
            lacks_a_quorum = self.lets_hosts_run_on or not self.knows_epochs
            self._backing.gives_up = bool(self._attendance.to_give_up) or lacks_a_quorum

    def _count_reservation(self) -> None:
        members, attendance = self._attendance.members, self._attendance
        self._reservation.has_news = False
        self._reservation.count_on(members, members - attendance.given_up or members - attendance.untold)

    def _skip_unreserved_epochs(self) -> None:
        """The hosts that are there may not grant every block of epochs. A device skips to a block that they may."""
        reservation, gates = self._reservation, self._gates
        is_partly_made = reservation.is_made_in_one_allotment
        self._partly_reserved_ticks = self._partly_reserved_ticks + 1 if is_partly_made else 0
        if self._has_begun and (reservation.is_made or self._partly_reserved_ticks > _GRACE_TICKS):
            rows = np.flatnonzero(~gates.is_undecided & ~gates.is_reserved)
            if len(rows):
                self.inverters.skip_epochs(rows, reservation.before_an_open_block(gates.epochs[rows]))

    def _may_be_provisional(self, host: int) -> bool:
        return self._backing.gives_up and (host in self.trust.provisional or not self._gates.has_gone_on(host))
