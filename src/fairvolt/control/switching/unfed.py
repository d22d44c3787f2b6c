"""Controllers whose buses are live although their facts leave them dead: the other half of the news has yet to come.

One whose inverter never tripped was moved with no break, so it is on the tie. After an outage either switch may have
closed. It then stays in its zone, but its claims get across the open switch only while both sides read alike.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from fairvolt.control.settings import Wiring
from fairvolt.signals import DISCONNECTED, OFF_GRID
from fairvolt.units import SENSOR, Array

_LIVE_PU, _ALIKE_PU = 0.5, 0.02
_TRUSTED_CALLS = 5  # after an answer that was alike


def is_live(measured: Array) -> Array:
    return (measured["position"] != OFF_GRID) & (measured["v_pu"] > _LIVE_PU)


def is_in_service(kind: Array, measured: Array) -> Array:
    return (kind < SENSOR) & (measured["tick"] > 0) & is_live(measured) & (measured["position"] != DISCONNECTED)


@dataclass
class Watch:
    if_moved: Wiring
    sure_tick: int  # from which its meter would show an outage
    witnesses: list[int]  # its neighbors in the part of its zone that is fed
    trusted_calls: int = 0


class Unfed:
    def __init__(self) -> None:
        self.watched: dict[int, Watch] = {}
        self.overruled: dict[int, Wiring] = {}
        self._calling: dict[int, Watch] = {}  # the restored ones that have witnesses

    def step(self, ids: Array, kind: Array, measured: Array) -> None:
        rows = ids.searchsorted(np.array([*self.watched], np.uint32))
        own, self.overruled, self._calling = measured[rows], {}, {}
        states = zip(own["tick"].tolist(), is_live(own).tolist(), is_in_service(kind[rows], own).tolist(), strict=True)
        for (device, watch), (tick, live, in_service) in zip(self.watched.items(), states, strict=True):
            if in_service and tick >= watch.sure_tick:
                self.overruled[device] = watch.if_moved
            elif live and watch.witnesses:
                self._calling[device] = watch

    def calls(self) -> Iterator[tuple[int, list[int]]]:
        """Who asks whom for a reading."""
        for device, watch in sorted(self._calling.items()):
            watch.trusted_calls -= 1
            yield device, watch.witnesses

    def hear(self, device: int, own_pu: float, witness: int, range_pu: Sequence[float]) -> None:
        watch, is_alike = self._calling.get(device), range_pu[0] - _ALIKE_PU < own_pu < range_pu[1] + _ALIKE_PU
        if watch and witness in watch.witnesses and is_alike:
            watch.trusted_calls = _TRUSTED_CALLS

    def muted(self) -> list[int]:
        return [device for device, watch in self._calling.items() if watch.trusted_calls <= 0]
