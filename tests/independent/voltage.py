"""Promise 2. A late tick is excused only as short of capacity: conflict and uncorroborated count as broken here."""

from itertools import pairwise

import numpy as np

from .fairness import SILENCE_TICKS, being_changed
from .ratio import TOLERANCE
from .recording import before, last_true, ticks_since
from .world import TICK_S

LOW_PU, HIGH_PU = 0.95, 1.05
DEADLINE_TICKS, STAY_TICKS = 100, 20


def judge_voltage(s, ratios, eras, history, verdicts):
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
    fixable, idle = np.zeros_like(late), np.zeros(s.v_pu.shape, bool)
    bound = had_their_time(s, eras, history) if late.any() else None
    for label, owner, sign, needy in late_groups(s, eras, late, buses):
        rows, members = np.flatnonzero(needy.any(axis=1)), label == owner
        short = is_short(s, ratios, rows, members & bound[rows], sign, buses, needy[rows])[:, None]
        fixable[rows] |= needy[rows] & ~short
        idle[rows] |= short & members & bound[rows] & ~at_limit(s, ratios, rows, sign)
    shown = {"names": s.world.buses.index[buses], "v_pu": s.bus_pu[:, buses]}
    verdicts.forbid("voltage", "back in band within 10 s, where capacity suffices", s, fixable, out, **shown)
    rule, any_late = "short of capacity, with every device at its limit", late.any(axis=1)[:, None]
    verdicts.forbid("voltage", rule, s, idle, any_late, ratio=ratios.point)


def had_their_time(s, eras, history):
    """Each device gets the 10 s too: from its return, from a change to it, and from joining a larger group."""
    fresh = ~(s.running & s.enrolled) | (s.epoch != before(s.epoch)) | being_changed(s, history)
    fresh |= s.command_age_ticks > SILENCE_TICKS
    for earlier, era in pairwise(eras):
        for members in era.groups():
            old = earlier.label[members]
            fresh[era.start, members] |= old != np.bincount(old + 1).argmax() - 1
    return ticks_since(fresh, never=-DEADLINE_TICKS - 1) > DEADLINE_TICKS


def late_groups(s, eras, late, buses):
    """For each era, group and side of the band: all labels, the group's, the way to push, and its late buses."""
    for era in eras:
        if not late[era.start : era.end].any() or era.label.max() < 0:
            continue
        owner = np.r_[era.label, -1][s.world.nearest_device(era.label >= 0)[buses]]
        for sign in +1, -1:
            needy = late & (sign * (s.bus_pu[:, buses] - 1) < 0)
            needy[: era.start] = needy[era.end :] = False
            for label in np.unique(owner[needy.any(axis=0) & (owner >= 0)]):
                yield era.label, label, sign, needy & (owner == label)


def is_short(s, ratios, rows, members, sign, buses, needy):
    """Whether one of the group's late buses stays out with the group at its limit and the others as recorded."""
    kw, kvar = ratios.at_limit(rows, sign)
    rise_pu = s.world.rise_pu((kw - s.p_kw[rows]) * members, (kvar - s.q_kvar[rows]) * members)
    best_pu = (s.bus_pu[rows] + rise_pu)[:, buses]
    return (needy & (best_pu < LOW_PU if sign > 0 else best_pu > HIGH_PU)).any(axis=1)


def at_limit(s, ratios, rows, sign):
    reach = (ratios.high if sign > 0 else -ratios.low)[rows]
    moves = (sign * (command[rows] - command[rows - 1]) for command in (s.cmd_kw, s.cmd_kvar))
    held_by_ramp = np.maximum(*moves) >= s.step_kw - s.rounding_kw
    return (reach >= 2 - TOLERANCE) | held_by_ramp
