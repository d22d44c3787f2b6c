"""The audit's CPU time beside the simulation's, as a scenario stands and with a band that no bus leaves.

python -m benchmarks.trials.audit_share SCENARIO [RULE] [own|member]
"""

import time
from dataclasses import replace

from arguments import arguments

from fairvolt.audit.auditor import Auditor
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.regions import split
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

WIDE_BAND_PU = (0.5, 1.5)


def ms_per_tick(scenario, rule):
    """Of the simulation, and of its audit; and the bus-seconds out of band."""
    whole_s = audit_s = out_of_band_bus_s = 0.0
    for region in split(scenario):
        auditor, spent_s = Auditor(region), []

        def sink(block, auditor=auditor, spent_s=spent_s):
            began_s = time.process_time()
            auditor.feed(block)
            spent_s.append(time.process_time() - began_s)

        run = RegionRun(region, VirtualCluster(region, rule, place(region, 3), 3), sink)
        began_s = time.process_time()
        run.run()
        whole_s, audit_s = whole_s + time.process_time() - began_s, audit_s + sum(spent_s)
        out_of_band_bus_s += auditor.findings().spells.out_of_band_bus_s
    return 1000 * (whole_s - audit_s) / scenario.ticks, 1000 * audit_s / scenario.ticks, out_of_band_bus_s


def main(name, rule, regulators):
    scenario = load_scenario(name)
    scenario = with_regulators(scenario, regulators) if regulators else scenario
    totals = []
    for title, case in (("as it stands", scenario), ("wide band", replace(scenario, band_pu=WIDE_BAND_PU))):
        simulation_ms, audit_ms, bus_s = ms_per_tick(case, rule)
        totals.append(simulation_ms + audit_ms)
        print(
            f"{title:14}simulation {simulation_ms:6.2f} ms a tick, audit {audit_ms:6.2f}, {bus_s:,.0f} bus-seconds out"
        )
    print(f"ratio of the whole runs: {totals[0] / totals[1]:.2f}")


if __name__ == "__main__":
    main(*vars(arguments(__doc__, scenario=..., rule=DEFAULT_RULE, regulators=None)).values())
