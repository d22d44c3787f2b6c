"""The normal ratings of a feeder's lines and transformers, as OpenDSS has them."""

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.grid.unbalanced.equipment import Ratings
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.wires import Wires
from fairvolt.units import Array

_RATED = ("line.", "transformer.", "autotrans.")


def read_ratings(feeder: Feeder, wires: Wires, switch_names: list[str]) -> Ratings:
    switch_of = {name: switch for switch, name in enumerate(switch_names)}
    parts = [part for part in wires.parts if part.name.startswith(_RATED)]
    amps = np.array([_normal_amps(feeder, part.name) for part in parts])
    parts, amps = [part for part, rating in zip(parts, amps, strict=True) if rating > 0], amps[amps > 0]
    phases = np.array([part.phases for part in parts], int)
    first_gauge = np.cumsum(phases) - phases
    element = np.repeat(np.arange(len(parts)), phases)
    conductor = np.arange(len(element)) - first_gauge[element]
    own_node = _joined([part.nodes[0, : part.phases] for part in parts], int)
    scale = 1000 / np.append(wires.base_v, np.inf)[own_node] / amps[element]
    switch = np.array([switch_of.get(part.name, -1) for part in parts], int)[element]

    gauge = np.repeat(np.arange(len(element)), np.array([part.nodes.size for part in parts], int)[element])
    node = _joined([nodes for part in parts for nodes in [part.nodes.ravel()] * part.phases], int)
    y = _joined([part.y[: part.phases].ravel() for part in parts], complex) * scale[gauge]
    kept = (node != GROUND) & (y != 0) & (switch[gauge] < 0)
    sources = [part for part in wires.parts if part.name.startswith("vsource.")]
    ends = np.vstack([np.reshape(np.meshgrid(s.nodes, s.nodes, indexing="ij"), (2, -1)).T for s in sources])
    live = (ends != GROUND).all(axis=1)
    return Ratings(
        name=np.array([part.name for part in parts], str),
        first_gauge=np.append(first_gauge, len(element)),
        gauge_entries=np.column_stack([gauge, node])[kept].astype(np.int32),
        gauge_y=y[kept],
        switched_gauges=np.column_stack([np.arange(len(element)), switch, conductor])[switch >= 0],
        switched_scale=scale[switch >= 0],
        source_entries=ends[live],
        source_y=_joined([source.y.ravel() for source in sources], complex)[live],
    )


def _normal_amps(feeder: Feeder, name: str) -> float:
    feeder.activate(name)
    return feeder.dss.CktElement.NormalAmps()


def _joined(parts: list[Array], kind: type) -> Array:
    return np.concatenate([np.empty(0, kind), *parts])
