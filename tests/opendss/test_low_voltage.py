"""Streets wired in the ways of other countries, each against the volts and amperes of OpenDSS itself."""

import numpy as np
import pytest

from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.twin import Twin

STREET = """
new circuit.street basekv=13.8 bus1=mv
new transformer.t {transformer} xhl=3.5
new reactor.earth phases=1 bus1=lv.4 r=15 x=0
new line.street phases={phases} bus1=lv.{wires} bus2=house.{wires} r1=1.5 x1=.1 r0=1.5 x0=.1 length=.1 units=km
new load.house kw=6 pf=1 vminpu=.8 {load}
set voltagebases=[13.8 {base_kv}]
calcv
"""
WYE = "buses=[mv lv.1.2.3.{}] conns=[delta wye] kvs=[13.8 {}] kvas=[45 45]"
CENTER_TAP = "phases=1 windings=3 buses=[mv.1.2 lv.1.{0} lv.{0}.2] kvs=[13.8 .12 .12] kvas=[25 25 25]"
HIGH_LEG = CENTER_TAP.format(0) + " xhl=2\nnew transformer.b phases=1 buses=[mv.2.3 lv.2.3] kvs=[13.8 .24] kvas=[25 25]"
SERVICES = {
    "two phases of a grounded wye": (WYE.format(0, 0.22), "1.2.3", "phases=1 bus1=house.1.2 conn=delta kv=.22", 0.22),
    "the same, spelled as a wye": (WYE.format(0, 0.208), "1.2.3", "phases=1 bus1=house.3.2 kv=.208", 0.208),
    "beside an earthed neutral": (WYE.format(4, 0.22), "1.2.3.4", "phases=1 bus1=house.1.2 conn=delta kv=.22", 0.22),
    "a phase and that neutral": (WYE.format(4, 0.38), "1.2.3.4", "phases=1 bus1=house.2.4 kv=.2194", 0.38),
    "a delta of three": (WYE.format(4, 0.4), "1.2.3.4", "phases=3 bus1=house conn=delta kv=.4", 0.4),
    "both legs, with a neutral": (CENTER_TAP.format(4), "1.2.4", "phases=1 bus1=house.1.2 kv=.24", 0.20785),
    "both legs, with none": (CENTER_TAP.format(4), "1.2", "phases=1 bus1=house.1.2 kv=.24", 0.20785),
    "a high-leg delta": (HIGH_LEG, "1.2.3", "phases=1 bus1=house.1.2 kv=.24", 0.24),
}
LANE = """
{before}
new circuit.lane basekv=0.4 bus1=pole {source}
{after}
new line.a bus1=pole bus2=home r1=0.4 x1=0.08 r0=1.2 x0=0.3 length=0.2 units=km
new load.home phases=1 bus1=home.1 kv=0.23 kw=5 pf=0.95
set voltagebases=[0.4]
calcv
"""


def customers_pu(scenario, kw):
    ones = np.ones(len(scenario.buses))
    return build_network(scenario).voltages(kw, 0 * kw, ones, scenario.source_pu * ones)[scenario.buses.watched]


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("solar_kw", [0, 4])
def test_a_customer_and_its_roof_are_across_its_own_conductors(opendss, master, service, solar_kw):
    transformer, wires, load, base_kv = SERVICES[service]
    phases = len(wires.split("."))
    path = master(STREET.format(transformer=transformer, phases=phases, wires=wires, load=load, base_kv=base_kv))
    dss = opendss.dss.NewContext()
    dss.Text.Commands(f'redirect "{path}"\nedit load.house kw={6 - solar_kw}\nset tolerance=1e-8\nsolve')
    dss.Circuit.SetActiveElement("load.house")
    a, b, *_ = np.array(dss.CktElement.Voltages()).view(complex)
    scenario = import_feeder(path, FleetOrder(solar=3)).scenario
    ours_pu = customers_pu(scenario, np.full(3, solar_kw / 3))
    assert ours_pu == pytest.approx(abs(a - b) / 1000 / dss.Loads.kV(), abs=3e-4)


@pytest.mark.parametrize(
    ("transformer", "wires"),
    [
        (WYE.format(4, 0.4), "1.2.3.4"),
        (WYE.format(4, 0.4), "1.2.3"),
        ("buses=[mv lv] conns=[delta delta] kvs=[13.8 .4] kvas=[45 45]", "1.2.3"),
    ],
)
def test_a_roof_at_a_three_phase_load_is_not_wired_to_a_weak_earth(imported, transformer, wires):
    load, phases = "phases=3 bus1=house kv=.4", len(wires.split("."))
    scenario = imported(
        STREET.format(transformer=transformer, phases=phases, wires=wires, load=load, base_kv=0.4), solar=1
    ).scenario
    dark_pu, sunny_pu = (customers_pu(scenario, np.array([kw])) for kw in (0.0, 3.0))
    assert len(dark_pu) == 3 and dark_pu == pytest.approx(0.994, abs=0.002) and 0.003 < max(sunny_pu - dark_pu) < 0.02


@pytest.mark.parametrize(
    ("transformer", "load"),
    [
        ("buses=[mid lv] conns=[delta wye] kvs=[12.47 .48] kvas=[90 90]", "bus1=lv.1 kv=.277"),
        ("buses=[lv mid] conns=[wye delta] kvs=[.48 12.47] kvas=[90 90]", "bus1=lv.3 kv=.277"),
        ("buses=[mid lv] conns=[delta delta] kvs=[12.47 .48] kvas=[90 90]", "bus1=lv.1.2 kv=.48"),
        ("phases=1 windings=3 buses=[mid.1 lv.1.0 lv.0.2] kvs=[7.2 .12 .12] kvas=[50 25 25]", "bus1=lv.2 kv=.12"),
    ],
)
def test_a_transformer_is_as_loaded_as_its_worst_winding(imported, transformer, load):
    scenario = imported(f"new transformer.t {transformer} xhl=2\nnew load.a phases=1 {load} kw=30 pf=1").scenario
    network, twin, none, ones = build_network(scenario), Twin(scenario), np.zeros(0), np.ones(len(scenario.buses))
    case = none, none, ones, scenario.source_pu * ones
    ours = dict(zip(network.equipment.name, network.stress(*case).loading, strict=True))["transformer.t"]
    twin.voltages(*case, network.steppers)
    assert twin.loading("transformer.t") == pytest.approx(ours, rel=1e-3)
    windings, phases = twin.feeder.dss.Transformers, twin.feeder.dss.CktElement.NumPhases()
    windings.Name("t")
    amps = abs(np.array(windings.WdgCurrents()).view(complex)).reshape(phases, windings.NumWindings(), 2)
    theirs = []
    for number in range(windings.NumWindings()):
        windings.Wdg(number + 1)
        kv = windings.kV() / (3**0.5 if phases == 3 and not windings.IsDelta() else 1)
        theirs.append(amps[:, number].max() * kv * phases / (1.1 * windings.kVA()))
    assert ours == pytest.approx(max(theirs), rel=1e-3)


@pytest.mark.parametrize(
    ("source", "after"),
    [("", "set defaultbasefrequency=50"), ("", "set basefreq=50"), ("frequency=50", ""), ("basefreq=50", "")],
)
def test_a_frequency_in_the_wrong_place_counts_for_the_whole_feeder(imported, source, after):
    found = imported(LANE.format(before="", source=source, after=after))
    assert 400 / 3**0.5 * customers_pu(found.scenario, np.zeros(0)) == pytest.approx(227.8, abs=0.05)
    assert any("50 Hz" in note for note in found.notes) == (source != "basefreq=50")


def test_two_frequencies_are_named(imported):
    with pytest.raises(InputError, match="at 50 and 60 Hz"):
        imported(LANE.format(before="set defaultbasefrequency=60", source="frequency=50", after=""))


@pytest.mark.parametrize("plant", ["", "new load.mill bus1=mid kv=12.47 kw=900"])
@pytest.mark.parametrize("solar_kw", [5, None])
def test_homes_of_0_kw_get_equal_shares(imported, plant, solar_kw):
    pole = "new transformer.t{0} phases=1 buses=[end.{0} h{0}.1] kvs=[7.2 .24] kvas=[25 25]\n"
    homes = "".join(pole.format(k) + f"new load.h{k} phases=1 bus1=h{k}.1 kv=.24 kw=0 kvar=0\n" for k in (1, 2, 3))
    found = imported(homes + plant, solar=6, solar_kw=solar_kw)
    buses, devices = found.scenario.buses, found.scenario.devices
    assert sorted(buses.name[devices.bus]) == ["h1.1", "h1.1", "h2.1", "h2.1", "h3.1", "h3.1"]
    assert devices.kw.sum() == pytest.approx(6 * (solar_kw or 7), rel=1e-3)
    assert any("0 kW" in warning for warning in found.warnings)


@pytest.mark.parametrize(
    ("code_unit", "coordinate", "across_m", "warned"),
    [("units=km", 14, 8000, False), ("", 14, 8000, True), ("", 3000, 6000, True), ("", None, 8000, True)],
)
def test_lines_without_units_get_their_codes_or_a_guess_and_a_warning(
    imported, code_unit, coordinate, across_m, warned
):
    spots = [f"setbusxy {bus} {k * (coordinate or 0)} 5" for k, bus in enumerate(("sourcebus", "mid", "end"))]
    found = imported(f"""
        new circuit.test basekv=12.47
        new linecode.wire r1=0.36 x1=0.48 r0=1.1 x0=1.5 {code_unit}
        new line.trunk bus1=sourcebus bus2=mid linecode=wire length=4
        new line.tail bus1=mid bus2=end linecode=wire length=4
        new load.a bus1=end kv=12.47 kw=100
        makebuslist
        {chr(10).join(spots)}
    """)
    buses = found.scenario.buses
    assert np.hypot(np.ptp(buses.x_m), np.ptp(buses.y_m)) == pytest.approx(across_m, rel=0.01)
    assert any("unit of length" in warning for warning in found.warnings) == warned
