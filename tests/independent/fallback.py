"""Promise 5: a controller that hears nothing never pushes its bus away from 1.0 pu, and settles."""

import numpy as np

from .recording import SILENCE_TICKS, before, ticks_since
from .world import TICK_S

SETTLE_TICKS = 200
PEAK_TO_PEAK = 0.05
STEADY_PU_PER_S = 0.001 / 60


def judge_fallback(s, ratios, verdicts):
    if not s.world.has_radio:
        return
    alone = (s.silent_ticks >= SILENCE_TICKS) & s.running & s.enrolled
    answered = np.maximum(np.arange(len(s.tick))[:, None] - s.command_age_ticks, 0)
    as_read = s.faulty_sensor | (s.world.inverters("poll_s") > TICK_S)
    error_pu = np.take_along_axis(np.where(as_read, s.read_pu, s.v_pu), answered, axis=0) - 1
    clear = abs(error_pu) > 5 * s.world.inverters("noise_pu") + s.world.inverters("step_pu")
    for name, command in ("kW", s.cmd_kw), ("kvar", s.cmd_kvar):
        pushes = clear & (np.sign(error_pu) * command > s.rounding_kw)
        retreats = np.sign(error_pu) * (before(command) - command) >= 0.99 * s.step_kw
        shown = {name: command, "v_pu": error_pu + 1}
        verdicts.forbid("fallback", "never away from 1.0 pu", s, pushes & ~retreats, alone & s.accepted, **shown)

    own_bus_pu = s.uncontrolled_pu[:, s.world.bus_of]
    steady = abs(own_bus_pu - own_bus_pu[np.maximum(np.arange(len(s.tick)) - 10, 0)]) < STEADY_PU_PER_S
    settled = ticks_since(~(alone & steady)) > SETTLE_TICKS
    swing, least, most = np.zeros(settled.shape, np.float32), np.inf, -np.inf
    for row in np.flatnonzero(settled.any(axis=1) | before(settled).any(axis=1)):
        least = np.where(settled[row], np.minimum(least, ratios.point[row]), np.inf)
        most = np.where(settled[row], np.maximum(most, ratios.point[row]), -np.inf)
        swing[row] = np.maximum(most - least, 0)
    verdicts.note_most("fallback_peak_to_peak", float(swing.max()))
    verdicts.forbid("fallback", "steady after 20 s", s, swing >= PEAK_TO_PEAK, settled, peak_to_peak=swing)
