"""A device that gives less because of its wires is at its limit, if the common ratio would take them over 90%."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fairvolt.audit.fairness.ratio_table import TINY, TOLERANCE, Table
from fairvolt.audit.groups.grouping import Groups
from fairvolt.audit.physics.plant import Plant, Point, stress_at
from fairvolt.grid.block import Block
from fairvolt.scenario.tree import sums_along
from fairvolt.units import RATIO_LIMIT, Array

_FULL = 0.9  # of an element's normal rating
_ADDED_WHEN_FULL = 0.02  # what control may add to one that is that full anyway
_NEXT_STEP = 2 * TOLERANCE  # where a whole group is behind one element, it is the next step that would overload it


class Withheld(NamedTuple):
    """For each device, the way in which it need not go further: -1, 1, or else 0."""

    kw: Array
    kvar: Array


@dataclass(frozen=True)
class Bottlenecks:
    """At the last tick of a stretch, whose state is `point`."""

    plant: Plant
    groups: Groups
    block: Block
    point: Point
    loading: Array  # of each element
    unaided_loading: Array

    def withheld(self, table: Table, low: Array, high: Array) -> Withheld | None:
        """The last two are the ratios that each output fits. Vars go first, so kW are withheld only without them."""
        groups, block = self.groups, self.block
        up, down = groups.reduce(np.maximum, low), groups.reduce(np.minimum, high)
        furthest = groups.spread(np.where(up > -down, up.clip(min=0), down.clip(max=0)), 0)
        if not (way := np.sign(furthest) * (abs(furthest) > TOLERANCE)).any():
            return None
        ratio = way * np.maximum(abs(furthest), np.minimum(abs(furthest) + _NEXT_STEP, 1)).clip(max=RATIO_LIMIT)
        kw, kvar = table.power(ratio[None])
        kw, kvar = self.plant.output(kw[-1], kvar[-1], block.sun_kw[-1], block.scale[-1], block.job_kw[-1])
        moves, now = (way != 0) & (block.service[-1] == 0), self.point
        common = replace(now, kw=np.where(moves, kw, now.kw), kvar=np.where(moves, kvar, now.kvar))
        if not (behind := self._behind_full_elements(common)).any():
            return None
        var_share = way * now.kvar / np.maximum(np.broadcast_to(table.kvar, block.p_kw.shape)[-1], TINY)
        gives_up_vars = (behind > 0) & self._is_equal(behind, var_share, moves & (self.plant.useful_kvar == 1))
        if not (has_no_vars := gives_up_vars & (var_share <= TOLERANCE)).any():
            return Withheld(0 * way, way * gives_up_vars)
        behind = self._behind_full_elements(replace(common, kvar=now.kvar))
        return Withheld(way * (has_no_vars & (behind > 0)), way * gives_up_vars)

    def _behind_full_elements(self, point: Point) -> Array:
        """For each device, a number that it shares with those behind the same such elements; 0 if there are none."""
        plant, stress = self.plant, stress_at(self.plant.network, point)
        assert stress is not None
        full_from = np.where(self.unaided_loading > _FULL, self.unaided_loading + _ADDED_WHEN_FULL, _FULL)
        if not len(full := np.flatnonzero(stress.loading > np.maximum(full_from, self.loading + 1e-4))):
            return np.zeros(len(plant.kind))
        # No two sets of elements have the same sum of logarithms, but by chance.
        marks = np.log(full + np.e) @ plant.territory.fed_by_elements[full]
        return plant.network.at_devices(sums_along(plant.scenario.buses.parent, marks)).round(6)

    def _is_equal(self, behind: Array, share: Array, counts: Array) -> Array:
        """For each device, whether those of its group behind the same elements give up equal shares."""
        alike = np.unique(np.array([behind, self.groups.label]), axis=1, return_inverse=True)[1].ravel()
        least, most = np.full(len(alike), np.inf), np.full(len(alike), -np.inf)
        counts = counts & (self.plant.kva > 0)
        np.minimum.at(least, alike[counts], share[counts])
        np.maximum.at(most, alike[counts], share[counts])
        return (most - least)[alike] <= 2 * TOLERANCE
