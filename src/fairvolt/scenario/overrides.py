"""Other settings for an imported feeder's regulators, capacitors and sources than those in its files.

They are applied to the arrays of circuit.npz when a scenario is made, so whoever builds the circuit sees them.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from fnmatch import fnmatchcase
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario import keys, limits
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import Problems, hint, quoted
from fairvolt.units import Array

Override = Mapping[str, Any]  # `element`, and its new settings
Arrays = dict[str, Array]

_SHIPPED = "shipped_"  # prefix of the arrays that hold what an override replaced
_CHANGED = ("regulators", "capacitors", "switch_range", "switch_start", "switch_y", "source_current", "source_pu")
_CONTROL_BASE_V = 120.0
_PLAUSIBLE_PU = (0.8, 1.2)
_VOLTS, _DELAY_S, _HOLD = keys.number(0, 1e6), keys.number(0, 86_400), keys.whole(-1000, 1000)
_SWITCHED_BY = ("v", "a", "kvar")  # in the order of circuit.BY_VOLTAGE, BY_CURRENT and BY_KVAR
_DROP_KEYS = ("r_v_per_a", "x_v_per_a")
_KEYS: dict[str, dict[str, keys.Check]] = {
    "regulator": {
        **dict.fromkeys(("target_v", "reverse_target_v"), _VOLTS),
        **dict.fromkeys(("band_v", "reverse_band_v"), keys.number(0.01, 100)),
        **dict.fromkeys(("delay_s", "tap_delay_s"), _DELAY_S),
        **dict.fromkeys(("line_drop", "reversible"), keys.flag),
        **dict.fromkeys(_DROP_KEYS, keys.number(-10, 10)),
        "hold_at": _HOLD,
    },
    "capacitor": {
        **dict.fromkeys(("on_v", "off_v", "on_a", "off_a", "low_v", "high_v"), _VOLTS),
        **dict.fromkeys(("on_kvar", "off_kvar"), keys.number(-1e9, 1e9)),
        "delay_s": _DELAY_S,
        "hold_at": _HOLD,
    },
    "source": {"pu": keys.number(0.5, 1.5, share=True)},
}
_ANY_KEY = {"element": keys.text, **_KEYS["regulator"], **_KEYS["capacitor"], **_KEYS["source"]}


def with_overrides(scenario: Scenario, tables: Sequence[Override]) -> Scenario:
    """The scenario with these overrides in place of its own."""
    problems = Problems()
    circuit, overrides = apply_overrides(scenario.circuit, list(tables), scenario.name, problems)
    problems.raise_any()
    return replace(scenario, circuit=circuit, overrides=overrides)


def apply_overrides(
    circuit: Mapping[str, Array] | None, tables: Any, where: str, problems: Problems
) -> tuple[Arrays | None, tuple[Override, ...]]:
    """The feeder as shipped with the tables applied in order, and the checked tables."""
    if not isinstance(tables, list):
        raise InputError(f"{where}: each override starts with [[override]], in double brackets")
    if len(tables) > limits.MAX_OVERRIDES:
        raise InputError(f"{where}: more than the limit of {limits.MAX_OVERRIDES:,} overrides")
    if circuit is None:
        if tables:
            problems.add(f"{where}: [[override]] needs a feeder imported from OpenDSS; a source's voltage is source_pu")
        return None, ()
    arrays = as_shipped(circuit)
    for name in arrays.keys() & _CHANGED if tables else ():
        arrays[_SHIPPED + name], arrays[name] = arrays[name], arrays[name].copy()
    checked = []
    for place, table in enumerate(tables, 1):
        before, here = problems.count, f"{where}, override {place}"
        checked.append(keys.check_keys(table, _ANY_KEY, here, problems))
        try:
            if problems.count == before:
                _apply(arrays, checked[-1])
        except ValueError as error:
            problems.add(f"{here}: {error}")
    return arrays, tuple(checked)


def as_shipped(circuit: Mapping[str, Array]) -> Arrays:
    return {name: circuit.get(_SHIPPED + name, circuit[name]) for name in circuit if not name.startswith(_SHIPPED)}


def _apply(arrays: Arrays, override: Override) -> None:
    settings = {key: value for key, value in override.items() if key != "element"}
    if "element" not in override or not settings:
        raise ValueError('needs an element and a setting, such as element = "reg1" and target_v = 121')
    pattern, elements = override["element"].strip().lower(), _elements(arrays)
    named = [(kind, row, names[0]) for kind, row, names in elements if any(fnmatchcase(n, pattern) for n in names)]
    if not named:
        known = [name for *_, names in elements for name in names]
        advice = hint(pattern, known) or f"; there are {', '.join(known[::2][:12]) or 'none'}"
        raise ValueError(f"{quoted(pattern)} is no regulator, switched capacitor or source of this feeder{advice}")
    fitting = [(kind, row, name) for kind, row, name in named if settings.keys() <= _KEYS[kind].keys()]
    if not fitting:
        raise ValueError(f"the keys for a {named[0][0]} are {', '.join(_KEYS[named[0][0]])}")
    for kind, row, name in fitting:
        try:
            {"regulator": _set_regulator, "capacitor": _set_capacitor, "source": _set_source}[kind](
                arrays, row, settings
            )
        except ValueError as error:
            raise ValueError(f"{name}: {error}") from None


def _elements(arrays: Arrays) -> list[tuple[str, int, list[str]]]:
    """Each one's kind, row and names: its own and its control's, with and without OpenDSS's class."""
    found = []
    for kind in ("regulator", "capacitor"):
        for row, stepper in enumerate(arrays[f"{kind}s"]["switch"]):
            found.append(
                (kind, row, [arrays[key][stepper] for key in ("switch_name", "control_name") if key in arrays])
            )
    sources = arrays.get("source_name", np.empty(0)).tolist()
    found += [("source", sources.index(name), [name]) for name in dict.fromkeys(sources)]
    return [
        (kind, row, [str(n) for full in names for n in (full, full.partition(".")[2])]) for kind, row, names in found
    ]


def _set_regulator(arrays: Arrays, row: int, settings: Override) -> None:
    control = arrays["regulators"][row]
    if "line_drop" in settings and settings.keys() & _DROP_KEYS:
        raise ValueError("give either line_drop, or r_v_per_a and x_v_per_a")
    for key, value in settings.items():
        if key.endswith("target_v"):
            _check_volts(arrays, control, key, value)
        if key.endswith("_v"):
            control[key.removeprefix("reverse_")][int(key.startswith("reverse_"))] = value
        elif key == "line_drop":
            for name in ("drop", "drop_abs"):
                control[name] = arrays[_SHIPPED + "regulators"][row][name] * value
        elif key in _DROP_KEYS:
            _set_drop(arrays, control, key, value)
        elif key == "reversible":
            control["reverse_kw"] = arrays[_SHIPPED + "regulators"][row]["reverse_kw"] if value else np.inf
            if value and np.isinf(control["reverse_kw"]):
                raise ValueError("the feeder's files give it no settings for reverse flow")
        elif key == "hold_at":
            _hold(arrays, control["switch"], value)
        else:
            control[key] = value


def _set_drop(arrays: Arrays, control: Any, key: str, v_per_a: float) -> None:
    """For both ways of flow, in place of a compensation by the current's size alone."""
    if not senses_its_terminal(control):
        raise ValueError("it senses a remote bus, so it has no line drop compensation")
    part = control["drop"].real if key == _DROP_KEYS[0] else control["drop"].imag
    part[:], control["drop_abs"] = v_per_a * amps_per_kva(arrays["node_base_v"], control), 0


def senses_its_terminal(controls: Array) -> Array:
    return (controls["limit_nodes"] == controls["volt_nodes"][..., 0, :]).all(axis=-1)


def amps_per_kva(node_base_v: Array, controls: Array) -> Array:
    """A regulator's `drop` counts its current in kVA at 1 pu."""
    return 1000 / node_base_v[controls["limit_nodes"][..., 0]]


def _set_capacitor(arrays: Arrays, row: int, settings: Override) -> None:
    control = arrays["capacitors"][row]
    if {"on_v", "off_v"} <= settings.keys() and _SWITCHED_BY[control["by"]] != "v":
        rescale = _CONTROL_BASE_V / _nominal_v(arrays, control)  # its PT ratio may never have been set
        for name in ("volt_scale", "low_v", "high_v"):
            control[name] *= rescale
        control["by"] = _SWITCHED_BY.index("v")
    unit = _SWITCHED_BY[control["by"]]
    for key, value in settings.items():
        if key == "hold_at":
            _hold(arrays, control["switch"], value)
        elif key == "delay_s":
            control["on_delay_s"] = control["off_delay_s"] = value
        elif key in ("low_v", "high_v", f"on_{unit}", f"off_{unit}"):
            if key.endswith("_v"):
                _check_volts(arrays, control, key, value)
            control[key if key in ("low_v", "high_v") else key.partition("_")[0]] = value
        else:
            raise ValueError(f"it takes on_{unit} and off_{unit}, or else both on_v and off_v")
    if settings.keys() & {f"on_{unit}", f"off_{unit}"} and (control["on"] < control["off"]) != (unit == "v"):
        raise ValueError(f"on_{unit} must be {'below' if unit == 'v' else 'above'} off_{unit}, or it never rests")
    if settings.keys() & {"low_v", "high_v"} and control["low_v"] >= control["high_v"]:
        raise ValueError("low_v must be below high_v, or it never rests")


def _set_source(arrays: Arrays, row: int, settings: Override) -> None:
    if row == 0:
        raise ValueError("this is the first source, whose voltage is source_pu at the top of the file")
    own = arrays["source_name"] == arrays["source_name"][row]
    arrays["source_current"][own] *= settings["pu"] / arrays["source_pu"][row]
    arrays["source_pu"][own] = settings["pu"]


def _hold(arrays: Arrays, stepper: int, position: int) -> None:
    """Leaves it a range of one position."""
    lowest, highest = arrays["switch_range"].T
    if not lowest[stepper] <= position <= highest[stepper]:
        raise ValueError(f"hold_at must be from {lowest[stepper]} to {highest[stepper]}")
    owner = np.repeat(np.arange(len(lowest)), highest - lowest + 1)
    kept = owner != stepper
    kept[np.flatnonzero(~kept)[position - lowest[stepper]]] = True
    arrays["switch_y"] = arrays["switch_y"][kept]
    arrays["switch_range"][stepper] = arrays["switch_start"][stepper] = position


def _nominal_v(arrays: Arrays, control: Any) -> float:
    """What the control reads at 1 pu, from a phase to its neutral or to another phase."""
    a, b = np.append(arrays["node_pu"], 0)[control["volt_nodes"][0]]
    return float(control["volt_scale"] * (3**0.5 if abs(a - b) > 1.4 * max(abs(a), abs(b)) else 1))


def _check_volts(arrays: Arrays, control: Any, key: str, volts: float) -> None:
    nominal_v = _nominal_v(arrays, control)
    if not _PLAUSIBLE_PU[0] <= volts / nominal_v <= _PLAUSIBLE_PU[1]:
        raise ValueError(
            f"{key} is in the control's volts, of which {nominal_v:.4g} are 1 pu; {volts:g} is far from that"
        )
