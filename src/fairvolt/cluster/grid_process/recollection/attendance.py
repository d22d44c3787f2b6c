"""Which hosts have yet to tell what they know, and whether the others are enough."""

from collections.abc import Collection

from fairvolt.cluster.grid_process.holders import Holders
from fairvolt.cluster.grid_process.recollection.witnesses import Witnesses
from fairvolt.store.quorums import OTHER_COPIES, copies, most_silent, quorum


class Attendance:
    """Each host is in one of three states, and only moves down this list.

    - Awaited: it is in `untold`, and control may wait for it.
    - Given up: it is in `untold` and in `given_up`. Control goes on without it, unless a change is known to be missing.
    - Told: its rows, its ledger and its tallies have all arrived, and it has left `untold`.
    """

    def __init__(
        self,
        holders: Holders,
        members: set[int],
        former: Collection[int],
        to_give_up: Collection[int],
        witnesses: Witnesses,
    ) -> None:
        self.holders = holders
        self.members = members  # the process's hosts and their holders. Every quorum is of these, given up or not
        self.former = set(former)  # the members of the placement before this one, if its handover may not be over
        self.untold = members | self.former  # it only shrinks
        self.to_give_up = set(to_give_up)
        self.given_up: set[int] = set()  # empty during a moment of grace, and then `to_give_up`
        self.new_hosts: set[int] = set()  # of a later placement. They have yet to say that this one is still in force
        self.other_copies = copies(len(members)) - 1
        self._witnesses = witnesses

    @property
    def awaited(self) -> set[int]:
        return self.untold - self.given_up

    @property
    def has_quorum_told(self) -> bool:
        return len(self.members - self.untold) >= quorum(len(self.members))

    @property
    def is_handing_over(self) -> bool:
        """No tally can show yet whether a change is missing, so each device goes by the newest copy on any host."""
        return bool(self.former) and not self._witnesses.is_covered

    @property
    def may_hide_a_change(self) -> bool:
        """Of a change's three disks one may be lost, so only one host may be silent. benchmarks/models/handover.m"""
        has_three_copies = min(len(self.former), len(self.members)) > OTHER_COPIES
        return self.is_handing_over and len(self.untold) > has_three_copies

    @property
    def knows_epochs(self) -> bool:
        """The awaited hosts are too few to hide an epoch that an earlier start has reserved."""
        if self.may_hide_a_change or self.new_hosts:
            return False
        return len(self.awaited) <= most_silent(len(self.members - (self.given_up & self.untold)))

    def untold_holders(self, host: int) -> set[int]:
        return self.holders[host] & self.untold

    def may_have_all_copies(self, holders: int) -> bool:
        """Whether so many of a host's holders may have the only copies of an acknowledged change."""
        return holders >= max(self.other_copies, 1)
