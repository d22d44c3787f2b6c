"""Steps a controller for each box on a toy street, with only what a box has installed. Prints each command.

python boxes_by_hand.py FLEET.pickle
"""

import json
import pickle
import random
import sys
from pathlib import Path

import numpy as np

from fairvolt.control.frames import Delivery
from fairvolt.control.node import Inputs, Node
from fairvolt.control.rules import find_rule
from fairvolt.signals import MEASUREMENT, Action
from fairvolt.units import SOLAR

FIRST_TICK = 3 * 10**8  # after a year
TICKS, SILENT = 400, range(280, 340)


def source_pu(step):
    return 1.0 if step < 30 else 1.06 if step < 170 else 0.92 if step < 300 else 1.07


def commands(fleet):
    count, dice = len(fleet), random.Random(1)
    nodes = [Node(fleet.take(np.array([row])), find_rule("corridor")) for row in range(count)]
    inverters, sent = np.zeros(count, MEASUREMENT), [np.empty(0, nodes[0].frame_type)] * count
    inverters["device"] = fleet.settings["id"]
    inverters["sun_kw"] = 0.8 * fleet.settings["kw"] * (fleet.settings["kind"] == SOLAR)
    for step in range(TICKS):
        pushed = inverters["cmd_kw"].astype(float) + inverters["q_kvar"]
        inverters["v_pu"] = source_pu(step) + 0.002 * pushed + 0.001 * sum(pushed.tolist())
        inverters["tick"], aired = FIRST_TICK + step, sent.copy()
        for row, node in enumerate(nodes):
            heard = [each for at, each in enumerate(aired) if at != row and dice.random() > 0.2 and step not in SILENT]
            frames = np.concatenate([aired[row][:0], *heard], dtype=node.frame_type)
            places = np.arange(len(frames))
            delivery = Delivery(places * 0, frames, places, [], np.array([bool(len(frames))]))
            own = inverters[row : row + 1]
            output = node.step(Inputs(FIRST_TICK + step, (FIRST_TICK + step) / 10, own.copy(), delivery))
            sent[row] = output.frames.copy()
            for command in output.commands:
                if command["action"] == Action.START:
                    own["epoch"], own["start"] = command["epoch"], command["start"]
                else:
                    own["cmd_kw"], own["p_kw"] = command["kw"], own["sun_kw"] + command["kw"]
                    own["cmd_kvar"] = own["q_kvar"] = command["kvar"]
                yield [step, row, len(output.frames), float(command["kw"]), float(command["kvar"])]


if __name__ == "__main__":
    print(json.dumps([*commands(pickle.loads(Path(sys.argv[1]).read_bytes()))]))
