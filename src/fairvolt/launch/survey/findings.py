"""What a survey has shown of each device of a region."""

from collections import Counter
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from fairvolt.commissioning.mistakes import as_recorded
from fairvolt.launch.survey.codes import coded_zones, listeners
from fairvolt.launch.survey.judging import UNDECIDED, true_zones
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

AS_RECORDED, ELSEWHERE, CANNOT_TELL, NO_ANSWER = VERDICTS = "as recorded", "elsewhere", "cannot tell", "no answer"

_LEAST_DECIDED = 0.5  # of those that answered. With fewer, those few are too often wrong


class Finding(NamedTuple):
    device: str
    verdict: str
    recorded_zone: str
    recorded_bus: str
    zone: str = ""  # that it follows, if that is elsewhere
    bus: str = ""  # the nearest customer there. The survey finds the wires, and not the service


def findings_in(region: Scenario, states: Mapping[str, Mapping[str, Any]], numbers: Mapping[str, int]) -> list[Finding]:
    """`states` has the status of each device that answered, and `numbers` each zone's number in the fleet."""
    region, zones = as_recorded(region), coded_zones(region)
    devices, bus_names = region.devices, region.buses.name
    gains_pu, error_pu = _answers(region, states, numbers, len(zones))
    found, has_answer = true_zones(region, zones, gains_pu, error_pu), np.isfinite(error_pu)
    if np.count_nonzero(found != UNDECIDED) < _LEAST_DECIDED * has_answer.sum():
        found[:] = UNDECIDED
    findings = []
    for row in np.flatnonzero(listeners(region)).tolist():
        verdict = NO_ANSWER if not has_answer[row] else CANNOT_TELL if found[row] == UNDECIDED else AS_RECORDED
        finding = Finding(devices.name[row], verdict, region.zones[devices.zone[row]], bus_names[devices.bus[row]])
        if found[row] not in (UNDECIDED, devices.zone[row]):
            bus = _nearest_customer(region, row, found[row])
            finding = finding._replace(verdict=ELSEWHERE, zone=region.zones[found[row]], bus=bus_names[bus])
        findings.append(finding)
    return findings


def is_told(findings: list[Finding]) -> bool:
    return any(finding.verdict in (AS_RECORDED, ELSEWHERE) for finding in findings)


def _answers(
    region: Scenario, states: Mapping[str, Mapping[str, Any]], numbers: Mapping[str, int], codes: int
) -> tuple[Array, Array]:
    """Of the survey that most have heard. Beside a switch that has moved, the wires are not those of the tables."""
    devices, heard = region.devices, {}
    for row, (name, zone) in enumerate(zip(devices.name, devices.zone, strict=True)):
        own = (state := states.get(name, {})).get("survey", {})
        is_sound = len(own.get("gains_ppm", ())) == codes and not state.get("moved_switches")
        if is_sound and own["zone"] == numbers.get(region.zones[zone]):
            heard[row] = own
    gains_pu, error_pu = np.zeros((len(devices), codes)), np.full(len(devices), np.nan)
    for usual_id, _ in Counter(own["id"] for own in heard.values()).most_common(1):
        for row, own in heard.items():
            if own["id"] == usual_id:
                gains_pu[row], error_pu[row] = np.divide(own["gains_ppm"], 1e6), max(own["error_ppm"], 1) / 1e6
    return gains_pu, error_pu


def _nearest_customer(region: Scenario, row: int, zone: int) -> int:
    """On the phase or feeder of that zone's nearest device, and at the device's own voltage if there is one."""
    buses, devices = region.buses, region.devices
    places_m, own = np.c_[buses.x_m, buses.y_m], devices.bus[row]
    away_m, theirs = np.linalg.norm(places_m - places_m[own], axis=1), devices.bus[devices.zone == zone]
    is_home = (buses.load_kw > 0) & buses.watched & (buses.feeder == buses.feeder[theirs[away_m[theirs].argmin()]])
    homes = np.union1d(np.flatnonzero(is_home), theirs)
    return int(homes[np.lexsort((away_m[homes], ~np.isclose(buses.kv[homes], buses.kv[own], rtol=0.1)))[0]])
