"""The voltages that a lane's neighbors report, by which its own sensor is believed or doubted."""

import numpy as np

from fairvolt.control.reading import DIRECTION, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.sense.values import BEYOND_OWN, STRAIN, Testimony
from fairvolt.control.selection import ALL, which
from fairvolt.units import Array

LEAD_PU = 0.004  # beyond the commissioned lead, for noise and the age of reports
_MOST_LEAD_PU = 0.03  # no one roof lifts its own voltage further above every neighbor's
_TICKS_PER_ROUND_S, _REPORT_TICKS = 200, (64, 300)  # two such spells are longer than most heartbeats
_NO_REPORT = np.float32(-1)


class Reports(RowState):
    voided_by = ("zone",)

    def __init__(self, settings: Array) -> None:
        self._usual_pu = np.asfortranarray(settings["lead_pu"] + np.float32(LEAD_PU))
        # Solar is spilled only where a second device is high too, unless none could be.
        high_pu = self._usual_pu[:, HIGH]
        high_pu[np.isfinite(high_pu) & (high_pu > _MOST_LEAD_PU)] = _MOST_LEAD_PU
        self._possible_pu = np.maximum(settings["allowance_pu"][:, None] + LEAD_PU, self._usual_pu, order="F")
        self._recent_pu = np.full((len(settings), 2, 2), _NO_REPORT, order="F")
        self._earlier_pu = np.zeros_like(self._recent_pu)  # at first none bears anything out
        self._spell_ticks = (settings["round_s"] * _TICKS_PER_ROUND_S).clip(*_REPORT_TICKS).astype(np.int64)
        self._left_ticks = np.full(len(settings), _REPORT_TICKS[0] // 2)
        self._reported = np.zeros(len(settings), bool)

    def hear(self, news: News, own_pu: Array) -> None:
        self._left_ticks -= 1
        if len(at := which(self._left_ticks == 0)):
            self._left_ticks[at] = self._spell_ticks[at]
            self._earlier_pu[at[~self._reported[at]]] = -_NO_REPORT  # with no witness to be had, it trusts itself
            at = at[self._recent_pu[at, STRAIN, LOW] != _NO_REPORT]
            self._earlier_pu[at], self._recent_pu[at] = self._recent_pu[at], _NO_REPORT
        lane, v_pu = news.lane[measuring := news.v_pu > 0], news.v_pu[measuring]
        if len(first := lane[~self._reported[lane]]):
            self._earlier_pu[first], self._reported[first] = _NO_REPORT, True
        for kind, below_pu in ((STRAIN, 1 - v_pu), (BEYOND_OWN, own_pu[lane] - v_pu)):
            for side, direction in enumerate(DIRECTION):
                np.maximum.at(self._recent_pu[:, kind, side], lane, direction * below_pu)

    def testimony(self, reading: Reading, jump_pu: Array) -> Testimony:
        return Testimony(
            own_pu=reading.smooth_pu,
            resolution_pu=reading.meter.step_pu,
            jump_pu=jump_pu,
            recent_pu=self._recent_pu,
            earlier_pu=self._earlier_pu,
            usual_pu=self._usual_pu,
            possible_pu=self._possible_pu,
        )

    def lone_pu(self, reading: Reading, jump_pu: Array, at: Array) -> Array:
        """The part of a lane's voltage that is its own house's or its own sensor's."""
        unusual_pu = self.testimony(reading, jump_pu).doubt_pu(at, ALL).unusual_pu
        return (unusual_pu[HIGH] - unusual_pu[LOW]) * self._reported[at]
