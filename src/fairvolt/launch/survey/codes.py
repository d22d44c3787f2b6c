"""Which code each zone sends. Regions cannot hear each other, so they all use the same ones."""

from typing import Any

import numpy as np

from fairvolt.control.survey.codes import shortest_s
from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.order_events import MOST_CODES
from fairvolt.units import STEPPER, Array


def listeners(region: Scenario) -> Array:
    """For each device. One that is not enrolled has no controller at work."""
    return (region.devices.kind != STEPPER) & region.enrolled_at_start


def coded_zones(region: Scenario) -> list[int]:
    """In the order of their codes."""
    return np.unique(region.devices.zone[listeners(region)]).tolist()


def survey_orders(region: Scenario, length_s: float) -> list[dict[str, Any]]:
    """As the fields of `order` events."""
    names = [region.zones[zone] for zone in coded_zones(region)]
    if len(names) > MOST_CODES:
        raise InputError(f"{len(names)} zones share lines or air with {names[0]!r}; a survey has {MOST_CODES} codes")
    if length_s < (least_s := shortest_s(len(names))):
        raise InputError(f"a survey of the {len(names)} zones around {names[0]!r} must last at least {least_s} s")
    fields = {"order": "survey", "for_s": length_s, "codes": len(names)}
    return [fields | {"zone": name, "code": code} for code, name in enumerate(names, 1)]
