"""An inverter with no command in force follows its standby curve, as docs/record.md lays that out."""

import numpy as np
from scipy.ndimage import maximum_filter1d

from .fallback import PEAK_TO_PEAK, SETTLE_TICKS, STEADY_PU_PER_S, STILL_RATIO, there_and_back
from .recording import before, ticks_since
from .world import TICK_S

RESPONSES_TO_SETTLE = 2  # each makes 90% of what is left
SETTLED_SHARE = 0.01  # of kva


def judge_standby(s, verdicts):
    held = s.curve != 0
    verdicts.forbid("safety", "a curve only where one may be", s, held & ~(s.world.takes_curve & s.world.has_radio))
    changed = s.curve != before(s.curve)
    verdicts.forbid("safety", "only a running controller sets a curve", s, ~s.running, changed)
    verdicts.forbid("operation", "a curve is written once", s, changed.cumsum(axis=0) > 1, changed)
    if s.on_standby.any():
        judge_following(s, verdicts)
        judge_hunting(s, verdicts)


def judge_following(s, verdicts):
    """It gives no more, either way, than its curve has asked for within the time that it needs to settle."""
    under, over, injects, absorbs, low_slope, high_slope = ((s.curve >> 8 * n & 255).astype("f4") for n in range(6))
    error = 1000 * (before(np.where(s.faulty_sensor, s.read_pu, s.v_pu)) - 1)
    percent = injects * np.clip((-error - under) / np.maximum(low_slope, 1), 0, 1)
    percent -= absorbs * np.clip((error - over) / np.maximum(high_slope, 1), 0, 1)
    wanted = percent / 100 * s.kva * np.isin(s.service, (0, 3))

    response = np.maximum((s.curve >> 48).max(axis=0), np.log(10) * s.world.inverters("lag_s") / TICK_S)
    ramp = 2 * 0.44 * s.kva.max(axis=0) / np.maximum(s.step_kw, 1e-9)
    needs = RESPONSES_TO_SETTLE * response + ramp + s.world.inverters("mode_change_s") / 0.9 / TICK_S
    needs = np.minimum(np.ceil(needs), len(s.tick)).astype(int) | 1
    due = ticks_since(~s.on_standby) > needs
    stands = s.on_standby & (s.cmd_kvar == before(s.cmd_kvar)) & (abs(s.cmd_kvar - wanted) > SETTLED_SHARE * s.kva)
    verdicts.forbid("safety", "an expired command is not held", s, ticks_since(~stands) > 5, s.on_standby)
    for way in (1, -1):
        most = np.empty_like(wanted)
        for size in np.unique(needs):
            most[:, needs == size] = maximum_filter1d(way * wanted[:, needs == size], size, 0, origin=size // 2)
        most += SETTLED_SHARE * s.kva
        shown = {"cmd_kvar": s.cmd_kvar, "q_kvar": s.q_kvar, "wanted": wanted}
        verdicts.forbid("safety", "an expired command ramps to its curve", s, way * s.cmd_kvar > most, due, **shown)
        pushes = (way * error > 0) & (
            way * s.q_kvar > np.maximum(most, 0) * s.world.column("kvar_gain") + s.rounding_kw
        )
        lasts = ticks_since(~pushes) > s.settling_ticks
        verdicts.forbid("fallback", "a curve never pushes away from 1.0 pu", s, lasts, due, **shown)


def judge_hunting(s, verdicts):
    ratio = s.q_kvar / np.maximum(0.44 * s.kva, 1e-9)
    kw_moves = abs(s.cmd_kw - before(s.cmd_kw)) > STILL_RATIO * s.kva
    stirred = (kw_moves | (abs(ratio - before(ratio)) > STILL_RATIO) & (~s.on_standby | s.faulty_sensor)).any(axis=1)
    second_ago = np.maximum(np.arange(len(s.tick)) - 10, 0)
    stirred |= (abs(s.uncontrolled_pu - s.uncontrolled_pu[second_ago]) >= STEADY_PU_PER_S).any(axis=1)
    stirred |= (s.faulty_sensor != before(s.faulty_sensor)).any(axis=1)
    settled = ticks_since(stirred[:, None] | ~s.on_standby) > SETTLE_TICKS
    swing = there_and_back(s, ratio, settled)
    verdicts.forbid("fallback", "a curve does not hunt", s, swing >= PEAK_TO_PEAK, settled, peak_to_peak=swing)
