"""Promise 5: a controller that hears nothing never pushes its bus away from 1.0 pu, and settles."""

import numpy as np

from .fairness import excuse_ticks
from .recording import SILENCE_TICKS, before, last_true, ticks_since
from .world import TICK_S

SETTLE_TICKS, STARTING_TICKS = 200, 10
PEAK_TO_PEAK = 0.05
STILL_RATIO = 0.001  # a tick
STEADY_PU_PER_S = 0.001 / 60


def forced_reach(s, v_pu, doubt_pu):
    """The ratios down to and up to which a promise forces it: to 0 if it would push away, on if its bus is out."""
    low_pu, high_pu = s.world.band_pu
    lowest = np.select([v_pu > high_pu - doubt_pu, v_pu >= 1 - doubt_pu], np.float32([-2, 0]), np.float32(2))
    highest = np.select([v_pu < low_pu + doubt_pu, v_pu <= 1 + doubt_pu], np.float32([2, 0]), np.float32(-2))
    return lowest, highest


def there_and_back(s, ratio, settled):
    """How far it has gone both ways since anything else moved. No promise forces a device to hunt by itself."""
    others_move = (abs(ratio - before(ratio)) > STILL_RATIO) & ~settled
    stirred = others_move.any(axis=1) | (s.switches != before(s.switches)).any(axis=1)
    by_itself = settled & (ticks_since(stirred)[:, None] > excuse_ticks(s))
    both, ways = np.zeros(settled.shape, np.float32), np.array([[1], [-1]])
    turned_at, moved = np.inf, 0
    for row in np.flatnonzero(by_itself.any(axis=1) | before(by_itself).any(axis=1)):
        turned_at = np.where(by_itself[row], np.minimum(turned_at, ways * ratio[row]), np.inf)
        moved = np.maximum(moved, ways * ratio[row] - turned_at) * by_itself[row]
        both[row] = moved.min(axis=0)
    return both


def ticks_to_settle(s, at_work, steady):
    """How many it has had in this silence and weather. Its log also counts from 0 at a start, just before an epoch."""
    starting = ticks_since((s.epoch != before(s.epoch))[::-1], never=-(10**6))[::-1] <= STARTING_TICKS
    heard = (s.silent_ticks < np.maximum(before(s.silent_ticks), 1)) & ~starting
    so_far = at_work.cumsum(axis=0, dtype=np.int32)
    return so_far - np.take_along_axis(so_far, last_true(heard | ~steady, 0), axis=0)


def judge_fallback(s, ratios, verdicts, asked=False):
    """`asked` is where a device may be ramping into a request."""
    if not s.world.has_radio:
        return
    alone = (s.silent_ticks >= SILENCE_TICKS) & s.running & s.enrolled
    answered = np.maximum(np.arange(len(s.tick))[:, None] - s.command_age_ticks, 0)
    as_read = s.faulty_sensor | (s.world.inverters("poll_s") > TICK_S)
    error_pu = np.take_along_axis(np.where(as_read, s.read_pu, s.v_pu), answered, axis=0) - 1
    doubt_pu = 5 * s.world.inverters("noise_pu") + s.world.inverters("step_pu")
    clear = abs(error_pu) > doubt_pu
    # The radio's log is of the latest tick, and a late command answers an earlier one.
    # A host that is behind also dates what it hears too early.
    late = s.command_age_ticks.astype(np.int32) - 1
    heard = s.accepted & (s.silent_ticks < np.maximum(before(s.silent_ticks), 1))
    heard_late = np.take_along_axis((late + s.silent_ticks) * heard, last_true(heard, 0), axis=0)
    knew = s.silent_ticks - late - heard_late >= SILENCE_TICKS
    for name, command in ("kW", s.cmd_kw), ("kvar", s.cmd_kvar):
        pushes = clear & (np.sign(error_pu) * command > s.rounding_kw)
        retreats = np.sign(error_pu) * (before(command) - command) >= 0.99 * s.step_kw
        shown = {name: command, "v_pu": error_pu + 1}
        verdicts.forbid("fallback", "never away from 1.0 pu", s, pushes & ~retreats, alone & knew & s.accepted, **shown)

    own_bus_pu = s.uncontrolled_pu[:, s.world.bus_of]
    steady = abs(own_bus_pu - own_bus_pu[np.maximum(np.arange(len(s.tick)) - 10, 0)]) < STEADY_PU_PER_S
    misled = s.faulty_sensor & (abs(s.read_pu - s.v_pu) > doubt_pu)
    reading_jumps = (s.faulty_sensor != before(s.faulty_sensor)) & (misled | before(misled))
    excused = ~(s.running & s.enrolled & s.in_service) | (s.epoch != before(s.epoch)) | (s.scale != before(s.scale))
    settled = alone & np.logical_not(asked) & (ticks_to_settle(s, alone & s.in_service, steady) > SETTLE_TICKS)
    settled &= ticks_since(excused | reading_jumps, never=-(10**6)) > excuse_ticks(s)
    lowest, highest = forced_reach(s, error_pu + 1, doubt_pu)
    swing, least, most = np.zeros(settled.shape, np.float32), np.inf, -np.inf
    for row in np.flatnonzero(settled.any(axis=1) | before(settled).any(axis=1)):
        ratio = ratios.point[row]
        least = np.where(settled[row], np.clip(least, np.minimum(ratio, highest[row]), ratio), np.inf)
        most = np.where(settled[row], np.clip(most, ratio, np.maximum(ratio, lowest[row])), -np.inf)
        swing[row] = np.maximum(most - least, 0)
    swing = np.maximum(swing, there_and_back(s, ratios.point, settled))
    verdicts.note_most("fallback_peak_to_peak", float(swing.max()))
    verdicts.forbid("fallback", "steady after 20 s", s, swing >= PEAK_TO_PEAK, settled, peak_to_peak=swing)
