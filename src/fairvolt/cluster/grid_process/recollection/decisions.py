"""Decides for each device which version is its last, and opens its gate."""

from collections.abc import Iterator

import numpy as np

from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.attendance import Attendance
from fairvolt.cluster.grid_process.recollection.copies import choose, later_copies, newest_on, only_of
from fairvolt.cluster.grid_process.recollection.gates import Gates
from fairvolt.cluster.grid_process.recollection.inverters import Inverters
from fairvolt.cluster.grid_process.recollection.own_data import OwnData
from fairvolt.cluster.grid_process.recollection.recalled import NO_ROWS, Recalled
from fairvolt.cluster.grid_process.recollection.trust import Trust
from fairvolt.cluster.grid_process.recollection.witnesses import Witnesses
from fairvolt.cluster.grid_process.reservation import Reservation
from fairvolt.cluster.grid_process.upgrade import UNCONFIRMED
from fairvolt.logs import log
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.recall import Source

_MOST_MISSED_TICKS = TICKS_PER_S  # a host that was away for longer may have been replaced
_NO_DEVICES = np.zeros(0, int)

Copies = dict[int, Array]  # by the host that holds them


class Decisions:
    def __init__(
        self,
        part: Part,
        own: OwnData,
        attendance: Attendance,
        recalled: Recalled,
        trust: Trust,
        gates: Gates,
        inverters: Inverters,
        witnesses: Witnesses,
        reservation: Reservation,
    ) -> None:
        self._part, self._own, self._attendance, self._recalled = part, own, attendance, recalled
        self._trust, self._gates, self._inverters = trust, gates, inverters
        self._witnesses, self._reservation = witnesses, reservation
        self.new_ids: list[int] = []  # no earlier start had these devices, so they can lack no change

    def make(self, told: set[int], has_begun: bool, knows_all_devices: bool) -> None:
        """The hosts in `told` have just told all."""
        attendance, trust, part = self._attendance, self._trust, self._part
        plates, doubted = part.state(0).nameplates, set(trust.doubted(knows_all_devices))
        disbelieved = self._judge_hosts(plates, doubted, told)
        heard = attendance.holders.keys() - attendance.untold
        candidates = heard - trust.stopping if attendance.knows_epochs else set()
        self._open_new_devices(candidates)
        ready = self._ready_hosts(candidates, has_begun)

        # An old disk shows a proposal as dropped, but a run on empty data may have put it in force since.
        plates["epoch"][np.isin(part.hosts_by_id(plates["device"]), list(trust.gone_back))] = 0
        behind = trust.short | trust.open_doubts
        holders = self._recalled.rows if ready or behind else ()
        later = later_copies({holder: self._recalled.of(holder, Source.COPY) for holder in holders}, plates)

        trust.provisional = trust.provisional.difference(ready).union(filter(trust.would_wait, ready))
        renewed, copies = [_NO_DEVICES], [NO_ROWS]
        for host, may_be_hidden in ready.items():
            held = _of_devices(later, self._gates.ids[self._gates.undecided(host)])
            if host not in disbelieved:
                renewed.append(self._believe(host, np.concatenate([NO_ROWS, *held.values()])))
            if len(rows := self._gates.undecided(host)):
                copies += self._go_by_copies(host, rows, held, may_be_hidden)
                renewed.append(self._gates.decided_among(rows))
        self._inverters.skip_epochs(np.concatenate(renewed), self._reservation.earlier)
        self._inverters.take_copies(taken := np.concatenate(copies))

        if attendance.to_give_up:
            raised = part.hosts_by_id(taken["device"]).tolist()  # a copy raises the tally, which may then hide a loss
            trust.doubts |= trust.provisional & doubted.union(raised)
            self._forget_erasable_copies()
        # Inverters that wait run meanwhile. They must not do so by a record that is old, or that no tally can check.
        waiting = self._gates.ids[np.concatenate([_NO_DEVICES, *map(self._gates.undecided, behind)])]
        part.presume(newest_on(1, list(_of_devices(later, waiting).values())))
        self._reservation.stay_ahead_of(int(part.state(0).nameplates["epoch"].max()))

    def running_on(self) -> Iterator[tuple[Array, Array]]:
        """For each host, the devices that may go on while they are undecided, and their epochs. Only on the last save.

        A host that was measured to the end, in epochs that the last save still has, was never replaced. Those epochs
        were reserved, and it is granted no other until it is decided.
        """
        attendance, trust = self._attendance, self._trust
        if trust.is_blank or attendance.is_handing_over or attendance.new_hosts:
            return
        has_run_on, is_eligible = self._gates.may_run_on, self._gates.is_undecided & ~self._part.lacks_first_command()
        end_tick = max(self._own.tick, self._inverters.reached_tick)
        in_doubt = trust.doubts | trust.gone_back | trust.stopping | trust.provisional
        for host in attendance.holders.keys() - attendance.untold - in_doubt:
            rows, seen = self._seen_by(host, (own := self._part.host_rows[host])[is_eligible[own]])
            goes_on = has_run_on[rows] | (seen["tick"] + _MOST_MISSED_TICKS >= end_tick)
            yield rows[goes_on], seen["epoch"][goes_on]

    def _judge_hosts(self, plates: Array, doubted: set[int], told: set[int]) -> set[int]:
        """By the witnesses' tallies. Returns the hosts whose epochs and word are from a run that may lack a change."""
        trust, may_run_on = self._trust, self._gates.may_run_on
        trust.stays_blank &= not self._attendance.knows_epochs
        whole, trust.short = self._witnesses.judge(plates)
        trust.vouched = trust.vouched | (whole - doubted)
        if told:
            self._reconsider(trust.provisional.union(trust.short if told & self._attendance.given_up else ()))
        disbelieved = trust.short | (trust.provisional & doubted)
        trust.gone_back |= disbelieved
        trust.stopping |= {host for host in disbelieved if may_run_on[self._part.host_rows[host]].any()}
        return disbelieved

    def _reconsider(self, hosts: set[int]) -> None:
        """These hosts went on without another, which has now told what it holds."""
        trust = self._trust
        for host in filter(self._gates.has_gone_on, hosts):
            if host in trust.short:
                trust.vouched.discard(host)
            elif trust.would_wait(host):
                continue
            if host in trust.vouched:
                trust.provisional.discard(host)
            else:
                self._gates.close(host)
                trust.stopping.add(host)

    def _open_new_devices(self, hosts: set[int]) -> None:
        """They wait until their host can be decided. The witnesses cannot vouch for a host that is decided in part."""
        for host in hosts if self.new_ids else ():
            rows = self._gates.undecided(host)
            self._gates.open(rows[np.isin(self._gates.ids[rows], self.new_ids)])

    def _ready_hosts(self, hosts: set[int], has_begun: bool) -> dict[int, bool]:
        """Those that can be decided now, each with whether a silent holder may have a change that it lacks.

        Until the process begins, all holders have time to answer: they may complete a change that a crash broke off.
        After that, the silent holders must be too few to have all copies of an acknowledged change.
        """
        attendance, trust, awaited = self._attendance, self._trust, self._attendance.awaited
        ready = {}
        for host in hosts:
            if len(self._gates.undecided(host)):
                silent = len(attendance.holders[host] & (attendance.untold if host in trust.short else awaited))
                hiding = 0 if host in trust.vouched else silent
                if not silent or (has_begun and hiding < attendance.other_copies):
                    ready[host] = hiding > 0
        return ready

    def _believe(self, host: int, later: Array) -> Array:
        """Takes the host's word for what it has seen since its start. Returns the devices that need a new epoch.

        Data from the end of the last run would show a successor of this host. But a backup from when the host was cut
        off looks the same, and any silent holder may have that successor's proposal. A new epoch outranks it.
        """
        rows, seen = self._seen_by(host, self._gates.undecided(host))
        later, tick = later[np.isin(later["device"], seen["device"])], int(seen["tick"].max(initial=0))
        has_successor = (later["epoch"] > seen["epoch"][seen["device"].searchsorted(later["device"])]).any()
        if has_successor or tick + _MOST_MISSED_TICKS < self._inverters.reached_tick:
            return rows[:0]
        self._gates.open_as_seen(rows, seen["epoch"])
        if not self._attendance.untold_holders(host) and self._own.is_confirmed_by(tick, self._inverters.reached_tick):
            # Their controllers may have seen a first command taken, and must give one again.
            return rows[self._part.lacks_first_command()[rows]]
        return rows

    def _go_by_copies(self, host: int, rows: Array, held: Copies, may_be_hidden: bool) -> list[Array]:
        """Returns the copies that these devices of the host must commit."""
        trust, needed = self._trust, self._attendance.other_copies
        if host in trust.vouched and host not in trust.short and not self._attendance.is_handing_over:
            return [self._choose_copies(host, rows, only_of(held, host), needed, may_be_hidden)]
        if not trust.has_upgraded:
            return [self._choose_copies(host, rows, held, needed, may_be_hidden)]
        # Under an earlier release a host noted no commit, and one of its holders may have shared the lost disk.
        shown = np.concatenate([self._recalled.of(host, Source.SEEN), self._recalled.of(host, Source.STORED)])
        is_noted = np.isin(self._gates.ids[rows], shown["device"][shown["epoch"] > 0])
        return [
            self._choose_copies(host, rows[is_noted], held, needed, may_be_hidden),
            self._choose_copies(host, rows[~is_noted], held, max(needed - 1, 0), may_be_hidden),
        ]

    def _choose_copies(self, host: int, rows: Array, later: Copies, needed: int, may_be_hidden: bool) -> Array:
        ids, other_copies = self._gates.ids[rows], self._attendance.other_copies
        held = _of_devices(later, ids)
        own = NO_ROWS if self._attendance.is_handing_over else held.pop(host, NO_ROWS)
        others = list(held.values())
        taken, unsure = choose(own, others, needed, int(may_be_hidden))
        if self._trust.hiding_holders(host) and not may_be_hidden and len(choose(own, others, needed, 1)[1]):
            self._trust.provisional.add(host)  # a holder that is given up may have the deciding copy
        if needed < other_copies:
            confirmed, _ = choose(own, others, other_copies, 0)
            self._warn_of_unconfirmed(np.setdiff1d(taken["device"], confirmed["device"]))
        is_sure, has_copy = ~np.isin(ids, unsure), np.isin(ids, taken["device"])
        recovering = self._recalled.of(host, Source.RECOVERING)
        self._part.catch_up(recovering[np.isin(recovering["device"], ids[is_sure])])
        self._gates.open(rows[is_sure & ~has_copy])
        self._gates.open_once_saved(rows[is_sure & has_copy])
        return taken

    def _warn_of_unconfirmed(self, ids: Array) -> None:
        for region in self._part.regions.values() if len(ids) else ():
            for name in region.devices.name[np.isin(region.devices.id, ids)].tolist():
                log("unconfirmed_change", level="warning", device=name, advice=UNCONFIRMED)

    def _forget_erasable_copies(self) -> None:
        """A device's next change erases its dropped proposals. If it is decided again, it must not get one of those."""
        running = self._gates.ids[~self._gates.is_undecided]
        changeable = running[~np.isin(self._part.hosts_by_id(running), list(self._trust.provisional))]
        for host in self._recalled.rows.keys() - self._attendance.untold if self._attendance.has_quorum_told else ():
            self._recalled.forget_copies(host, changeable)

    def _seen_by(self, host: int, rows: Array) -> tuple[Array, Array]:
        places, seen = self._recalled.seen_by(host, self._gates.ids[rows])
        return rows[places], seen


def _of_devices(copies: Copies, ids: Array) -> Copies:
    return {holder: rows[np.isin(rows["device"], ids)] for holder, rows in copies.items()}
