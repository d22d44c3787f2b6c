"""An imported feeder's line switches, from its circuit.npz. Each has a row for each of its phases."""

from dataclasses import replace

import numpy as np

from fairvolt.scenario.imported import bus_of_row
from fairvolt.scenario.line_switches import with_spare_zones
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Event, LineSwitches, Scenario, plain_line_name


def with_operated_switches(scenario: Scenario) -> Scenario:
    """A feeder that no event switches goes without them, and so without links across ties and maps."""
    if scenario.circuit is None or not any(event.kind in SWITCHGEAR_KINDS for event in scenario.events):
        return scenario
    return with_feeder_switches(replace(scenario, events=tuple(map(_with_plain_name, scenario.events))))


def _with_plain_name(event: Event) -> Event:
    if event.kind not in SWITCHGEAR_KINDS:
        return event
    return replace(event, fields={**event.fields, "switch": plain_line_name(event.fields["switch"])})


def with_feeder_switches(scenario: Scenario) -> Scenario:
    circuit, buses = scenario.circuit, scenario.buses
    if circuit is None or "line_switch_name" not in circuit or len(scenario.line_switches):
        return scenario
    switch, rows = circuit["line_switch_poles"][:, 0], circuit["line_switch_poles"][:, 1:].T
    a, b = bus_of_row(buses, circuit)[rows]
    near, far = circuit["line_switch_nodes"][switch] == circuit["row_nodes"][rows, :1]  # a node may have several poles
    ohm = -1000 * buses.kv[a] ** 2 / np.einsum("sn,snf,sf->s", near, circuit["line_switch_y"][switch], far)
    name, closed = circuit["line_switch_name"].astype(object)[switch], circuit["line_switch_closed"][switch]
    switches = LineSwitches(name, a, b, closed, *np.where(closed, 0, [ohm.real, ohm.imag]))
    return with_spare_zones(replace(scenario, line_switches=switches))
