"""One phase with a regulator, and two roofs of 100 kW at a home behind it."""

from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from fairvolt.opendss.importer import FleetOrder, import_feeder

FEEDER = """
new circuit.test basekv=12.47 pu={source_pu} mvasc3={source_mva} mvasc1={source_mva}
new line.trunk bus1=sourcebus bus2=mid r1=0.6 x1=0.5 r0=1.1 x0=1.5 length={trunk}
new transformer.reg phases=1 buses=[mid.1 out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
{control}
{extra}
new line.far phases=1 bus1=out.1 bus2=far.1 r1=1 x1=1 r0=1 x0=1 length={far}
new load.home bus1=far.1 phases=1 kv=7.2 kw={load_kw} pf=.95
set voltagebases=[12.47]
calcvoltagebases
"""
REGULATOR = "new regcontrol.reg transformer=reg winding=2 vreg={} band=2 ptratio=60 delay=5 tapdelay=1"


def regulated_line(source_pu=1.0, set_v=None, events=(), duration_s=14, solar=1.0, **changes):
    """The regulator stays on its middle tap unless it has a `set_v`."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    usual = {"trunk": 0.1, "far": 0.1, "extra": "", "source_mva": 2000, "load_kw": 100}
    control = REGULATOR.format(set_v) if set_v else ""
    with TemporaryDirectory() as folder:
        master = Path(folder) / "master.dss"
        master.write_text(FEEDER.format(source_pu=source_pu, control=control, **usual | changes))
        scenario = import_feeder(master, FleetOrder(solar=2, batteries=0, solar_kw=100)).scenario
    return replace(scenario, events=tuple(events), duration_s=duration_s, solar=solar)
