"""A default zone is cut where its wires fork, and its orders stay whole."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import play

from fairvolt.cli import main
from fairvolt.cluster.continued_scenario import continued
from fairvolt.cluster.zone_changes import former_homes
from fairvolt.errors import InputError
from fairvolt.operator.order_commands import zone_names
from fairvolt.scenario.load import as_if_loaded, load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses
from fairvolt.wire.zones import read_zones, zones_of

PARTS = ("F1@bar", "F1@vale1")
PAUSE = '[[event]]\nat_s = 5\nkind = "order"\norder = "pause"\nzone = "{}"\n'


def tables(folder, zone="", trunk_ohm=1, vale_ohm=10, vale_homes=12, feeder="F1", more=""):
    """Two branches of one feeder. At noon the hill must spill, and the vale need not."""
    buses = ["bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer", "bar,,12.47,0,0,0,0,0,0,,0"]
    buses.append(f"trunk,bar,12.47,{trunk_ohm},0.3,0,0,0,0,{feeder},0")
    devices = ["device,bus,kind,kva,kw,ramp_kw_s,zone"]
    for name, homes, ohm, span_m in (("hill", 13, 18, 60), ("vale", vale_homes, vale_ohm / 5, -60)):
        for n in range(1, homes + 1):
            parent = f"{name}{n - 1}" if n > 1 else "trunk"
            buses.append(f"{name}{n},{parent},12.47,{ohm},{0.3 * ohm},1,0.2,{span_m * n},0,{feeder},1")
            devices.append(f"roof-{name}{n},{name}{n},solar,8,7.2,3,{zone}")
    folder.mkdir(exist_ok=True)
    (folder / "buses.csv").write_text("\n".join(buses))
    (folder / "devices.csv").write_text("\n".join(devices))
    (folder / "scenario.toml").write_text(f"source_pu = 1.03\nsolar = 1\nload = 0.25\n{more}")
    return load_scenario(folder)


def as_stored(scenario, folder):
    write_scenario(scenario, folder)
    return load_scenario(folder, any_units=True)


@pytest.mark.parametrize("feeder", ["F1", ""])
def test_a_healthy_branch_spills_nothing_for_a_weak_one(tmp_path, feeder):
    cut, whole = (play(tables(tmp_path, zone, feeder=feeder), 70, every_ticks=10) for zone in ("", "both"))
    in_the_vale = np.array(["vale" in name for name in cut.world.devices.name])
    assert cut.world.zones == (f"{feeder}@bar", f"{feeder}@vale1") and (cut.world.devices.zone == in_the_vale).all()
    assert cut[30:].in_band and not cut[30:].cmd_kw[:, in_the_vale].any()
    assert_kept(cut.summary)
    assert whole.world.zones == ("both",) and whole[30:].cmd_kw[:, in_the_vale].mean() < -1


@pytest.mark.parametrize(
    "change",
    [{"zone": "F1"}, {"more": PAUSE.format("F1")}, {"trunk_ohm": 60}, {"vale_homes": 7}],
    ids=["a row names it", "an order names it", "a weak trunk", "a short branch"],
)
def test_a_zone_stays_whole(tmp_path, change):
    assert tables(tmp_path, **change).zones == ("F1",)


def test_a_cut_leaves_the_links_alone_and_they_still_follow_a_programs_radio(tmp_path):
    cut, whole = tables(tmp_path, more=PAUSE.format(PARTS[1])), tables(tmp_path, "F1")
    assert cut.zones == PARTS and np.array_equal(cut.links, whole.links)
    sparser = [
        as_if_loaded(replace(each, radio=replace(each.radio, neighbors=3), as_loaded=each)) for each in (cut, whole)
    ]
    assert len(sparser[0].links) < len(cut.links) and np.array_equal(sparser[0].links, sparser[1].links)


def test_a_command_for_the_zone_goes_to_all_of_its_parts(tmp_path):
    zones = zones_of(tables(tmp_path), {})
    assert zone_names(["F1", PARTS[1]], zones) == [*PARTS] and zone_names([PARTS[1]], zones) == [PARTS[1]]
    with pytest.raises(InputError, match="no zone 'F'"):
        zone_names(["F"], zones)


@pytest.mark.parametrize(
    ("first", "second", "zones"),
    [({"zone": "F1"}, {}, ("F1",)), ({}, {}, PARTS), ({}, {"trunk_ohm": 60}, PARTS), ({}, {"vale_homes": 20}, PARTS)],
    ids=[
        "an earlier release left it whole",
        "the same tables",
        "the fork is no longer stiff",
        "the vale is the larger",
    ],
)
def test_no_device_leaves_its_zone_and_its_orders_when_a_cluster_is_prepared_again(tmp_path, first, second, zones):
    earlier = as_stored(tables(tmp_path / "tables", **first), tmp_path / "stored")
    for _ in range(2):
        later = continued(tables(tmp_path / "tables", **second), earlier, [])
        assert later.zones == zones and former_homes(later, earlier, ()) == []
        assert set(later.devices.zone[["vale" in name for name in later.devices.name]]) == {len(zones) - 1}
        earlier = as_stored(later, tmp_path / "stored")


@pytest.mark.parametrize(("first", "zones"), [("F1", ("F1",)), ("", PARTS)])
def test_nor_when_boxes_are(tmp_path, first, zones, addresses_are_only_text):
    meters = "[inverters]\npoll_s = 1\nlag_s = 2\nstep_pu = 0.0004\n"
    names, folder = tables(tmp_path / "tables", first).devices.name, tmp_path / "pilot"
    free = loopback_addresses(len(names), len(names))
    places = zip(names, free.hosts, free.grids, strict=True)
    rows = [f"{name},{LOOPBACK}:{agent},{LOOPBACK}:{inverter}" for name, (_, agent), (_, inverter) in places]
    (boxes := tmp_path / "boxes.csv").write_text("\n".join(["device,agent,inverter", *rows]))
    for change in ({"zone": first}, {"trunk_ohm": 60} if not first else {}):
        tables(tmp_path / "tables", more=meters, **change)
        assert main([*map(str, ["prepare", tmp_path / "tables", "--agents", boxes, "--out", folder])]) == 0
        assert tuple(read_zones(folder)) == zones
