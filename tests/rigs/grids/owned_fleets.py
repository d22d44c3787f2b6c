"""Fleets with real meters, of whose batteries 80% follow their owners' programs."""

from dataclasses import replace

import numpy as np

from fairvolt.scenario.events import with_events
from fairvolt.scenario.model import SELF_CONSUMPTION, InverterSettings
from fairvolt.units import BATTERY

REAL_METERS = InverterSettings(step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.0, vars_fade=True)


def with_programs(world):
    devices, rng = world.devices, np.random.default_rng([world.seed, 44])
    batteries = rng.permutation(np.flatnonzero(devices.kind == BATTERY))
    has_job = np.isin(devices.id, batteries[: round(0.8 * len(batteries))])
    reserve = rng.choice([0.2, 0.3, 0.5], len(devices)) * has_job
    devices = replace(devices, program=SELF_CONSUMPTION * has_job, soc_reserve=reserve)
    return replace(world, devices=devices, inverters=REAL_METERS)


def tariff_evening(world, export_s, charge_s, duration_s, **weather):
    """All the programs begin to export at full power in one tick, and later to charge."""
    world = replace(with_programs(world), duration_s=duration_s, **weather)
    tariff = {"kind": "program", "devices": world.devices.name[world.has_job].tolist()}
    return with_events(world, [tariff | {"at_s": export_s, "to": 1}, tariff | {"at_s": charge_s, "to": -1}])
