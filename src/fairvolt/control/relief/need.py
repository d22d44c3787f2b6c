"""The bars that would keep a bottleneck inside its rating: vars first, and then kW."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fairvolt.control.relief.bars import ABSORBING, FEEDING, INJECTING, KW, VARS, kw_within, vars_within
from fairvolt.control.relief.flows import Flows
from fairvolt.units import RATIO_LIMIT, Array

FULL = 0.97  # of its rating. Under 0.9 it would be unfair to hold back, and over 1.01 harmful not to
ROOMY = 0.92
_HALVINGS = 10


class Case(NamedTuple):
    """What some controllers know of their bottlenecks."""

    flows: Flows
    sun: Array
    v_pu: Array
    ratio: Array  # that the devices would have without any bars
    vars_ratio: Array
    allowed: Array  # loading
    unmodelled: Array  # what a meter shows beyond `Flows.fed`
    vars_pu: Array | float = 0.0  # how far all those devices' vars move the voltage,
    given_vars: Array | float = 0.0  # and the ratio of them that was given at `v_pu`
    least_ratio: Array | float = -1.0  # that its bars go by

    def fed(self, kw_ratio: Array, vars_ratio: Array) -> Array:
        """As a share of the rating at this voltage."""
        v_pu = self.v_pu + self.vars_pu * (vars_ratio - self.given_vars)
        return (self.flows.fed(self.sun, self.v_pu, kw_ratio, vars_ratio) + self.unmodelled) / v_pu

    def unspilled(self) -> "Case":
        return self._replace(ratio=self.ratio.clip(self.least_ratio))

    def spilling_at_most(self, ratio: Array) -> "Case":
        return self._replace(ratio=np.maximum(self.ratio, ratio.clip(max=self.least_ratio)))

    def fed_within(self, bars: Array) -> Array:
        return self.fed(kw_within(bars, self.ratio), vars_within(bars, self.vars_ratio))


def needed_bars(case: Case) -> Array:
    ratio, wanted, bars = case.ratio, case.vars_ratio, np.zeros((len(case.ratio), 4))
    if not (is_over := abs(case.fed(ratio, wanted)) > case.allowed).any():
        return bars

    def vars_fit(vars_ratio: Array) -> Array:
        fed = case.fed(ratio, vars_ratio)
        return (abs(fed) <= case.allowed) | (fed.imag * wanted <= 0)  # those that cancel a load's vars are a help

    borne = _nearest_fit(wanted, 0 * wanted, vars_fit)
    bars[:, ABSORBING], bars[:, INJECTING] = (1 + borne) * (borne > wanted), (1 - borne) * (borne < wanted)
    fed = case.fed(ratio, borne)
    needs_kw, way = abs(fed) > case.allowed, np.sign(fed.real)
    bars[:, KW] = _kw_bars(case, ratio, borne.clip(min=0) * (way < 0), way) * needs_kw[:, None]
    bars[needs_kw, ABSORBING], bars[needs_kw & (way > 0), INJECTING] = 1, 1
    return bars * is_over[:, None]


def lasting_bars(case: Case) -> Array:
    """Those that it would need without its zone's spill as well. Bars that ended with a spill would end that spill."""
    bars = needed_bars(case)
    return np.maximum(bars, needed_bars(case.unspilled())) if (case.ratio < -1).any() else bars


def has_room(case: Case) -> Array:
    """Whether there is clearly room, whatever another device there may know of its batteries."""
    cases = case, case._replace(flows=case.flows.with_room(0 * case.ratio))
    return np.maximum(*(abs(each.fed(case.ratio, case.vars_ratio)) for each in cases)) < ROOMY


def bars_under_spill(case: Case) -> Array:
    """A spill for voltage may end at once, and the sun would then overload the element for two rounds.

    These bars prevent it.
    """
    bars, nothing = np.zeros((len(case.ratio), 4)), 0 * case.ratio
    if (is_spilling := case.ratio < -1).any():
        bars[:, KW] = _kw_bars(case, nothing - 1, nothing, nothing + 1)
    return bars * (is_spilling & (bars[:, FEEDING] < RATIO_LIMIT - case.ratio))[:, None]


def _kw_bars(case: Case, ratio: Array, vars_ratio: Array, way: Array) -> Array:
    """`way` is 1 where the element feeds the source, and -1 where it draws."""

    def kw_fit(kw_ratio: Array) -> Array:
        fed = case.fed(kw_ratio, vars_ratio)
        return (abs(fed) <= case.allowed) | (fed.real * way <= 0)

    borne = _nearest_fit(ratio, -RATIO_LIMIT * way, kw_fit)
    return np.c_[(RATIO_LIMIT - borne) * (borne < ratio), (RATIO_LIMIT + borne) * (borne > ratio)]


def next_bars(case: Case, needed: Array, last: Array, step: Array) -> Array:
    """Moves from the `last` bars toward the needed ones, by at most that `step` of the vars. kW wait for the vars."""
    bars, most = needed.copy(), np.maximum(last[:, VARS], _unused_vars(case)) + step[:, None]
    bars[:, KW] *= (bars[:, VARS] <= most).all(axis=1, keepdims=True)
    bars[:, VARS] = np.minimum(bars[:, VARS], most)
    return bars


def steps_to_go(case: Case, needed: Array, step: Array) -> Array:
    """How many steps it takes from no bars to the needed ones."""
    return np.ceil((needed[:, VARS] - _unused_vars(case)).max(axis=1) / step).clip(1)


def _unused_vars(case: Case) -> Array:
    return 1 - np.c_[-case.vars_ratio, case.vars_ratio].clip(0, 1)


def _nearest_fit(start: Array, end: Array, fits: Callable[[Array], Array]) -> Array:
    """The first value that fits, on the way from `start` to `end`. It is `end` if none does."""
    fitting, step = end, start - end
    for _ in range(_HALVINGS):
        step = step / 2
        fitting = np.where(fits(fitting + step), fitting + step, fitting)
    return np.where(fits(start), start, fitting)
