"""Ways to choose the links of radios with a range: hops, crossing time, islands, and what losing a third leaves.

python -m benchmarks.trials.mesh_plans [SCENARIO [RANGE_M]]
"""

import time
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from arguments import arguments
from scipy.spatial import KDTree

from fairvolt.audit.groups.mesh import Mesh
from fairvolt.commissioning.placement import place
from fairvolt.commissioning.preflight.crossing import crossings
from fairvolt.grid.distance import allowance_pu
from fairvolt.scenario import links as meshes
from fairvolt.scenario import planned_mesh
from fairvolt.scenario.graphs import nearest_pairs
from fairvolt.scenario.load import load_scenario

FAR_LOSS = 0.5


def places_m(world):
    return np.c_[world.buses.x_m, world.buses.y_m][world.devices.bus]


def in_range(world, links):
    return links[np.linalg.norm(np.subtract(*places_m(world)[links.T]), axis=1) <= world.radio.range_m]


def random_picks(world):
    """As at b27fd7b: four to the nearest and two drawn from all in range."""
    rng = np.random.default_rng(0)

    def choose(points):
        return np.r_[nearest_pairs(points, 4), meshes._drawn_in_range(points, world.radio.range_m, 2, rng)]

    return in_range(world, meshes._zone_meshes(world.buses, world.devices, choose))


def planned(world):
    return meshes.installed_links(world.buses, world.devices, world.radio)


def longest(world):
    with patch.object(planned_mesh, "hops_apart", lambda plan, a, b, rng: 0):
        return planned(world)


def shortest_that_saves(world):
    with patch.object(planned_mesh, "LENGTH_MERIT", -0.9):
        return planned(world)


def every_pair(world):
    """No budget, and no relays."""
    pairs = KDTree(places_m(world)).query_pairs(world.radio.range_m, output_type="ndarray")
    return pairs[np.equal(*world.devices.zone[pairs.T])]


PLANS = {plan.__name__: plan for plan in (random_picks, longest, shortest_that_saves, planned, every_pair)}


def stranded(world, deaths):
    """The share of the living outside their zone's largest piece."""
    mesh, zone, shares = Mesh(world), world.devices.zone, []
    for alive in deaths:
        piece, largest = mesh.components(0, alive), np.zeros(len(world.zones))
        np.maximum.at(largest, zone, np.bincount(piece)[piece] * alive)
        shares.append(1 - largest.sum() / alive.sum())
    return np.mean(shares)


def report(world):
    count = len(world.devices)
    print(f"plan, s, links (most), mean crossing s (with far_loss {FAR_LOSS}), radios stranded: with all alive,")
    print("with one host of three dead, with a random third dead; median allowance, pu")
    for name, plan in {"as drawn": lambda world: world.links, **PLANS}.items():
        started = time.process_time()
        built = replace(world, links=plan(world))
        took_s, degree = time.process_time() - started, np.bincount(built.links.ravel(), minlength=count)
        lossy = replace(built, radio=replace(built.radio, far_loss=FAR_LOSS))
        clear_s, lossy_s = (np.mean([zone.time_s for zone in crossings(each)]) for each in (built, lossy))
        thirds = np.random.default_rng(0).random((20, count)) > 1 / 3
        deaths = [np.ones(count, bool)], place(built, 3) != np.arange(3)[:, None], thirds
        print(
            f"{name:<20}{took_s:5.2f}{degree.mean():6.1f} ({degree.max():>3}){clear_s:6.1f} ({lossy_s:4.1f})",
            *(f"{stranded(built, each):7.2%}" for each in deaths),
            f"{np.median(allowance_pu(built)):.4f}",
        )


if __name__ == "__main__":
    asked = arguments(__doc__, scenario="noon", range_m=1500.0)
    chosen = load_scenario(asked.scenario)
    report(replace(chosen, radio=replace(chosen.radio, range_m=asked.range_m)))
