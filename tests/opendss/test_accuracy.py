"""Imported feeders against OpenDSS itself."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.grid.network import build_network
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.twin import Twin

LOAD = "new load.town bus1=end kv=12.47 kw=1500 pf=0.92\nnew load.farm bus1=end.2 phases=1 kv=7.2 kw=200\n"
SERVICE = """
new transformer.pole phases=1 windings=3 buses=[end.2 x.1.0 x.0.2] kvs=[7.2 .12 .12] kvas=[25 25 25]
~ %rs=[.6 1.2 1.2] xhl=2 xht=2 xlt=1.4
new line.drop phases=2 bus1=x.1.2 bus2=home.1.2 rmatrix=[.4|.12 .4] xmatrix=[.17|.13 .17] length=.1 units=kft
new load.lights bus1=home.1 phases=1 kv=.12 kw=4
new load.oven bus1=home.1.2 phases=1 kv=.24 kw=9
"""
FEEDERS = {
    "wye": LOAD,
    "delta loads": """
        new load.a bus1=end conn=delta kv=12.47 kw=1200
        new load.b bus1=end.3.1 phases=1 conn=delta kv=12.47 kw=400 model=5
        new load.c bus1=mid.1.2.3 phases=2 conn=delta kv=12.47 kw=300
    """,
    "ungrounded delta with an open-delta regulator": """
        new transformer.sub buses=[end d1] conns=[delta delta] kvs=[12.47 4.8] kvas=[2500 2500] xhl=6
        new transformer.ra phases=1 buses=[d1.1.2 d2.1.2] conns=[delta delta] kvs=[4.8 4.8] kvas=[2000 2000] xhl=1
        new transformer.rc like=ra buses=[d1.3.2 d2.3.2]
        new line.jumper phases=1 bus1=d1.2 bus2=d2.2 r0=1e-3 r1=1e-3 x0=0 x1=0 c0=0 c1=0
        new regcontrol.ra transformer=ra winding=2 vreg=122 band=2 ptratio=40 ctprim=350 r=1.5 x=3
        new regcontrol.rc like=ra transformer=rc
        new line.switch bus1=d2 bus2=d3 switch=yes r1=1e-3 r0=1e-3 x1=0 x0=0 c1=0 c0=0
        new line.far bus1=d3 bus2=d4 linecode=wire length=1 units=km
        new load.a bus1=d4.1.2 phases=1 conn=delta kv=4.8 kw=300
        new load.b bus1=d4 conn=delta kv=4.8 kw=600 model=2
    """,
    "a wye inverter behind a delta winding": LOAD
    + """
        new transformer.site buses=[end site] conns=[wye delta] kvs=[12.47 .48] kvas=[750 750] xhl=5
        new storage.bank bus1=site kva=250 kwrated=250
    """,
    "high leg": """
        new transformer.light phases=1 windings=3 buses=[end.1 x.1.0 x.0.2] kvs=[7.2 .12 .12] kvas=[50 50 50]
        ~ xhl=2 xht=2 xlt=1.4
        new transformer.power phases=1 buses=[end.2 x.2.3] kvs=[7.2 .24] kvas=[25 25] xhl=2
        new load.lights bus1=x.1 phases=1 kv=.12 kw=8
        new load.motor bus1=x conn=delta kv=.24 kw=20
    """,
    "split phase": LOAD + SERVICE,
    "50 Hz with four wires": """
        set defaultbasefrequency=50
        new circuit.village basekv=11 pu=1.04 frequency=50
        new transformer.kiosk buses=[sourcebus lv.1.2.3.4] conns=[delta wye] kvs=[11 .4] kvas=[250 250] xhl=4
        new reactor.earth phases=1 bus1=lv.4 bus2=lv.0 r=2 x=0.01
        new wiredata.al gmr=0.4 diam=1.1 rac=0.4 runits=km radunits=cm gmrunits=cm
        new linegeometry.pole nconds=4 nphases=4 reduce=no
        ~ cond=1 wire=al x=0 h=8 units=m cond=2 wire=al x=.3 h=8 cond=3 wire=al x=.6 h=8 cond=4 wire=al x=.9 h=8
        new line.street bus1=lv.1.2.3.4 bus2=house.1.2.3.4 geometry=pole length=300 units=m
        new load.a bus1=house.1.4 phases=1 kv=.23 kw=14
        new load.b bus1=house.2.4 phases=1 kv=.23 kw=3
        new load.c bus1=house.1.2.3.4 kv=.4 kw=9
        set voltagebases=[11 .4]
        calcvoltagebases
    """,
    "no voltage bases": """
        new circuit.bare basekv=12.47
        new line.a bus1=sourcebus bus2=end length=2
    """
    + LOAD
    + SERVICE,
    "a level missing from the bases": LOAD
    + """
        new transformer.odd buses=[end shop] kvs=[12.47 2.0] kvas=[300 300] xhl=3
        new load.shop bus1=shop kv=2.0 kw=150
    """,
    "one phase": """
        new circuit.swer basekv=19.1 phases=1 bus1=s.1
        new line.a phases=1 bus1=s.1 bus2=e.1 r1=2 x1=1 r0=2 x0=1 length=30
        new load.a phases=1 bus1=e.1 kv=19.1 kw=200
    """,
    "meshed": LOAD + "new line.ring bus1=sourcebus bus2=end linecode=wire length=11 units=km",
    "two sources": LOAD + "new vsource.other bus1=end basekv=12.47 pu=1.0 angle=-1 mvasc3=20 mvasc1=20",
    "two separate circuits": LOAD
    + """
        new vsource.other bus1=s2 basekv=4.8 pu=1.03
        new line.other bus1=s2 bus2=e2 linecode=wire length=1 units=km
        new load.other bus1=e2 kv=4.8 kw=500
    """,
    "disabled and open": LOAD
    + """
        new line.tie bus1=sourcebus bus2=end switch=yes
        open line.tie 2
        new line.spur bus1=end bus2=dark length=1 enabled=no
        new load.dark bus1=dark kv=12.47 kw=900
        new line.fused bus1=mid bus2=half linecode=wire length=1 units=km
        open line.fused 1 3
        new load.half bus1=half.1 phases=1 kv=7.2 kw=90
        new load.gone bus1=end kv=12.47 kw=900 enabled=no
    """,
    "fixed and exempt loads": LOAD
    + """
        new load.b bus1=mid.1 phases=1 kv=7.2 kw=300 status=fixed
        new load.c bus1=mid.2 phases=1 kv=7.2 kw=300 status=exempt
        set loadmult=0.9
    """,
    "generators and a current source": LOAD
    + """
        new generator.hydro bus1=end kv=12.47 kw=700 pf=.95
        new generator.z bus1=mid.1 phases=1 kv=7.2 kw=100 model=2
        new generator.d bus1=mid conn=delta kv=12.47 kw=200 pf=-.9
        new isource.i bus1=mid amps=5 angle=20
    """,
    "its own inverters": LOAD
    + SERVICE
    + """
        new pvsystem.field bus1=end kv=12.47 kva=900 pmpp=800
        new pvsystem.across bus1=mid conn=delta kv=12.47 kva=300 pmpp=300
        new pvsystem.roof bus1=home.1.2 phases=2 kv=.208 kva=6 pmpp=5
        new pvsystem.shed bus1=home.1.2 phases=1 kv=.24 kva=4 pmpp=4
        new pvsystem.leg bus1=home.2 phases=1 kv=.12 kva=2 pmpp=2
        new storage.bank bus1=end.3 phases=1 kv=7.2 kva=120 kwrated=100 kwhrated=400 %stored=60 %reserve=15
    """,
    "switched capacitors and an autotransformer": """
        new autotrans.step phases=3 buses=[end low] conns=[series wye] kvs=[12.47 4.8] kvas=[3000 3000] xhx=3
        new regcontrol.step transformer=step winding=2 vreg=121 band=2 ptratio=23.1
        new load.a bus1=low kv=4.8 kw=1500 pf=.8
        new capacitor.steps bus1=end kv=12.47 numsteps=3 kvar=[200 200 200] states=[0 0 0]
        new capcontrol.steps capacitor=steps element=line.trunk type=kvar onsetting=500 offsetting=-300
        new capacitor.off bus1=mid kv=12.47 kvar=300 conn=delta
        new capcontrol.off capacitor=off element=line.tail type=current onsetting=400 offsetting=300 ctratio=1
    """,
}


@pytest.mark.parametrize("name", FEEDERS)
def test_small_feeders_match_across_sun_and_vars(imported, name):
    scenario = imported(
        FEEDERS[name], solar=6, batteries=2, solar_kw=None if "kv=.2" in FEEDERS[name] else 150
    ).scenario
    cases = compare_with_opendss(scenario)
    assert len(cases) == 9
    assert all(case.error_pu < 2e-4 for case in cases), cases
    assert all(0.8 < case.lowest_pu <= case.highest_pu < 1.15 for case in cases), cases


@pytest.mark.parametrize("name", FEEDERS)
def test_small_feeders_match_with_uneven_load_and_another_source_voltage(imported, name):
    scenario = imported(FEEDERS[name]).scenario
    network, nothing = build_network(scenario), np.zeros(len(scenario.devices))
    on_mid = np.array([name.startswith("mid.") for name in scenario.buses.name])
    weather = np.where(on_mid, 0.4, 1.3), np.full(len(on_mid), 0.99)
    theirs = Twin(scenario).voltages(nothing, nothing, *weather, network.steppers)
    assert np.abs(network.voltages(nothing, nothing, *weather) - theirs)[scenario.buses.watched].max() < 2e-4


@pytest.mark.parametrize(
    ("path", "solar", "batteries"),
    [("ieee34/ieee34Mod1.dss", 200, 50), ("ieee123/IEEE123Master.dss", 400, 100), ("ieee8500/Run.dss", 2400, 600)],
)
def test_ieee_feeders_match_across_sun_and_vars(opendss, shared, path, solar, batteries):
    scenario = import_feeder(shared / "feeders" / path, FleetOrder(solar, batteries)).scenario
    assert all(case.error_pu < 1e-4 for case in compare_with_opendss(scenario))


@pytest.mark.parametrize("path", ["ieee34/ieee34Mod1.dss", "ieee123/IEEE123Master.dss"])
def test_every_node_matches_what_opendss_itself_reports(opendss, shared, path):
    """With none of fairvolt's code on the OpenDSS side."""
    scenario = import_feeder(shared / "feeders" / path, FleetOrder()).scenario
    dss = opendss.dss.NewContext()
    for command in (
        f'redirect "{shared / "feeders" / path}"',
        "set tolerance=1e-8 maxiterations=99 maxcontroliter=99",
        "solve",
    ):
        dss.Text.Command(command)
    theirs = dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusMagPu(), strict=True))
    network, ones = build_network(scenario), np.ones(len(scenario.buses))
    network.steppers = scenario.circuit["switch_start"]
    ours = network.voltages(np.zeros(0), np.zeros(0), ones, scenario.source_pu * ones)
    assert set(scenario.buses.name) >= set(theirs)
    phasors = dict(zip(theirs, np.array(dss.Circuit.AllBusVolts()).view(complex), strict=True))
    for name in set(scenario.buses.name) - set(theirs):
        bus, a, b = name.split(".")
        one, other = phasors[f"{bus}.{a}"], phasors[f"{bus}.{b}"]
        theirs[name] = abs(one - other) / abs(one) * theirs[f"{bus}.{a}"] / 3**0.5
    assert np.abs(ours - [theirs[name] for name in scenario.buses.name]).max() < 5e-4


@pytest.mark.parametrize("model", range(1, 9))
def test_load_models_match_below_inside_and_above_their_range(imported, model):
    shape = "vminpu=.9 vmaxpu=1.05 cvrwatts=.8 cvrvars=3 zipv=[.3 .3 .4 .5 .2 .3 0]"
    scenario = imported(f"new load.a bus1=end kv=12.47 kw=1500 pf=.9 model={model} {shape}").scenario
    network, twin, none, ones = build_network(scenario), Twin(scenario), np.zeros(0), np.ones(len(scenario.buses))
    assert twin.circuit.has_jumping_loads == (model in (3, 4, 6))
    compared = []
    for source_pu in np.arange(0.6, 1.3, 0.004):
        ours = network.voltages(none, none, 0.9 * ones, source_pu * ones)
        # Some models jump at the ends of their range, where OpenDSS has two solutions or none.
        if min(abs(ours[-1] - 0.9), abs(ours[-1] - 1.05)) > 0.012:
            theirs = twin.voltages(none, none, 0.9 * ones, source_pu * ones, network.steppers)
            assert np.abs(ours - theirs).max() < 2e-4, ours[-1]
            compared.append(ours[-1])
    assert len(compared) > 150 and min(compared) < 0.7 and max(compared) > 1.15


def test_an_import_that_is_off_is_seen(imported):
    scenario = imported(LOAD, solar=3).scenario
    doctored = {**scenario.circuit, "curves": scenario.circuit["curves"] * 1.2}
    assert all(case.error_pu > 0.005 for case in compare_with_opendss(replace(scenario, circuit=doctored)))


def test_customers_are_read_as_they_are_wired(imported):
    def customers(name):
        buses = imported(FEEDERS[name]).scenario.buses
        return {
            name: (phase, kv)
            for name, phase, kv in zip(*(c[buses.watched] for c in (buses.name, buses.feeder, buses.kv)), strict=True)
        }

    assert customers("ungrounded delta with an open-delta regulator") == {
        "d4.1.2": ("AB", 4.8),
        "d4.2.3": ("BC", 4.8),
        "d4.3.1": ("AC", 4.8),
    }
    assert customers("50 Hz with four wires") == {f"house.{k + 1}": ("ABC"[k], 0.23094) for k in range(3)}
    assert {customers("split phase")[leg] for leg in ("home.1", "home.2")} == {("B", 0.12009)}


def test_the_feeders_own_inverters_become_devices(imported):
    scenario = imported(FEEDERS["its own inverters"]).scenario
    devices = scenario.devices
    places = zip(scenario.buses.name[devices.bus], np.array(scenario.zones)[devices.zone], devices.kw, strict=True)
    assert dict(zip(devices.name, places, strict=True)) == {
        "pvsystem.field": ("end.1+2+3", "ABC", 800),
        "pvsystem.across": ("mid.1.2+2.3+3.1", "ABC", 300),
        "pvsystem.roof": ("home.1", "B", 5),
        "pvsystem.shed": ("home.1.2", "B", 4),
        "pvsystem.leg": ("home.2+", "B", 2),
        "storage.bank": ("end.3", "C", 100),
    }
    assert (devices.kwh[-1], devices.soc[-1], devices.soc_min[-1], devices.efficiency[-1]) == (400, 0.6, 0.15, 0.9)
