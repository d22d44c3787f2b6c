"""Holds the blocks of a grid simulator to the ramp. It shares no code with the audit, and goes by windows of time."""

from collections import Counter

import numpy as np

from fairvolt.units import BATTERY, SENSOR, SOLAR

WINDOWS = (1, 4, 10, 30)  # ticks
COLUMNS = "cmd_kw cmd_kvar p_kw q_kvar sun_kw job_kw limit_depth scale enrolled service epoch command_age_ticks"
COLUMNS += " version"
LAGS_TO_SETTLE = 12


class RampJudge:
    """For a grid simulator that runs on without a restart."""

    def __init__(self, scenario):
        self.scenario, self.own, self._blocks = scenario, scenario.devices, []
        self.step = self.own.ramp_kw_s / 10 + 1e-4 * np.maximum(self.own.kva, 1)

    def see_block(self, block):
        self._blocks.append({name: getattr(block, name) for name in COLUMNS.split()})

    def breaches(self):
        """A line for each kind. Afterward `seen` counts what there was to judge."""
        vars(self).update({name: np.concatenate([each[name] for each in self._blocks]) for name in COLUMNS.split()})
        self.seen = Counter({"device-ticks": self.p_kw.size, "under a limit": np.count_nonzero(self.limit_depth)})
        found = []
        for what, past in (*self._of_set_points(), *self._of_outputs()):
            past = past * (self.own.kind < SENSOR)
            if past.max() > 0:
                at, row = np.unravel_index(past.argmax(), past.shape)
                found.append(f"{what}: {past[at, row] / self.step[row]:.2f} steps too far, tick {at}, row {row}")
        return found

    def _of_set_points(self):
        is_left_alone = (self.scenario.own_curve > 0) & ~self.enrolled
        is_first = (self.epoch != before(self.epoch)) & ~is_left_alone
        is_cut_on_curve = (self.scale < before(self.scale)) & ((self.command_age_ticks > 20) | is_left_alone)
        self.seen["first commands"] = np.count_nonzero(is_first)
        yield "kW asked", (abs(self.cmd_kw - before(self.cmd_kw)) - self.step) * ~is_first
        yield "kvar asked", (abs(self.cmd_kvar - before(self.cmd_kvar)) - self.step) * ~(is_first | is_cut_on_curve)
        yield "first kvar", (abs(self.cmd_kvar - before(self.q_kvar)) - self.step) * is_first

        # A shortfall may be a command's doing or the inverter's own, but only where that holds itself back.
        left_kw = np.where(self.limit_depth, (1 - self.limit_depth) * self.own.kw * self.scale, np.inf)
        added_kw = before(self.p_kw - np.minimum(self.sun_kw, left_kw) - self.job_kw)
        is_full = np.hypot(self.p_kw, self.q_kvar) > 0.9999 * self.own.kva * self.scale
        is_full |= self.scenario.has_job & (abs(self.p_kw) > 0.9999 * self.own.kw * self.scale)
        is_held = before(is_full | (self.service != 0) | ~self.enrolled)
        least, most = np.where(is_held, np.minimum(added_kw, 0), added_kw), np.maximum(added_kw, 0)
        least = np.where((self.own.kind == SOLAR) & (before(self.p_kw) <= 0), -np.inf, least)
        past = np.maximum(least - self.cmd_kw, self.cmd_kw - np.where(is_held, most, added_kw)) - self.step
        yield "first kW", past * is_first

    def _of_outputs(self):
        ticks = np.arange(len(self.p_kw))[:, None]
        jumps = (self.service != 0) | (before(self.service) != 0) | (ticks == 0)
        jumps |= (self.scale != before(self.scale)) | (self.enrolled != before(self.enrolled))
        jumps |= ~self.enrolled & (self.version != before(self.version))
        calm_ticks = ticks - np.maximum.accumulate(ticks * jumps) - LAGS_TO_SETTLE * self._ticks("lag_s")
        sun_way_kw = np.cumsum(abs(self.sun_kw - before(self.sun_kw)), axis=0, dtype=float)
        has_no_job = (self.own.kind == SOLAR) | ((self.own.kind == BATTERY) & ~self.scenario.has_job)
        has_plain_vars = (abs(self.own.kvar_gain) <= 1) & ~(
            (self.own.kind == SOLAR) & self.scenario.inverters.vars_fade
        )
        for window in WINDOWS:
            allowed = self.step * (window + np.maximum(np.round(self._ticks("poll_s")), 1) - 1)
            is_due, sun_kw = calm_ticks >= window, sun_way_kw - before(sun_way_kw, window)
            moved_kw, moved_kvar = (abs(each - before(each, window)) for each in (self.p_kw, self.q_kvar))
            last_bit_kw = 2e-4 * self.own.kw * self.scale  # of a limit's lag
            yield f"kW given in {window} ticks", (moved_kw - sun_kw - allowed - last_bit_kw) * (is_due & has_no_job)
            yield f"kvar given in {window} ticks", (moved_kvar - allowed) * (is_due & has_plain_vars)

    def _ticks(self, name):
        own = getattr(self.own, name)
        return 10 * np.where(np.isnan(own), getattr(self.scenario.inverters, name), own)


def before(column, ticks=1):
    return column[np.maximum(np.arange(len(column)) - ticks, 0)]
