"""No control: every inverter is on its own settings, and neutral if it has no curves."""

import numpy as np

from fairvolt.control.rule import Decision, Heard, Rule, View


class NoControl(Rule):
    lets_go = True

    def step(self, view: View, heard: Heard) -> Decision:
        return Decision(np.zeros_like(view.v_pu), np.zeros(len(view.v_pu), np.uint8))


RULE = NoControl
