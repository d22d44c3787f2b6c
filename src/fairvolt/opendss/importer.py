"""From an OpenDSS feeder to a scenario that runs without OpenDSS."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy import sparse

from fairvolt import progress
from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import GROUND, Circuit
from fairvolt.opendss.equipment import read_ratings
from fairvolt.opendss.feeder import LEAST_SOURCE_PU, Feeder
from fairvolt.opendss.fleet import HOME_SOLAR_KW, as_devices, own_units, seeded_units
from fairvolt.opendss.homes import lumped
from fairvolt.opendss.layout import place_rows
from fairvolt.opendss.line_switches import read_line_switches
from fairvolt.opendss.loads import Loads, read_loads
from fairvolt.opendss.own_curves import read_own_curves
from fairvolt.opendss.rows import Rows
from fairvolt.opendss.shapes import DayProfile, read_load_profiles, read_source_profiles
from fairvolt.opendss.steppers import Steppers
from fairvolt.opendss.tree import Tree, grow_tree
from fairvolt.opendss.twin import Opened
from fairvolt.opendss.wires import Wires, entries
from fairvolt.opendss.year_shapes import read_year_shapes
from fairvolt.scenario import limits
from fairvolt.scenario.links import default_links
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.scenario.supplies import parted_by_supply
from fairvolt.units import Array

_MODELLED = ("vsource", "load", "generator", "pvsystem", "storage", "regcontrol", "capcontrol", "invcontrol")


@dataclass(frozen=True)
class FleetOrder:
    solar: int = 0
    batteries: int = 0
    solar_kw: float | None = None  # mean size; batteries scale with it
    seed: int = 1
    at_every_load: bool = False  # and not only at those that stand for homes


@dataclass(frozen=True)
class Imported:
    scenario: Scenario  # in steady weather
    opened: Opened | None  # None once it has left the process that has the engine
    notes: list[str]
    warnings: list[str]
    day_profiles: list[DayProfile]
    load_kw: float  # as rated
    drawn_kw: float  # by those loads, in the feeder's solution
    generated_kw: float  # by generators and negative loads


def import_feeder(
    master: Path,
    order: FleetOrder,
    coordinates: Path | None = None,
    as_solar: Sequence[str] = (),
    day_of_year: int | None = None,
    ties: Sequence[str] = (),
) -> Imported:
    """It counts 60 toward the progress of a command."""
    if order.solar + order.batteries > limits.MAX_DEVICES:
        raise InputError(f"--solar and --batteries add up to more than the limit of {limits.MAX_DEVICES:,} devices")
    feeder = Feeder(master, coordinates, as_solar, ties)
    progress.advance(15)
    wires = Wires(feeder)
    progress.advance(15)
    rows = Rows(wires)
    loads = read_loads(feeder, wires, rows, yearly_first=day_of_year is not None)
    progress.advance(15)
    units, curves = read_own_curves(feeder, rows, own_units(feeder, wires, rows)[0])
    feeder.note("Per unit is of their loads' rated voltage, not of their bus's base", rows.rebased)
    feeder.note(
        "Per unit is of their bus's base, though their loads are rated a little otherwise", rows.rated_otherwise
    )
    if not any(row.customer for row in rows.all):
        if wires.has_island:
            raise InputError(
                f"{master}: at this script's end only a grid-forming inverter feeds any customer, and its island "
                "cannot be studied; close the switch to the source, or put a Vsource in that inverter's place"
            )
        raise InputError(f"{master}: at this script's end there is no energized load or inverter to watch")
    source_pu, sources = _sources(feeder, wires, rows)
    steppers = Steppers(feeder, wires)
    circuit = Circuit(
        master=np.array(str(feeder.master)),
        node_name=wires.name.astype(str),
        node_base_v=wires.base_v,
        node_pu=wires.pu,
        **_admittance(wires, {stepper.element.name for stepper in steppers.all}),
        **sources,
        fixed_current=_fixed_currents(feeder, wires),
        row_name=np.array([row.name for row in rows.all]),
        row_nodes=np.array([row.pair for row in rows.all]),
        row_scale=np.array([wires.base_v[row.node] / row.base_v for row in rows.all]),
        wires=np.array([(index, member) for index, row in enumerate(rows.all) for member in row.members]),
        loads=loads.branches,
        curves=loads.curves,
        **steppers.arrays(),
        as_solar=np.array(feeder.as_solar, str),
        ties=np.array(ties, str),
    )
    tree = grow_tree(wires, rows)
    switches = read_line_switches(feeder, wires, rows, tree)
    _name_the_rest(feeder, {f"line.{name}" for name in switches.get("line_switch_name", ())})
    buses = _buses(feeder, wires, rows, tree, loads.branches)
    progress.advance(15)
    profiles, day_loads = read_load_profiles(feeder, loads, buses.name, day_of_year)
    profiles += read_source_profiles(feeder, circuit, day_of_year)
    year_shapes = read_year_shapes(feeder)
    demand_kw = _home_demand_kw(feeder, wires, rows, loads, order)
    units += seeded_units(demand_kw, order.solar, order.batteries, order.solar_kw, order.seed)
    devices, zones = parted_by_supply(buses, *as_devices(units, buses), circuit.arrays())
    ratings = read_ratings(feeder, wires, circuit.switch_name.tolist())
    scenario = Scenario(
        name=feeder.dss.Circuit.Name(),
        duration_s=200.0,
        seed=order.seed,
        source_pu=source_pu,
        solar=1.0,
        load=1.0,
        buses=buses,
        devices=devices,
        zones=zones,
        links=default_links(buses, devices),
        circuit=circuit.arrays() | ratings.arrays() | day_loads | year_shapes | switches | _rows_of_one_load(loads),
        curves=curves,
    )
    _, drawn_kw = loads.drawn_kw(wires.pu)
    load_kw = loads.branches["kva"].real.clip(min=0).sum()
    return Imported(
        scenario,
        (feeder, wires, steppers),
        [*feeder.notes],
        [*feeder.warnings],
        profiles,
        load_kw,
        drawn_kw.clip(min=0).sum(),
        -drawn_kw.clip(max=0).sum(),
    )


def _home_demand_kw(feeder: Feeder, wires: Wires, rows: Rows, loads: Loads, order: FleetOrder) -> Array:
    """For each row, the load by which it gets its share of the placed fleet."""
    is_load = np.char.startswith(loads.element, "load.") & (loads.branches["kva"].real >= 0)
    branches = loads.branches[is_load]
    names, first, element = np.unique(loads.element[is_load], return_index=True, return_inverse=True)
    kw, is_home = branches["kva"].real, np.ones(len(branches), bool)
    if order.solar + order.batteries and not order.at_every_load and len(kw):
        skipped = lumped(wires, branches["nodes"][first].max(axis=1), np.bincount(element, kw))
        feeder.note(
            "Not homes, so they get no placed devices (--place-at all gives them some)", names[skipped].tolist()
        )
        is_home = ~skipped[element]
    if order.solar + order.batteries and len(kw) and not kw[is_home].round(4).any():
        feeder.warnings.append("Every home's load is 0 kW, so the homes get equal shares of the placed devices")
        # Enough that the devices are not shrunk to fit the load.
        kw = np.full(len(kw), HOME_SOLAR_KW * max(order.solar, order.batteries)) / np.bincount(element)[element]
    first_member = np.array([row.members[0] for row in rows.all])  # so that a split-phase service counts once
    row_kw = np.bincount(branches["row"], kw * is_home, len(first_member)).round(4)
    return np.bincount(first_member, row_kw, len(first_member))


def _rows_of_one_load(loads: Loads) -> dict[str, Array]:
    """An optional array of circuit.npz: pairs of rows that lie behind one meter."""
    _, first, element = np.unique(loads.element, return_index=True, return_inverse=True)
    pairs = np.c_[loads.branches["row"][first][element], loads.branches["row"]]
    return {"rows_of_one_load": pairs[pairs[:, 0] != pairs[:, 1]]}


def _admittance(wires: Wires, switched: set[str]) -> dict[str, Array]:
    ends, values = entries([(part.nodes, part.y) for part in wires.parts if part.name not in switched])
    y = sparse.csr_array((values, tuple(ends.T)), shape=(len(wires),) * 2).tocoo()
    return {"y_nodes": np.column_stack([y.row, y.col]), "y_kva": y.data}


def _sources(feeder: Feeder, wires: Wires, rows: Rows) -> tuple[float, dict[str, Array]]:
    """The first source's voltage, and each one as a current beside its impedance, scaled with that voltage."""
    parts = {part.name: part for part in wires.parts}
    source_pu, found = 0.0, []
    for source in feeder.sources():
        own_pu = feeder.number("pu")
        source_pu = source_pu or own_pu
        nodes = wires.nodes(source).ravel()
        current = parts[source.name].y @ np.append(wires.pu, 0)[nodes] - wires.terminal_currents(source)
        row = next((rows.of_node[node] for node in nodes if node in rows.of_node), 0)
        entries = zip(nodes, current / source_pu, strict=True)
        found += [(node, row, each, source.name, own_pu) for node, each in entries if node != GROUND]
    if not LEAST_SOURCE_PU <= source_pu <= 1.5:
        raise InputError(f"{feeder.master}: the source is at {source_pu} pu; set its basekv so that this is near 1")
    columns = map(np.array, zip(*found, strict=True))
    names = ("source_node", "source_row", "source_current", "source_name", "source_pu")
    return source_pu, dict(zip(names, columns, strict=True))


def _fixed_currents(feeder: Feeder, wires: Wires) -> Array:
    current, names = np.zeros(len(wires) + 1, complex), []
    for element in feeder.elements(*(kind for kind in feeder.classes("TPCClass") if kind not in _MODELLED)):
        np.subtract.at(current, wires.nodes(element).ravel(), wires.terminal_currents(element))
        names.append(element.name)
    feeder.note("Held at the current of the feeder's solution", names)
    return current[:-1]


def _name_the_rest(feeder: Feeder, switches: set[str]) -> None:
    controls = feeder.classes("TControlClass")
    idle = [element.name for element in feeder.elements(*(kind for kind in controls if kind not in _MODELLED))]
    feeder.note("These controls do not act; switches stay as they are", idle)
    feeder.note("Meters are left out", [element.name for element in feeder.elements(*feeder.classes("TMeterClass"))])
    feeder.note("Faults are in place for the whole run", [element.name for element in feeder.elements("fault")])
    kinds = [*feeder.classes("TPDClass"), *feeder.classes("TPCClass"), *controls]
    disabled = [element.name for element in feeder.elements(*kinds, enabled=False)]
    feeder.note(
        "Disabled, so left out", [name for name in disabled if name not in feeder.as_solar and name not in switches]
    )


def _buses(feeder: Feeder, wires: Wires, rows: Rows, tree: Tree, loads: Array) -> Buses:
    points = place_rows(
        feeder, wires.bus_name[wires.bus[[row.node for row in rows.all]]].astype(object), tree, wires.lengths_are_stated
    )
    if tree.length_m.any() and not wires.lengths_are_stated:
        feeder.warnings.append(
            f"No line has a unit of length, so the map, {np.ptp(points, axis=0).max():,.0f} m across, is a guess "
            "from the coordinates and impedances. Radio range and clouds depend on it; give the lines their units="
        )
    kv = np.array([max(float(f"{row.base_v / 1000:.5g}"), 0.01) for row in rows.all])
    ohm = tree.z_pu * 1000 * kv**2
    load_kw, load_kvar = (np.bincount(loads["row"], part, len(kv)) for part in (loads["kva"].real, loads["kva"].imag))
    return Buses(
        name=np.array([row.name for row in rows.all], object),
        parent=tree.parent,
        feeder=tree.phase,
        kv=kv,
        r_ohm=ohm.real.round(7),
        x_ohm=ohm.imag.round(7),
        x_m=points[:, 0],
        y_m=points[:, 1],
        load_kw=load_kw.round(4),
        load_kvar=load_kvar.round(4),
        watched=np.array([row.customer for row in rows.all]),
    )
