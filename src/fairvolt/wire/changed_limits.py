"""A controller is unsafe at an inverter whose limits it does not know, so it gets no measurement of that."""

from collections.abc import Mapping, Sequence

import numpy as np

from fairvolt.units import Array

MIXED_EDITIONS = (
    "this host and its grid process run different editions, and a device whose limits differ between those is not "
    "commanded. Copy the latest folder to both, and restart the one that is behind"
)


class ChangedLimits:
    """Only the later of two editions knows what has changed, so hosts and grid processes both go by this."""

    def __init__(self, ids_by_edition: Mapping[str, Sequence[int]]) -> None:
        self._ids = {int(edition): np.array(ids, np.uint32) for edition, ids in ids_by_edition.items()}

    def same_in(self, edition: int, measured: Array) -> Array:
        """The measurements of the devices whose limits have not changed since that edition."""
        for later, ids in self._ids.items():
            if later > edition:
                measured = measured[~np.isin(measured["device"], ids)]
        return measured

    def with_next(self, edition: int, ids: Array) -> dict[str, list[int]]:
        """For the next plan, which names each device only under its last change."""
        changed = {earlier: np.setdiff1d(own, ids) for earlier, own in self._ids.items()} | {edition: ids}
        return {str(number): own.tolist() for number, own in changed.items() if len(own)}
