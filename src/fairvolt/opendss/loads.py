"""Loads and generators, each as branches whose admittance follows a curve of their voltage."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fairvolt.grid.unbalanced.circuit import CURVE_PU, CURVE_STEP_PU, LOAD
from fairvolt.opendss.engine import Element
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.rows import Rows, branches
from fairvolt.opendss.wires import Wires
from fairvolt.units import Array

RATED_RANGE_PU = (0.7, 1.3)  # outside it, the rating is wrong, not the voltage

Terms = tuple[tuple[float, float], ...]
_NOT_SOLAR = "These generate but {}, whatever the sun does; if they are solar, name them after --as-solar"
_POWER: Terms = ((1, 0),)
_CURRENT: Terms = ((1, 1),)
_IMPEDANCE: Terms = ((1, 2),)


@dataclass(frozen=True)
class Curve:
    """Between `low_pu` and `high_pu` the power is the sum of share * v ** exponent over `terms`.

    Outside, OpenDSS turns to the impedance that draws `edge` there; below `low_pu`, its current then runs straight
    to that of the nominal impedance at `floor_pu`.
    """

    terms: Terms
    edge: Terms
    low_pu: float
    high_pu: float
    floor_pu: float | None

    def admittance(self) -> Array:
        v = np.maximum(CURVE_PU, 1e-3)
        low_pu = max(self.low_pu, 1e-3)
        below = np.full(len(v), _sum(self.edge, low_pu) / low_pu**2)
        if self.floor_pu is not None and self.floor_pu < low_pu:
            below = np.interp(v, [self.floor_pu, low_pu], [self.floor_pu, below[0] * low_pu]) / v
        y = np.where(v < low_pu - 1e-9, below, _sum(self.terms, v) / v**2)
        y = np.where(v > self.high_pu + 1e-9, _sum(self.edge, self.high_pu) / self.high_pu**2, y)
        return np.where(v <= (self.floor_pu or 0), 1, y)


def _sum(terms: Terms, v: Array | float) -> Array:
    return np.sum([share * v**exponent for share, exponent in terms], axis=0)


class Draw(NamedTuple):
    kva: complex
    curve: Curve
    follows: bool  # the load multiplier
    share: complex = 0  # of the load's kW and of its kvar, as far as a shape would move them


@dataclass(frozen=True)
class Loads:
    branches: Array  # of circuit.LOAD
    curves: Array
    element: Array  # the name of each branch's load or generator
    share: Array  # for each branch, as in `Draw`
    shape: dict[str, str]  # for each load that has one: `daily NAME` or `yearly NAME`

    def drawn_kw(self, node_pu: Array) -> tuple[Array, Array]:
        """Each branch's voltage, per unit of its own rating, and what it draws there."""
        branches, cells = self.branches, len(CURVE_PU)
        v = np.abs(np.diff(np.append(node_pu, 0)[branches["nodes"]])[:, 0]) * branches["scale"]
        place = branches["curve"] * cells + np.minimum(v / CURVE_STEP_PU, cells - 1)
        admittance = np.interp(place, np.arange(self.curves.size), self.curves.ravel()) if len(v) else v
        return v, branches["kva"].real * admittance * v**2


def read_loads(feeder: Feeder, wires: Wires, rows: Rows, yearly_first: bool) -> Loads:
    table, dead, elements, shares = [], [], [], []
    curves: dict[Curve, int] = {}
    named: dict[str, list[str]] = {}
    shapes = {}
    for element in feeder.elements("load", "generator"):
        is_load = element.kind == "load"
        pairs, rated_v = branches(feeder, element)
        draws = _load_draws(feeder, element, named) if is_load else _generator_draws(feeder, element, named)
        if any(draw.share for draw in draws) and (label := shape_label(feeder, yearly_first)):
            shapes[element.name] = label
        wired = [tuple(wires.nodes(element)[0, conductors].tolist()) for conductors in pairs]
        supplied, supplied_v = rows.as_supplied(wired, rated_v)
        for conductors, pair, supply in zip(pairs, wired, supplied, strict=True):
            if not (wires.is_live(element.nodes[0, conductors]) and rows.is_powered(pair)):
                dead.append(element.name)
                continue
            row, scale = rows.serve(supply, supplied_v, customer=is_load), wires.base_v[max(pair)] / rated_v
            for kva, curve, follows, share in draws:
                table.append((pair, scale, kva / len(pairs), curves.setdefault(curve, len(curves)), row, follows))
                elements.append(element.name)
                shares.append(share / len(pairs))
    feeder.note("Not energized on some phase, and left out there", list(dict.fromkeys(dead)))
    for what, names in named.items():
        feeder.note(what, names)
    admittances = np.array([curve.admittance() for curve in curves]).reshape(-1, len(CURVE_PU))
    loads = Loads(np.array(table, LOAD), admittances, np.array(elements, str), np.array(shares, complex), shapes)
    _warn_of_wrong_ratings(feeder, wires, loads)
    return loads


def shape_label(feeder: Feeder, yearly_first: bool) -> str:
    """Of the active element: `daily NAME`, `yearly NAME` or nothing."""
    daily, yearly = feeder.text("daily"), feeder.text("yearly")
    # OpenDSS gives the daily shape for a yearly one that was never set.
    if yearly and (not daily or (yearly_first and yearly != daily)):
        return f"yearly {yearly}"
    return daily and f"daily {daily}"


def _warn_of_wrong_ratings(feeder: Feeder, wires: Wires, loads: Loads) -> None:
    """One with no `kv` is rated 12.47 kV, and one on a phase is easily given the voltage between phases."""
    v_pu, drawn_kw = loads.drawn_kw(wires.pu)
    wrong = (v_pu < RATED_RANGE_PU[0]) | (v_pu > RATED_RANGE_PU[1])
    if wrong.any():
        names = list(dict.fromkeys(loads.element[wrong].tolist()))
        actual_kw, rated_kw = (np.abs(kw[wrong]).sum() for kw in (drawn_kw, loads.branches["kva"].real))
        feeder.warnings.append(
            f"Their kv is missing or does not fit their bus, so OpenDSS draws {actual_kw:,.4f} kW for them, "
            f"not {rated_kw:,.1f} ({len(names)}): {', '.join(names)}"
        )


def _load_draws(feeder: Feeder, load: Element, named: dict[str, list[str]]) -> list[Draw]:
    model, status = int(feeder.number("model")), feeder.text("status")
    follows, share = status == "variable", float(status != "fixed")
    limits = feeder.number("vminpu"), feeder.number("vmaxpu"), feeder.number("vlowpu")
    shipped = feeder.dss.Solution.LoadMult() if follows else 1
    kw, kvar = feeder.number("kw") * shipped, feeder.number("kvar") * shipped
    if kw < 0:
        named.setdefault(_NOT_SOLAR.format("follow the load multiplier"), []).append(load.name)
    r_ohm, x_ohm = feeder.number("rneut"), feeder.number("xneut")
    if r_ohm >= 0 and (r_ohm or x_ohm) and load.nodes[0, -1] >= 0 and not feeder.text("conn").startswith("d"):
        named.setdefault("Their own neutral impedance is left out", []).append(load.name)
    if model in (6, 7):  # the reactive part ignores the load multiplier
        reactive = Curve(_POWER if model == 6 else _IMPEDANCE, _IMPEDANCE, *limits)
        real = Curve(_POWER, _POWER, *limits[:2], None)
        return [Draw(kw, real, follows, share), Draw(1j * feeder.number("kvar"), reactive, False)]
    terms = {2: (_IMPEDANCE, _IMPEDANCE), 3: (_POWER, _IMPEDANCE), 5: (_CURRENT, _CURRENT)}.get(model, (_POWER, _POWER))
    if model == 4:
        terms = ((1, feeder.number("cvrwatts")),), ((1, feeder.number("cvrvars")),)
    if model == 8:
        zipv = feeder.numbers("zipv")
        terms = tuple(zip(zipv[:3], (2, 1, 0), strict=True)), tuple(zip(zipv[3:6], (2, 1, 0), strict=True))
        if zipv[6] > limits[2]:
            named.setdefault("They do not drop out at their ZIPV cut-off voltage", []).append(load.name)
    real, reactive = (Curve(part, _POWER if model in (3, 4) else part, *limits) for part in terms)
    if real == reactive:
        return [Draw(complex(kw, kvar), real, follows, complex(share, share))]
    return [Draw(kw, real, follows, share), Draw(1j * kvar, reactive, follows, 1j * share)]


def _generator_draws(feeder: Feeder, generator: Element, named: dict[str, list[str]]) -> list[Draw]:
    """What it gives in the feeder's solution, at any weather."""
    model = int(feeder.number("model"))
    named.setdefault(_NOT_SOLAR.format("stay fixed"), []).append(generator.name)
    if feeder.dss.CktElement.IsOpen(1, 0):
        named.setdefault("Open, which stops no generator in OpenDSS; Disable does", []).append(generator.name)
    if model not in (1, 2, 7):
        named.setdefault("Held at the kW and kvar of the feeder's solution", []).append(generator.name)
    terms = _IMPEDANCE if model == 2 else _POWER
    limits = (0.5, 2.0) if model not in (1, 2) else (feeder.number("vminpu"), feeder.number("vmaxpu"))
    curve = Curve(terms, terms, *limits, None)
    pairs, rated_v = branches(feeder, generator)
    volts = np.array(feeder.dss.CktElement.Voltages()).view(complex)
    v = np.array([abs(volts[a] - volts[b]) / rated_v for a, b in pairs])
    share = np.mean(np.interp(v, CURVE_PU, curve.admittance()) * v**2)
    return [Draw(np.array(feeder.dss.CktElement.Powers()).view(complex).sum() / max(share, 1e-9), curve, False)]
