"""No control: every inverter stays neutral."""

import numpy as np

from fairvolt.control.rule import Decision, Heard, Rule, View


class NoControl(Rule):
    def step(self, view: View, heard: Heard) -> Decision:
        return Decision(np.zeros_like(view.v_pu), np.zeros(len(view.v_pu), np.uint8))


RULE = NoControl
