"""The feeder's shapes, as the load multiplier of each bus and the voltage of each source through one day."""

from dataclasses import dataclass

import numpy as np

from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.loads import Loads, shape_label
from fairvolt.scenario import keys
from fairvolt.scenario.day import HOME_LOAD_BY_HOUR
from fairvolt.units import Array

MIDSUMMER = 172
MOST_PROFILES = 2_000
_DAY_S = 86_400
_FINEST_S = 10
_HOMES = ""  # the label of the shape of a load that has none


@dataclass(frozen=True)
class DayProfile:
    kind: str  # of its event
    rows: list[int]  # of the buses
    clock_s: Array  # since midnight
    value: Array


@dataclass(frozen=True)
class _Shape:
    clock_s: Array
    value: Array
    is_actual: bool  # in kW or kV, and not a multiplier


def read_load_profiles(feeder: Feeder, loads: Loads, day_of_year: int) -> tuple[list[DayProfile], dict[str, Array]]:
    """A load follows its daily shape, or else that day of its yearly one, or else a day of homes.

    Loads on one bus add their kW. Where that is no multiple of the bus's load as shipped, within a profile's range,
    the day needs loads of other sizes; these are the arrays of circuit.npz that are returned too.
    """
    read = {label: _read_shape(feeder, label, day_of_year) for label in sorted({*loads.shape.values()})}
    shapes = {label: shape for label, shape in read.items() if shape}
    feeder.note(
        "Shapes of one point or none, so their loads follow a day of homes in day/", sorted(read.keys() - shapes)
    )
    if not shapes:
        return [], {}
    hours, levels = np.array(list(HOME_LOAD_BY_HOUR.items())).T
    day = _LoadsDay(loads, shapes | {_HOMES: _Shape(3600 * hours, levels, False)})
    profiles, arrays = day.profiles(day.shipped_kw) if day.all_follow else None, {}
    if profiles is None:
        profiles, arrays = day.profiles(day.peak_kw) or [], day.resized(feeder)
    if len(profiles) > MOST_PROFILES:
        feeder.warnings.append(f"Load shapes are left out, since they make over {MOST_PROFILES:,} different profiles")
        return [], {}
    feeder.note("Load shapes that day/ follows, for kW and kvar alike", list(shapes))
    return profiles, arrays


class _LoadsDay:
    """The loads that change through the day. Arrays of kW have a value for each of `_names`."""

    def __init__(self, loads: Loads, shapes: dict[str, _Shape]) -> None:
        self._loads, self._shapes = loads, shapes
        has_shape = np.array([loads.shape.get(name) in shapes for name in loads.element.tolist()], bool)
        self._moves = (loads.share != 0) & (loads.branches["follows"] | has_shape)
        self._branches, self._share = loads.branches[self._moves], loads.share[self._moves]
        self._names, self._load = np.unique(loads.element[self._moves], return_inverse=True)
        labels = (loads.shape.get(name, _HOMES) for name in self._names.tolist())
        self._labels = [label if label in shapes else _HOMES for label in labels]
        self.all_follow = bool(self._branches["follows"].all())  # an exempt load follows its shape, but no multiplier
        self.shipped_kw = np.bincount(self._load, self._branches["kva"].real) / np.bincount(
            self._load, self._share.real
        )
        self._kw_for_one = np.where([shapes[label].is_actual for label in self._labels], 1, self.shipped_kw)
        highest = {label: np.abs(shape.value).max() for label, shape in shapes.items()}
        peak_kw = self._kw_for_one * [highest[label] for label in self._labels]
        self.peak_kw = np.maximum(np.abs(self.shipped_kw), np.abs(peak_kw))

    def profiles(self, size_kw: Array) -> list[DayProfile] | None:
        """As multiples of loads of these sizes. None if some bus's day is out of their reach."""
        rows, share = self._branches["row"], self._share.real
        bus_kw = np.bincount(rows, share * size_kw[self._load]).round(9)
        mixes: dict[int, dict[str, float]] = {}  # for each bus, the kW that follow each shape for a value of 1
        for row, load, kw in zip(rows.tolist(), self._load, share * self._kw_for_one[self._load], strict=True):
            if kw:
                mix, label = mixes.setdefault(row, {}), self._labels[load]
                mix[label] = mix.get(label, 0) + kw
        alike: dict[tuple[tuple[str, float], ...], list[int]] = {}
        for row, mix in mixes.items():
            if bus_kw[row]:
                shares = tuple(sorted((label, float(f"{kw / bus_kw[row]:.4g}")) for label, kw in mix.items()))
                alike.setdefault(shares, []).append(row)
            elif any(round(kw, 9) for kw in mix.values()):
                return None
        alike.pop(((_HOMES, 1.0),), None)
        profiles = [DayProfile("load", buses, *self._mixed(shares)) for shares, buses in alike.items()]
        low, high = keys.LEVEL_RANGES["load"]
        return profiles if all(low <= each.value.min() and each.value.max() <= high for each in profiles) else None

    def _mixed(self, shares: tuple[tuple[str, float], ...]) -> tuple[Array, Array]:
        parts = [(self._shapes[label], share) for label, share in shares]
        clock_s = np.unique(np.concatenate([shape.clock_s for shape, _ in parts]))
        return clock_s, np.sum([share * np.interp(clock_s, s.clock_s, s.value) for s, share in parts], axis=0)

    def resized(self, feeder: Feeder) -> dict[str, Array]:
        """Each load at its peak, with its power factor."""
        multiplier, sizes_kva, as_written_kva = feeder.dss.Solution.LoadMult() or 1, [], []
        scales_kvar = np.bincount(self._load, self._share.imag) > 0
        for name, kw, scales in zip(self._names.tolist(), self.peak_kw, scales_kvar, strict=True):
            feeder.activate(name)
            own_kw, own_kvar, factor = (feeder.number(key) for key in ("kw", "kvar", "pf"))
            if own_kw:
                kvar = kw * own_kvar / own_kw
            else:
                kvar = kw * np.tan(np.arccos(np.clip(factor, -1, 1))) if kw and factor else own_kvar * multiplier
            sizes_kva.append(complex(kw, kvar))
            as_written_kva.append(complex(kw / multiplier, kvar / multiplier if scales else own_kvar))
        branches, kva = self._loads.branches.copy(), np.array(sizes_kva)[self._load]
        branches["kva"][self._moves] = self._share.real * kva.real + 1j * self._share.imag * kva.imag
        branches["follows"][self._moves] = True
        return {"day_loads": branches, "day_load_name": self._names, "day_load_kva": np.array(as_written_kva)}


def read_source_profiles(feeder: Feeder, circuit: Circuit, day_of_year: int) -> list[DayProfile]:
    """Each is a `source_pu`, which is the first source's voltage, and with which the others scale."""
    assert circuit.source_name is not None and circuit.source_pu is not None
    profiles, followed = [], []
    for source in feeder.elements("vsource"):
        label, own = shape_label(feeder), circuit.source_name == source.name
        phase_kv = feeder.number("basekv") / (2 * np.sin(np.pi / source.phases) if source.phases > 1 else 1)
        shipped_pu = feeder.number("pu")  # the shape takes its place
        if not (own.any() and label and (shape := _read_shape(feeder, label, day_of_year))):
            continue
        value = circuit.source_pu[0] * shape.value / (phase_kv if shape.is_actual else 1) / shipped_pu
        low, high = keys.LEVEL_RANGES["source"]
        if low <= value.min() and value.max() <= high:
            at_source = np.isin(circuit.row_nodes[:, 0], circuit.source_node[own])
            rows = np.union1d(np.flatnonzero(at_source), circuit.source_row[own])
            profiles.append(DayProfile("source", rows.tolist(), shape.clock_s, value))
            followed.append(source.name)
        else:
            feeder.warnings.append(f"The shape {label} takes {source.name} outside {low} to {high} pu, and is left out")
    feeder.note("Sources that follow their shapes in day/", followed)
    return profiles


def _read_shape(feeder: Feeder, label: str, day_of_year: int) -> _Shape | None:
    """`label` is the shape's name after `daily ` or `yearly `. As in OpenDSS, a shape repeats."""
    use, _, name = label.partition(" ")
    shapes = feeder.dss.LoadShape
    shapes.Name(name)
    values, interval_s = np.array(shapes.PMult()), shapes.SInterval()
    if len(values) < 2:
        return None
    # The first point is that at the end of the first interval.
    times_s = interval_s * np.arange(1, len(values) + 1) if interval_s else 3600 * np.array(shapes.TimeArray())
    if times_s[-1] <= 0:
        return None
    step_s = max(np.diff(times_s).min(), _FINEST_S)
    clock_s = np.unique(np.append(np.arange(0, _DAY_S, min(step_s, 3600)), _DAY_S).round())
    from_s = (day_of_year - 1) * _DAY_S * (use == "yearly")
    return _Shape(clock_s, np.interp(from_s + clock_s, times_s, values, period=times_s[-1]), bool(shapes.UseActual()))
