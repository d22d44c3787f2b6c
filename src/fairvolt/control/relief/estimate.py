"""What a controller makes of a bottleneck: from its meter, or else from its own sun, ratio and voltage."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fairvolt.control.relief.bars import vars_within
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.need import FULL, Case
from fairvolt.table import reach
from fairvolt.units import BATTERY, KVAR_SHARE, Array

_ADDED_WHEN_FULL = 0.005  # to an element that the sun alone fills. Promise 6 allows 0.02, and the rest is for errors
_SUN_ERROR = 0.1
_CREDIBLE_PU = (0.9, 1.1)  # a bad sensor must not bar everything


class Seen(NamedTuple):
    """What some controllers see."""

    ratio: Array
    able: Array  # it measures, and no order keeps it idle
    sun: Array  # its own, or else `sun_around`
    sun_around: Array  # that of the roofs that it hears; NaN if there are none
    v_pu: Array
    p_kw: Array
    q_kvar: Array
    absorb_kw: Array  # as in `Reach`

    def of(self, chosen: Array) -> "Seen":
        return Seen(*(each[chosen] for each in self))


def estimated(own: Array, flows: Flows, seen: Seen, vars_pu: Array | float = 0.0) -> Case:
    """It takes every device behind the element to be like itself. The largest claim wins, so errors spare the wires."""
    sun = np.where(np.isnan(seen.sun), seen.ratio < 0, seen.sun)
    room_kwh = (own["soc_max"] - own["soc"]) * own["kwh"]
    first_kw = reach(own["kind"], own["kva"], own["kw"], 0 * room_kwh, room_kwh, 0 * sun).absorb_kw
    lends_headroom = (own["kind"] == BATTERY) & (first_kw > 0) & ~own["vars_only"] & ~own["vars_first"]
    flows = flows.with_room(np.where(lends_headroom, (seen.absorb_kw / first_kw.clip(1e-6)).clip(0, 1), 1))
    # Capacitors lead at a light load, but not at a load under which the zone injects.
    flows = replace(flows, load_vars=np.where(seen.ratio > 0, flows.load_vars.clip(0), flows.load_vars))
    v_pu, push = seen.v_pu.clip(*_CREDIBLE_PU), (-seen.ratio).clip(0)
    # The same kW are more current at a lower voltage, so control adds to a full element without any vars.
    lowered_pu = own["swing_pu"][:, 1] * push.clip(max=1) + own["swing_pu"][:, 0] * sun * (push - 1).clip(0)
    given = np.nan_to_num(seen.q_kvar / (KVAR_SHARE * own["kva"]).clip(1e-6)).clip(-1, 1)
    lowered_pu -= vars_pu * (push.clip(max=1) + given).clip(0) * (push > 0)
    is_held = own["behind_regulator"] & (flows.unaided_pu > 0)  # whose taps give that back
    unaided_pu = np.maximum(v_pu + lowered_pu * ~is_held, flows.unaided_pu * (is_held | own["has_members"]))
    unaided = flows.unaided_loading(sun, v_pu, unaided_pu)
    allowed = np.maximum(unaided + _ADDED_WHEN_FULL, FULL)
    return Case(
        flows, sun, v_pu, seen.ratio, seen.ratio.clip(-1, 1), allowed, np.zeros(len(own), complex), vars_pu, given
    )


def measured(own: Array, flows: Flows, seen: Seen, bars: Array) -> Case:
    """What the meter shows under those `bars`.

    The terms only say how far to go, in a brighter sun so as not to overshoot.
    """
    fed, nothing = (seen.p_kw + 1j * seen.q_kvar) / own["metered_kva"].clip(1e-6), np.zeros(len(own))
    # Droop, or a zone that has given up, absorbs more than the meter's own ratio says.
    wanted = np.where(seen.ratio > 0, seen.ratio.clip(max=1), -1)
    shown = (fed.imag - flows.fed(nothing, seen.v_pu, nothing, nothing).imag) / flows.all_vars.clip(1e-6)
    given = vars_within(bars, np.where(seen.ratio > 0, wanted, np.minimum(shown, seen.ratio).clip(-1)))
    sun = np.fmin(seen.sun + _SUN_ERROR, 1)
    case = Case(flows, sun, seen.v_pu.clip(*_CREDIBLE_PU), seen.ratio, given, nothing + FULL, 0j * nothing)
    is_barred = vars_within(bars, wanted) != wanted
    unmodelled = fed - case.fed_within(bars) * case.v_pu
    return case._replace(vars_ratio=np.where(is_barred, wanted, given), unmodelled=unmodelled)
