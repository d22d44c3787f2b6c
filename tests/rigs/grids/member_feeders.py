"""Small regulated feeders, and runs on them in virtual time with the record kept in memory."""

from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pytest

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import stepper_rows, with_regulators
from fairvolt.scenario.regions import take
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

POLES = 8
SLOW = {"step_pu": 0.1 / 240, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
THREE_WIRE = "new transformer.sub buses=[grid p0] conns=[delta delta] kvs=[12.47 12.47] kvas=[2e4 2e4] xhl=1"
CONTROL = "winding=2 vreg=122 band=2 delay=5 tapdelay=2"


def single_phase(name, pole):
    return "\n".join(
        f"new transformer.{name}{phase} phases=1 buses=[p{pole}.{phase} r{pole}.{phase}] kvs=[7.2 7.2] "
        f"kvas=[3000 3000] xhl=0.01\nnew regcontrol.{name}{phase} transformer={name}{phase} ptratio=60 {CONTROL}"
        for phase in (1, 2, 3)
    )


def ganged(name, pole):
    return (
        f"new transformer.{name} phases=3 buses=[p{pole} r{pole}] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01\n"
        f"new regcontrol.{name} transformer={name} ptratio=60 {CONTROL}"
    )


def open_delta(name, pole):
    units = "\n".join(
        f"new transformer.{name}{phase} phases=1 buses=[p{pole}.{phase}.2 r{pole}.{phase}.2] conns=[delta delta] "
        f"kvs=[12.47 12.47] kvas=[3000 3000] xhl=0.01\n"
        f"new regcontrol.{name}{phase} transformer={name}{phase} ptratio=103.92 {CONTROL}"
        for phase in (1, 3)
    )
    return f"{units}\nnew line.{name} phases=1 bus1=p{pole}.2 bus2=r{pole}.2 r1=0.001 r0=0.001 x1=0 x0=0 c1=0 c0=0"


def bank(kvar, dead_s):
    return (
        f"new capacitor.bank bus1=p{POLES} kv=12.47 kvar={kvar} states=[0]\nnew capcontrol.bank capacitor=bank "
        f"element=line.s{POLES} terminal=2 type=voltage ptratio=60 onsetting=100 offsetting=140 deadtime={dead_s}"
    )


@cache
def feeder(regulators=((ganged, "reg", 1),), extra="", solar=48):
    """Members on a trunk of eight poles, each with a load on every phase. A regulator is (style, name, pole)."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    regulated, delta = {pole for *_, pole in regulators}, any(style is open_delta for style, *_ in regulators)
    lines = [
        f"new circuit.test basekv=12.47 pu=1.0 bus1={'grid' if delta else 'p0'} mvasc3=2000 mvasc1=2100",
        THREE_WIRE if delta else "",
        "new linecode.wire nphases=3 r1=0.45 x1=0.55 r0=0.6 x0=0.9 c1=8 c0=4 units=km",
        *(style(name, pole) for style, name, pole in regulators),
    ]
    for pole in range(1, POLES + 1):
        start = f"{'r' if pole - 1 in regulated else 'p'}{pole - 1}"
        lines.append(f"new line.s{pole} bus1={start} bus2=p{pole} linecode=wire length=1.5 units=km")
        for phase in (1, 2, 3) if pole > 1 else ():
            wired = f".{phase % 3 + 1} conn=delta kv=12.47" if delta else " kv=7.2"
            lines.append(f"new load.h{pole}_{phase} phases=1 bus1=p{pole}.{phase}{wired} kw=50 pf=0.95 vminpu=0.7")
    with TemporaryDirectory() as folder:
        master = Path(folder) / "master.dss"
        master.write_text("\n".join([*lines, extra, "set voltagebases=[12.47]", "calcvoltagebases"]))
        scenario = import_feeder(master, FleetOrder(solar=solar, solar_kw=10, at_every_load=True)).scenario
    return with_regulators(replace(scenario, solar=0.5, load=0.5), "member")


def with_devices_only(wanted, scenario):
    """`wanted` has a flag for each device. The regulators must be on their own settings."""
    kept = np.flatnonzero(wanted)
    devices = replace(take(scenario.devices, kept), id=np.arange(len(kept), dtype=np.uint32))
    links = np.searchsorted(kept, scenario.links[np.isin(scenario.links, kept).all(axis=1)])
    return replace(scenario, devices=devices, links=links)


@dataclass(frozen=True)
class Run:
    summary: dict
    steppers: np.ndarray  # (ticks, steppers)
    v_pu: np.ndarray  # (ticks, devices)
    refused: dict
    why: np.ndarray  # (ticks, steppers)

    @property
    def broken(self):
        return [name for name, promise in self.summary["promises"].items() if not promise["kept"]]

    def step_times_s(self, stepper=0):
        return (np.flatnonzero(np.diff(self.steppers[:, stepper])) + 1) / 10

    def reasons(self, stepper=0):
        return self.why[1:, stepper][np.diff(self.steppers[:, stepper]) != 0].tolist()


def run(scenario, seconds, events=(), rule=DEFAULT_RULE):
    scenario = with_events(replace(scenario, duration_s=seconds), list(events))
    hosts, blocks = place(scenario, 3), []
    cluster, auditor = VirtualCluster(scenario, rule, hosts, 3), Auditor(scenario, hosts=hosts)
    region = RegionRun(scenario, cluster, blocks.append)
    region.run()
    for block in blocks:
        auditor.feed(block)
    info = {"name": scenario.name, "control": rule, "ticks": scenario.ticks, "mode": "simulate"}
    steppers, v_pu = (np.concatenate([getattr(block, name) for block in blocks]) for name in ("steppers", "v_pu"))
    why = np.concatenate([block.why for block in blocks])[:, stepper_rows(scenario)]
    summary = summarize([auditor.findings()], cluster.requests(), info)
    return Run(summary, steppers, v_pu, dict(region.grid.refused), why)
