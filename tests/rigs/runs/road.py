"""A road in steady sun, whose roofs about fill most of its pole transformers."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.model import InverterSettings

_REAL_METERS = InverterSettings(step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.2)
_SOURCE = """
new circuit.road basekv=12.47 pu={source_pu} bus1=b0 mvasc3=200 mvasc1=210
new linecode.wire nphases=3 r1=0.9 x1=0.6 r0=1.4 x0=1.6 c1=0 c0=0 units=km normamps=200
"""
_REGULATOR = """
new transformer.reg phases=3 buses=[b2 r] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.01 %loadloss=0.0001
new regcontrol.reg transformer=reg winding=2 vreg={volts} band=2 ptratio=60 ctprim=100 r=2 x=1 delay=45
"""
_POLE = """
new line.l{at} bus1={start} bus2=b{at} linecode=wire length={km} units=km
new load.f{at} phases=3 bus1=b{at} kv=12.47 kw={farm_kw} pf=0.95 vmaxpu=1.2
new transformer.t{at} phases=1 buses=[b{at}.{phase} s{at}.1] kvs=[7.2 0.24] kvas=[{kva} {kva}] xhl=2.5 %loadloss=1.4
~ normhkva={rated_kva}
new load.h{at} phases=1 bus1=s{at}.1 kv=0.24 kw={home_kw} pf=0.95 vmaxpu=1.2
"""
_ROOF = "new pvsystem.p{at}_{each} phases=1 bus1=s{at}.1 kv=0.24 pmpp={kw} kva={kva:g} vmaxpu=1.2\n"


def road(folder, seed, phases=3):
    """Half of the seeds have a regulator, and the odd ones have real meters."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    dice = np.random.default_rng(seed)
    roofs, kw, volts = int(dice.choice([3, 5, 8])), float(dice.choice([7, 10])), dice.choice([0, 0, 123, 121])
    sun, source_pu = round(dice.uniform(0.8, 1), 2), round(dice.uniform(1.02, 1.04), 3)
    reach = 0.6 if phases == 3 else 0.35
    km, home_kw = dice.uniform(1.5, 4) * 17 / roofs * reach, roofs * kw * dice.uniform(0.3, 0.7)
    script, fill = _SOURCE.format(source_pu=source_pu), dice.uniform(0.88, 1.05)
    alike = {"km": km, "farm_kw": roofs * kw * 1.2, "home_kw": home_kw}
    for at in range(1, 7):
        start = "r" if volts and at == 3 else f"b{at - 1}"
        kva = (roofs * kw * sun - 0.3 * home_kw) / 1.04 / 1.1 / (fill * dice.choice([1, 1, 1, 0.6]))
        script += _REGULATOR.format(volts=volts) * (start == "r")
        script += _POLE.format(at=at, start=start, phase=at % phases + 1, kva=kva, rated_kva=kva * 1.1, **alike)
        script += "".join(_ROOF.format(at=at, each=each, kw=kw, kva=kw * 1.1) for each in range(roofs))
    (master := folder / "road.dss").write_text(script + "set voltagebases=[12.47 0.416]\ncalcvoltagebases\n")
    world, inverters = import_feeder(master, FleetOrder()).scenario, _REAL_METERS if seed % 2 else InverterSettings()
    return replace(world, events=(), solar=sun, load=0.3, source_pu=source_pu, seed=seed, inverters=inverters)
