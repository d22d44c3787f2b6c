"""The curves that an inverter follows on its own settings: IEEE 1547's, or those of `[[curve]]` tables."""

import re
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from fairvolt.scenario import keys
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.units import KVAR_SHARE, TICK_S

Points = tuple[tuple[float, float], ...]  # (pu, share), joined by straight lines and level beyond the ends

MAX_POINTS, MAX_CURVES = 20, 1000


@dataclass(frozen=True)
class OwnCurve:
    name: str
    volt_var: Points = ()  # shares of kva, positive to inject
    volt_watt: Points = ()  # the share of its kw that a roof may give
    var_response_s: float = 5.0  # in which the output makes 90% of a change
    watt_response_s: float = 10.0


NO_CURVE = OwnCurve("none")
IEEE_1547 = OwnCurve(  # the defaults of category B in the edition of 2018
    "ieee1547", ((0.92, KVAR_SHARE), (0.98, 0.0), (1.02, 0.0), (1.08, -KVAR_SHARE)), ((1.06, 1.0), (1.10, 0.0))
)
BUILT_IN = (NO_CURVE, IEEE_1547)


def curve_name(value: Any) -> str:
    """`IEEE 1547` is `ieee1547`, and `no` is `none`."""
    name = re.sub(r"\s+", "", keys.text(value)).lower()
    if re.fullmatch(r"ieee\W?_?1547", name):
        return IEEE_1547.name
    return NO_CURVE.name if name in ("", "no") else name


def _points(least: float, most: float) -> keys.Check:
    def check(value: Any) -> Points:
        if not isinstance(value, list | tuple) or len(value) > MAX_POINTS:
            raise ValueError(f"must be a list of at most {MAX_POINTS} pairs, such as [[1.02, 0], [1.08, {least:g}]]")
        pairs = map(keys.list_of(lambda each: each, 2), value)
        points = tuple((keys.number(0, 2, share=True)(pu), keys.number(least, most)(share)) for pu, share in pairs)
        if any(lower[0] >= higher[0] for lower, higher in pairwise(points)):
            raise ValueError("the voltages must rise from pair to pair")
        return points

    return check


_KEYS = {
    "name": curve_name,
    "volt_var": _points(-KVAR_SHARE, KVAR_SHARE),
    "volt_watt": _points(0, 1),
    **dict.fromkeys(("var_response_s", "watt_response_s"), keys.number(TICK_S, 600)),
}


def read_curves(tables: Any, where: str, problems: Problems) -> tuple[OwnCurve, ...]:
    """Those built in, and then those of the tables."""
    if not isinstance(tables, list) or len(tables) > MAX_CURVES:
        problems.add(f"{where}: each curve starts with [[curve]], in double brackets; the limit is {MAX_CURVES:,}")
        return BUILT_IN
    curves = {curve.name: curve for curve in BUILT_IN}
    for place, table in enumerate(tables, 1):
        given = keys.check_keys(table, _KEYS, here := f"{where}, curve {place}", problems)
        if "name" not in given:
            problems.add(f"{here}: needs a name, by which `own_curve` selects it")
        elif given["name"] in curves:
            problems.add(f"{here}: the name {quoted(given['name'])} is taken")
        else:
            curves[given["name"]] = OwnCurve(**given)
    return tuple(curves.values())
