"""A feeder's InvControls, as the own curves of the inverters that they control."""

import re
from dataclasses import replace
from itertools import pairwise

import numpy as np

from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.fleet import Unit
from fairvolt.opendss.rows import Rows, branches
from fairvolt.scenario.own_curves import BUILT_IN, MAX_CURVES, MAX_POINTS, OwnCurve, Points
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S, Array

_LAGS_TO_90_PERCENT = float(np.log(10))
_RATED_RANGE_PU = (0.8, 1.25)
_ENDS_PU = (0.5, 1.5)
_HALF_A_STEP_PU = 5e-5  # our curves need rising voltages, so a step becomes a steep slope

Control = dict[str, str]  # its properties


def read_own_curves(feeder: Feeder, rows: Rows, units: list[Unit]) -> tuple[list[Unit], tuple[OwnCurve, ...]]:
    """The units with their `own_curve`, and the curves which that indexes. Inverters that act alike share one."""
    controls = {element.name: feeder.properties() for element in feeder.elements("invcontrol")}
    kept = {name: control for name, control in controls.items() if _curve_names(control) and _is_plain(control)}
    feeder.note("These do not act: only volt-var and volt-watt by rated voltage do", sorted({*controls} - {*kept}))
    feeder.note("Their curves are the `own_curve` of their inverters", [*kept])
    feeder.note(
        "Their vars are a share of what full sun leaves of the kVA, at any sun",
        [name for name, control in kept.items() if "vvc_curve1" in _curve_names(control) and _by_spare_vars(control)],
    )
    members = {name: set(re.findall(r"[^\s\[\](),]+", control["derlist"])) for name, control in kept.items()}
    numbers: dict[OwnCurve, int] = {}
    fitted, too_fine = [], []
    for unit in units:
        curve = OwnCurve("")
        for name, control in kept.items():
            if unit.name in members[name] or not members[name]:
                curve = _with_control(curve, control, feeder, unit, _rated_pu(feeder, rows, unit))
        has_room = curve in numbers or len(numbers) < MAX_CURVES
        if max(len(curve.volt_var), len(curve.volt_watt)) > MAX_POINTS or not has_room:
            too_fine.append(unit.name)
        elif curve.volt_var or curve.volt_watt:
            unit = replace(unit, own_curve=numbers.setdefault(curve, len(BUILT_IN) + len(numbers)))
        fitted.append(unit)
    feeder.note(f"Their curves are left out: the limits are {MAX_CURVES:,} curves of {MAX_POINTS} points", too_fine)
    named = (replace(curve, name=f"invcontrol{place}") for place, curve in enumerate(numbers, 1))
    return fitted, (*BUILT_IN, *named)


def _curve_names(control: Control) -> list[str]:
    """The properties that name the curves which it follows."""
    modes = {"voltvar": ["vvc_curve1"], "voltwatt": ["voltwatt_curve"], "vv_vw": ["vvc_curve1", "voltwatt_curve"]}
    return [name for name in modes.get(control["combimode"] or control["mode"], []) if control[name]]


def _is_plain(control: Control) -> bool:
    return control["voltage_curvex_ref"] == "rated" and not control["monbus"].strip("[] ")


def _by_spare_vars(control: Control) -> bool:
    return control["refreactivepower"] != "varmax"


def _rated_pu(feeder: Feeder, rows: Rows, unit: Unit) -> float:
    """OpenDSS counts a curve's voltages from the inverter's own rating."""
    _, rated_v = branches(feeder, feeder.element(unit.name))
    rated_pu = rated_v / rows.all[rows.all[unit.bus].members[0]].base_v
    return round(rated_pu, 4) if _RATED_RANGE_PU[0] < rated_pu < _RATED_RANGE_PU[1] else 1.0


def _with_control(curve: OwnCurve, control: Control, feeder: Feeder, unit: Unit, rated_pu: float) -> OwnCurve:
    """With no filter, OpenDSS settles within one solution. That stands for the usual times."""
    feeder.activate(unit.name)
    lag_s = float(control["lpftau"]) * (control["rateofchangemode"] == "lpf")
    response_s = round(float(np.clip(lag_s * _LAGS_TO_90_PERCENT, TICK_S, 600)), 2) if lag_s else None
    if "vvc_curve1" in _curve_names(control):
        most_kvar = abs(np.array([feeder.number("kvarmaxabs"), feeder.number("kvarmax")]))
        spare_kvar = max(unit.kva**2 - min(unit.kw, unit.kw_max) ** 2 * (unit.kind == SOLAR), 0) ** 0.5
        base_kvar = np.full(2, spare_kvar) if _by_spare_vars(control) and spare_kvar else most_kvar
        pu, share = _points(feeder, control["vvc_curve1"], rated_pu)
        points = _within(pu, share * base_kvar[(share > 0).astype(int)] / unit.kva, -KVAR_SHARE, KVAR_SHARE)
        curve = replace(curve, volt_var=points, var_response_s=response_s or curve.var_response_s)
    if "voltwatt_curve" in _curve_names(control) and unit.kind == SOLAR and unit.kw:
        feeder.activate(unit.name)
        panel_kw = feeder.number("pmpp")
        bases = {"pmpppu": panel_kw, "pctpmpppu": panel_kw * feeder.number("%pmpp") / 100, "kvaratingpu": unit.kva}
        pu, share = _points(feeder, control["voltwatt_curve"], rated_pu)
        points = _within(pu, share * bases.get(control["voltwattyaxis"], unit.kw) / unit.kw, 0, 1)
        curve = replace(curve, volt_watt=points, watt_response_s=response_s or curve.watt_response_s)
    return curve


def _points(feeder: Feeder, name: str, rated_pu: float) -> tuple[Array, Array]:
    """OpenDSS carries a curve's first and last slopes on beyond its ends."""
    curves = feeder.dss.XYCurves
    curves.Name(name)
    given, count = np.unique(curves.XArray(), return_counts=True)
    corners = np.r_[given[count == 1], given[count > 1] - _HALF_A_STEP_PU, given[count > 1] + _HALF_A_STEP_PU]
    pu, shares = np.unique([*corners.clip(*_ENDS_PU), *_ENDS_PU]), []
    for each in pu:
        curves.X(each)
        shares.append(curves.Y())
    return _with_crossings(pu * rated_pu, np.array(shares), [0.0])


def _with_crossings(pu: Array, share: Array, levels: list[float]) -> tuple[Array, Array]:
    """The same line, with a point wherever it passes one of the levels."""
    crossed = [
        from_pu + (to_pu - from_pu) * (level - first) / (last - first)
        for (from_pu, first), (to_pu, last) in pairwise(zip(pu, share, strict=True))
        for level in levels
        if min(first, last) < level < max(first, last)
    ]
    more_pu = np.unique(np.round([*pu, *crossed], 6))
    return more_pu, np.interp(more_pu, pu, share)


def _within(pu: Array, share: Array, least: float, most: float) -> Points:
    """Cut off at those limits, and without the points of a level stretch that say nothing."""
    pu, share = _with_crossings(pu, share, [least, most])
    share = share.clip(least, most).round(4) + 0.0
    around = np.pad(share, 1, "edge")
    is_corner = (share != around[:-2]) | (share != around[2:])
    is_corner[0] |= not is_corner.any()
    return tuple(zip(pu[is_corner].tolist(), share[is_corner].tolist(), strict=True))
