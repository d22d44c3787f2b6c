"""When a writer may say that its items are safe. benchmarks/models/store.m"""

from collections.abc import Collection, Mapping

from fairvolt.store.quorums import quorum


class Acknowledgment:
    """The writer asks the members in rounds, each begun after the last has ended.

    A member may say yes, lose its disk, and catch up from others that have yet to store the items. So one round could
    count a copy that is gone. A quorum must say yes in two rounds running, each member under the same boot in both.
    """

    def __init__(self, members: Collection[int]) -> None:
        self.members, self.needed = frozenset(members), quorum(len(members))
        self.holders: Mapping[int, int] = {}  # by the last round, each with its boot
        self.is_due = False  # once true, it stays so

    @property
    def lacks_only_a_round(self) -> bool:
        return not self.is_due and len(self.holders) >= self.needed

    def take_round(self, have_synced: Mapping[int, int]) -> None:
        """`have_synced` has each member that says yes, with its boot."""
        earlier, self.holders = self.holders, {each: have_synced[each] for each in have_synced.keys() & self.members}
        self.is_due |= len(earlier.items() & self.holders.items()) >= self.needed
