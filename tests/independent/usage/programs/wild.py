"""A user's rule that asks for anything at all. Only `fairvolt` loads it."""

from typing import ClassVar

import numpy as np

from fairvolt.control.rule import Decision, Rule

RATIOS = np.array([9, -9, np.nan, np.inf, -2, 2], np.float32)


class Wild(Rule):
    payload: ClassVar = [("nothing", "u1")]

    def step(self, view, heard):
        rows = np.arange(len(view.now_s))
        ratio = RATIOS[(view.now_s.astype(int) // 2 + rows) % len(RATIOS)]
        return Decision(ratio, np.zeros(len(rows), np.uint8), rows, self.blank_frames(rows))
