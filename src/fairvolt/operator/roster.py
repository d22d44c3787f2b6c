"""What a cluster's folder knows of machines that do not answer an order."""

from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple


def was_prepared_by_0_3(plan: Mapping[str, object]) -> bool:
    """And no later `prepare` has found all its boxes upgraded."""
    return "probe_reaches" not in plan or "may_run_0_3" in plan  # 0.4.0 added the first


class Roster(NamedTuple):
    machine_of: Mapping[str, int] = {}  # by device
    neighbors_of: Callable[[int], Collection[int] | None] = lambda _: None  # a box's, by radio, if they are known
    may_run_0_3: bool = False  # that release has prepared these boxes

    def unreached(self, lacking: Collection[str], running: Collection[str], refusing: Collection[int]) -> list[str]:
        """The `lacking` devices whose machine refuses, or that no chain of radios joins to a `running` one."""
        reached = {self.machine_of.get(name) for name in running}
        silent = {self.machine_of[name] for name in lacking if name in self.machine_of}.difference(refusing)
        links = {box: self.neighbors_of(box) for box in silent - reached}
        while joined := {box for box, own in links.items() if own is None or not reached.isdisjoint(own)}:
            reached |= joined
            links = {box: own for box, own in links.items() if box not in joined}
        lost = {*refusing, *links}
        return [name for name in lacking if self.machine_of.get(name) in lost]
