"""What a year is worked out for: each way to run the feeder."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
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
    setup = cache(lambda regulators: varied(scenario, regulators=regulators))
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


def with_ieee_1547(scenario: Scenario) -> Scenario:
    devices = replace(scenario.devices, own_curve=np.full(len(scenario.devices), -1))
    return replace(scenario, devices=devices, inverters=replace(scenario.inverters, own_curve=IEEE_1547))


def _are_alike(a: Alternative, b: Alternative) -> bool:
    settings = [(each.has_boxes, each.scenario.overrides, each.scenario.source_pu) for each in (a, b)]
    return settings[0] == settings[1] and np.array_equal(a.scenario.own_curve, b.scenario.own_curve)
