"""Commissions member regulators and capacitors: the sections, who carries their frames, and what a step does."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt.commissioning.backbones import round_s
from fairvolt.commissioning.section_backbones import gap_relays, plan_section
from fairvolt.control.mesh.airtime import CROWDED_S
from fairvolt.control.steppers.settings import NO_SECTION, SECTION_LANE, regulating_type
from fairvolt.grid.distance import nearest_by
from fairvolt.grid.network import Network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.grid.unbalanced.sections import Sections, tap_margin_pu
from fairvolt.grid.unbalanced.steppers import step_wait_ticks
from fairvolt.scenario.earshot import Earshot, has_radio
from fairvolt.scenario.links import graph
from fairvolt.scenario.members import load_side_buses, stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, STEPPER, Array

_FELT_PU = 0.002  # a stepper minds every section that it moves this far
_FOLLOWS_PU = 0.0025
_THROUGH_STEPPER_HOPS = 3  # so that a way does not lead through another stepper's radio if there is a choice
_HOP_S = 0.2
_START_S = 2.0
_WIDEST_UNMETERED_PU = 0.075  # beyond it, no one voltage at the regulator suits every load and sun
_WHOLLY = 0.99
_LEAST_ALLOWANCE_PU = 0.004
_REACH_MULTIPLE, _LEAST_REACH_PU = 3, 0.015  # of the usual drop or rise, and on top of it
# Sun, load and share of the vars in the states that set how far nearby voltages can differ.
_STATES = ((1, 0.1, 0), (1, 0.1, -1), (0, 1, 0), (0, 1, 1), (1, 1, 0))


def guardians(scenario: Scenario, present: Array) -> Array:
    """For each bus, the nearest present device with no regulator between them, whose taps it could not see."""
    length = np.hypot(scenario.buses.r_ohm, scenario.buses.x_ohm)
    if scenario.circuit is not None:
        length[load_side_buses(scenario.buses, scenario.circuit).any(axis=0)] = np.inf
    return nearest_by(scenario, present, length)


def commission_sections(scenario: Scenario, network: Network) -> Array | None:
    """A row of `regulating_type` for each device; None without members."""
    rows = stepper_rows(scenario)
    if not len(rows) or not isinstance(network, UnbalancedNetwork) or network.sections is None:
        return None
    devices, found, circuit = scenario.devices, network.sections, network.circuit
    states_pu, customers = _states_pu(scenario, network), found.nearest & scenario.buses.watched
    section, served = _sections_of_devices(scenario, network, found)
    at_devices_pu = network.at_devices(found.step_pu.astype(float))
    sections = [
        _stepper_lanes(found, at_devices_pu[:, section == number], at_devices_pu[:, rows], nearest)
        for number, nearest in enumerate(served)
    ]
    stands_among = network.at_devices(found.nearest.astype(float))[:, rows] > _WHOLLY
    for stepper in np.flatnonzero(customers.any(axis=1) & ~served.any(axis=0)):
        nearest = found.nearest[:, customers[stepper]].sum(axis=1) > 0
        lane = _stepper_lanes(found, found.step_pu[:, customers[stepper]], at_devices_pu[:, rows], nearest)
        read_pu = network.at_devices(states_pu)[:, rows]
        boost_pu = lane["step_pu"][stepper].mean() - at_devices_pu[stepper, rows[stepper]]
        read_pu[:, stepper] += network.steppers[stepper] * boost_pu
        readers = np.union1d(stepper, np.flatnonzero(stands_among[stepper]))
        lane["inside"][readers], lane["offset_pu"][readers] = _shares(
            states_pu[:, customers[stepper]], read_pu[:, readers]
        )
        if (
            nearest.sum() == 1
            and lane["follows_terminal"][stepper]
            and lane["offset_pu"].sum(axis=1).max() < _WIDEST_UNMETERED_PU
        ):
            sections.append(lane)
    lanes = np.zeros((len(devices), len(sections)), SECTION_LANE)
    lanes[rows] = np.array(sections, SECTION_LANE).reshape(-1, len(rows)).T
    lanes["inside"] |= section[:, None] == np.arange(len(sections))
    _note_upstream(scenario, found, lanes, rows)
    allowance_pu = _allowance_pu(scenario, network.at_devices(states_pu), section)
    _note_output_limits(scenario, network, lanes, states_pu, customers)
    lanes["reach_pu"][:, ~np.isin(np.arange(len(sections)), section[allowance_pu == 1])] = 0
    lanes["has_regulator"] = lanes["served"].any(axis=0)
    carried, hops = _carriers(scenario, lanes)
    lanes["section"] = np.where(carried, np.arange(len(sections)), NO_SECTION)
    lanes["crossing_s"] = _START_S + hops * _HOP_S
    _survey_radio(scenario, lanes)
    carried = lanes["section"] != NO_SECTION

    width = max(int(carried.sum(axis=1).max()), 1)
    table = np.zeros(len(devices), regulating_type(width))
    table["lanes"]["section"] = NO_SECTION
    table["lanes"][:, : len(sections)] = np.take_along_axis(lanes, np.argsort(~carried, kind="stable"), 1)[:, :width]
    table["allowance_pu"] = allowance_pu
    table["allowance_pu"][rows] = 1  # nobody could bear it out
    table["poll_s"] = scenario.inverters.poll_s
    capacitors = rows[circuit.capacitors["switch"]]
    table["is_capacitor"][capacitors] = True
    table["turn"][capacitors] = np.column_stack([np.arange(len(capacitors)), np.full(len(capacitors), len(capacitors))])
    serves, heeds = (lanes[role][rows].any(axis=1) for role in ("served", "heeded"))
    table["takes_lease"][rows] = np.where(customers.any(axis=1), serves, heeds)
    table["range"][rows], table["wait_ticks"][rows] = circuit.switch_range, step_wait_ticks(circuit).T
    table["terminal_step_pu"][rows] = found.step_pu[np.arange(len(rows)), devices.bus[rows]]
    table["patience_s"] = scenario.regulators.patience_s
    table["margin_pu"] = tap_margin_pu(scenario.regulators.patience_s)
    table["crossing_s"] = _START_S + (lanes["crossing_s"] * lanes["heeded"]).max(axis=1)
    return table


def _sections_of_devices(scenario: Scenario, network: Network, found: Sections) -> tuple[Array, Array]:
    """Each device's section, or -1 for a stepper, and (sections, steppers): which regulators are each one's nearest."""
    devices = scenario.devices
    nearest = network.at_devices(found.nearest.astype(float)).T > 0
    measuring, section = devices.kind != STEPPER, np.full(len(devices), -1)
    kinds, place = np.unique(np.column_stack([devices.zone, nearest])[measuring], axis=0, return_inverse=True)
    section[measuring] = place.ravel()
    return section, kinds[:, 1:].astype(bool)


def _stepper_lanes(found: Sections, felt_pu: Array, at_terminals_pu: Array, nearest: Array) -> Array:
    """Each stepper's lane for one section. The first two arrays have a row for each: what its step does there."""
    lane = np.zeros(len(nearest), SECTION_LANE)
    lane["step_pu"] = np.column_stack([felt_pu.min(axis=1), felt_pu.max(axis=1)])
    lane["served"], lane["heeded"] = nearest, nearest | (abs(felt_pu).max(axis=1) > _FELT_PU)
    lane["shared_step_pu"] = abs(felt_pu[nearest]).sum(axis=0).max()
    apart_pu = abs(at_terminals_pu - felt_pu.mean(axis=1)[:, None]) * (found.feeds.sum(axis=1) > 0)[:, None]
    np.fill_diagonal(apart_pu, 0)
    lane["follows_terminal"] = nearest & (apart_pu.max(axis=0) < _FOLLOWS_PU)
    return lane


def _shares(customers_pu: Array, read_pu: Array) -> tuple[Array, Array]:
    """With no device among them, each customer is read by the stepper whose voltage differs from its own most steadily.

    Both arrays have a row for each state. Returns whether each stepper reads any, and how far below and above they lie.
    """
    rise_pu = customers_pu[:, None] - read_pu[..., None]
    own = np.ptp(rise_pu, axis=0).argmin(axis=0) == np.arange(read_pu.shape[1])[:, None]
    offset_pu = np.stack([(way * rise_pu).max(axis=(0, 2), where=own, initial=-np.inf) for way in (-1, 1)], axis=1)
    return own.any(axis=1), np.where(own.any(axis=1)[:, None], offset_pu, 0)


def _note_upstream(scenario: Scenario, found: Sections, lanes: Array, rows: Array) -> None:
    """A regulator also listens to the section that it stands in, in each zone that it moves."""
    served, heeded = lanes["served"][rows], lanes["heeded"][rows]
    zone = scenario.devices.zone[lanes["inside"].argmax(axis=0)]
    just_above = found.above & (found.above.astype(np.float32) @ found.above == 0)
    for stepper in np.flatnonzero(served.any(axis=1)):
        stands_in = (served == just_above[:, [stepper]]).all(axis=0) & np.isin(zone, zone[heeded[stepper]])
        lanes["upstream"][rows[stepper]] = stands_in & ~heeded[stepper]
        lanes["heeded"][rows[stepper]] |= stands_in


def _note_output_limits(
    scenario: Scenario, network: UnbalancedNetwork, lanes: Array, states_pu: Array, customers: Array
) -> None:
    """For a regulator's output, as it reckons that: how high it may be, and how far its customers can lie from it."""
    assert network.sections is not None
    loaded, read_pu = _STATES.index((0, 1, 0)), network.at_devices(states_pu)
    capacitors_pu = abs(network.sections.step_pu[network.circuit.capacitors["switch"]]).sum(axis=0)
    for stepper, row in enumerate(stepper_rows(scenario)):
        position, bus = network.steppers[stepper], scenario.devices.bus[row]
        terminal_pu = read_pu[:, [row]] - position * network.sections.step_pu[stepper, bus]
        output_pu, own_pu = (
            terminal_pu + position * lanes["step_pu"][row].mean(axis=1),
            states_pu[:, customers[stepper]],
        )
        lanes["highest_output_pu"][row] = output_pu[loaded] + scenario.band_pu[1] - own_pu[loaded].max(initial=0)
        rise_pu = own_pu[..., None] - output_pu[:, None]
        usual_pu = np.stack([(way * rise_pu).max(axis=(0, 1), initial=0) for way in (-1, 1)], axis=1)
        unmodeled_pu = capacitors_pu[customers[stepper]].max(initial=0) + _LEAST_REACH_PU
        lanes["reach_pu"][row] = _REACH_MULTIPLE * usual_pu + unmodeled_pu


def _carriers(scenario: Scenario, lanes: Array) -> tuple[Array, Array]:
    """(devices, sections): who passes a section's frames on. And each section's hops, from its stepper.

    They are its own devices, the steppers that move it, and every radio on a shortest way between those.
    """
    devices, links = scenario.devices, scenario.links
    length = np.where((devices.kind[links] == STEPPER).any(axis=1), _THROUGH_STEPPER_HOPS, 1.0)
    mesh = sparse.csr_array((length, tuple(links.T.astype(np.int32))), shape=(len(devices),) * 2)
    mesh = mesh + mesh.T
    listeners = np.flatnonzero(lanes["heeded"].any(axis=1))
    from_stepper = dict(zip(listeners.tolist(), dijkstra(mesh, indices=listeners), strict=True))
    carried, hops = lanes["inside"] | lanes["heeded"], np.zeros(lanes.shape[1])
    for number, lane in enumerate(lanes.T):
        members = np.flatnonzero(lane["inside"])
        count, piece = connected_components(mesh[members][:, members], directed=False)
        heeding = np.flatnonzero(lane["heeded"]).tolist()
        if not len(heeding):
            carried[:, number] = False
            continue
        ranks = [(not lane["served"][row], from_stepper[row][members].mean(), row) for row in heeding]
        # The first joins all the section's pieces. The others need only reach what is joined.
        first, *others = (row for _, _, row in sorted(ranks))
        for ends in (members[piece == label] for label in range(count)):
            carried[:, number] |= _between(mesh, from_stepper[first], ends, spare_hops=1)
        for row in others:
            ends = np.flatnonzero(carried[:, number] & (lane["inside"] | (devices.kind != STEPPER)))
            carried[:, number] |= _between(mesh, from_stepper[row], ends, spare_hops=int(lane["served"][row]))
        distance = from_stepper[first][members]
        hops[number] = distance[np.isfinite(distance)].max(initial=0)
        for row in heeding:
            if lane["served"][row] or not lanes["served"][row].any():  # they keep it company
                near = mesh[[row]].indices
                carried[near[(devices.zone[near] == devices.zone[members[0]]) | (members[0] in listeners)], number] = (
                    True
                )
    return carried, hops


def _between(mesh: sparse.csr_array, from_start: Array, ends: Array, spare_hops: int) -> Array:
    shortest = from_start[ends].min()
    if not np.isfinite(shortest):
        return np.zeros(len(from_start), bool)
    return (
        from_start + dijkstra(mesh, indices=ends, min_only=True, limit=shortest + spare_hops) <= shortest + spare_hops
    )


def _survey_radio(scenario: Scenario, lanes: Array) -> None:
    """Fills in each section's `lanes`, for its carriers. In a crowd it keeps only those that it needs."""
    mesh, channel = graph(scenario.links, len(lanes)), scenario.radio.shared
    rounds_s = round_s(Earshot(scenario, channel), has_radio(scenario)) if channel else np.zeros(len(lanes))
    for number, own in enumerate(lanes.T):
        rows = np.flatnonzero(own["section"] != NO_SECTION)
        links = mesh[rows][:, rows]
        if channel and len(rows):
            links, chosen, kept = plan_section(scenario, channel, links, rows, (own["inside"] | own["heeded"])[rows])
            kept |= rounds_s[rows].max() <= CROWDED_S
            own["section"][rows[~kept]], own["beacon"][rows], own["peers"][rows] = NO_SECTION, chosen, links @ kept
            relays = gap_relays(scenario, channel, own, has_radio(scenario) & (rounds_s > CROWDED_S))
            own["section"][relays], own["beacon"][relays] = number, True
        own["repeats"][rows] = _repeats(links)


def _repeats(mesh: sparse.csr_array) -> Array:
    """2 for a radio with a link that no third radio can stand in for, 1 if only one can, else 0."""
    ways = (mesh @ mesh + mesh).multiply(mesh).tocoo()
    repeats = np.zeros(mesh.shape[0], np.uint8)
    np.maximum.at(repeats, ways.row, (3 - ways.data).clip(0, 2).astype(np.uint8))
    return repeats


def _allowance_pu(scenario: Scenario, read_pu: Array, section: Array) -> Array:
    """Half as much again as the feeder's model ever puts a device beyond the second-nearest reading in its range."""
    devices = scenario.devices
    links = scenario.links[section[scenario.links[:, 0]] == section[scenario.links[:, 1]]]
    row, other = np.concatenate([links, links[:, ::-1]]).T
    count = np.bincount(row, minlength=len(devices))
    second = (np.cumsum(count) - count + np.minimum(count, 2) - 1)[count > 0]
    beyond_pu = np.zeros(len(second))
    for v_pu in read_pu:
        for gap_pu in (v_pu[row] - v_pu[other], v_pu[other] - v_pu[row]):
            beyond_pu = np.maximum(beyond_pu, gap_pu[np.lexsort((gap_pu, row))][second])
    allowance_pu = np.ones(len(devices))  # nobody could bear it out
    allowance_pu[count > 0] = 1.5 * beyond_pu + _LEAST_ALLOWANCE_PU + scenario.inverters.step_pu
    return allowance_pu


def _states_pu(scenario: Scenario, network: Network) -> Array:
    """(states, buses): the voltages in `_STATES`, with the steppers where they start."""
    devices, every_bus, none = scenario.devices, np.ones(len(scenario.buses)), np.zeros(len(scenario.devices))
    loaded, unloaded = (network.voltages(none, none, x * every_bus, scenario.source_pu * every_bus) for x in (1, 0))
    sun, load, share = np.array(_STATES).T[..., None]
    lift_pu = network.response(sun * devices.sun_kw(1.0), share * KVAR_SHARE * devices.kva)
    return unloaded + max(scenario.load, 1) * load * (loaded - unloaded) + lift_pu
