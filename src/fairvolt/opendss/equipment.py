"""The normal ratings of a feeder's lines and transformers, and the currents that count against them."""

import re

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.grid.unbalanced.equipment import Ratings
from fairvolt.opendss.engine import UNLIMITED_A
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.wires import Wires
from fairvolt.units import Array

_DEFAULT_LINE_A = 400.0  # OpenDSS's own, which a line of wires with no rating does not get
_RATED = ("line.", "transformer.", "autotrans.")
# A delta winding carries a third of the difference of two line currents, and is rated at 1/√3 of a line's.
_INSIDE_DELTA = (np.eye(3) - np.roll(np.eye(3), 1, axis=1)) / 3**0.5


def gauges(feeder: Feeder, name: str) -> Array:
    """(gauges, conductors): from the amperes into an element to its loadings. It becomes the active element.

    OpenDSS rates the first terminal alone, where a delta hides one overloaded winding behind two line currents.
    """
    element = feeder.element(name)
    (terminals, width), phases = element.nodes.shape, element.phases
    normal_a = _normal_a(feeder, name)
    if normal_a <= 0:
        return np.empty((0, terminals * width))
    conductors = np.eye(terminals * width).reshape(terminals, width, -1)
    if element.kind != "transformer":
        return conductors[0, :phases] / normal_a
    amps = np.divide(feeder.numbers("kvas"), feeder.numbers("kvs"))
    conductors = conductors / (normal_a * amps / amps[0])[:, None, None]
    if phases == 1:  # the second half of a center-tapped winding starts at the ground
        return conductors[np.arange(terminals), (element.nodes != GROUND).argmax(axis=1)]
    lines = conductors[:, :phases]
    # A wye winding shows what the delta on its core carries.
    if phases == 3 and all(conn.startswith("d") for conn in re.findall(r"\w+", feeder.text("conns"))):
        lines = np.concatenate([lines, _INSIDE_DELTA @ lines], axis=1)
    return lines.reshape(-1, terminals * width)


def _normal_a(feeder: Feeder, name: str) -> float:
    """Of the active element; 0 if its file says that it has no limit."""
    if _has_unrated_wires(feeder, name):
        return _DEFAULT_LINE_A
    normal_a = feeder.dss.CktElement.NormalAmps()
    return normal_a if normal_a < UNLIMITED_A else 0


def _has_unrated_wires(feeder: Feeder, name: str) -> bool:
    unrated = name.startswith("line.") and feeder.dss.CktElement.NormalAmps() <= 0
    return unrated and bool(feeder.text("geometry") or feeder.text("spacing"))


def read_ratings(feeder: Feeder, wires: Wires, stepper_names: list[str]) -> Ratings:
    stepper_of = {name: stepper for stepper, name in enumerate(stepper_names)}
    amps_per_unit = 1000 / np.append(wires.base_v, np.inf)
    names, first_gauge, nodes, values = [], [0], [], []
    switched: list[tuple[int, int, int]] = []
    switched_scale, by_default, unlimited = [], [], []
    for part in wires.parts:
        if not part.name.startswith(_RATED):
            continue
        weights = gauges(feeder, part.name) * amps_per_unit[part.nodes.ravel()]
        if _has_unrated_wires(feeder, part.name):
            by_default.append(part.name)
        if not len(weights):
            unlimited.append(part.name)
        if part.name in stepper_of:  # its admittance moves with its tap, so a gauge is one conductor's current
            weights = weights[np.count_nonzero(weights, axis=1) == 1]
            for gauge, conductor in zip(*np.nonzero(weights), strict=True):
                switched.append((first_gauge[-1] + gauge, stepper_of[part.name], conductor))
                switched_scale.append(weights[gauge, conductor])
        if len(weights):
            names.append(part.name)
            first_gauge.append(first_gauge[-1] + len(weights))
            nodes += [part.nodes.ravel()] * len(weights)
            values.append((weights @ part.y).ravel() * (part.name not in stepper_of))
    feeder.note(f"Their conductors have no rating, so they get OpenDSS's default of {_DEFAULT_LINE_A:g} A", by_default)
    feeder.note("Their rating is 0, so their loading is not judged", unlimited)
    gauge = np.repeat(np.arange(len(nodes)), np.array([len(each) for each in nodes], int))
    node, y = _joined(nodes, int), _joined(values, complex)
    kept = (node != GROUND) & (y != 0)
    sources = [part for part in wires.parts if part.name.startswith("vsource.")]
    ends = np.vstack([np.reshape(np.meshgrid(s.nodes, s.nodes, indexing="ij"), (2, -1)).T for s in sources])
    live = (ends != GROUND).all(axis=1)
    return Ratings(
        name=np.array(names, str),
        first_gauge=np.array(first_gauge),
        gauge_entries=np.column_stack([gauge, node])[kept].astype(np.int32),
        gauge_y=y[kept],
        switched_gauges=np.array(switched, int).reshape(-1, 3),
        switched_scale=np.array(switched_scale, float),
        source_entries=ends[live],
        source_y=_joined([source.y.ravel() for source in sources], complex)[live],
    )


def _joined(parts: list[Array], kind: type) -> Array:
    return np.concatenate([np.empty(0, kind), *parts])
