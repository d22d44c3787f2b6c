"""A controller is unsafe at an inverter whose limits it does not know, so it gets no measurement of that."""

from typing import Any

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.folder import edition_id
from fairvolt.wire.generations import WireEdition

MIXED_EDITIONS = (
    "this host and its grid process run different editions, and a device whose limits differ between those is not "
    "commanded. Copy the latest folder to both, and restart the one that is behind"
)


def edition_on_wire(plan: dict[str, Any], number: int) -> WireEdition:
    return WireEdition(number, int(edition_id(plan, number)[:8] or "0", 16))


class ChangedLimits:
    """Only the later of two editions knows what has changed, so hosts and grid processes both go by this."""

    def __init__(self, plan: dict[str, Any]) -> None:
        self._plan = plan
        self._ids = {int(edition): np.array(ids, np.uint32) for edition, ids in plan["changed_limits"].items()}

    def same_in(self, edition: WireEdition, measured: Array) -> Array:
        """The measurements of the devices whose limits have not changed since that edition."""
        plan, number = self._plan, edition.number
        is_ancestor = number not in plan["passed_over"] and edition_on_wire(plan, number).may_be(edition)
        if number <= plan["edition"] and not is_ancestor:  # so any limit may differ
            return measured[:0]
        for later, ids in self._ids.items():
            if later > number:
                measured = measured[~np.isin(measured["device"], ids)]
        return measured

    def with_next(self, edition: int, ids: Array) -> dict[str, list[int]]:
        """For the next plan, which names each device only under its last change."""
        changed = {earlier: np.setdiff1d(own, ids) for earlier, own in self._ids.items()} | {edition: ids}
        return {str(number): own.tolist() for number, own in changed.items() if len(own)}
