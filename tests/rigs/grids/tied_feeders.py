"""Two imported feeders, each on a source of its own, with a tie between their ends."""

from dataclasses import replace
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import InverterSettings
from fairvolt.scenario.tie_links import with_tie_links

TIE = "new line.tie bus1=e2 bus2=w4 switch=yes"
DISABLED_TIE = f"{TIE} enabled=no"
_WIRES = """
new circuit.west basekv=12.47 pu=1.0 bus1=w0 mvasc3=2000 mvasc1=2100
new vsource.east basekv=12.47 pu=1.01 bus1=e0 mvasc3=2000 mvasc1=2100 angle=30
new linecode.wire nphases=3 r1=0.45 x1=0.55 r0=0.6 x0=0.9 c1=8 c0=4 units=km
new line.breaker bus1=w0 bus2=wb switch=yes
new line.s1 bus1=w2 bus2=ws switch=yes
new transformer.reg phases=3 buses=[w3 wr] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01
new regcontrol.reg transformer=reg ptratio=60 winding=2 vreg=122 band=2 delay=5 tapdelay=1
"""
_SCRATCH = TemporaryDirectory()


@cache
def imported(script=DISABLED_TIE, ties=()):
    """w0 -breaker- w1 - w2 -s1- w3 -reg- w4 -tie- e2 - e1 - e0, with loads at the numbered buses but the sources."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    lines = [_WIRES]
    for a, b in (("wb", "w1"), ("w1", "w2"), ("ws", "w3"), ("wr", "w4"), ("e0", "e1"), ("e1", "e2")):
        lines.append(f"new line.{b} bus1={a} bus2={b} linecode=wire length=2 units=km")
        lines += [f"new load.{b}_{n} phases=1 bus1={b}.{n} kv=7.2 kw={70 + 20 * n} pf=0.95" for n in (1, 2, 3)]
    master = Path(_SCRATCH.name) / f"{abs(hash(script))}.dss"
    master.write_text("\n".join([*lines, script, "set voltagebases=[12.47 0.48]", "calcvoltagebases"]))
    return import_feeder(master, FleetOrder(solar=54, batteries=18, solar_kw=10, at_every_load=True), ties=ties)


def tied(*events, script=DISABLED_TIE, ties=(), regulators="own", duration_s=60):
    inverters = InverterSettings(boot_s=1, reenter_s=3, reenter_ramp_s=1)
    scenario = replace(imported(script, ties).scenario, duration_s=duration_s, solar=0.2, inverters=inverters)
    return with_regulators(with_tie_links(with_events(scenario, events)), regulators)
