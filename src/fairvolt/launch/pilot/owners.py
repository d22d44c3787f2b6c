"""The owners' programs on the rig. Each inverter follows its own, as far as its registers let it."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.grid.inverters import Inverters
from fairvolt.grid.programs import Programs
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.scenario.model import SELF_CONSUMPTION, Scenario
from fairvolt.units import BATTERY, Array


class Owners:
    def __init__(self, scenario: Scenario, servers: Mapping[int, InverterServer]) -> None:
        devices = scenario.devices
        self._programs, self._whole = Programs(scenario), np.ones(len(devices), np.float32)
        self._servers = {row: each for row, each in servers.items() if scenario.has_job[row]}
        self._has_no_box = scenario.has_job & ~np.isin(np.arange(len(devices)), list(servers))
        self._without_boxes = Inverters(replace(scenario, devices=replace(devices, lag_s=np.zeros(len(devices)))))

    def step(self, tick: int, sun_kw: Array, load: Array, kw: Array, soc: Array) -> Array:
        """Returns each job. Puts the output and charge of the batteries that have no box in `kw` and `soc`."""
        others, charge = self._without_boxes, self._without_boxes.soc
        charge[list(self._servers)] = [server.der.soc for server in self._servers.values()]
        job_kw = self._programs.within_charge(self._programs.wanted_kw(tick, sun_kw, load, self._whole), charge)
        for row, server in self._servers.items():
            server.job_w = 1000 * float(job_kw[row])
        others.step(np.array([job_kw, 0 * job_kw], np.float32), 0 * sun_kw, self._whole, self._has_no_box)
        np.copyto(kw, others.p_kw, where=self._has_no_box)
        np.copyto(soc, others.soc, where=self._has_no_box)
        return job_kw


def with_programs(scenario: Scenario, weather: str) -> tuple[Scenario, list[dict[str, Any]]]:
    """Four in five batteries store their own sun. At noon a tariff then has them export, against their zone's need."""
    is_battery = scenario.devices.kind == BATTERY
    has_job = is_battery & (np.cumsum(is_battery) % 5 > 0)
    devices = replace(scenario.devices, program=SELF_CONSUMPTION * has_job, soc_reserve=0.3 * has_job)
    tariff = {"kind": "program", "at_s": 45, "to": 0.4, "over_s": 10, "devices": devices.name[has_job].tolist()}
    return replace(scenario, devices=devices), [tariff] * (weather == "noon")
