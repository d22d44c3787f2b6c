"""Promise 2. A late tick is excused only as short of capacity: conflict and uncorroborated count as broken here."""

import numpy as np

from .ratio import TOLERANCE
from .recording import before, last_true, ticks_since
from .world import TICK_S

LOW_PU, HIGH_PU = 0.95, 1.05
DEADLINE_TICKS, STAY_TICKS = 100, 20


def judge_voltage(s, ratios, eras, verdicts):
    strained = (s.uncontrolled_pu < LOW_PU) | (s.uncontrolled_pu > HIGH_PU)
    verdicts.cases["voltage", "bus-ticks that needed control"] += int(strained.sum())
    out = (s.bus_pu < LOW_PU) | (s.bus_pu > HIGH_PU)
    verdicts.sums["out_of_band_bus_s"] += out.sum() * TICK_S
    buses = np.flatnonzero(out.any(axis=0))
    out = out[:, buses]
    begins = out & (before(ticks_since(out, never=-1000), 1000) >= STAY_TICKS)
    lasted = np.where(out, np.arange(1, len(out) + 1)[:, None] - last_true(begins), 0)
    verdicts.note_most("recovery_s", round(lasted.max(initial=0) * TICK_S, 1))
    late = lasted > DEADLINE_TICKS
    fixable, idle = np.zeros_like(late), np.zeros_like(late)
    for era in eras:
        if not late[era.start : era.end].any():
            continue
        present = era.label >= 0
        owner = (
            np.r_[era.label, -1][s.world.nearest_device(present)[buses]] if present.any() else np.full(len(buses), -1)
        )
        for sign in +1, -1:
            needy = late & (sign * (s.bus_pu[:, buses] - 1) < 0)
            needy[: era.start] = needy[era.end :] = False
            for label in np.unique(owner[needy.any(axis=0) & (owner >= 0)]):
                theirs, members = needy & (owner == label), era.label == label
                rows = np.flatnonzero(theirs.any(axis=1))
                short = is_short(s, ratios, rows, members, sign, buses, theirs[rows])
                fixable[rows] |= theirs[rows] & ~short[:, None]
                idle[rows] |= theirs[rows] & (short & ~all_at_limit(s, ratios, rows, members, sign))[:, None]
    shown = {"names": s.world.buses.index[buses], "v_pu": s.bus_pu[:, buses]}
    verdicts.forbid("voltage", "back in band within 10 s, where capacity suffices", s, fixable, out, **shown)
    verdicts.forbid("voltage", "short of capacity, with every device at its limit", s, idle, late, **shown)


def is_short(s, ratios, rows, members, sign, buses, needy):
    """Whether one of the group's late buses stays out with the group at its limit and the others as recorded."""
    kw, kvar = ratios.at_limit(rows, sign)
    rise_pu = s.world.rise_pu((kw - s.p_kw[rows]) * members, (kvar - s.q_kvar[rows]) * members)
    best_pu = (s.bus_pu[rows] + rise_pu)[:, buses]
    return (needy & (best_pu < LOW_PU if sign > 0 else best_pu > HIGH_PU)).any(axis=1)


def all_at_limit(s, ratios, rows, members, sign):
    reach = (ratios.high if sign > 0 else -ratios.low)[rows]
    moves = (sign * (command[rows] - command[rows - 1]) for command in (s.cmd_kw, s.cmd_kvar))
    held_by_ramp = np.maximum(*moves) >= s.step_kw - s.rounding_kw
    return ((reach >= 2 - TOLERANCE) | held_by_ramp)[:, members].all(axis=1)
