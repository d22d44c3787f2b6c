"""A court behind a small transformer, and a hill far out that needs most of their zone's vars."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.grid.network import build_network
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.elements import with_meters
from fairvolt.scenario.links import default_links
from fairvolt.scenario.model import InverterSettings
from fairvolt.units import KVAR_SHARE

CAN = "transformer.can"
BATTERY = "new storage.shed bus1=court.1 phases=1 kv=0.24 kwrated=10 kva=11.2 kwhrated=20 %stored={} %reserve=10"
_REAL_METERS = InverterSettings(step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.2)
_FEEDER = """
new circuit.village basekv=12.47 pu=1.02 mvasc3=900 mvasc1=900
new line.spur phases=1 bus1=sourcebus.1 bus2=corner.1 r1=0.8 x1=0.9 r0=0.8 x0=0.9 length=0.2
new transformer.can phases=1 buses=[corner.1 court.1] kvs=[7.2 0.24] kvas=[25 25] xhl=1.2 %loadloss=0.6 normhkva={kva}
new load.court bus1=court.1 phases=1 kv=0.24 kw={load_kw} pf=0.95
new pvsystem.barn bus1=court.1 phases=1 kv=0.24 pmpp=17 kva=19
new pvsystem.cottage bus1=court.1 phases=1 kv=0.24 pmpp=8.5 kva=9.5
new line.ridge phases=1 bus1=corner.1 bus2=hill.1 r1=0.8 x1=0.9 r0=0.8 x0=0.9 length={ridge_km}
new load.hill bus1=hill.1 phases=1 kv=7.2 kw=4
new pvsystem.hill bus1=hill.1 phases=1 kv=7.2 pmpp=150 kva=168
{more}
set voltagebases=[12.47 0.4157]
calcvoltagebases
"""


def village_script(folder, kva=25.5, ridge_km=24, load_kw=6, more=""):
    """At noon the court feeds 24 kW, and some 27 kVA with the vars that the hill needs."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    (master := folder / "master.dss").write_text(_FEEDER.format(kva=kva, ridge_km=ridge_km, load_kw=load_kw, more=more))
    return master


def village(folder, meters=(), **script):
    """Its devices are the barn, the cottage and the hill, and then any battery and any meters."""
    world = import_feeder(village_script(folder, **script), FleetOrder()).scenario
    world = with_meters(world, meters) if meters else world
    links = default_links(world.buses, world.devices)
    return replace(world, events=(), solar=1.0, load=0.25, links=links, inverters=_REAL_METERS)


def absorbed(run, at_s):
    """Each inverter's share of its vars."""
    kva = run.world.devices.kva
    return -run.q_kvar[np.searchsorted(run.t_s, at_s), kva > 0] / (KVAR_SHARE * kva[kva > 0])


def loading(run, at_s, load=None):
    """The transformer's."""
    world, at = run.world, np.searchsorted(run.t_s, at_s)
    network, every_bus = build_network(world), np.ones(len(world.buses))
    weather = (load or world.load) * every_bus, world.source_pu * every_bus
    stress = network.stress(run.p_kw[at].astype(float), run.q_kvar[at].astype(float), *weather)
    return stress.loading[network.equipment.name == CAN].item()
