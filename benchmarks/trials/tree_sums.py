"""Ways to turn device outputs into bus voltages on a radial network: `python -m benchmarks.trials.tree_sums`."""

import timeit
from functools import partial
from itertools import pairwise

import numpy as np
from arguments import arguments
from scipy import sparse
from scipy.sparse.linalg import splu

from fairvolt.grid.balanced import BalancedNetwork, branch_pu
from fairvolt.grid.tree import Tree, prefix_sums
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split


def pieces(scenario):
    buses, devices = len(scenario.buses), len(scenario.devices)
    child = np.flatnonzero(scenario.buses.parent >= 0)
    up = sparse.csr_array((np.ones(len(child)), (child, scenario.buses.parent[child])), shape=(buses, buses))
    at = sparse.csr_array((np.ones(devices), (scenario.devices.bus, np.arange(devices))), shape=(buses, devices))
    return up, at, *(rise[:, None] for rise in branch_pu(scenario.buses))


def integer_sums(scenario):
    return BalancedNetwork(scenario).response


def float_sums(scenario, paired=False):
    tree = Tree(scenario.buses.parent)
    r, x = (rise[tree.bus] for rise in branch_pu(scenario.buses))
    place = tree.place[scenario.devices.bus]
    order = np.argsort(place)
    first, end = np.searchsorted(place[order], [np.arange(len(r)), tree.end])

    def flow(power, kind):
        totals = prefix_sums(power.take(order, axis=-1), kind)
        return totals.take(end, axis=-1) - totals.take(first, axis=-1)

    def response(kw, kvar):
        both = flow(kw + 1j * kvar, complex) if paired else None
        p, q = (both.real, both.imag) if paired else (flow(kw, float), flow(kvar, float))
        return tree.above(r * p + x * q).take(tree.place, axis=-1)

    return response


def complex_sums(scenario):
    return float_sums(scenario, paired=True)


def level_sweep(scenario):
    up, at, r, x = pieces(scenario)
    parent, levels = scenario.buses.parent, [np.flatnonzero(scenario.buses.parent < 0)]
    while len(levels[-1]):
        levels.append(np.flatnonzero(np.isin(parent, levels[-1])))
    steps = [(above, rows, up[rows][:, above].T.tocsr()) for above, rows in pairwise(levels[:-1])]

    def response(kw, kvar):
        flow = at @ np.r_[kw, kvar].T
        for above, rows, gather in reversed(steps):
            flow[above] += gather @ flow[rows]
        rise = r * flow[:, : len(kw)] + x * flow[:, len(kw) :]
        for _, rows, _ in steps:
            rise[rows] += rise[parent[rows]]
        return rise.T

    return response


def triangular_solves(scenario):
    up, at, r, x = pieces(scenario)
    solve = splu((sparse.eye_array(up.shape[0]) - up).tocsc()).solve
    return lambda kw, kvar: solve(r * solve(at @ kw.T, "T") + x * solve(at @ kvar.T, "T")).T


def path_matrix(scenario):
    up, at, r, x = pieces(scenario)
    path = power = sparse.eye_array(up.shape[0], format="csr")
    while power.nnz:
        power = power @ up
        path = path + power
    below = (path.T @ at).tocsr()
    return lambda kw, kvar: (path @ (r * (below @ kw.T) + x * (below @ kvar.T))).T


if __name__ == "__main__":
    arguments(__doc__)
    cloud = load_scenario("cloud")
    cases = [(split(cloud)[0], 1), (split(cloud)[0], 50), (cloud, 1), (load_scenario("cloud:114000"), 1)]
    print("microseconds a tick, for buses x ticks:", *(f"{len(case.buses)}x{ticks}" for case, ticks in cases))
    for method in (integer_sums, float_sums, complex_sums, level_sweep, triangular_solves, path_matrix):
        row = []
        for scenario, ticks in cases:
            kw, kvar = np.random.default_rng(1).normal(size=(2, ticks, len(scenario.devices))).astype(np.float32)
            response = partial(method(scenario), kw, kvar)
            np.testing.assert_allclose(response(), integer_sums(scenario)(kw, kvar), atol=1e-9)
            row.append(min(timeit.repeat(response, number=3, repeat=15)) / 3 / ticks * 1e6)
        print(f"{method.__name__:18}", *(f"{cost:8.0f}" for cost in row))
