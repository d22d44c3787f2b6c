"""Which hosts may lack an acknowledged change, and which are known to lack none."""

from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.attendance import Attendance
from fairvolt.cluster.grid_process.recollection.gates import Gates
from fairvolt.cluster.grid_process.recollection.own_data import OwnData
from fairvolt.cluster.grid_process.recollection.recalled import Recalled
from fairvolt.cluster.grid_process.recollection.witnesses import Witnesses
from fairvolt.store.quorums import most_silent


class Trust:
    """Each set holds hosts of this process. They are separate facts, so a host may be in several."""

    def __init__(
        self, part: Part, own: OwnData, attendance: Attendance, recalled: Recalled, gates: Gates, witnesses: Witnesses
    ) -> None:
        self._part, self._attendance, self._recalled = part, attendance, recalled
        self._gates, self._witnesses = gates, witnesses
        self.vouched: set[int] = set()  # the witnesses have shown that no acknowledged change is missing
        self.short: set[int] = set()  # the witnesses show that a change is missing now
        self.doubts = set(own.doubted)  # a change may be missing that no tally would show. Vouching overrules this
        self.gone_back: set[int] = set()  # were short, or provisional in doubt, during this run. It only grows
        self.provisional = set(own.provisional)  # went on only because others were given up, so they begin no change
        self.stopping: set[int] = set()  # are decided again once their commands have lapsed, as a derate needs
        self.has_upgraded = False  # an earlier release, which kept no tallies, may have acknowledged changes
        # The process's own data cannot say whom to doubt: it was lost, or no host came to its last run.
        self.is_blank = own.is_blank or not part.state(0).nameplates["epoch"].any()
        self.stays_blank = self.is_blank  # it is saved so, until enough hosts have told whether they were upgraded

    @property
    def open_doubts(self) -> set[int]:
        return self.doubts - self.vouched

    def doubted(self, knows_all_devices: bool) -> list[int]:
        """The hosts that the next start must doubt.

        While some devices of a host wait, changes of its other devices raise its tally, and may hide what those lack.
        """
        is_undecided = self._gates.is_undecided
        for host in self.provisional:
            is_undecided[self._part.host_rows[host]] = True
        waits_in_whole = {
            host: is_undecided[rows].all()
            for host, rows in self._part.host_rows.items()
            if host not in self.vouched and (is_undecided[rows].any() or not knows_all_devices)
        }
        risen = self._witnesses.risen(self._part.state(0).nameplates) if waits_in_whole else set()
        return [
            host
            for host, in_whole in waits_in_whole.items()
            if host in self.doubts or not in_whole or (host in risen and not self._ran_in_whole(host))
        ]

    def hear_of_an_upgrade(self) -> None:
        """Only the process's own data says which hosts have changes that no tally covers. Without it, all may have."""
        self.has_upgraded = True
        if self.is_blank:
            self.doubts, self.vouched = set(self._attendance.holders), set()

    def hiding_holders(self, host: int) -> int:
        """How many holders may have a change that this host lacks, whether they are given up or not."""
        return 0 if host in self.vouched else len(self._attendance.untold_holders(host))

    def would_wait(self, host: int) -> bool:
        """If no host were given up."""
        attendance = self._attendance
        too_few_told = len(attendance.untold) > most_silent(len(attendance.members))
        return too_few_told or attendance.may_have_all_copies(self.hiding_holders(host))

    def _ran_in_whole(self, host: int) -> bool:
        return self._recalled.ran_all(host, self._part.ids[self._part.host_rows[host]])
