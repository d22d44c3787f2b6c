"""What a passing cloud asks of the taps at light load, and whether the fleet could take it instead."""

from dataclasses import replace

import numpy as np

from fairvolt.commissioning.advice.aims import LEAST_SPARE_PU
from fairvolt.commissioning.advice.levers import both_ways
from fairvolt.commissioning.preflight.held import EASE_PU, RATIOS, AtRest
from fairvolt.commissioning.preflight.weather import Moment, ends_of_a_day
from fairvolt.scenario.overrides import Override
from fairvolt.units import Array

_SUN_IN_SHADE = 0.3
_PASSING_S = 120.0  # most clouds are gone by then
_FEW_STEPS = 1  # for each regulator
_WIDER_V, _WIDEST_BAND_PU = 1.0, 0.026  # about 3 V in 120, or four steps
_SHIFTS_V = 0.0, 0.5, -0.5  # of the set-point, so that a band can grow to one side alone


def steps_for_a_cloud(rest: AtRest) -> int:
    """Of all regulators and capacitors, if it stays long enough for them to come to rest."""
    return int(_steps_of_each(rest).sum())


def wider_bands(rest: AtRest) -> list[Override]:
    """For each regulator that a cloud moves, if the fleet can hold its customers wherever it may then rest."""
    circuit, steps, found = rest.network.circuit, _steps_of_each(rest), list[Override]()
    low_pu, high_pu = rest.scenario.band_pu
    rooms_pu = np.array([rest.best_pu - low_pu, high_pu - rest.best_pu]) - rest.margin_pu - EASE_PU
    for row, control in enumerate(circuit.regulators):
        target_v, band_v = control["target_v"], control["band_v"] + _WIDER_V
        below_v, above_v = rooms_pu[..., rest.holder == row].min(axis=(1, 2), initial=1).clip(0) * target_v[0]
        shifts_v = [v for v in _SHIFTS_V if _WIDER_V / 2 - below_v <= v <= above_v - _WIDER_V / 2]
        if shifts_v and steps[control["switch"]] > _FEW_STEPS and band_v[0] <= _WIDEST_BAND_PU * target_v[0]:
            settings = both_ways(control, "band_v", band_v)
            settings |= both_ways(control, "target_v", target_v + shifts_v[0]) if shifts_v[0] else {}
            found.append({"element": str(circuit.switch_name[control["switch"]]), **settings})
    return found


def patient_regulators(rest: AtRest) -> list[Override]:
    """Longer delays, in the same order, if clouds move the taps and the fleet can hold the band while those wait."""
    circuit = rest.network.circuit
    controls = circuit.regulators
    more_s = _PASSING_S - controls["delay_s"].min(initial=_PASSING_S)
    if more_s <= 0 or steps_for_a_cloud(rest) <= _FEW_STEPS * len(controls) or not _fleet_takes_a_cloud(rest):
        return []
    names, delays_s = circuit.switch_name[controls["switch"]].tolist(), (controls["delay_s"] + more_s).round(1).tolist()
    return [{"element": name, "delay_s": delay_s} for name, delay_s in zip(names, delays_s, strict=True)]


def _fleet_takes_a_cloud(rest: AtRest) -> bool:
    """As it comes and as it goes, with the taps where the last weather left them."""
    network, weathers = rest.network, _sunny_and_shaded(rest)
    opening, spares_pu = network.steppers, []
    for last, present in (weathers, weathers[::-1]):
        network.steppers = network.at_rest(*last.case(0.0), opening).steppers
        v_pu = present.voltages(RATIOS[:, None])[:, rest.buses]
        spares_pu.append(-rest.excess_pu(rest.at_best_ratios(v_pu)).max(initial=-1))
    network.steppers = opening
    return bool(min(spares_pu) >= LEAST_SPARE_PU)


def _steps_of_each(rest: AtRest) -> Array:
    sunny, shaded = _sunny_and_shaded(rest)
    before = rest.network.at_rest(*sunny.case(0.0)).steppers
    return abs(rest.network.at_rest(*shaded.case(0.0), before).steppers - before)


def _sunny_and_shaded(rest: AtRest) -> tuple[Moment, Moment]:
    noon = ends_of_a_day(rest.moments[0].plant)[0]
    return noon, replace(noon, sky=(_SUN_IN_SHADE * np.asarray(noon.sky[0]), *noon.sky[1:]))
