"""switches.csv, read and checked."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.scenario import limits
from fairvolt.scenario.csv_table import read_table
from fairvolt.scenario.model import Buses, LineSwitches, Scenario
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.scenario.tables import rows_by_name
from fairvolt.scenario.tree import feeder_heads, sums_along, sums_below, tops
from fairvolt.units import STEPPER, Array

FILE = "switches.csv"


def read_line_switches(path: Path, buses: Buses, problems: Problems) -> LineSwitches:
    columns = ("switch", "a", "b", "normally")
    table = read_table(path, columns, ("r_ohm", "x_ohm"), max_rows=limits.MAX_LINE_SWITCHES, problems=problems)
    name, bus_rows = table.names("switch"), rows_by_name(buses.name)
    a, b = (table.lookup(end, bus_rows, "in buses.csv") for end in "ab")
    normally = table.choice("normally", ("open", "closed"))
    is_tie, on_branch, placed = normally == 0, normally == 1, (a >= 0) & (b >= 0)

    def ends(row: int) -> str:
        return f"{quoted(buses.name[a[row]])} and {quoted(buses.name[b[row]])}"

    table.complain("b", placed & (a == b), "is the same bus as a")
    table.complain(
        "normally",
        placed & on_branch & (a != b) & (buses.parent[a] != b) & (buses.parent[b] != a),
        lambda row: f"buses.csv has no branch between {ends(row)}; a switch that adds a wire is normally open",
    )
    table.complain(
        "b",
        placed & is_tie & (abs(buses.kv[a] - buses.kv[b]) > 0.01 * buses.kv[a]),
        lambda row: f"{ends(row)} differ in kv, and a tie is no transformer",
    )
    r_ohm, x_ohm = table.numbers("r_ohm", 0, needed=is_tie), table.numbers("x_ohm", needed=is_tie)
    return LineSwitches(name, a, b, on_branch, r_ohm, x_ohm)


def named_feeder_heads(scenario: Scenario) -> Array:
    """For each bus, the first on its path after the substation: the buses of no feeder above those that have one.

    A substation that has a tie of its own counts as one feeder.
    """
    buses, switches = scenario.buses, scenario.line_switches
    parent, is_named, source = buses.parent, buses.feeder != "", tops(buses.parent)
    in_station = (sums_along(parent, is_named) == 0) & (sums_below(parent, is_named) > 0)
    tie_ends = switches.ends[~switches.normally_closed]
    in_station &= ~np.isin(source, source[tie_ends[in_station[tie_ends]]])
    return feeder_heads(np.where(in_station, -1, parent))


def segment_heads(scenario: Scenario) -> Array:
    """For each bus, the first on its path from which no switch parts it."""
    parent, switches = scenario.buses.parent.copy(), scenario.line_switches
    parent[switches.branches(parent)[switches.normally_closed]] = -1
    return tops(parent)


def last_switches(scenario: Scenario, buses: Array) -> list[str]:
    """On the usual way from the source to each of these, or "" if there is none."""
    switches = scenario.line_switches
    closed, fed = switches.name[switches.normally_closed], switches.branches(scenario.buses.parent)
    feeding = dict(zip(fed[switches.normally_closed].tolist(), closed.tolist(), strict=True))
    return [feeding.get(head, "") for head in segment_heads(scenario)[buses].tolist()]


def spare_zone(buses: Buses, source: Array, bus: int) -> str:
    """The zone of a bus whose feeder has no devices. `source` has each bus's."""
    feeder = buses.feeder[bus]
    if feeder and (source[buses.feeder == feeder] != source[bus]).any():
        return f"{feeder}@{buses.name[source[bus]]}"
    return feeder or buses.name[bus]


def spare_zones(scenario: Scenario) -> list[str]:
    """Those of the feeders that have no devices until a tie brings them some."""
    buses, switches = scenario.buses, scenario.line_switches
    tie_ends = np.unique(switches.ends[~switches.normally_closed]).tolist()
    if not tie_ends:
        return []
    source, sites = tops(buses.parent), scenario.devices.bus[scenario.in_table & (scenario.devices.kind != STEPPER)]
    peopled = set(zip(source[sites].tolist(), buses.feeder[sites], strict=True))
    return [spare_zone(buses, source, bus) for bus in tie_ends if (source[bus], buses.feeder[bus]) not in peopled]


def with_spare_zones(scenario: Scenario) -> Scenario:
    new = [name for name in dict.fromkeys(spare_zones(scenario)) if name not in scenario.zones]
    return replace(scenario, zones=(*scenario.zones, *new))
