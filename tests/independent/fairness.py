"""Promise 3, and the shocks and excuses that other promises share."""

from itertools import takewhile

import numpy as np
from scipy.ndimage import maximum_filter1d, minimum_filter1d

from .history import SETTLED
from .ratings import held_by_wires
from .ratio import TOLERANCE
from .recording import SILENCE_TICKS, before, last_true, ticks_since
from .whatif import WhatIf

SHOCK_PU, SHOCK_TICKS = 0.01, 100
GRACE_TICKS = 300
ACTIVE_RATIO = 1e-3
SILENT_SHARE = 0.001
EXCUSE_TICKS = 30


def shocks(v_pu):
    """The ticks at which a move of some bus passes 0.01 pu within 10 s. A step is one shock, at its own tick."""
    window = {"size": SHOCK_TICKS + 1, "axis": 0, "mode": "nearest", "origin": SHOCK_TICKS // 2}
    far = np.maximum(v_pu - minimum_filter1d(v_pu, **window), maximum_filter1d(v_pu, **window) - v_pu) > SHOCK_PU
    far[1:] &= v_pu[1:] != v_pu[:-1]
    shocked = np.zeros(len(v_pu), bool)
    for row in np.flatnonzero(far.any(axis=1)):
        past = v_pu[max(row - SHOCK_TICKS, 0) : row, far[row]]
        shocked[row] = ((abs(v_pu[row, far[row]] - past) > SHOCK_PU) & (abs(past[-1] - past) <= SHOCK_PU)).any()
    return shocked


def last_shock_by_zone(world, bus_pu, never):
    """For each zone and tick, the row of its last shock."""
    zones = range(world.zone_of.max() + 1)
    return np.array([last_true(shocks(bus_pu[:, (world.bus_zone == zone) & world.customer]), never) for zone in zones])


def excuse_ticks(s):
    """The longest that anything excuses each device: 3 s, and its ramp from neutral to its limit, and its lag."""
    full_kw = np.maximum(0.44 * s.world.column("kva"), s.world.column("kw")) * np.maximum(s.scale.max(axis=0), 1)
    return EXCUSE_TICKS + full_kw / np.maximum(s.step_kw, 1e-9) + s.settling_ticks


def being_changed(s, history):
    """A retirement or a new rating has to be ramped into. Safety comes before fairness, so that time is excused:
    just after the request was first sent, and just before it took effect, however long it stays open."""
    changing, longest = np.zeros(s.v_pu.shape, bool), excuse_ticks(s)
    earliest_s, latest_s = history.clock.earliest_s(s.tick), history.clock.latest_s(s.tick)
    for column in np.flatnonzero(s.world.devices.index.isin(history.calls)):
        sent_s, settled_s = {}, {}
        for call in history.calls[s.world.devices.index[column]]:
            if call["request"].get("kind") in ("retire", "capacity"):
                sent_s.setdefault(call["request"]["id"], call["sent_s"])
                if call["code"] in SETTLED:
                    settled_s.setdefault(call["request"]["id"], call["answered_s"])
        took_effect = (s.scale[:, column] != before(s.scale[:, column])) | (
            s.enrolled[:, column] < before(s.enrolled[:, column])
        )
        near_effect = ticks_since(took_effect[::-1], never=-(10**6))[::-1] <= longest[column]
        near_effect |= ticks_since(took_effect, never=-(10**6)) <= longest[column]
        for key in sent_s:
            open_ = (latest_s >= sent_s[key]) & (earliest_s <= settled_s.get(key, np.inf))
            changing[open_ & (near_effect | (open_.cumsum() <= longest[column])), column] = True
    return changing


def ratio_of_group(points, astray):
    """The median of those that have not just been silent, if there are any. In a small group they may be the fewer."""
    return np.nanmedian(np.where(astray & ~astray.all(axis=1, keepdims=True), np.nan, points), axis=1)


def until_back(s, ratios, group_ratio, apart, unled=False):
    """While `apart`, and then until the device's output is back at the group's ratio or out of time to ramp there.

    It is not back while a command of that time has yet to pass its inverter's poll and dead time, nor while it is
    `unled`: all of its group have just been apart, so that none shows the ratio to come back to.
    """
    low, high = ratios.actual
    away = (low > group_ratio + TOLERANCE / 2) | (high < group_ratio - TOLERANCE / 2) | unled
    ramp_ticks = (
        abs(group_ratio - ratios.point) * np.maximum(ratios.most_kvar, ratios.limit_kw) / np.maximum(s.step_kw, 1e-9)
    )
    unseen = ticks_since(apart, never=-(10**6)) < s.waiting_ticks
    not_back, deadline = apart.copy(), np.zeros(apart.shape[1])
    for row in range(1, len(apart)):
        deadline = np.where(
            apart[row - 1] & ~apart[row], row + ramp_ticks[row] + s.settling_ticks + EXCUSE_TICKS, deadline
        )
        not_back[row] |= not_back[row - 1] & (away[row] | unseen[row]) & (row <= deadline)
    return not_back & (apart | away)


def holding_through_restart(s, ratios, group_ratio):
    """A dead controller cannot follow its group. It is excused from its last command until 3 s after it is back,
    but only while it stays between the ratio that it had and the group's."""
    holding, longest = np.zeros(s.v_pu.shape, bool), excuse_ticks(s)
    last_command = last_true(s.accepted, 0)
    for row, column in np.argwhere((s.epoch != before(s.epoch)) & (before(s.epoch) > 0)):
        start = last_command[row - 1, column]
        rows = slice(start, row + int(longest[column]))
        ends = np.broadcast_arrays(ratios.point[start, column], group_ratio[rows, column])
        least, most = np.minimum(*ends) - TOLERANCE, np.maximum(*ends) + TOLERANCE
        holding[rows, column] = (ratios.high[rows, column] >= least) & (ratios.low[rows, column] <= most)
    return holding


def spread(ratios, rows, members, counted=True):
    low = np.where(counted, ratios.low[rows][:, members], -2).max(axis=1)
    return low - np.where(counted, ratios.high[rows][:, members], 2).min(axis=1)


def excused_by_conflict(s, group, rows):
    """Those of the rows that are in a conflict or just after one, up to the first that is not."""
    longest = int(2 * excuse_ticks(s)[group.members].max()) - EXCUSE_TICKS  # it may ramp from one limit to the other
    return list(takewhile(lambda row: any(map(group.in_conflict, range(row, max(row - longest, 0), -10))), rows))


def judge_fairness(s, ratios, eras, history, verdicts):
    if not s.world.has_radio:
        return
    zone, last_shock = s.world.zone_of, last_shock_by_zone(s.world, s.unprovoked_pu, never=0)
    groups = [(era, slice(era.start, era.end), members) for era in eras for members in era.groups() if len(members) > 1]
    group_ratio, (grouped, unled) = ratios.point.copy(), np.zeros((2, *s.v_pu.shape), bool)
    astray = ticks_since(s.silent_ticks >= SILENCE_TICKS, never=-(10**6)) <= EXCUSE_TICKS
    for _, rows, members in groups:
        group_ratio[rows, members] = ratio_of_group(ratios.point[rows][:, members], astray[rows][:, members])[:, None]
        grouped[rows, members], unled[rows, members] = True, astray[rows][:, members].all(axis=1, keepdims=True)
    silent = until_back(s, ratios, group_ratio, s.silent_ticks >= SILENCE_TICKS, unled)
    changing = until_back(s, ratios, group_ratio, being_changed(s, history) | s.faulty_sensor)
    holding = holding_through_restart(s, ratios, group_ratio)
    counted, active = ~(silent | changing), grouped & (abs(group_ratio) > ACTIVE_RATIO)
    verdicts.sums["active_device_ticks"] += int(active.sum())
    verdicts.sums["silent"] += int((active & (s.silent_ticks >= SILENCE_TICKS)).sum())
    verdicts.sums["silent or ramping back"] += int((active & silent).sum())

    # A group's verdict stands in the column of its first member.
    apart, due = np.zeros(s.v_pu.shape, np.float32), np.zeros(s.v_pu.shape, bool)
    for era, rows, members in groups:
        first = members[0]
        calm = np.arange(era.start, era.end) - np.maximum(last_shock[zone[first]][rows], era.formed[first])
        apart[rows, first] = spread(ratios, rows, members, counted[rows][:, members])
        due[rows, first] = (calm >= GRACE_TICKS) & (active[rows, first] | (apart[rows, first] > 2 * TOLERANCE))
        unexcused = due[rows, first] & (apart[rows, first] > 2 * TOLERANCE)
        apart[rows, first] = spread(ratios, rows, members, (counted[rows] & ~holding[rows])[:, members])
        verdicts.sums["fair only as restarts are excused"] += int(
            (unexcused & (apart[rows, first] <= 2 * TOLERANCE)).sum()
        )
        unfair_rows = era.start + np.flatnonzero(due[rows, first] & (apart[rows, first] > 2 * TOLERANCE))
        if s.world.is_imported and len(unfair_rows):
            free = (counted & ~holding)[unfair_rows][:, members] & ~held_by_wires(s, ratios, unfair_rows, members)
            apart[unfair_rows, first] = spread(ratios, unfair_rows, members, free)
            unfair_rows = unfair_rows[apart[unfair_rows, first] > 2 * TOLERANCE]
        in_conflict = excused_by_conflict(s, WhatIf(s, ratios, era, members), unfair_rows) if len(unfair_rows) else []
        due[in_conflict, first] = False
        verdicts.sums["excused as in conflict"] += len(in_conflict)
        verdicts.sums["excused as silent"] += int(
            (active[rows, members] & silent[rows, members])[calm >= GRACE_TICKS].sum()
        )
    verdicts.note_most("widest_spread", float(apart[due].max(initial=0)))
    names = "the group of " + s.world.devices.index
    verdicts.forbid("fairness", "fair 30 s after a shock", s, apart > 2 * TOLERANCE, due, names=names, spread=apart)


def judge_silent_share(world, verdicts):
    radio = world.settings["radio"]
    reference = radio["loss"] <= 0.2 and not (radio["burst_s"] or radio["churn_per_min"] or world.of_kind("radio"))
    reference &= radio["delay_ms"][1] <= 400 and radio["neighbors"] >= 8
    if reference and verdicts.sums["active_device_ticks"]:
        for name in "silent", "excused as silent", "silent or ramping back":
            verdicts.note_most(f"share {name}", verdicts.sums[name] / verdicts.sums["active_device_ticks"])
        share = verdicts.most["share excused as silent"]
        verdicts.expect("fairness", "under 0.1% excused as silent", share < SILENT_SHARE, f"{share:.3%}")
