"""A rule of one's own: fairvolt simulate noon:300 --out result --control my_rule:WorstVoltage"""

from typing import ClassVar

import numpy as np

from fairvolt.control.rule import Decision, Rule
from fairvolt.signals import Why


class WorstVoltage(Rule):
    """Everyone absorbs by the highest voltage that it has heard of lately."""

    payload: ClassVar = [("highest_pu", "<f4")]

    def __init__(self, lanes):
        super().__init__(lanes)
        self.highest_pu = np.ones(len(lanes.settings), np.float32)
        self.ratio = np.zeros(len(lanes.settings), np.float32)

    def step(self, view, heard):
        self.highest_pu -= 0.0001  # old news fades
        np.maximum.at(self.highest_pu, heard.lane, heard.frames["highest_pu"] - 0.0005)
        self.highest_pu = np.fmax(self.highest_pu, np.where(view.member, view.v_pu, 0))
        self.ratio += 0.02 * (np.interp(self.highest_pu, [1.03, 1.05], [0, -1]) - self.ratio)

        senders = np.flatnonzero((np.rint(view.now_s * 10) + self.lanes.settings["id"]) % 5 == 0)
        frames = self.blank_frames(senders)
        frames["highest_pu"] = self.highest_pu[senders]
        return Decision(self.ratio.copy(), np.where(self.ratio < -0.01, Why.FOLLOWING, Why.IDLE), senders, frames)
