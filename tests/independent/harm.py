"""Promise 6: each tick against the same tick with every inverter neutral and the switches as recorded."""

import numpy as np

from .fairness import SHOCK_TICKS, last_shock_by_zone
from .ratings import judge_overloads
from .whatif import WhatIf

HARM_PU = 0.01
CURTAILED_SHARE, CURTAILED_TICKS = 0.05, 300
ADDED_SHARE, WINDOW_TICKS = 0.1, 3000


def judge_harm(s, ratios, eras, verdicts):
    side = s.outside(s.bus_pu, HARM_PU)
    harmed = (side != 0) & (s.outside(s.uncontrolled_pu, -2 * s.wires.edge_pu) != side)
    if harmed.any():
        last_shock = last_shock_by_zone(s.world, s.weather_pu, never=-2 * SHOCK_TICKS)
        harmed &= (np.arange(len(s.tick)) - last_shock > SHOCK_TICKS).T[:, s.world.bus_zone]
    acts = (np.maximum(abs(s.cmd_kw), abs(s.cmd_kvar)) > s.rounding_kw).any(axis=1)[:, None] & s.world.customer
    shown = {"names": s.world.buses.index, "v_pu": s.bus_pu, "without": s.uncontrolled_pu}
    verdicts.forbid("harm", "no bus is put out of band", s, harmed, acts, **shown)
    judge_curtailment(s, ratios, eras, verdicts)
    if not s.switches.size:  # it has no run of its own in which taps move
        judge_time_out(s, verdicts)
    if s.world.is_imported:
        judge_overloads(s, verdicts)


def judge_time_out(s, verdicts):
    """Just after a shock, a run is charged no more than no control is. A run of under 5 minutes is one window."""
    last_shock = last_shock_by_zone(s.world, s.uncontrolled_pu, never=-2 * SHOCK_TICKS)
    shocked = (np.arange(len(s.tick)) - last_shock < SHOCK_TICKS).T[:, s.world.bus_zone]
    window = np.ones(min(WINDOW_TICKS, len(s.tick)))
    (calm, after_shocks), anyway = (
        [np.convolve((out & when).sum(axis=1), window, "valid") for when in (~shocked, shocked)]
        for out in (s.outside(s.bus_pu) != 0, s.outside(s.uncontrolled_pu) != 0)
    )
    added = calm + np.minimum(after_shocks, anyway[1]) - (1 + ADDED_SHARE) * sum(anyway)
    words = f"{added.max() / 10:.1f} bus-seconds too many, beside {sum(anyway)[added.argmax()] / 10:.1f}"
    verdicts.expect("harm", "no more time out of band than with no control", added.max() <= 0, words)


def judge_curtailment(s, ratios, eras, verdicts):
    """The 30 s are counted for each device, so that a change of the group does not start them again."""
    curtailed_kw, in_vain_ticks = (s.neutral_kw - s.p_kw) * s.solar, np.zeros(len(s.world.devices), int)
    verdicts.sums["curtailed_kwh"] += float(curtailed_kw.sum()) / 36000
    reads_high = s.faulty_sensor & (s.read_pu > s.world.band_pu[1] - HARM_PU)
    curtailed_kw *= ~s.on_own_curve & ~reads_high  # promise 2 wants it to act, since what it reads may be true
    rule, stride = "no sun is spilled in vain", 10
    for era in eras:
        rows = np.arange(era.start + -era.start % stride, era.end, stride)
        for members in era.groups():
            group = WhatIf(s, ratios, era, members)
            spilled_kw, sun_kw = (kw[rows][:, members].sum(axis=1) for kw in (curtailed_kw, s.sun_kw))
            for row, spilled, sun in zip(rows, spilled_kw, sun_kw, strict=True):
                if not spilled > CURTAILED_SHARE * sun + s.rounding_kw[members].sum():
                    in_vain_ticks[members] = 0
                    continue
                in_vain_ticks[members] = 0 if is_needed(s, group, row) else in_vain_ticks[members] + stride
                words = f"the group of {s.world.devices.index[members[0]]} at {s.tick[row] / 10} s, {spilled / sun:.0%}"
                verdicts.expect("harm", rule, in_vain_ticks[members].max() <= CURTAILED_TICKS, words)


def is_needed(s, group, row):
    kw = np.where(group.inside & s.solar, s.neutral_kw[row], s.p_kw[row])
    side = s.outside(s.wires.voltages([row], kw[None], s.q_kvar[[row]])[0], -2 * s.wires.edge_pu)
    worse = (side > 0) | ((side < 0) & (s.outside(s.bus_pu[row]) == 0))  # one phase's sun can lower another phase
    return worse.any() and (worse & ~group.held(row, surely=True)).any()
