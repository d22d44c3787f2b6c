"""Which length of a branch finds the device that best sees a bus.

Run `python -m benchmarks.trials.nearest_device [SCENARIO]`."""

import numpy as np
from arguments import arguments

from fairvolt.grid.balanced import branch_pu
from fairvolt.grid.distance import largest_drop_pu, nearest_by
from fairvolt.grid.network import build_network
from fairvolt.grid.tree import Tree
from fairvolt.scenario.load import load_scenario
from fairvolt.units import SOLAR

if __name__ == "__main__":
    scenario = load_scenario(arguments(__doc__, scenario="cloud").scenario)
    buses, devices, tree = scenario.buses, scenario.devices, Tree(scenario.buses.parent)
    lengths = {
        "per-unit impedance": np.hypot(*branch_pu(buses)),
        "ohms": np.hypot(buses.r_ohm, buses.x_ohm),
        "largest drop": largest_drop_pu(scenario, tree)[tree.place],
    }
    ones, sun_kw = np.ones(len(buses)), devices.kw * (devices.kind == SOLAR)
    network = build_network(scenario)
    v_pu = np.array([network.voltages(sun * sun_kw, 0 * sun_kw, ones, scenario.source_pu * ones) for sun in (0.3, 1)])
    for name, length in lengths.items():
        seen_at = devices.bus[nearest_by(scenario, np.ones(len(devices), bool), length)]
        strays = ((buses.feeder[seen_at] != buses.feeder) & (buses.feeder != "") & buses.watched).sum()
        error = abs(v_pu[:, seen_at] - v_pu).max(axis=0)[buses.watched]
        print(
            f"{name:20}{strays:6} on another feeder; off by {error.mean():.4f} pu on average, {error.max():.4f} at most"
        )
