"""Steps one controller by hand, with no scenario, simulator or radio: a solar inverter whose voltage is too high."""

import numpy as np

from fairvolt.control.node import Inputs, Node
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.signals import MEASUREMENT, Action
from fairvolt.units import SOLAR

settings = blank_settings(1)
settings[["kind", "enrolled", "kva", "kw", "ramp_kw_s", "lag_s"]] = (SOLAR, True, 7.6, 7.0, 2.0, 0.2)
settings["swing_pu"], settings["hops"], settings["hop_s"] = 0.02, 1, 0.2
nobody = np.empty((1, 0), np.uint32)
node = Node(Fleet(settings, neighbors=nobody, relays=nobody), find_rule("corridor"))

inverter = np.zeros(1, MEASUREMENT)
inverter[["p_kw", "sun_kw"]] = (6.0, 6.0)
for tick in range(200):
    inverter["tick"], inverter["v_pu"] = tick, 1.055 + 0.006 * inverter["q_kvar"]
    output = node.step(Inputs(tick, clock_s=tick / 10, measurements=inverter.copy()))
    # A real host would now save output.writes, and send output.frames and output.mail.
    for command in output.commands:
        if command["action"] == Action.START:
            inverter["epoch"], inverter["start"] = command["epoch"], command["start"]
        else:
            inverter["cmd_kw"], inverter["p_kw"] = command["kw"], inverter["sun_kw"] + command["kw"]
            inverter["cmd_kvar"] = inverter["q_kvar"] = command["kvar"]

print(f"{inverter['v_pu'][0]:.3f} pu at {inverter['q_kvar'][0]:.2f} kvar")
