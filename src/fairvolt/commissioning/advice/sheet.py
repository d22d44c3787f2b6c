"""The advice as a crew keys it in, what it costs, and its lines for scenario.toml."""

import json
from collections.abc import Iterator, Sequence

import numpy as np

from fairvolt.commissioning.advice.clouds import steps_for_a_cloud
from fairvolt.commissioning.advice.search import Advice
from fairvolt.commissioning.preflight.held import AtRest
from fairvolt.commissioning.preflight.weather import ends_of_a_day
from fairvolt.grid.unbalanced.circuit import BY_CURRENT, BY_KVAR, BY_VOLTAGE, SAME_SIDE
from fairvolt.scenario.overrides import amps_per_kva

_UNITS = {BY_VOLTAGE: "V", BY_CURRENT: "A", BY_KVAR: "kvar"}
_PER_A = 100  # a control's R and X are these volts, times its CT's primary rating over 100 A


def crew_lines(advice: Advice) -> Iterator[str]:
    """Only the settings that change."""
    now, advised = _settings(advice.before), _settings(advice.after)
    rows = [(*key, now.get(key, "none"), value) for key, value in advised.items() if now.get(key) != value]
    yield from _aligned([("element", "setting", "now", "advised"), *rows])
    if any(row[1].startswith("line drop") for row in rows):
        yield f"  Multiply line drop compensation by the CT's primary rating over {_PER_A} A, for the control's volts."


def cost_lines(advice: Advice) -> Iterator[str]:
    now, advised = _costs(advice.before), _costs(advice.after)
    return _aligned(
        [("at rest, with no controller running", "now", "advised"), *((k, now[k], advised[k]) for k in now)]
    )


def toml_lines(advice: Advice) -> Iterator[str]:
    if (source_pu := advice.after.scenario.source_pu) != advice.before.scenario.source_pu:
        yield f"# At the top of the file, in place of source_pu = {advice.before.scenario.source_pu:g}:"
        yield f"source_pu = {source_pu:g}"
    if advice.overrides:
        yield "# At the end of the file:"
    for override in advice.overrides:
        yield "[[override]]"
        yield from (f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in override.items())


def _settings(rest: AtRest) -> dict[tuple[str, str], str]:
    """By element and setting. Members' standby settings are no advice, so this reads the scenario's own circuit."""
    circuit = rest.scenario.circuit
    assert circuit is not None
    found = {("the source", "voltage"): f"{rest.scenario.source_pu:g} pu"}
    for control in circuit["regulators"]:
        v_per_pu_a = _PER_A / amps_per_kva(circuit["node_base_v"], control)
        drop_v, reverses = control["drop"][0] * v_per_pu_a, np.isfinite(control["reverse_kw"])
        settings = {
            "set-point": f"{control['target_v'][0]:g} V",
            "bandwidth": f"{control['band_v'][0]:g} V",
            "line drop R": f"{drop_v.real:.3g} V",
            "line drop X": f"{drop_v.imag:.3g} V",
            "line drop Z": f"{control['drop_abs'][0] * v_per_pu_a:.3g} V",
            "delay": f"{control['delay_s']:g} s",
            "in reverse flow": "reverses" if reverses and control["in_reverse"] != SAME_SIDE else "holds the same side",
        }
        if reverses:
            settings["reverse set-point"] = f"{control['target_v'][1]:g} V"
            settings["reverse bandwidth"] = f"{control['band_v'][1]:g} V"
        found |= {(str(circuit["switch_name"][control["switch"]]), key): value for key, value in settings.items()}
    for control in circuit["capacitors"]:
        name, unit = str(circuit["switch_name"][control["switch"]]), _UNITS[control["by"]]
        lowest, highest = circuit["switch_range"][control["switch"]]
        switched = f"{control['on']:g}, {control['off']:g} {unit}"
        found[name, "closes, opens"] = switched if lowest < highest else "held closed" if lowest else "held open"
    return found


def _costs(rest: AtRest) -> dict[str, str]:
    network, watched, found = rest.network, rest.scenario.buses.watched, {}
    noon, evening = ends_of_a_day(rest.moments[0].plant)
    at_noon = network.at_rest(*noon.case(0.0))
    at_evening = network.at_rest(*evening.case(0.0), at_noon.steppers)
    for moment, (v_pu, *_) in ((noon, at_noon), (evening, at_evening)):
        found[f"customers {moment.when}, pu"] = f"{v_pu[watched].min():.3f} to {v_pu[watched].max():.3f}"
    if len(network.steppers):
        found["tap and capacitor steps from one to the other"] = f"{abs(at_evening.steppers - at_noon.steppers).sum()}"
        found["steps for a cloud that outlasts their delays"] = f"{steps_for_a_cloud(rest)}"
    return found


def _aligned(rows: Sequence[Sequence[str]]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        yield "  " + "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip()
