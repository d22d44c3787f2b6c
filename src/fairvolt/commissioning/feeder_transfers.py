"""Draws an imported feeder's map, with settings for each single transfer among the switches that are ever operated."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

import numpy as np
from numpy.lib.recfunctions import repack_fields

from fairvolt.commissioning.areas import for_boxes, require_tellable
from fairvolt.commissioning.feeder_map import FeederMap
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.settings import NO_SECTION, regulating_type
from fairvolt.control.switching.check import CHECK
from fairvolt.grid.live_wires import live_wires, zones_fed_from
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.scenario.imported import services
from fairvolt.scenario.members import load_side_buses, stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.switchgear import single_transfers, switchgear_events
from fairvolt.units import Array


def with_feeder_map(fleet: Fleet, scenario: Scenario, commission: Callable[[Scenario], Fleet]) -> Fleet:
    switches, zones = scenario.line_switches, np.unique(scenario.devices.zone)
    concerns = np.tile(zones.astype(np.uint32), (len(switches), 1))
    require_tellable(switches, concerns)
    fleets, operated = {("", ""): fleet}, {event.fields["switch"] for event in switchgear_events(scenario)}
    for transfer, closed in single_transfers(scenario, operated):
        with suppress(NoPowerFlow):  # no settings would save that one
            fleets[transfer] = commission(live_wires(scenario, closed).scenario)
    tables = [each.regulating for each in fleets.values() if each.regulating is not None]
    settings = np.array([each.settings for each in fleets.values()])
    regulating = _numbered_alike(_equally_wide(tables), settings["zone"]) if tables else np.empty(0)
    tie_ends, zone_fed_from = np.unique(switches.ends[~switches.normally_closed]), zones_fed_from(scenario)
    feeder_map = FeederMap(
        _tree_for_boxes(scenario),
        zones,
        concerns,
        tie_zone=np.array([zone_fed_from(bus) for bus in tie_ends.tolist()]),
        guardians=np.empty(0),
        checks=np.empty(0, CHECK),
        tie_ends=tie_ends,
        regulated=_regulated_branches(scenario),
        transfers=np.array([*fleets]),
        settings=repack_fields(settings[[*FeederMap.of_the_place, *FeederMap.of_the_device]]),
        regulating=regulating,
    )
    return replace(fleet, regulating=regulating[0] if tables else None, maps=(feeder_map,))


def _tree_for_boxes(scenario: Scenario) -> Scenario:
    """Without the long branches that keep a source's phases apart, which carry no power."""
    tree, place = for_boxes(scenario), services(scenario.buses)
    x_ohm = tree.buses.x_ohm * (place != place[tree.buses.parent])
    return replace(tree, buses=replace(tree.buses, x_ohm=x_ohm), circuit=None)


def _regulated_branches(scenario: Scenario) -> Array:
    assert scenario.circuit is not None
    (stepper, bus), rows = np.nonzero(load_side_buses(scenario.buses, scenario.circuit)), stepper_rows(scenario)
    return np.c_[scenario.buses.parent[bus], bus, rows[stepper] if len(rows) else np.full(len(bus), -1)]


def _equally_wide(tables: list[Array]) -> Array:
    wide = np.zeros((len(tables), len(tables[0])), regulating_type(max(table["lanes"].shape[1] for table in tables)))
    wide["lanes"]["section"] = NO_SECTION
    others = [name for name in wide.dtype.names or () if name != "lanes"]
    for own, table in zip(wide, tables, strict=True):
        own["lanes"][:, : table["lanes"].shape[1]], own[others] = table["lanes"], table[others]
    return wide


def _numbered_alike(tables: Array, zones: Array) -> Array:
    """A number means one zone behind the same regulators in every table, as radios do not all change at once."""
    numbers: dict[tuple[int, bytes], int] = {}
    for lanes, zone in zip(tables["lanes"], zones, strict=True):
        own = lanes["section"].copy()
        for section in np.unique(own[own != NO_SECTION]):
            inside, served = ((lanes[role] & (own == section)).any(axis=1) for role in ("inside", "served"))
            key = int(zone[inside.argmax()]), served.tobytes()
            lanes["section"][own == section] = numbers.setdefault(
                key, max(section, max(numbers.values(), default=-1) + 1)
            )
    return tables
