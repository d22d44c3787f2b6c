"""Commissions member regulators and capacitors: the sections, who carries their frames, and what a step does."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt.control.switches.settings import NO_SECTION, SECTION_LANE, switching_type
from fairvolt.grid.network import Network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.grid.unbalanced.sections import Sections, tap_margin_pu
from fairvolt.grid.unbalanced.switches import step_wait_ticks
from fairvolt.scenario.links import graph
from fairvolt.scenario.members import switch_rows
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, SOLAR, SWITCH, Array

_FELT_PU = 0.002  # a switch minds every section that it moves this far
_FOLLOWS_PU = 0.0025
_THROUGH_SWITCH_HOPS = 3  # so that a way does not lead through another switch's radio if there is a choice
_HOP_S = 0.2
_START_S = 2.0
_LEAST_ALLOWANCE_PU = 0.004
# Sun, load and share of the vars in the states that set how far neighbors' voltages can differ.
_STATES = ((1, 0.1, 0), (1, 0.1, -1), (0, 1, 0), (0, 1, 1), (1, 1, 0))


def commission_sections(scenario: Scenario, network: Network) -> Array | None:
    """A row of `switching_type` for each device; None without members."""
    rows = switch_rows(scenario)
    if not len(rows) or not isinstance(network, UnbalancedNetwork) or network.sections is None:
        return None
    devices, found, circuit = scenario.devices, network.sections, network.circuit
    section, served = _sections_of_devices(scenario, network, found)
    lanes = np.zeros((len(devices), len(served)), SECTION_LANE)
    lanes["inside"] = section[:, None] == np.arange(len(served))
    lanes[rows] = _switch_lanes(network, found, rows, lanes["inside"], served)
    carried, hops = _carriers(scenario, lanes)
    lanes["section"] = np.where(carried, np.arange(len(served)), NO_SECTION)
    lanes["crossing_s"] = _START_S + hops * _HOP_S
    mesh = graph(scenario.links, len(devices))
    for number, carriers in enumerate(map(np.flatnonzero, carried.T)):
        lanes["repeats"][carriers, number] = _repeats(mesh[carriers][:, carriers])

    width = max(int(carried.sum(axis=1).max()), 1)
    table = np.zeros(len(devices), switching_type(width))
    table["lanes"]["section"] = NO_SECTION
    table["lanes"][:, : len(served)] = np.take_along_axis(lanes, np.argsort(~carried, kind="stable"), 1)[:, :width]
    table["allowance_pu"] = _allowance_pu(scenario, network, section)
    table["poll_s"] = scenario.inverters.poll_s
    capacitors = rows[circuit.capacitors["switch"]]
    table["is_capacitor"][capacitors] = True
    table["turn"][capacitors] = np.column_stack([np.arange(len(capacitors)), np.full(len(capacitors), len(capacitors))])
    has_customers = (found.nearest & scenario.buses.watched).any(axis=1)
    table["takes_lease"][rows] = np.where(has_customers, served.any(axis=0), lanes["heeded"][rows].any(axis=1))
    table["range"][rows], table["wait_ticks"][rows] = circuit.switch_range, step_wait_ticks(circuit).T
    table["terminal_step_pu"][rows] = found.step_pu[np.arange(len(rows)), devices.bus[rows]]
    table["patience_s"] = scenario.regulators.patience_s
    table["margin_pu"] = tap_margin_pu(scenario.regulators.patience_s)
    table["crossing_s"] = _START_S + (lanes["crossing_s"] * lanes["heeded"]).max(axis=1)
    return table


def _sections_of_devices(scenario: Scenario, network: Network, found: Sections) -> tuple[Array, Array]:
    """Each device's section, or -1 for a switch, and (sections, switches): which regulators are each one's nearest."""
    devices = scenario.devices
    nearest = network.at_devices(found.nearest.astype(float)).T > 0
    measuring, section = devices.kind != SWITCH, np.full(len(devices), -1)
    kinds, place = np.unique(np.column_stack([devices.zone, nearest])[measuring], axis=0, return_inverse=True)
    section[measuring] = place.ravel()
    return section, kinds[:, 1:].astype(bool)


def _switch_lanes(network: Network, found: Sections, rows: Array, inside: Array, served: Array) -> Array:
    """(switches, sections)"""
    step_pu = network.at_devices(found.step_pu.astype(float))
    lanes = np.zeros((len(rows), len(served)), SECTION_LANE)
    is_regulator = found.feeds.sum(axis=1) > 0
    for number, members in enumerate(inside.T):
        lane, felt_pu, nearest = lanes[:, number], step_pu[:, members], served[number]
        lane["step_pu"] = np.column_stack([felt_pu.min(axis=1), felt_pu.max(axis=1)])
        lane["served"] = nearest
        lane["heeded"] = nearest | (abs(felt_pu).max(axis=1) > _FELT_PU)
        lane["shared_step_pu"] = abs(felt_pu[nearest]).sum(axis=0).max()
        apart_pu = abs(step_pu[:, rows] - felt_pu.mean(axis=1)[:, None]) * is_regulator[:, None]
        np.fill_diagonal(apart_pu, 0)
        lane["follows_terminal"] = nearest & (apart_pu.max(axis=0) < _FOLLOWS_PU)
    return lanes


def _carriers(scenario: Scenario, lanes: Array) -> tuple[Array, Array]:
    """(devices, sections): who passes a section's frames on. And each section's hops, from its switch.

    They are its own devices, the switches that move it, and every radio on a shortest way between those.
    """
    devices, links = scenario.devices, scenario.links
    length = np.where((devices.kind[links] == SWITCH).any(axis=1), _THROUGH_SWITCH_HOPS, 1.0)
    mesh = sparse.csr_array((length, tuple(links.T.astype(np.int32))), shape=(len(devices),) * 2)
    mesh = mesh + mesh.T
    listeners = np.flatnonzero(lanes["heeded"].any(axis=1))
    from_switch = dict(zip(listeners.tolist(), dijkstra(mesh, indices=listeners), strict=True))
    carried, hops = lanes["inside"] | lanes["heeded"], np.zeros(lanes.shape[1])
    for number, lane in enumerate(lanes.T):
        members = np.flatnonzero(lane["inside"])
        count, piece = connected_components(mesh[members][:, members], directed=False)
        heeding = np.flatnonzero(lane["heeded"]).tolist()
        if not len(heeding):
            carried[:, number] = False
            continue
        ranks = [(not lane["served"][row], from_switch[row][members].mean(), row) for row in heeding]
        # The first joins all the section's pieces. The others need only reach what is joined.
        first, *others = (row for _, _, row in sorted(ranks))
        for ends in (members[piece == label] for label in range(count)):
            carried[:, number] |= _between(mesh, from_switch[first], ends, spare_hops=1)
        for row in others:
            ends = np.flatnonzero(carried[:, number] & (devices.kind != SWITCH))
            carried[:, number] |= _between(mesh, from_switch[row], ends, spare_hops=int(lane["served"][row]))
        distance = from_switch[first][members]
        hops[number] = distance[np.isfinite(distance)].max(initial=0)
        for row in heeding:
            if lane["served"][row] or not lanes["served"][row].any():  # they keep it company
                near = mesh[[row]].indices
                carried[near[devices.zone[near] == devices.zone[members[0]]], number] = True
    return carried, hops


def _between(mesh: sparse.csr_array, from_start: Array, ends: Array, spare_hops: int) -> Array:
    shortest = from_start[ends].min()
    if not np.isfinite(shortest):
        return np.zeros(len(from_start), bool)
    return (
        from_start + dijkstra(mesh, indices=ends, min_only=True, limit=shortest + spare_hops) <= shortest + spare_hops
    )


def _repeats(mesh: sparse.csr_array) -> Array:
    """2 for a radio with a link that no third radio can stand in for, 1 if only one can, else 0."""
    ways = (mesh @ mesh + mesh).multiply(mesh).tocoo()
    repeats = np.zeros(mesh.shape[0], np.uint8)
    np.maximum.at(repeats, ways.row, (3 - ways.data).clip(0, 2).astype(np.uint8))
    return repeats


def _allowance_pu(scenario: Scenario, network: Network, section: Array) -> Array:
    """Half as much again as the feeder's model ever puts a device beyond the second-nearest reading in its range."""
    devices, every_bus = scenario.devices, np.ones(len(scenario.buses))
    links = scenario.links[section[scenario.links[:, 0]] == section[scenario.links[:, 1]]]
    row, other = np.concatenate([links, links[:, ::-1]]).T
    count = np.bincount(row, minlength=len(devices))
    second = (np.cumsum(count) - count + np.minimum(count, 2) - 1)[count > 0]
    none, beyond_pu = np.zeros(len(devices)), np.zeros(len(second))
    source_pu = scenario.source_pu * every_bus
    loaded, unloaded = (network.at_devices(network.voltages(none, none, x * every_bus, source_pu)) for x in (1, 0))
    for sun, load, share in _STATES:
        lift_pu = network.response(sun * devices.kw * (devices.kind == SOLAR), share * KVAR_SHARE * devices.kva)
        v_pu = unloaded + max(scenario.load, 1) * load * (loaded - unloaded) + network.at_devices(lift_pu)
        for gap_pu in (v_pu[row] - v_pu[other], v_pu[other] - v_pu[row]):
            beyond_pu = np.maximum(beyond_pu, gap_pu[np.lexsort((gap_pu, row))][second])
    allowance_pu = np.ones(len(devices))  # nobody could bear it out
    allowance_pu[count > 0] = 1.5 * beyond_pu + _LEAST_ALLOWANCE_PU + scenario.inverters.step_pu
    return allowance_pu
