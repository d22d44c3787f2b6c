"""A record that rolls, written in virtual time as a grid process writes it in real time."""

import math
import time
from dataclasses import replace

import numpy as np

from fairvolt.audit.rolling.sealing import seal
from fairvolt.cluster.grid_process.record import note_running, run_info
from fairvolt.commissioning.placement import place
from fairvolt.files import append_lines
from fairvolt.record import layout, rolling
from fairvolt.record.budget import Budget, budget_bytes, region_sizes
from fairvolt.record.read import Record
from fairvolt.record.rolling_write import DetailRecorder
from fairvolt.record.write import start_record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import SELF_CONSUMPTION
from fairvolt.scenario.regions import Regions, split
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import BATTERY

TEN_YEARS_S = 3653 * 86_400


def endless(events=(), name="small:24"):
    scenario = load_scenario(name)
    tables = events(scenario.devices.name.tolist()) if callable(events) else events
    return replace(with_events(scenario, tables), duration_s=math.inf)


def two_towns(folder):
    buses, devices = (
        ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar"],
        ["device,bus,kind,kva,kw,ramp_kw_s"],
    )
    for town, y_m in (("A", 0), ("B", 90_000)):
        buses += [f"{town}0,,,0.4,0,0,0,{y_m},0,0"]
        buses += [f"{town}{n},{town}{n - 1},{town},0.4,0.008,0.012,{30 * n},{y_m},1,0" for n in range(1, 13)]
        devices += [f"{town}{n}s,{town}{n},solar,6.72,6,3" for n in range(1, 13)]
    folder.mkdir()
    for name, lines in (("buses.csv", buses), ("devices.csv", devices), ("scenario.toml", ["source_pu = 1.03"])):
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


def evening_with_jobs(events=()):
    """Control spends the batteries in the first 40 s, and their jobs run out minutes later."""
    sag = [{"at_s": 2, "kind": "source", "to": 0.9}, {"at_s": 40, "kind": "source", "to": 1.0}]
    world = replace(endless([*sag, *events]), solar=0.0)
    devices, is_battery = world.devices, world.devices.kind == BATTERY
    soc = np.where(is_battery, devices.soc_min + 0.07 / np.maximum(devices.kwh, 1), devices.soc)
    return replace(world, devices=replace(devices, program=SELF_CONSUMPTION * is_battery, soc=soc))


def states(summary):
    return {name: promise["state"] for name, promise in summary["promises"].items()}


def disk_bytes(folder):
    return sum(rolling.size_bytes(path) for path in folder.rglob("*") if path.is_file())


class RollingRun:
    """Each region has a grid process of its own. `doctor` may change a block, or return None to lose it."""

    def __init__(self, out, scenario, control="corridor", first_s=0, unix_s=None, gigabytes=None, doctor=lambda b: b):
        self.out, self.regions, host = out, split(scenario), place(scenario, 3)
        numbers, total_bytes = list(range(len(self.regions))), budget_bytes(scenario, "light", gigabytes)
        plan = {"control": control, "hosts": 3, "grids": len(numbers), "region_grids": numbers}
        start_record(out, scenario, "light", host, mode="run", **run_info(plan, total_bytes)).close()
        sizes = region_sizes(Regions(scenario))
        self.budget, origin_s = Budget(out, sizes, total_bytes), (unix_s or time.time()) - first_s
        self.recorders = [DetailRecorder(out, region, lambda: origin_s) for region in self.regions]
        self.runs = [
            RegionRun(
                region,
                VirtualCluster(region, control, host[scenario.devices.id.searchsorted(region.devices.id)], 3),
                lambda block, recorder=recorder: (kept := doctor(block)) and recorder(kept),
                first_tick=10 * first_s,
            )
            for region, recorder in zip(self.regions, self.recorders, strict=True)
        ]

    def run(self, until_s, numbers=None):
        for number in numbers or range(len(self.runs)):
            (run := self.runs[number]).run(round(10 * until_s))
            self.recorders[number].close()
            append_lines(self.out / layout.REQUESTS, run.control.requests())
            run.control.requests().clear()
        return self

    def roll(self):
        rolling.roll_log(self.out, self.out / layout.REQUESTS, Record(self.out).last_tick)
        seal(self.out)
        return self.budget.trim([*map(layout.region_prefix, self.regions)], [self.out / layout.REQUESTS])

    def stop(self):
        for number in range(len(self.runs)):
            note_running(self.out, number, False)
        seal(self.out, last_tick=Record(self.out).last_tick)
        return self
