"""How an inverter's output follows its commands: poll, dead time and lag."""

import numpy as np
from scipy.signal import lfilter

from .world import TICK_S, ticks

ENERGIZED = (0, 3)  # the record's `service`: in service, or re-entering


def as_taken(s, command, beat, unpolled):
    """The set-point that each output moves toward: the one in force at its last poll before the dead time.

    Where it is `unpolled`, as on a standby curve, each tick counts as a poll.
    """
    poll, dead = (ticks(s.world.inverters(name)) for name in ("poll_s", "dead_s"))
    if np.all(poll == 1) and not np.any(dead):
        return command
    rows = np.broadcast_to(np.arange(len(s.tick))[:, None], command.shape)
    polls = np.maximum.accumulate(np.where(((rows + s.tick[0] - beat) % poll == 0) | unpolled, rows, -1), axis=0)
    rows = np.where(rows >= dead, np.take_along_axis(polls, np.maximum(rows - dead, 0), axis=0), -1)
    return np.take_along_axis(command, np.maximum(rows, 0), axis=0) * (rows >= 0)


def find_beats(s):
    """Each device is polled on a beat of its own, which no record states: the one that fits its output best."""
    beats = range(np.max(ticks(s.world.inverters("poll_s"))))
    if len(beats) == 1:
        return 0
    misfit = [
        abs(np.clip(kvar, -s.own_kvar[-1], s.own_kvar[+1]) - s.q_kvar).sum(axis=0)
        + 1e-3 * abs(np.clip(kw + s.sun_kw, np.where(s.solar, 0, -np.inf), s.kva) - s.p_kw).sum(axis=0)
        for kw, kvar in (outputs(s, beat) for beat in beats)
    ]
    return np.argmin(misfit, axis=0)


def outputs(s, beat):
    """The kW and kvar that the commands add."""
    kw = lagged(s, s.cmd_kw, beat, s.on_own_curve)
    kvar = lagged(s, aimed_kvar(s), beat, s.on_standby | s.on_own_curve)
    inherits = (s.tick[0] > 0) & ((s.command_age_ticks[0] < 255) | (s.q_kvar[0] != 0)) | s.on_own_curve[0]
    if inherits.any():
        is_capped = np.hypot(s.p_kw, s.q_kvar) > s.kva - s.rounding_kw
        shown_kw = s.p_kw - s.sun_kw * s.connected - s.job_kw
        kw += inherits * inherited(s, np.where(is_capped, s.cmd_kw, shown_kw) - kw)
        kvar += inherits * inherited(s, s.q_kvar - kvar)
    return kw, kvar


def inherited(s, unexplained):
    """What commands from before a hole in the record still add. Once they have passed the dead time it only fades."""
    rows, last = np.arange(len(s.tick))[:, None], np.max(s.waiting_ticks)
    fading = unexplained[np.minimum(rows[:, 0], last)] * kept_share(s) ** np.maximum(rows - last, 0)
    return fading * np.logical_and.accumulate(is_energized(s))


def output_at(s, output, row, column):
    """A row before the first is in a hole of the record, where the lag is followed backward."""
    kept, first_move = np.maximum(kept_share(s)[column], 0.5), output[:2][-1, column] - output[0, column]
    return output[np.maximum(row, 0), column] - first_move * (kept ** np.minimum(row, 0) - 1) / (1 - kept)


def kept_share(s):
    return np.broadcast_to(np.exp(-TICK_S / np.maximum(s.world.inverters("lag_s"), 1e-9)), s.cmd_kw.shape[1:])


def is_energized(s):
    return s.connected & np.isin(s.service, ENERGIZED)


def aimed_kvar(s):
    """A gain takes it no further than its rating."""
    most_kvar = np.maximum(abs(s.cmd_kvar), 0.44 * s.kva)
    return np.clip(s.cmd_kvar * s.world.column("kvar_gain"), -most_kvar, most_kvar)


def lagged(stretch, command, beat, unpolled=False):
    kept, command = kept_share(stretch), as_taken(stretch, np.nan_to_num(command), beat, unpolled)
    output, energized = np.empty(command.shape, np.float32), is_energized(stretch)
    for share in np.unique(kept):
        output[:, kept == share] = lfilter([1 - share], [1, -share], command[:, kept == share], axis=0)
    some = np.flatnonzero(~energized.all(axis=0))  # an inverter that is off the grid stays at 0
    if len(some):
        state = 0
        for row, is_on in enumerate(energized[:, some]):
            output[row, some] = state = (kept[some] * state + (1 - kept[some]) * command[row, some]) * is_on
    return output
