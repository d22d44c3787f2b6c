"""One zone with a sunny branch and a loaded one, which no common ratio holds in band."""

import numpy as np
import pytest
from rigs.runs.zone_runs import play

from fairvolt.commissioning.commission import commission
from fairvolt.control.rules.corridor.plan import choose_ratio
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.scenario.load import load_scenario

HOMES = 10


def forked(folder, load_kw, with_batteries=True, events=""):
    """Homes `s0`... have solar. Homes `l0`... have the load, from 10 s on, and maybe a battery each."""
    buses = ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar", "sub,,,12.47,,,0,0,0,0"]
    buses.append("fork,sub,F,12.47,1,1,0,50,0,0")
    devices = ["device,bus,kind,kva,kw,kwh,soc,soc_min,soc_max,ramp_kw_s"]
    for i in range(HOMES):
        for branch, x_m, kw in (("s", 100 * (i + 1), 0), ("l", -100 * (i + 1), load_kw)):
            parent, ohm = (f"{branch}{i - 1}", 0.3) if i else ("fork", 25)
            buses.append(f"{branch}{i},{parent},F,12.47,{ohm},{ohm},{x_m},0,{kw},0")
        devices.append(f"pv{i},s{i},solar,45,40,,,,,20")
        if with_batteries:
            devices.append(f"b{i},l{i},battery,30,25,60,0.8,0.2,0.95,15")
    return sun_and_load_rise(folder, buses, devices, events)


def sun_and_load_rise(folder, buses, devices, events=""):
    (folder / "buses.csv").write_text("\n".join(buses))
    # The zone is named, or it would be cut at its fork.
    (folder / "devices.csv").write_text("\n".join([f"zone,{devices[0]}", *(f"F,{row}" for row in devices[1:])]))
    moves = "".join(f'[[event]]\nat_s = 10\nkind = "{kind}"\nto = 1.0\nover_s = 3\n' for kind in ("solar", "load"))
    (folder / "scenario.toml").write_text(f"duration_s = 80\nsolar = 0.3\nload = 0.3\n{moves}{events}")
    return load_scenario(folder)


def test_a_lane_leans_from_the_middle_to_the_need_of_its_own_side():
    limit = np.float32([0.3, 0.1])  # the low bus needs 0.3, and the high one -0.1
    ratio = [choose_ratio(limit + 0.2, limit, lean, 0) for lean in (1, 0.5, 0, -1)]
    np.testing.assert_allclose(ratio, [0.3, 0.15, 0, -0.1])


def test_each_device_sways_the_district_on_its_own_branch_more(tmp_path):
    world = forked(tmp_path, 40)
    settings, names = commission(world).settings, world.devices.name.tolist()
    low, high = settings["district"][names.index("b9"), LOW], settings["district"][names.index("pv9"), HIGH]
    toward_low = settings["sway"][:, low] > settings["sway"][:, high]
    assert toward_low.tolist() == [name.startswith("b") for name in names]


def test_each_branch_shares_its_own_work_and_both_come_back(tmp_path):
    run = play(forked(tmp_path, 40))
    assert not run.broken and run[20:].in_band
    loaded, sunny = run.ratio[-1, run.batteries], run.ratio[-1, ~run.batteries]
    assert loaded.min() > 0.1 and sunny.max() < -0.1
    assert max(np.ptp(loaded), np.ptp(sunny)) < 0.1


@pytest.mark.parametrize("deaf", ["pv", "b"])
def test_an_island_does_not_obey_buses_that_cannot_hear_it(tmp_path, deaf):
    unheard = [f"{'b' if deaf == 'pv' else 'pv'}{i}" for i in range(HOMES)]
    cut = f'[[event]]\nat_s = 0\nkind = "partition"\none_way = true\ndevices = {unheard}\n'
    run = play(forked(tmp_path, 40, events=cut))
    assert not run.broken and run[20:].in_band


def test_a_hopeless_branch_costs_the_other_nothing(tmp_path):
    run = play(forked(tmp_path, 55, with_batteries=False))
    assert not run.broken and run.summary["v_min_pu"] < 0.92
    assert run[:10].v_pu.max() < 1.06 and run[16:].v_pu.max() < 1.05


def test_homes_beside_a_hopeless_branch_stay_in_band_as_well_as_on_a_local_curve(tmp_path):
    world = forked(tmp_path, 55, with_batteries=False)
    run, local = play(world), play(world, rule="local")
    assert not run.broken
    ours_s, local_s = run.summary["out_of_band_bus_s"], local.summary["out_of_band_bus_s"]
    assert ours_s <= local_s


def test_homes_beside_a_hopeless_pump_are_held_as_well_as_by_a_local_curve(tmp_path):
    buses = ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar", "sub,,,12.47,,,0,0,0,0"]
    buses += ["fork,sub,F,12.47,1,1,0,100,0,0", "pump,fork,F,12.47,20,20,-3000,0,500,120"]
    buses += ["h0,fork,F,12.47,30,40,3000,0,0,0"]
    buses += [f"h{i + 1},h{i},F,12.47,0.2,0.2,{3050 + 50 * i},0,1,0" for i in range(20)]
    devices = ["device,bus,kind,kva,kw,ramp_kw_s", *(f"pv{i},h{i + 1},solar,22,20,8" for i in range(20))]
    world = sun_and_load_rise(tmp_path, buses, devices)
    run, local = play(world), play(world, rule="local")
    assert not run.broken and run.v_pu.max() < 1.05
    assert run.summary["out_of_band_bus_s"] <= local.summary["out_of_band_bus_s"]


def test_a_deep_conflict_keeps_as_much_guard_as_it_has_room_for():
    limit = np.float32([2, 0.3])
    ratio = [choose_ratio(limit + 0.2, limit, -1, room) for room in (0, 0.1, 1)]
    np.testing.assert_allclose(ratio, [-0.3, -0.4, -0.5], atol=1e-6)
