"""The jobs that a battery's output may still answer: its controller sees one at a poll, and its inverter then lags."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import LATE_TICKS, job_at_rating
from fairvolt.grid.block import Block
from fairvolt.units import TICKS_PER_S, Array


class KnownJobs:
    def __init__(self, plant: Plant) -> None:
        self._plant, self._rows = plant, np.flatnonzero(plant.has_job)
        settle_ticks = np.rint(plant.settle_s(np.ones(1), way_kw=0) * TICKS_PER_S).astype(int)
        kept_ticks = (plant.beats.period_ticks + LATE_TICKS + settle_ticks)[self._rows]
        self._is_recent = np.arange(kept_ticks.max(initial=0), 0, -1)[:, None] <= kept_ticks  # oldest first
        # The first axis is taking and giving.
        self._past_kw = np.zeros((2, *self._is_recent.shape), np.float32)
        self._largest_kw = np.zeros((2, len(self._rows)), np.float32)

    def feed(self, block: Block) -> Array | None:
        """(least and most, 1, devices), or None if no battery has a job."""
        if not len(self._rows):
            return None
        shown_kw, (takes_all, gives_all) = block.p_kw - block.cmd_kw, job_at_rating(self._plant, block)
        is_hidden = takes_all & (shown_kw > block.job_kw) | gives_all & (shown_kw < block.job_kw)  # by its rating
        both_kw = np.array([block.job_kw, np.where(is_hidden, shown_kw, block.job_kw)])[..., self._rows]
        ways_kw = np.array([-both_kw.min(axis=0), both_kw.max(axis=0)])
        recent_kw = np.maximum(self._past_kw.max(axis=1, where=self._is_recent, initial=-np.inf), ways_kw.max(axis=1))
        self._past_kw = np.concatenate([self._past_kw, ways_kw], axis=1)[:, len(block) :]
        self._largest_kw = np.maximum(self._largest_kw - self._plant.step_kw[self._rows] * len(block), recent_kw)
        known_kw = np.zeros((2, 1, block.job_kw.shape[1]), np.float32)
        known_kw[:, 0, self._rows] = -self._largest_kw[0], self._largest_kw[1]
        return known_kw
