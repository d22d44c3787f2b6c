"""A device that gives less because of its wires is at its limit, if the common ratio would take them over 90%.

Where a load fills an element with no meter, no controller can know that, so there the ratio must also add to it.
"""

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
_LIGHT_LOAD = 0.25  # an element that this would make fuller is filled by the sun
_ADDED_WHEN_FULL = 0.02  # what control may add to one that its load fills anyway
_BY_THE_VOLTAGE = 0.01  # of its loading: what is withheld elsewhere moves that too
_NEXT_STEP = 2 * TOLERANCE  # where a whole group is behind one element, it is the next step that would overload it


class Withheld(NamedTuple):
    """For each device, the way in which it need not go further: -1, 1, or else 0."""

    kw: Array
    kvar: Array
    is_held: Array  # it does give less


class _Behind(NamedTuple):
    """For each device."""

    which: Array  # a number that it shares with those behind the same full elements; 0 if there are none
    is_relieved: Array  # one of those is clearly less full than it would be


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
        # One that fits no ratio may relieve its wires with kW, so the others show the common one best.
        fits = low <= high + 2 * TOLERANCE
        furthest, is_spread = self._furthest(low * fits, high * fits)
        is_unequal = is_spread or bool((self.groups.member & ~fits).any())
        withheld = self._withheld_at(furthest, table, fits, is_unequal)
        # Where none of them shows any, vars have gone first, and the ratio is left in the kW alone.
        is_unshown = abs(furthest) <= TOLERANCE
        if not (self.groups.member & ~fits & is_unshown).any():
            return withheld
        by_kw = self._withheld_at(np.where(is_unshown, self._furthest(low, high)[0], furthest), table, fits, True)
        if by_kw is None:
            return withheld
        shows_zero = fits & (high - low < 2 * RATIO_LIMIT) & (by_kw.kvar == 0)
        is_unshown &= ~self.groups.spread(self.groups.reduce(np.maximum, shows_zero), True)
        kw, kvar, is_held = withheld or (0 * by_kw.kw, 0 * by_kw.kvar, False)
        return Withheld(kw, np.where(is_unshown, by_kw.kvar, kvar), is_held | by_kw.is_held & is_unshown)

    def _furthest(self, low: Array, high: Array) -> tuple[Array, bool]:
        """For each device, the ratio furthest from 0 in its group. And whether any group shows several."""
        groups = self.groups
        up, down = groups.reduce(np.maximum, low), groups.reduce(np.minimum, high)
        furthest = groups.spread(np.where(up > -down, up.clip(min=0), down.clip(max=0)), 0)
        return furthest, bool((up > down + 2 * TOLERANCE).any())

    def _withheld_at(self, furthest: Array, table: Table, fits: Array, is_unequal: bool) -> Withheld | None:
        """If that is the common ratio."""
        groups, block, plant, now = self.groups, self.block, self.plant, self.point
        way = np.sign(furthest) * (abs(furthest) > TOLERANCE)
        if not (way.any() or is_unequal):
            return None
        ratio = way * np.maximum(abs(furthest), np.minimum(abs(furthest) + _NEXT_STEP, 1)).clip(max=RATIO_LIMIT)
        kw, kvar = table.power(ratio[None])
        kw, kvar = plant.output(kw[-1], kvar[-1], block.sun_kw[-1], block.scale[-1], block.job_kw[-1])
        moves = groups.member & (block.service[-1] == 0)
        common = replace(now, kw=np.where(moves, kw, now.kw), kvar=np.where(moves, kvar, now.kvar))
        if not (behind := self._behind_full_elements(common, is_unequal)).which.any():
            return None

        alike = np.unique(np.array([behind.which, groups.label]), axis=1, return_inverse=True)[1].ravel()
        full_kvar = np.maximum(np.broadcast_to(table.kvar, block.p_kw.shape)[-1], TINY)
        var_shares, counts = block.q_kvar[[0, -1]] / full_kvar, moves & (plant.useful_kvar == 1)
        has_equal_vars = (behind.which > 0) & self._is_equal(alike, var_shares, counts)
        gives_fewer = way * (furthest.clip(-1, 1) - var_shares[-1]) > TOLERANCE
        # The tolerance is one of ratio, so in the reserve the table leaves none to the vars.
        is_off_table = way * ((furthest - way * TOLERANCE).clip(-1, 1) - var_shares[-1]) > 0
        withheld_vars = way * (has_equal_vars & (behind.is_relieved | is_off_table))
        # Where a load fills the element, injected vars relieve it, so they may stay beside the kW.
        feeds_less = np.bincount(alike, common.kw - now.kw)[alike] > 0
        given = np.array([var_shares[-1], block.cmd_kvar[-1] / full_kvar])  # a slow inverter's output lags
        least, most = given.min(axis=0), given.max(axis=0)
        if not (has_no_vars := has_equal_vars & (most >= -TOLERANCE) & (least * feeds_less <= TOLERANCE)).any():
            return Withheld(0 * way, withheld_vars, has_equal_vars & gives_fewer)

        anyway = self._behind_full_elements(replace(common, kvar=now.kvar), is_unequal)
        could_kw = np.minimum(block.sun_kw[[0, -1]], plant.kva * block.scale[-1])
        spills = 1 - block.p_kw[[0, -1]] / np.maximum(could_kw, TINY)
        could_spill_more = moves & plant.is_solar & could_kw.all(axis=0) & (spills[-1] < plant.most_spill - TOLERANCE)
        is_right = has_no_vars & (anyway.which > 0) & self._is_equal(alike, spills, could_spill_more)
        withheld_kw = np.where(feeds_less, 1, -1 * anyway.is_relieved) * is_right
        return Withheld(withheld_kw, withheld_vars, has_equal_vars & gives_fewer | (withheld_kw != 0) & ~fits)

    def _behind_full_elements(self, point: Point, is_unequal: bool) -> _Behind:
        plant, loading = self.plant, self._loading(point)
        is_full = loading > np.maximum(_FULL, self.loading - _BY_THE_VOLTAGE)
        is_relieved = loading > self.loading + 1e-4
        if is_unequal and is_full.any() and (point.load > _LIGHT_LOAD).any():
            lighter, fed = replace(point, load=np.minimum(point.load, _LIGHT_LOAD)), plant.territory.fed_by_elements
            # Only the load behind it is in doubt, and not its voltage.
            light = self._loading(lighter) * (fed @ plant.voltages(lighter)) / (fed @ plant.voltages(point)).clip(TINY)
            is_harmed = (self.unaided_loading < _FULL) | (loading > self.unaided_loading + _ADDED_WHEN_FULL)
            is_full &= plant.territory.is_metered | (light > loading) | is_harmed
        if not len(full := np.flatnonzero(is_full)):
            return _Behind(np.zeros(len(plant.kind)), np.zeros(len(plant.kind), bool))
        # No two sets of elements have the same sum of logarithms, but by chance.
        marks = np.array([np.log(full + np.e), is_relieved[full]]) @ plant.territory.fed_by_elements[full]
        which, relieved = (plant.network.at_devices(sums_along(plant.scenario.buses.parent, each)) for each in marks)
        return _Behind(which.round(6), relieved > 0)

    def _loading(self, point: Point) -> Array:
        stress = stress_at(self.plant.network, point)
        assert stress is not None
        return stress.loading

    def _is_equal(self, alike: Array, shares: Array, counts: Array) -> Array:
        """For each device, whether those of its group behind the same elements give up equal shares.

        `shares` are for the first tick and the last, since polled inverters do not move at the same instant.
        """
        least, most = np.full(len(alike), np.inf), np.full(len(alike), -np.inf)
        counts = counts & (self.plant.kva > 0)
        np.minimum.at(least, alike[counts], shares.max(axis=0)[counts])
        np.maximum.at(most, alike[counts], shares.min(axis=0)[counts])
        return (most - least)[alike] <= 2 * TOLERANCE
