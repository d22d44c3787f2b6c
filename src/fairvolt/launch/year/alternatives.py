"""What a year is worked out for: each way to run the feeder."""

import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.boxes import with_boxes_on
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.overrides import with_overrides
from fairvolt.scenario.problems import hint, quoted
from fairvolt.simulation.options import ADVISED, MEMBER, OWN, varied

NO_CONTROL, IEEE_1547, FAIRVOLT = "none", "ieee1547", "fairvolt"
TITLES = {
    NO_CONTROL: "No control",
    IEEE_1547: "IEEE 1547",
    ADVISED: "IEEE 1547, advised settings",
    FAIRVOLT: "fairvolt",
    f"{FAIRVOLT}+{ADVISED}": "fairvolt, advised settings",
    f"{FAIRVOLT}+{MEMBER}": "fairvolt, boxes on regulators too",
}
USUAL = (NO_CONTROL, IEEE_1547, ADVISED, FAIRVOLT)


@dataclass(frozen=True)
class Alternative:
    name: str
    scenario: Scenario
    has_boxes: bool
    same_as: str = ""  # an earlier one from which it does not differ on this feeder

    @property
    def title(self) -> str:
        return TITLES[self.name]


def alternatives(scenario: Scenario, names: Sequence[str]) -> list[Alternative]:
    for name in names:
        if name not in TITLES:
            raise InputError(f"rows: {quoted(name)} is not one of {', '.join(TITLES)}{hint(name, TITLES)}")
    if not names:
        raise InputError("rows: name at least one")
    scenario = replace(scenario, events=())
    setup = cache(lambda name: with_years_advice(scenario) if name == ADVISED else varied(scenario, regulators=name))
    found: list[Alternative] = []
    for name in dict.fromkeys(names):
        rule, _, regulators = name.partition("+")
        if rule == FAIRVOLT:
            world = setup(regulators) if regulators else scenario
        else:
            world = setup(ADVISED if rule == ADVISED else OWN)
            world = world if rule == NO_CONTROL else with_ieee_1547(world)
        own = Alternative(name, world, rule == FAIRVOLT)
        found.append(replace(own, same_as=next((each.name for each in found if _are_alike(each, own)), "")))
    return found


def with_years_advice(scenario: Scenario) -> Scenario:
    """A feeder has one sheet for a year, whatever weather its scenario shows and whichever inverters have a box."""
    own = varied(scenario, regulators=OWN)
    devices = replace(own.devices, most_spill=np.full(len(own.devices), np.nan))
    plain = with_boxes_on(replace(own, devices=devices, events=(), solar=1.0, load=1.0), np.arange(len(devices)))
    advised = varied(plain, regulators=ADVISED)
    if not advised.regulators.advised:
        return own
    return with_overrides(replace(own, source_pu=advised.source_pu, regulators=advised.regulators), advised.overrides)


def settings_notes(rows: Iterable[Alternative]) -> list[str]:
    """The sheet that the advised rows used, in the keys of scenario.toml."""
    advised = [row.scenario for row in rows if row.name.endswith(ADVISED)]
    if not advised:
        return []
    if not advised[0].regulators.advised:
        return ["No settings were found that do better than the feeder's own."]
    sheet = [f"source_pu = {advised[0].source_pu:g}"]
    for override in advised[0].overrides:
        settings = (f"{key} = {json.dumps(value)}" for key, value in override.items() if key != "element")
        sheet.append(f"{override['element']}: {', '.join(settings)}")
    return [f"The advised settings are {'; '.join(sheet)}."]


def with_ieee_1547(scenario: Scenario) -> Scenario:
    devices = replace(scenario.devices, own_curve=np.full(len(scenario.devices), -1))
    return replace(scenario, devices=devices, inverters=replace(scenario.inverters, own_curve=IEEE_1547))


def _are_alike(a: Alternative, b: Alternative) -> bool:
    settings = [(each.has_boxes, each.scenario.overrides, each.scenario.source_pu) for each in (a, b)]
    return settings[0] == settings[1] and np.array_equal(a.scenario.own_curve, b.scenario.own_curve)
