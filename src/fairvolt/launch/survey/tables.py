"""The scenario with the records that a survey has corrected."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.commissioning.mistakes import as_recorded
from fairvolt.launch.study_files import write_csv
from fairvolt.launch.survey.findings import ELSEWHERE, Finding
from fairvolt.scenario.graphs import each_once
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.load import as_if_loaded
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tables import rows_by_name
from fairvolt.scenario.write import new_folder, write_scenario

LIST_NAME = "survey.csv"


def corrected(scenario: Scenario, findings: list[Finding]) -> Scenario:
    """A study's tables have the truth in `bus`, so there only `recorded_bus` changes.

    Links that were drawn are drawn again. Those that were listed stay, and a device that moves gets more.
    """
    devices, moved = scenario.devices, [each for each in findings if each.verdict == ELSEWHERE]
    device_rows, bus_rows = rows_by_name(devices.name), rows_by_name(scenario.buses.name)
    rows, column = [device_rows[each.device] for each in moved], "recorded_bus"
    column = column if (devices.recorded_bus >= 0).any() else "bus"
    zone, bus = devices.zone.copy(), getattr(devices, column).copy()
    zone[rows], bus[rows] = [scenario.zones.index(each.zone) for each in moved], [bus_rows[each.bus] for each in moved]
    scenario = as_if_loaded(replace(scenario, devices=replace(devices, zone=zone, **{column: bus})))
    drawn = installed_links(scenario.buses, as_recorded(scenario).devices, scenario.radio, scenario.events)
    return replace(scenario, links=each_once(np.r_[scenario.links, drawn[np.isin(drawn, rows).any(axis=1)]]))


def write_corrected(scenario: Scenario, findings: list[Finding], out: Path) -> None:
    with new_folder(out) as draft:
        write_scenario(corrected(scenario, findings), draft)
        write_csv(draft / LIST_NAME, [each._asdict() for each in findings])
