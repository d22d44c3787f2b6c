"""How long news takes to cross each zone, and how long it would take with radios that reach further."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.groups.grouping import Grouping
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.graphs import rows_of_each
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.tree import tops
from fairvolt.units import STEPPER

_USUAL_RANGE_M = 1500


@dataclass(frozen=True)
class Crossing:
    zone: int
    time_s: float  # of its slowest group
    groups: int

    def __str__(self) -> str:
        return f"{self.time_s:.1f} s" + f" in {self.groups:,} groups" * (self.groups > 1)


def crossings(scenario: Scenario) -> list[Crossing]:
    """As the audit times them, with every radio running and no link down; the slowest first."""
    devices = scenario.devices
    running = has_radio(scenario) & (devices.kind != STEPPER)
    if not running.any():
        return []
    groups = Grouping(replace(scenario, events=(), radio=replace(scenario.radio, churn_per_min=0))).at(0, running)
    found = [
        Crossing(int(groups.zone[own[0]]), float(groups.crossing_s[own].max()), len(own))
        for own in rows_of_each(groups.zone)
    ]
    return sorted(found, key=lambda crossing: -crossing.time_s)


def crossing_lines(scenario: Scenario, most: int | None = None) -> list[str]:
    """For the `most` slowest zones. The range tried is twice the scenario's, or a usual one if it states none."""
    every = crossings(scenario)
    if not (shown := every[:most]):
        return []
    buses, devices, radio = scenario.buses, scenario.devices, scenario.radio
    further = replace(radio, range_m=2 * radio.range_m or _USUAL_RANGE_M)
    source = tops(buses.parent)[devices.bus]
    concerned = np.isin(source, source[np.isin(devices.zone, [crossing.zone for crossing in shown])])
    planned_for = replace(devices, takes_part=devices.takes_part & concerned)
    links = installed_links(buses, planned_for, further, scenario.events)
    then = {crossing.zone: crossing for crossing in crossings(replace(scenario, radio=further, links=links))}
    lines = [f"crossing time, now and with range_m = {further.range_m:.10g} and no links.csv:"]
    lines += [f"  zone {quoted(scenario.zones[now.zone])}: {now}, then {then[now.zone]}" for now in shown]
    if rest := every[len(shown) :]:
        lines.append(f"  and {len(rest):,} more, now {rest[-1].time_s:.1f} to {rest[0].time_s:.1f} s (see --all)")
    return lines
