"""Tells each waiting host, and the log, which hosts are awaited and why."""

import numpy as np

from fairvolt.cluster.grid_process.backing import Send
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.attendance import Attendance
from fairvolt.cluster.grid_process.recollection.gates import Gates
from fairvolt.cluster.grid_process.recollection.trust import Trust
from fairvolt.cluster.grid_process.reservation import Reservation
from fairvolt.logs import log
from fairvolt.wire.datagram import Kind
from fairvolt.wire.recall import AWAITED, Wait, advice

MOST_NAMED = 100


class Notices:
    """It changes nothing that is decided."""

    def __init__(
        self, part: Part, attendance: Attendance, trust: Trust, gates: Gates, reservation: Reservation, send: Send
    ) -> None:
        self._part, self._attendance, self._trust = part, attendance, trust
        self._gates, self._reservation, self._send = gates, reservation, send
        self._logged: dict[Wait, set[int]] = {}  # a wait is logged again only when its hosts differ from these

    def give(self, has_begun: bool) -> None:
        attendance, gates = self._attendance, self._gates
        waiting = gates.is_undecided | ~gates.is_reserved | (not has_begun)
        is_unmeasured = waiting & ~gates.runs_on
        all_awaited: dict[Wait, set[int]] = {}
        for host in attendance.holders.keys() - attendance.untold if waiting.any() else self._trust.provisional:
            wait, awaited = self._wait_of(host, bool(is_unmeasured[self._part.host_rows[host]].any()))
            if awaited:
                self._send(host, Kind.AWAITED, wait, np.array(sorted(awaited)[:MOST_NAMED], AWAITED))
                all_awaited.setdefault(wait, set()).update(awaited)
        for wait, awaited in all_awaited.items():
            if awaited != self._logged.get(wait):
                level = "warning" if self._reservation.earlier else "info"  # at a first start, hosts come one by one
                log("waiting_for_hosts", level=level, advice=advice(wait, sorted(awaited)[:MOST_NAMED]))
        self._logged = all_awaited

    def _wait_of(self, host: int, is_unmeasured: bool) -> tuple[Wait, set[int]]:
        attendance = self._attendance
        if attendance.new_hosts:
            return Wait.FOR_A_LOST_CHANGE, attendance.new_hosts
        if not is_unmeasured:
            is_barred = host in self._trust.provisional or not self._gates.has_gone_on(host)
            return Wait.TO_TAKE_CHANGES, attendance.untold if is_barred else set()
        if attendance.may_hide_a_change:
            return Wait.FOR_A_LOST_CHANGE, attendance.untold
        if not len(self._gates.undecided(host)):
            return Wait.FOR_WITNESSES, attendance.untold.union(self._reservation.behind) - attendance.given_up
        if host in self._trust.short and (holders := attendance.untold_holders(host)):
            return Wait.FOR_A_LOST_CHANGE, holders
        awaited = attendance.awaited
        return Wait.FOR_WITNESSES, awaited & attendance.holders[host] if attendance.knows_epochs else awaited
