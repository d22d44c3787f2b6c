"""How far an imported scenario's voltages lie from those of OpenDSS."""

from dataclasses import dataclass
from itertools import product

import numpy as np

from fairvolt import progress
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.opendss.engine import NoSolution
from fairvolt.opendss.twin import Opened, Twin
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE

TOLERANCE_PU = 0.005
SUNS = (0.3, 0.65, 1.0)
VARS = (-1.0, 0.0, 1.0)


@dataclass(frozen=True)
class Case:
    sun: float
    vars: float  # share of each inverter's limit
    error_pu: float  # at the worst customer; NaN if OpenDSS finds no solution
    bus: str
    lowest_pu: float
    highest_pu: float
    second_solution_pu: float = 0.0  # how far another solution of OpenDSS lies from the one that was compared


def compare_with_opendss(scenario: Scenario, opened: Opened | None = None) -> list[Case]:
    """At the scenario's load, with regulators and capacitors where it starts them."""
    network, twin = UnbalancedNetwork(scenario), Twin(scenario, opened=opened)
    buses, devices = scenario.buses, scenario.devices
    load, source_pu = np.full(len(buses), scenario.load), np.full(len(buses), scenario.source_pu)
    cases = []
    for sun, share in product(SUNS, VARS) if len(devices) else [(1.0, 0.0)]:
        progress.advance(3)
        kvar = np.clip(share * KVAR_SHARE * devices.kva, -devices.kvar_absorb, devices.kvar_inject)
        outputs = np.minimum(devices.sun_kw(sun), np.sqrt(devices.kva**2 - kvar**2)), kvar
        try:
            first = twin.voltages(*outputs, load, source_pu, network.steppers, sun)[buses.watched]
        except NoSolution:
            cases.append(Case(sun, share, np.nan, "", np.nan, np.nan))
            continue
        ours = network.voltages(*outputs, load, source_pu)
        theirs = twin.solution_near(ours)[buses.watched]
        error, second_pu = np.abs(ours[buses.watched] - theirs), np.abs(first - theirs).max()
        cases.append(
            Case(
                sun,
                share,
                error.max(),
                buses.name[buses.watched][error.argmax()],
                theirs.min(),
                theirs.max(),
                second_pu,
            )
        )
    return cases
