"""Two feeders of one busbar: a weak one that must spill, and a healthy one."""

import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.load import load_scenario

HOMES, ROOF_KW = 12, 7.2
SPAN_OHM = {"hill": 20, "vale": 0.5}


@pytest.fixture(scope="module")
def noon(tmp_path_factory):
    def run(zone=None, named=True, kv=12.47, bar=""):
        header = "bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer"
        buses = [header, f"bar,,{kv},0,0,0,0,0,0,{bar},0"]
        devices, folder = ["device,bus,kind,kva,kw,ramp_kw_s,zone"], tmp_path_factory.mktemp("busbar")
        for (name, ohm), span_m in zip(SPAN_OHM.items(), (60, -60), strict=True):
            r_ohm, feeder = ohm * (kv / 12.47) ** 2, name * named
            for n in range(1, HOMES + 1):
                parent = f"{name}{n - 1}" if n > 1 else "bar"
                buses.append(f"{name}{n},{parent},{kv},{r_ohm},{0.3 * r_ohm},1,0.2,{span_m * n},0,{feeder},1")
                devices.append(f"roof-{name}{n},{name}{n},solar,8,{ROOF_KW},3,{zone or feeder}")
        (folder / "buses.csv").write_text("\n".join(buses))
        (folder / "devices.csv").write_text("\n".join(devices))
        (folder / "scenario.toml").write_text("source_pu = 1.03\nsolar = 1\nload = 0.25\n")
        return play(load_scenario(folder), 70, every_ticks=10)

    return run


def spilled_in_the_vale(run):
    """As a share of its sun, once the zone has settled."""
    in_the_vale = ["vale" in name for name in run.world.devices.name]
    return -run[30:].cmd_kw[:, in_the_vale].mean() / ROOF_KW


def test_with_a_zone_for_each_feeder_the_healthy_one_spills_nothing(noon):
    run = noon()
    assert run[30:].in_band and spilled_in_the_vale(run) == 0
    assert_kept(run.summary)


@still_broken("balanced tables keep a written zone whole, and a zone has one ratio")
def test_nor_does_it_in_one_zone_with_the_weak_one(noon):
    run = noon("both")
    share = spilled_in_the_vale(run)
    assert run[30:].in_band and share < 0.65 and run.broken.keys() <= {"harm"}
    assert_mended(share < 0.01, share)


@pytest.mark.parametrize(("named", "kv"), [(True, 12.47), (False, 12.47), (True, 0.4)])
def test_the_zone_keeps_the_name_that_orders_use_and_the_audit_judges_each_feeders_spill(noon, named, kv):
    run = noon("both", named, kv)
    assert run.world.zones == ("both",)
    assert spilled_in_the_vale(run) > 0.5 and run.broken.keys() == {"harm"}


def test_so_it_does_where_they_fork_within_a_named_feeder(noon):
    run = noon("both", bar="trunk")
    share = spilled_in_the_vale(run)
    assert 0.1 < share < 0.65 and run.broken.keys() == {"harm"}
