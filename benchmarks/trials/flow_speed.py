"""CPU time and error of an imported feeder's power flow, for the kinds of question that a run asks.

    python -m benchmarks.trials.flow_speed SCENARIO [SEED]

It uses only the Network interface, so it also runs on older commits.
"""

import sys
import time
from unittest import mock

import numpy as np
from arguments import arguments

import fairvolt
from fairvolt.grid.network import build_network

TICKS = 600


def questions(scenario, random):
    """For each kind, its cases: kW, kvar and stepper positions."""
    devices, start = scenario.devices, build_network(scenario).steppers
    turn = np.arange(TICKS)[:, None] / 100 + random.uniform(0, 2, len(devices))
    kw = devices.kw * (devices.kind == 0) * (0.65 + 0.35 * np.sin(turn))
    kvar = devices.kva * (0.1 * np.cos(turn) + random.normal(0, 0.002, turn.shape))
    stepped = start + random.integers(-1, 2, (TICKS // 10, len(start)))
    stepped = stepped.clip(*scenario.circuit["switch_range"].T).astype(np.int16)
    return {
        "nothing moves": [(kw[0], kvar[0], start)] * TICKS,
        "drifting cloud": [(*case, start) for case in zip(kw, kvar, strict=True)],
        "switches move each second": [(kw[tick], kvar[tick], stepped[tick // 10]) for tick in range(TICKS)],
        "three what-ifs in turn": [(kw[t], kvar[t] + (t % 3 - 1) * 0.3 * devices.kva, start) for t in range(TICKS)],
    }


def solve(scenario, cases):
    network, every_bus, found = build_network(scenario), np.ones(len(scenario.buses)), []
    weather, began_s = (scenario.load * every_bus, scenario.source_pu * every_bus), time.process_time()
    for kw, kvar, network.steppers in cases:
        found.append(network.voltages(kw, kvar, *weather)[scenario.buses.watched])
    return 1000 * (time.process_time() - began_s) / len(cases), np.array(found)


if __name__ == "__main__":
    asked = arguments(__doc__, scenario=..., seed=1)
    scenario = fairvolt.load(asked.scenario)
    for kind, cases in questions(scenario, np.random.default_rng(asked.seed)).items():
        solver = next(module for name, module in sys.modules.items() if name.endswith("flow") and "fairvolt" in name)
        with mock.patch.object(solver, "TOLERANCE_PU", 1e-7):
            truth = solve(scenario, cases[:100])[1]
        ms, v_pu = solve(scenario, cases)
        print(f"| {kind} | {ms:.2f} ms | {abs(v_pu[:100] - truth).max():.0e} pu |")
