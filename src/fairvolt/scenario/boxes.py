"""A fleet in which only some inverters have a box."""

from dataclasses import replace

import numpy as np

from fairvolt import chance
from fairvolt.errors import InputError
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, Array

THIN_FLEETS_SPILL = 0.1  # a few roofs that are short of capacity would otherwise give up all their sun


def with_boxes(scenario: Scenario, count: int) -> Scenario:
    """On that many inverters, drawn by the seed. A larger count keeps those of a smaller one."""
    devices = scenario.devices
    inverters = np.flatnonzero(devices.kind < SENSOR)
    if count > len(inverters):
        raise InputError(f"{scenario.name}: there are only {len(inverters):,} inverters for {count:,} boxes")
    draws = chance.uniform(chance.keys(scenario.seed, "boxes", devices.id[inverters]), 0)
    return with_boxes_on(scenario, inverters[draws.argsort(kind="stable")[:count]])


def with_boxes_on(scenario: Scenario, rows: Array) -> Scenario:
    """And on no other inverters."""
    devices = scenario.devices
    takes_part = devices.kind >= SENSOR
    takes_part[rows] = True
    devices = replace(devices, takes_part=takes_part)
    return replace(scenario, devices=devices, links=installed_links(scenario.buses, devices, scenario.radio))
