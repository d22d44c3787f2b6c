"""A spill makes room for barred vars. They come back as a fixed, gradual function of it, which the zone's plan knows.

If they came back in a step, or a round later, they would end the spill that had made room for them.
"""

from typing import NamedTuple

import numpy as np

from fairvolt.control.relief.bars import ABSORBING, DRAWING, FEEDING, vars_within
from fairvolt.control.relief.need import FULL, ROOMY, Case
from fairvolt.units import RATIO_LIMIT, V_HIGH_PU, Array

# Of the spill that makes room for all of them. One step of a smaller spill would free more vars than its bus needs.
_FROM = 0.5
_LEAST_SPAN = 0.05
_OWN_FROM = 0.5
_FILLED_AT_CAP = 0.98  # of the loading under the bars. The rest is for the voltage that the vars take
_CREDITED = (
    0.7  # of a spill's swing, by a plan that asks whether it could do without. These vars go with it for certain
)


class Freeing(NamedTuple):
    """For each duty."""

    vars: Array  # the share of them that can come back
    first: Array  # spill, at which they begin to
    span: Array  # of spill, over which they do

    @classmethod
    def of(cls, case: Case, bars: Array) -> "Freeing":
        """It follows from the agreed bars and the sun alone, so all behind an element find the same."""
        flows, barred_spill = case.flows.with_room(0 * case.ratio), (bars[:, FEEDING] - RATIO_LIMIT - 1).clip(0)
        full, v_pu = -np.ones(len(bars)), np.full(len(bars), V_HIGH_PU)
        barred = flows.fed(case.sun, v_pu, full - barred_spill, vars_within(bars, full))
        all_vars = flows.fed(case.sun, v_pu, full, full).imag
        fitting_kw = np.sqrt(((abs(barred) * ROOMY / FULL) ** 2 - all_vars**2).clip(0))
        excess_kw = case.sun * (flows.roofs + flows.unboxed_roofs) - flows.load - fitting_kw
        last = (excess_kw / (case.sun * flows.roofs).clip(1e-6)).clip(0, 1)
        # Where owners allow less spill than that, the vars that fit at their cap come back by then.
        capped_kw = flows.fed(case.sun, v_pu, full - flows.most_spill, full).real
        fitting_vars = np.sqrt(((abs(barred) * _FILLED_AT_CAP) ** 2 - capped_kw**2).clip(0))
        fitting = ((fitting_vars - abs(barred.imag)) / (abs(all_vars) - abs(barred.imag)).clip(1e-6)).clip(0, 1)
        share, end = np.where(last > flows.most_spill, fitting, 1), np.minimum(last, flows.most_spill)
        first = np.maximum(barred_spill, np.minimum(_FROM * end, flows.most_spill - _LEAST_SPAN))
        can = (fitting_kw > 0) & (last < 1) & (barred.real > 0) & (bars[:, DRAWING] == 0) & (case.least_ratio == -1)
        return cls(bars[:, ABSORBING] * share * can, first * can, (end - first).clip(_LEAST_SPAN))

    def by_zone(self, case: Case) -> Array:
        """At the common ratio of that case."""
        return self.vars * ((_spill(case) - self.first) / self.span).clip(0, 1)

    def by_own_spill(self, case: Case) -> Array:
        """The others may be spilling less, and droop is paced for no more than the table's slope."""
        first = np.maximum(self.first + self.span, _OWN_FROM)
        return self.vars * ((_spill(case) - first) / (1 - first).clip(_LEAST_SPAN)).clip(0, 1)

    def effects(self, zone_vars_pu: Array, own_vars_pu: Array) -> Array:
        """As `LaneView` has them. An underrated swing rings, so all of its zone is taken to be behind full elements."""
        freed_pu = self.vars * zone_vars_pu / _CREDITED
        # Overstated too, since a hold with no margin rings: journal/bugs/an-outage-took-freed-vars.md.
        own_share = (own_vars_pu / _CREDITED / zone_vars_pu.clip(1e-6)).clip(0, 1)
        return np.c_[freed_pu, freed_pu / self.span.clip(_LEAST_SPAN), self.first, own_share]


def _spill(case: Case) -> Array:
    return np.minimum(-1 - case.ratio, case.flows.most_spill)
