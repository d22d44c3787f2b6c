"""Promise 3. Ticks in conflict are not excused here."""

import numpy as np
import pandas as pd
from scipy.ndimage import maximum_filter1d, minimum_filter1d

from .history import SETTLED
from .ratio import TOLERANCE
from .recording import last_true
from .world import TICK_S

SHOCK_PU, SHOCK_TICKS = 0.01, 100
GRACE_TICKS, SILENCE_TICKS = 300, 20
ACTIVE_RATIO = 1e-3
SILENT_SHARE = 0.001
LAGS_TO_SETTLE = 5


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


def last_shock_by_zone(s):
    world = s.world
    zone, names = pd.factorize(world.devices.zone)
    bus_zone = zone[world.nearest_device(np.ones(len(zone), bool))]
    return zone, [last_true(shocks(s.uncontrolled_pu[:, bus_zone == index]), 0) for index in range(len(names))]


def being_changed(s, history):
    """A retirement or a new rating has to be ramped into. Safety comes before fairness, so that time is excused."""
    changing = np.zeros(s.v_pu.shape, bool)
    earliest_s, latest_s = history.clock.earliest_s(s.tick), history.clock.latest_s(s.tick)
    for column in np.flatnonzero(s.world.devices.index.isin(history.calls)):
        sent_s, settled_s = {}, {}
        for call in history.calls[s.world.devices.index[column]]:
            if call["request"].get("kind") in ("retire", "capacity"):
                sent_s.setdefault(call["request"]["id"], call["sent_s"])
                if call["code"] in SETTLED:
                    settled_s.setdefault(call["request"]["id"], call["answered_s"])
        for key in sent_s:
            changing[(latest_s >= sent_s[key]) & (earliest_s <= settled_s.get(key, np.inf)), column] = True
    return changing


def until_back(s, ratios, group_ratio, apart):
    """While `apart`, and then until the device is back at the group's ratio or out of time to ramp there."""
    lag_s = s.world.settings["inverters"]["lag_s"]
    away = (ratios.low > group_ratio + TOLERANCE / 2) | (ratios.high < group_ratio - TOLERANCE / 2)
    ramp_ticks = (
        abs(group_ratio - ratios.point) * np.maximum(ratios.most_kvar, ratios.limit_kw) / np.maximum(s.step_kw, 1e-9)
    )
    excused, deadline = apart.copy(), np.zeros(apart.shape[1])
    for row in range(1, len(apart)):
        deadline = np.where(
            apart[row - 1] & ~apart[row], row + ramp_ticks[row] + LAGS_TO_SETTLE * lag_s / TICK_S + 2, deadline
        )
        excused[row] |= excused[row - 1] & away[row] & (row <= deadline)
    return excused


def spread(ratios, rows, members, counted=True):
    low = np.where(counted, ratios.low[rows][:, members], -2).max(axis=1)
    return low - np.where(counted, ratios.high[rows][:, members], 2).min(axis=1)


def judge_fairness(s, ratios, eras, history, verdicts):
    zone, last_shock = last_shock_by_zone(s)
    groups = [(era, slice(era.start, era.end), members) for era in eras for members in era.groups() if len(members) > 1]
    group_ratio, grouped = ratios.point.copy(), np.zeros(s.v_pu.shape, bool)
    for _, rows, members in groups:
        group_ratio[rows, members] = np.median(ratios.point[rows][:, members], axis=1)[:, None]
        grouped[rows, members] = True
    silent = until_back(s, ratios, group_ratio, s.silent_ticks >= SILENCE_TICKS)
    changing = until_back(s, ratios, group_ratio, being_changed(s, history))
    counted, active = ~(silent | changing | s.faulty_sensor), grouped & (abs(group_ratio) > ACTIVE_RATIO)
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
        verdicts.sums["excused as silent"] += int(
            (active[rows, members] & silent[rows, members])[calm >= GRACE_TICKS].sum()
        )
    if s.world.settings["radio"]["churn_per_min"]:  # an unfair group may be two groups
        verdicts.sums["undecided_group_ticks"] += int((due & (apart > 2 * TOLERANCE)).sum())
        due &= apart <= 2 * TOLERANCE
    verdicts.note_most("widest_spread", float(apart[due].max(initial=0)))
    names = "the group of " + s.world.devices.index
    verdicts.forbid("fairness", "fair 30 s after a shock", s, apart > 2 * TOLERANCE, due, names=names, spread=apart)


def judge_silent_share(world, verdicts):
    radio = world.settings["radio"]
    reference = radio["loss"] <= 0.2 and not (radio["burst_s"] or radio["churn_per_min"] or world.of_kind("radio"))
    if reference and verdicts.sums["active_device_ticks"]:
        for name in "silent", "excused as silent", "silent or ramping back":
            verdicts.note_most(f"share {name}", verdicts.sums[name] / verdicts.sums["active_device_ticks"])
        share = verdicts.most["share excused as silent"]
        verdicts.expect("fairness", "under 0.1% excused as silent", share < SILENT_SHARE, f"{share:.3%}")
