"""The feeder's shapes, as the load multiplier of each bus and the voltage of each source through one day."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import KVAR_ROWS, Circuit
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.loads import Loads, shape_label
from fairvolt.scenario import keys, limits
from fairvolt.scenario.day import HOME_LOAD_BY_HOUR
from fairvolt.scenario.links import rows_of_each
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_MIDSUMMER = 172
MOST_ROWS = 10_000_000  # of all profiles of kW, and of all of kvar
_SAME_KVAR_PER_KW = 0.002
_DAY_S = 86_400
_LEAST_ROWS = 100  # of one profile: a day of quarter hours is never thinned
_NO_READING_MARKS = (999, 9_999, 99_999, 999_999)
_HOMES = ""  # the label of the shape of a load that has none


@dataclass(frozen=True)
class DayProfile:
    kind: str  # of its event
    rows: list[int]  # of the buses
    clock_s: Array  # since midnight
    value: Array
    thinned_to_s: float = 0.0


@dataclass(frozen=True)
class _Shape:
    clock_s: Array
    value: Array
    is_actual: bool  # in kW or kV, and not a multiplier
    of_kvar: Array | None = None  # if it is not `value`


def read_load_profiles(
    feeder: Feeder, loads: Loads, row_names: Array, day_of_year: int | None
) -> tuple[list[DayProfile], dict[str, Array]]:
    """A load follows its shape, which for a yearly one is that day or midsummer, or else a day of homes.

    Loads on one bus add their kW. Where that is no multiple of the bus's load as shipped, within a profile's range,
    the day needs loads of other sizes; these are the arrays of circuit.npz that are returned too.
    """
    read = {label: _read_shape(feeder, label, day_of_year) for label in sorted({*loads.shape.values()})}
    shapes = {label: shape for label, shape in read.items() if shape}
    feeder.note(
        "Shapes of one point or none, so their loads follow a day of homes in day/", sorted(read.keys() - shapes)
    )
    if day_of_year is not None and not any(label.startswith("yearly") for label in shapes):
        feeder.warnings.append(f"No load has a yearly shape, so --day {day_of_year} changes no load")
    if not shapes:
        return [], {}
    hours, levels = np.array(list(HOME_LOAD_BY_HOUR.items())).T
    day = _LoadsDay(feeder, loads, shapes | {_HOMES: _Shape(3600 * hours, levels, False)})
    own_kvar = day.with_own_kvar()
    profiles, arrays = day.profiles(day.shipped_kw) if day.all_follow and not own_kvar.any() else None, {}
    if profiles is None:
        profiles, arrays = day.profiles(day.peak_kw) or [], day.resized(day.peak_kva)
    if own_kvar.any():
        of_kvar, arrays = day.split(own_kvar, row_names)
        profiles += of_kvar
    if window_s := max((each.thinned_to_s for each in profiles), default=0):
        feeder.warnings.append(
            f"The load shapes make over {MOST_ROWS:,} rows, so day/ keeps the lowest and highest value "
            f"of about every {window_s:.0f} s, and nothing finer"
        )
    if len(profiles) > limits.MAX_EVENTS:
        feeder.warnings.append(f"day/ will not run: the load shapes make over {limits.MAX_EVENTS:,} different profiles")
    feeder.note("Load shapes that day/ follows", list(shapes))
    return profiles, arrays


class _LoadsDay:
    """The loads that change through the day. Arrays of kW or kvar have a value for each of `_names`."""

    def __init__(self, feeder: Feeder, loads: Loads, shapes: dict[str, _Shape]) -> None:
        self._loads, self._shapes, self._multiplier = loads, dict(shapes), feeder.dss.Solution.LoadMult() or 1
        has_shape = np.array([loads.shape.get(name) in shapes for name in loads.element.tolist()], bool)
        self._moves = (loads.share != 0) & (loads.branches["follows"] | has_shape)
        self._branches, self._share = loads.branches[self._moves], loads.share[self._moves]
        self._names, self._load = np.unique(loads.element[self._moves], return_inverse=True)
        labels = (loads.shape.get(name, _HOMES) for name in self._names.tolist())
        self._labels = np.array([label if label in shapes else _HOMES for label in labels], object)
        self.all_follow = bool(self._branches["follows"].all())  # an exempt load follows its shape, but no multiplier
        self.shipped_kw = np.bincount(self._load, self._branches["kva"].real) / np.bincount(
            self._load, self._share.real
        )
        self._is_actual = np.array([shapes[label].is_actual for label in self._labels], bool)
        self._has_qmult = np.array([shapes[label].of_kvar is not None for label in self._labels], bool)
        is_yearly = np.array([label.startswith("yearly") for label in self._labels], bool)
        is_exempt = np.bincount(self._load, self._branches["follows"]) == 0
        # OpenDSS's yearly solution exempts no load from the multiplier.
        in_year = np.where(is_yearly & is_exempt, feeder.dss.Solution.LoadMult(), 1)
        self._kw_for_one = np.where(self._is_actual, 1, self.shipped_kw * in_year)
        highest = {label: np.abs(shape.value).max() for label, shape in shapes.items()}
        peak_kw = self._kw_for_one * [highest[label] for label in self._labels]
        self.peak_kw = np.maximum(np.abs(self.shipped_kw), np.abs(peak_kw))

        self._scales_kvar = np.bincount(self._load, self._share.imag) > 0
        written = np.array([[*_as_written(feeder, name)] for name in self._names.tolist()]).reshape(-1, 2)
        self._written_kvar, per_kw = written.T
        shipped_kvar = np.bincount(self._load, self._branches["kva"].imag) / np.bincount(self._load, self._share.real)
        self.peak_kva = self.peak_kw + 1j * np.where(self.peak_kw > 0, self.peak_kw * per_kw, shipped_kvar)
        kvar_for_one = np.where(self._is_actual, np.where(self._has_qmult, 1, per_kw), shipped_kvar * in_year)
        self._kvar_for_one = kvar_for_one * self._scales_kvar

    def with_own_kvar(self) -> Array:
        """The loads whose kvar cannot go by the multiplier of their buses' kW, and all that share a bus with those."""
        rows, load, kw, kvar = self._branches["row"], self._load, self._kw_for_one, self._kvar_for_one
        own = (kvar != 0) & (self._has_qmult | (kw == 0) & (self._labels != _HOMES))
        for loads in (load[at] for at in rows_of_each(np.unique(rows, return_inverse=True)[1])):
            in_step = len(set(self._labels[loads])) == 1 and (kw[loads] > 0).all() and not self._is_actual[loads].any()
            if not in_step and set(self._labels[loads]) != {_HOMES}:
                own[loads] |= np.ptp(kvar[loads] / np.where(kw[loads], kw[loads], 1e-9)) > _SAME_KVAR_PER_KW
        while not own[beside := load[np.isin(rows, rows[own[load]])]].all():
            own[beside] = True
        return own & self._scales_kvar

    def profiles(self, size_kw: Array) -> list[DayProfile] | None:
        """As multiples of loads of these sizes. None if some bus's day is out of their reach."""
        share, load = self._share.real, self._load
        return self._profiles(
            self._branches["row"], self._labels[load], share * self._kw_for_one[load], share * size_kw[load]
        )

    def resized(self, kva: Array) -> dict[str, Array]:
        branches, each = self._loads.branches.copy(), kva[self._load]
        branches["kva"][self._moves] = self._share.real * each.real + 1j * self._share.imag * each.imag
        branches["follows"][self._moves] = True
        kvar = np.where(self._scales_kvar, kva.imag / self._multiplier, self._written_kvar)
        as_written = kva.real / self._multiplier + 1j * kvar
        return {"day_loads": branches, "day_load_name": self._names, "day_load_kva": as_written}

    def split(self, own: Array, row_names: Array) -> tuple[list[DayProfile], dict[str, Array]]:
        """A bus has one multiplier, so these loads' lagging and leading kvar go to buses of their own on its nodes."""
        arrays = self.resized(np.where(own, self.peak_kw, self.peak_kva))
        ways = np.array([1, -1])
        labels = np.array(
            [
                [self._one_way(label, way * kvar) for way in ways]
                for label, kvar in zip(self._labels, self._kvar_for_one, strict=True)
            ],
            object,
        )
        highest = np.vectorize(lambda label: self._shapes[label].value.max(), [float])(labels)
        peak_kvar = (own * np.abs(self._kvar_for_one))[:, None] * highest
        at, way = np.nonzero(self._share.imag[:, None] * peak_kvar[self._load])
        branches, load, share = self._branches[at], self._load[at], self._share.imag[at]
        places, row = np.unique(2 * branches["row"] + way, return_inverse=True)
        branches["row"], branches["follows"] = len(row_names) + row, True
        branches["kva"] = 1j * ways[way] * share * peak_kvar[load, way]
        for_one = share * np.abs(self._kvar_for_one[load])
        profiles = self._profiles(branches["row"], labels[load, way], for_one, share * peak_kvar[load, way])
        return profiles or [], arrays | {
            "day_loads": np.concatenate([arrays["day_loads"], branches]),
            "day_kvar_row": places // 2,
            "day_kvar_row_name": np.array([row_names[place // 2] + KVAR_ROWS[place % 2] for place in places], str),
            "day_load_own_kvar": ways * peak_kvar / self._multiplier,
        }

    def _one_way(self, label: str, sign: float) -> str:
        """The label of the part of a shape's kvar that has this sign."""
        part, shape = f"{'+' if sign > 0 else '-'}{label}", self._shapes[label]
        if part not in self._shapes:
            value = shape.value if shape.of_kvar is None else shape.of_kvar
            self._shapes[part] = _Shape(shape.clock_s, (value if sign > 0 else -value).clip(min=0), shape.is_actual)
        return part

    def _profiles(self, rows: Array, labels: Array, for_one: Array, sizes: Array) -> list[DayProfile] | None:
        """For each branch: its row, its shape, what it draws for a value of 1 in that, and its size."""
        bus_size = np.bincount(rows, sizes).round(9)
        mixes: dict[int, dict[str, float]] = {}  # for each bus, what follows each shape
        for row, label, drawn in zip(rows.tolist(), labels, for_one, strict=True):
            if drawn:
                mix = mixes.setdefault(row, {})
                mix[label] = mix.get(label, 0) + drawn
        alike: dict[tuple[tuple[str, float], ...], list[int]] = {}
        for row, mix in mixes.items():
            if bus_size[row]:
                shares = tuple(sorted((label, float(f"{drawn / bus_size[row]:.4g}")) for label, drawn in mix.items()))
                alike.setdefault(shares, []).append(row)
            elif any(round(drawn, 9) for drawn in mix.values()):
                return None
        alike.pop(((_HOMES, 1.0),), None)
        most = _most_rows_of_each([sum(len(self._shapes[label].clock_s) for label, _ in shares) for shares in alike])
        profiles = [_thinned(DayProfile("load", buses, *self._mixed(shares)), most) for shares, buses in alike.items()]
        low, high = keys.LEVEL_RANGES["load"]
        return profiles if all(low <= each.value.min() and each.value.max() <= high for each in profiles) else None

    def _mixed(self, shares: tuple[tuple[str, float], ...]) -> tuple[Array, Array]:
        parts = [(self._shapes[label], share) for label, share in shares]
        clock_s = np.unique(np.concatenate([shape.clock_s for shape, _ in parts]))
        return clock_s, np.sum([share * np.interp(clock_s, s.clock_s, s.value) for s, share in parts], axis=0)


def _most_rows_of_each(rows: list[int]) -> int:
    most = limits.MAX_PROFILE_ROWS
    while most > _LEAST_ROWS and np.minimum(rows, most).sum() > MOST_ROWS:
        most = max(most // 2, _LEAST_ROWS)
    return most


def _thinned(profile: DayProfile, most_rows: int) -> DayProfile:
    """The extremes of each stretch are kept, since they decide whether a bus leaves the band."""
    count = len(profile.value)
    if count <= most_rows:
        return profile
    width = -(-2 * count // most_rows)
    starts = np.arange(0, count, width)
    stretches = np.pad(profile.value, (0, -count % width), "edge").reshape(-1, width)
    kept = np.unique(np.r_[0, starts + stretches.argmin(axis=1), starts + stretches.argmax(axis=1), count - 1])
    return replace(profile, clock_s=profile.clock_s[kept], value=profile.value[kept], thinned_to_s=_DAY_S / len(starts))


def _as_written(feeder: Feeder, load: str) -> tuple[float, float]:
    """Its kvar, and its kvar for each kW."""
    feeder.activate(load)
    kw, kvar, factor = (feeder.number(key) for key in ("kw", "kvar", "pf"))
    return kvar, kvar / kw if kw else np.tan(np.arccos(np.clip(factor, -1, 1))) if factor else 0.0


def read_source_profiles(feeder: Feeder, circuit: Circuit, day_of_year: int | None) -> list[DayProfile]:
    """Each is a `source_pu`, which is the first source's voltage, and with which the others scale."""
    assert circuit.source_name is not None and circuit.source_pu is not None
    profiles, followed = [], []
    for source in feeder.elements("vsource"):
        label, own = shape_label(feeder, day_of_year is not None), circuit.source_name == source.name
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


def _read_shape(feeder: Feeder, label: str, day_of_year: int | None) -> _Shape | None:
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
    feeder.dss.Circuit.SetActiveClass("loadshape")
    feeder.dss.ActiveClass.Name(name)
    in_steps = not interval_s and feeder.text("interpolation") == "edge"
    if not in_steps:  # a jump takes a tick: between two points of one hour, or from the last point to one at hour 0
        times_s = times_s + TICK_S * (np.diff(times_s, prepend=0) == 0)
    from_s = ((day_of_year or _MIDSUMMER) - 1) * _DAY_S * (use == "yearly")
    clock_s = _bends_s(times_s, from_s, in_steps)
    of_kvar, is_actual = np.array(shapes.QMult()), bool(shapes.UseActual())
    has_own = len(of_kvar) == len(values) and (of_kvar.any() if is_actual else (of_kvar != values).any())
    passed = times_s.searchsorted((from_s + clock_s + TICK_S / 2) % times_s[-1], "right")

    def on_the_day(v: Array) -> Array:
        return np.r_[0, v][passed] if in_steps else np.interp(from_s + clock_s, times_s, v, period=times_s[-1])

    columns = np.array([values, of_kvar][: 1 + has_own])
    if (missing := np.any([is_no_reading(column) for column in columns], axis=0)).any():
        if missing.all() or (is_actual and missing[np.abs(np.nan_to_num(values)).argmax()]):
            # OpenDSS has already made the largest point the kW of the shape's loads.
            point = int(missing.argmax())
            raise InputError(
                f"{feeder.master}: point {point + 1:,} of the shape {name} is {values[point]:g}, which is no reading; "
                "replace each such value with an estimate"
            )
        columns = np.array([np.interp(times_s, times_s[~missing], v[~missing], period=times_s[-1]) for v in columns])
        if len(bridged_s := clock_s[on_the_day(missing) > 0.5]):
            feeder.warnings.append(
                f"The shape {name} has no reading at {len(bridged_s):,} of the day's points, from "
                f"{bridged_s[0] / 3600:.4g} to {bridged_s[-1] / 3600:.4g} h, so day/ draws a straight line across them"
            )
    value, *own = map(on_the_day, columns)
    return _Shape(clock_s, value, is_actual, *own)


def is_no_reading(values: Array) -> Array:
    """Loggers write nan for that, or a row of nines that lies far outside their readings."""
    is_mark = np.isin(np.trunc(np.abs(values)), _NO_READING_MARKS)
    readings = values[np.isfinite(values) & ~is_mark]
    too_high = values > max(10 * readings.max(initial=0), 1000)
    return ~np.isfinite(values) | is_mark & (too_high | (values < 2 * readings.min(initial=0)))


def _bends_s(times_s: Array, from_s: float, in_steps: bool) -> Array:
    """The ticks of the day on which the points of a repeating shape fall. A step takes the tick before it too."""
    period_s = times_s[-1]
    if period_s / len(times_s) < TICK_S:
        return np.arange(_DAY_S * TICKS_PER_S + 1) / TICKS_PER_S
    clock_s = (np.arange(-(from_s % period_s), _DAY_S, period_s)[:, None] + times_s).ravel()
    ticks = np.rint(np.r_[0, clock_s, _DAY_S] * TICKS_PER_S)
    return np.unique(np.r_[ticks, ticks - in_steps].clip(0, _DAY_S * TICKS_PER_S)) / TICKS_PER_S
