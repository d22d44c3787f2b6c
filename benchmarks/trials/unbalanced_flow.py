"""Ways to solve an imported feeder each tick: their error, and their cost in CPU time.

    python -m benchmarks.trials.unbalanced_flow SCENARIO

The sun falls to 30% over 1,200 ticks while every inverter goes from no vars to half of its limit. Steppers stay put.
"""

import time
from unittest import mock

import numpy as np
from arguments import arguments

from fairvolt.grid.unbalanced import flow as unbalanced_flow
from fairvolt.grid.unbalanced import network as unbalanced
from fairvolt.grid.unbalanced import reduction as unbalanced_reduction
from fairvolt.scenario.load import load_scenario
from fairvolt.units import KVAR_SHARE, SOLAR


def linear(network, first):
    v_pu = network.voltages(*first)
    return lambda kw, kvar, *_: v_pu + network.response(kw - first[0], kvar - first[1])


def impedance_steps(steps, warm):
    """The usual method: loads sit in the admittance matrix as impedances, and each step corrects their currents."""

    def prepare(network, first):
        equations, y, last = network._equations, network._admittance(), [network._flow.v]
        factors = equations.factors(y, last[0], network._demand(0 * first[0], *first[1:])[0], steepest=0.0)

        def solve(*case):
            (kva, current), v = network._demand(*case), last[0]
            for _ in range(steps):
                v = v - equations.step(factors, y, v, kva, current)[0]
            last[0] = v if warm else last[0]
            return np.abs(network._meters.across.times(v))

        return solve

    return prepare


def chosen(network, first):
    return network.voltages


def main():
    scenario = load_scenario(arguments(__doc__, scenario=...).scenario)
    devices, ones, watched = scenario.devices, np.ones(len(scenario.buses)), scenario.buses.watched
    sun_kw, kvar = devices.kw * (devices.kind == SOLAR), KVAR_SHARE * devices.kva
    weather = scenario.load * ones, scenario.source_pu * ones
    cases = [(sun_kw * (1 - 0.7 * share), kvar * share / 2, *weather) for share in np.linspace(0, 1, 1200)]

    def measure(prepare):
        solve = prepare(unbalanced.UnbalancedNetwork(scenario), cases[0])
        began_s = time.process_time()
        v_pu = np.array([solve(*case)[watched] for case in cases])
        return v_pu, 1000 * (time.process_time() - began_s) / len(cases)

    with mock.patch.object(unbalanced_flow, "TOLERANCE_PU", 1e-8):
        truth, _ = measure(chosen)
    found = {
        "linear": measure(linear),
        "3 impedance steps from the start state": measure(impedance_steps(3, warm=False)),
        "1 impedance step from the last tick": measure(impedance_steps(1, warm=True)),
        "3 impedance steps from the last tick": measure(impedance_steps(3, warm=True)),
        "kept Jacobian (chosen)": measure(chosen),
    }
    with mock.patch.object(unbalanced_flow.Track, "guess", lambda track, kva: track.v):
        found["the same without a predicted start"] = measure(chosen)
    with mock.patch.object(unbalanced_reduction, "_with_junctions", lambda y, needed, bus: np.ones_like(needed)):
        found["the same without Kron reduction"] = measure(chosen)
    for name, (v_pu, ms) in found.items():
        print(f"| {name} | {np.abs(v_pu - truth).max():.1e} pu | {ms:.2f} ms |")


if __name__ == "__main__":
    main()
