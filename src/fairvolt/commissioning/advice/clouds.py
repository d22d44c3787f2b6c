"""What a passing cloud asks of the taps at light load, and whether the fleet could take it instead."""

from dataclasses import replace

import numpy as np

from fairvolt.commissioning.advice.aims import LEAST_SPARE_PU
from fairvolt.commissioning.preflight.held import RATIOS, AtRest
from fairvolt.commissioning.preflight.weather import Moment, ends_of_a_day
from fairvolt.scenario.overrides import Override

_SUN_IN_SHADE = 0.3
_PASSING_S = 120.0  # most clouds are gone by then
_FEW_STEPS = 1  # for each regulator


def steps_for_a_cloud(rest: AtRest) -> int:
    """Of all regulators and capacitors, if it stays long enough for them to come to rest."""
    sunny, shaded = _sunny_and_shaded(rest)
    before = rest.network.at_rest(*sunny.case(0.0)).steppers
    return int(abs(rest.network.at_rest(*shaded.case(0.0), before).steppers - before).sum())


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


def _sunny_and_shaded(rest: AtRest) -> tuple[Moment, Moment]:
    noon = ends_of_a_day(rest.moments[0].plant)[0]
    return noon, replace(noon, sky=(_SUN_IN_SHADE * np.asarray(noon.sky[0]), *noon.sky[1:]))
