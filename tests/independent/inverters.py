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
    kvar, limits = aimed_kvar(s), (-s.own_kvar[-1], s.own_kvar[+1])
    misfit = [
        abs(np.clip(lagged(s, kvar, beat, s.on_standby), *limits) - s.q_kvar).sum(axis=0)
        + 1e-3
        * abs(np.clip(lagged(s, s.cmd_kw, beat) + s.sun_kw, np.where(s.solar, 0, -np.inf), s.kva) - s.p_kw).sum(axis=0)
        for beat in beats
    ]
    return np.argmin(misfit, axis=0)


def aimed_kvar(s):
    """A gain takes it no further than its rating."""
    most_kvar = np.maximum(abs(s.cmd_kvar), 0.44 * s.kva)
    return np.clip(s.cmd_kvar * s.world.column("kvar_gain"), -most_kvar, most_kvar)


def lagged(stretch, command, beat, unpolled=False):
    kept = np.broadcast_to(np.exp(-TICK_S / np.maximum(stretch.world.inverters("lag_s"), 1e-9)), command.shape[1:])
    command = as_taken(stretch, np.nan_to_num(command), beat, unpolled)
    output, energized = np.empty(command.shape, np.float32), stretch.connected & np.isin(stretch.service, ENERGIZED)
    for share in np.unique(kept):
        output[:, kept == share] = lfilter([1 - share], [1, -share], command[:, kept == share], axis=0)
    some = np.flatnonzero(~energized.all(axis=0))  # an inverter that is off the grid stays at 0
    if len(some):
        state = 0
        for row, is_on in enumerate(energized[:, some]):
            output[row, some] = state = (kept[some] * state + (1 - kept[some]) * command[row, some]) * is_on
    return output
