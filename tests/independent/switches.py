"""Regulators and capacitors: their limits, from the feeder's own files, and a member's return to its own settings."""

from itertools import pairwise

import numpy as np

from .recording import before, last_true, ticks_since
from .world import ticks

HANDED_BACK_TICKS = 100  # after a member's controller has died or fallen silent
SPARE_TICKS = 50


def judge_switches(s, verdicts):
    if not s.switches.shape[1]:
        return
    names, limits = s.world.switch_names, [s.wires.circuit.limits_of(name) for name in s.world.switch_names]
    lowest, highest, step_s, discharge_s, _ = np.array(limits).T
    step, rows = s.switches - before(s.switches), np.arange(len(s.tick))[:, None]
    verdicts.sums["steps"] += int(abs(step).sum())
    outside = (s.switches < lowest) | (s.switches > highest)
    verdicts.forbid("safety", "a tap stays in its range", s, outside, names=names, position=s.switches)
    since_opened_s = (rows - last_true(step < 0, -(10**6))) / 10
    rule = "a capacitor discharges before it closes"
    verdicts.forbid("safety", rule, s, since_opened_s < discharge_s, step > 0, names=names, after_s=since_opened_s)
    if s.world.has_members:
        since_s = (rows - before(last_true(step != 0, -(10**6)), -(10**6))) / 10
        too_soon = (abs(step) > 1) | (since_s < step_s)
        verdicts.forbid("safety", "one step at a time", s, too_soon, step != 0, names=names, after_s=since_s, by=step)
        for column, name in enumerate(names):
            judge_own_settings(s, column, name, step[:, column], limits[column], verdicts)


def judge_kept_taps(stretches, verdicts):
    """A killed grid process loses the last seconds of its record, and in them a tap moves no faster than it can."""
    for earlier, later in pairwise(stretches if stretches[0].switches.size else []):
        for name, left, found in zip(later.world.switch_names, earlier.switches[-1], later.switches[0], strict=True):
            most = 1 + abs(later.tick[0] - earlier.tick[-1]) / 10 / max(later.wires.circuit.limits_of(name).step_s, 1)
            words = f"{name} went from {left} to {found}"
            verdicts.expect("durability", "taps outlive the grid simulator", abs(found - left) <= most, words)


def judge_own_settings(s, column, name, step, limits, verdicts):
    """OpenDSS says which way its own control would move it. It moves no other way, and does not wait too long."""
    on_its_own = ticks_since(~s.has_lapsed(name)) > HANDED_BACK_TICKS
    for row in np.flatnonzero(on_its_own & (step != 0)):
        wanted = any(
            s.wires.own_wish(earlier, column) == np.sign(step[row]) for earlier in (row - 1, row - 2, row - 10)
        )
        words = f"{name} stepped by {step[row]} at {s.tick[row] / 10} s"
        verdicts.expect("fallback", "a member on its own steps by its own settings", wanted, words)
    waited, last_wish, since_step = 0, 0, ticks_since(step != 0)
    longest = ticks(limits.own_delay_s + limits.step_s + limits.discharge_s) + SPARE_TICKS
    for row in np.flatnonzero(on_its_own)[::10]:
        wish = s.wires.own_wish(row, column)
        waited, last_wish = waited + 10 if wish and wish == last_wish and on_its_own[row - 10] else 0, wish
        words = f"{name} should have stepped by {wish} at {s.tick[row] / 10} s"
        verdicts.expect("fallback", "a member on its own acts", min(waited, since_step[row]) <= longest, words)
        verdicts.sums["member_s_on_its_own"] += 1
