"""An imported feeder's arrays, as if it had been imported with some line switches moved."""

import numpy as np
from scipy import sparse

from fairvolt.grid.live_tree import LiveWires
from fairvolt.grid.unbalanced.circuit import GROUND, LOCKED_NEUTRAL, SAME_SIDE, UNPOWERED
from fairvolt.grid.unbalanced.probes import probes_with_switches_moved
from fairvolt.scenario.imported import Arrays, bus_of_row
from fairvolt.scenario.members import fed_from_behind, senses_its_load_side
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_EARTH_KVA, _LEAK_KVA = 1e6, 1e-3  # at a dead phase and a dead neutral, which would float


def live_circuit(scenario: Scenario, closed: Array, wires: LiveWires) -> dict[str, Array]:
    """`scenario` has the tables' wires. Every node, row and stepper keeps its number."""
    assert scenario.circuit is not None
    circuit, switches = scenario.circuit, scenario.line_switches
    moved = np.isin(circuit["line_switch_name"], switches.name[closed != switches.normally_closed].astype(str))
    dead_rows = wires.dead[bus_of_row(scenario.buses, circuit)]
    bus = np.char.rpartition(circuit["node_name"], ".")[:, 0]
    dead_phases = np.isin(np.arange(len(bus)), circuit["row_nodes"][dead_rows, 0])
    dead = np.isin(bus, bus[dead_phases])
    is_turned = fed_from_behind(scenario.buses, wires.scenario.buses, circuit)[circuit["regulators"]["switch"]]
    return {
        **circuit,
        **_admittances(circuit, moved, _EARTH_KVA * dead_phases + _LEAK_KVA * dead),
        **_controls(circuit, dead, is_turned & senses_its_load_side(scenario.buses, circuit)),
        "probe_y": probes_with_switches_moved(circuit, moved),
        "equipment_gauge_y": _without_gauges(circuit, circuit["line_switch_name"][moved]),
        "node_pu": circuit["node_pu"] * ~dead,
        "fixed_current": circuit["fixed_current"] * ~dead,
        "row_scale": circuit["row_scale"] * ~dead_rows,
    }


def _admittances(circuit: Arrays, moved: Array, shunt_kva: Array) -> dict[str, Array]:
    nodes = circuit["line_switch_nodes"][moved]
    ends = np.stack(np.broadcast_arrays(nodes[:, :, None], nodes[:, None, :]), axis=-1)
    wired = (ends != GROUND).all(axis=-1)
    ends, values = (
        np.r_[circuit["y_nodes"], ends[wired]],
        np.r_[circuit["y_kva"], circuit["line_switch_y"][moved][wired]],
    )
    y = (sparse.csr_array((values, tuple(ends.T)), shape=(len(shunt_kva),) * 2) + sparse.diags_array(shunt_kva)).tocoo()
    return {"y_nodes": np.column_stack([y.row, y.col]), "y_kva": y.data}


def _controls(circuit: Arrays, dead_nodes: Array, senses_its_supply: Array) -> dict[str, Array]:
    """A regulator that is fed from the side that it senses would run to its last tap, unless it can turn round."""
    regulators, capacitors = circuit["regulators"].copy(), circuit["capacitors"].copy()
    is_dead = np.append(dead_nodes, False)[circuit["switch_nodes"]].max(axis=1)
    can_turn = np.isfinite(regulators["reverse_kw"]) & (regulators["in_reverse"] != SAME_SIDE)
    regulators["in_reverse"][senses_its_supply & ~can_turn] = LOCKED_NEUTRAL
    regulators["in_reverse"][is_dead[regulators["switch"]]] = UNPOWERED
    for threshold in ("on", "off", "low_v", "high_v"):
        capacitors[threshold][is_dead[capacitors["switch"]]] = np.nan  # which no reading passes
    return {"regulators": regulators, "capacitors": capacitors}


def _without_gauges(circuit: Arrays, switches: Array) -> Array:
    """The voltage across an open switch drives no current."""
    is_moved = np.isin(circuit["equipment_name"], np.char.add("line.", switches))
    of_gauge = is_moved.repeat(np.diff(circuit["equipment_first_gauge"]))
    return circuit["equipment_gauge_y"] * ~of_gauge[circuit["equipment_gauge_entries"][:, 0]]
