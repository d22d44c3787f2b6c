"""How an inverter's output follows its commands: poll, dead time and lag."""

import numpy as np
from scipy.signal import lfilter

from .world import TICK_S, ticks


def as_taken(s, command, beat):
    """The set-point that each output moves toward: the one in force at its last poll before the dead time."""
    poll, dead = (ticks(s.world.inverters(name)) for name in ("poll_s", "dead_s"))
    if poll == 1 and not dead:
        return command
    rows = np.arange(len(s.tick))[:, None] - dead
    rows = np.broadcast_to(rows - (rows + s.tick[0] - beat) % poll, command.shape)
    return np.take_along_axis(command, np.maximum(rows, 0), axis=0) * (rows >= 0)


def find_beats(s):
    """Each device is polled on a beat of its own, which no record states: the one that fits its output best."""
    beats = range(ticks(s.world.inverters("poll_s")))
    if len(beats) == 1:
        return 0
    return np.argmin([abs(lagged(s, s.cmd_kvar, beat) - s.q_kvar).sum(axis=0) for beat in beats], axis=0)


def lagged(stretch, command, beat):
    lag_s = stretch.world.settings["inverters"]["lag_s"]
    kept = np.exp(-TICK_S / lag_s) if lag_s else 0
    command = as_taken(stretch, np.nan_to_num(command), beat)
    output = lfilter([1 - kept], [1, -kept], command, axis=0).astype(np.float32)
    some = np.flatnonzero(~stretch.enrolled.all(axis=0))  # an inverter that is not enrolled stays at 0
    if len(some):
        state = 0
        for row, enrolled in enumerate(stretch.enrolled[:, some]):
            output[row, some] = state = (kept * state + (1 - kept) * command[row, some]) * enrolled
    return output
