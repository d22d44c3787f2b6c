"""The jobs that a battery's output may still answer: its controller sees one at a poll, and its inverter then lags."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import LATE_TICKS, job_at_rating
from fairvolt.grid.block import Block
from fairvolt.units import TICK_S, Array


class KnownJobs:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._rows = rows = np.flatnonzero(plant.has_job)
        unseen_ticks = (plant.beats.period_ticks + plant.delay_ticks)[rows] + LATE_TICKS
        self._is_unseen = np.arange(unseen_ticks.max(initial=0), -1, -1)[:, None] <= unseen_ticks  # oldest first
        self._followed_share = -np.expm1(-TICK_S / np.maximum(plant.own_lag_s[rows], 1e-9))
        self._step_kw = plant.step_kw[rows]
        self._past_kw = np.zeros((2, len(self._is_unseen) - 1, len(rows)), np.float32)
        # (taking and giving, rows): the largest job that its command may answer, and that its output may.
        self._commanded_kw, self._given_kw = np.zeros((2, 2, len(rows)), np.float32)

    def feed(self, block: Block) -> Array | None:
        """(least and most, ticks, devices), or None if no battery has a job."""
        if not len(self._rows):
            return None
        shown_kw, (takes_all, gives_all) = block.p_kw - block.cmd_kw, job_at_rating(self._plant, block)
        is_hidden = takes_all & (shown_kw > block.job_kw) | gives_all & (shown_kw < block.job_kw)  # by its rating
        both_kw = np.array([block.job_kw, np.where(is_hidden, shown_kw, block.job_kw)])[..., self._rows]
        ways_kw = np.concatenate([self._past_kw, [-both_kw.min(axis=0), both_kw.max(axis=0)]], axis=1)
        self._past_kw = ways_kw[:, len(block) :]
        known_kw = np.zeros((2, *block.job_kw.shape), np.float32)
        for at in range(len(block)):
            seen_kw = ways_kw[:, at : at + len(self._is_unseen)].max(axis=1, where=self._is_unseen, initial=-np.inf)
            self._commanded_kw = np.maximum(self._commanded_kw - self._step_kw, seen_kw)
            behind_kw = (self._given_kw - self._commanded_kw) * (1 - self._followed_share)
            self._given_kw = self._commanded_kw + behind_kw * (behind_kw > 1e-6)
            known_kw[:, at, self._rows] = -self._given_kw[0], self._given_kw[1]
        return known_kw
