"""The jobs that a battery's output may still answer: its controller sees one at a poll, and its inverter then lags."""

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.fairness.ranges import Shown
from fairvolt.audit.fairness.ratios import LATE_TICKS
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.columns import Reals
from fairvolt.compiled import Floats, Indices, kernel, maximum, minimum, where
from fairvolt.grid.block import Block
from fairvolt.units import TICKS_PER_S, Array


class KnownJobs:
    def __init__(self, plant: Plant) -> None:
        self._plant, self._rows = plant, np.flatnonzero(plant.has_job)
        settle_ticks = np.rint(plant.settle_s(np.ones(1), way_kw=0) * TICKS_PER_S).astype(int)
        self._kept_ticks = (plant.beats.period_ticks + LATE_TICKS + settle_ticks)[self._rows]
        # The first axis is taking and giving.
        self._past_kw = np.zeros((2, self._kept_ticks.max(initial=0), len(self._rows)), np.float32)
        self._largest_kw = np.zeros((2, len(self._rows)), np.float32)

    def feed(self, block: Block) -> Array | None:
        """(least and most, 1, devices), or None if no battery has a job."""
        if not len(self._rows):
            return None
        plant, ways_kw = self._plant, np.empty((2, len(block), len(self._rows)), np.float32)
        _fill_jobs(Shown.of(block, plant.ratings, plant.vars), self._rows, *ways_kw)
        history_kw = np.concatenate([self._past_kw, ways_kw], axis=1)
        self._past_kw = history_kw[:, len(block) :]
        self._largest_kw -= plant.step_kw[self._rows] * len(block)
        for own_kw, largest_kw in zip(history_kw, self._largest_kw, strict=True):
            _raise_to_recent(own_kw, self._kept_ticks + len(block), largest_kw)
        known_kw = np.zeros((2, 1, block.job_kw.shape[1]), np.float32)
        known_kw[:, 0, self._rows] = -self._largest_kw[0], self._largest_kw[1]
        return known_kw


@kernel
def _fill_jobs(shown: Shown, rows: Indices, taking_kw: FloatTable, giving_kw: FloatTable) -> None:
    for at in range(len(taking_kw)):
        for column, d in enumerate(rows):
            job_kw, shown_kw = shown.job_kw[at, d], shown.p_kw[at, d] - shown.cmd_kw[at, d]
            takes_all, gives_all = shown.job_at_rating(at, d)  # which hides some of the job
            taking_kw[at, column] = -where(gives_all, minimum(shown_kw, job_kw), job_kw)
            giving_kw[at, column] = where(takes_all, maximum(shown_kw, job_kw), job_kw)


@kernel
def _raise_to_recent(history_kw: Reals, recent_ticks: Indices, largest_kw: Floats) -> None:
    for at in range(len(history_kw)):
        for column in range(len(largest_kw)):
            kw, is_recent = history_kw[at, column], len(history_kw) - at <= recent_ticks[column]
            largest_kw[column] = where(is_recent & (kw > largest_kw[column]), kw, largest_kw[column])
