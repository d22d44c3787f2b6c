"""A battery on one phase of a service holds back for the next phase, and the audit excuses that and no more."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_all_kept, assert_kept, still_broken
from rigs.runs.zone_runs import play, voltages_pu

from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.zoning import with_links_across_zones

# No device can bring the mill in, so every zone goes to its limit.
SHOP_AND_MILL = """
new circuit.street basekv=12.47 pu=1.0 bus1=head
new line.trunk bus1=head bus2=pole length=1 units=km r1=2 x1=3 r0=2 x0=3 c1=0 c0=0
new transformer.shop buses=[pole drop] kvs=[12.47 0.208] kvas=[500 500] xhl=1 %rs=[0.2 0.2]
new line.service bus1=drop bus2=shop length=1 r1=0.015 x1=0.003 r0=0.09 x0=0.018 c1=0 c0=0
new load.shop bus1=shop kv=0.208 kw={shop_kw} pf=1 vminpu=0.7
new line.spur bus1=pole bus2=mill length=1 units=km r1=30 x1=10 r0=30 x0=10 c1=0 c0=0
new load.mill bus1=mill kv=12.47 kw=400 pf=1 vminpu=0.7
new storage.shop phases=1 bus1=shop.1 kv=0.12 kwrated=15 kva=16.8 kwhrated=40 %stored=80
new pvsystem.a phases=1 bus1=mill.1 kv=7.2 kva=5 pmpp=4
new pvsystem.b like=a bus1=mill.2
new pvsystem.c like=a bus1=mill.3
{roof}
set voltagebases=[12.47 0.208]
calcvoltagebases
"""
SHOP = ["shop.1", "shop.2", "shop.3"]
SHOP_ROOF, MILL_ROOFS = ["pvsystem.shop"], ["pvsystem.a", "pvsystem.b", "pvsystem.c"]
UNHEARD_ROOF = "a battery assumes the worst sun on a roof that it cannot hear"
OUT_LONGER = "more time out of band"
ADDS_TIME_OUT = still_broken("help for a hopeless bus puts the next phase just out of band")
NEAR_THE_EDGE_KW, FAR_INSIDE_KW, INSIDE_KW, FAR_UNDER_KW, LOWEST_KW = 104, 5, 60, 160, 230


@pytest.fixture(autouse=True, scope="module")
def opendss():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


def street(tmp_path, shop_kw, roof_phase=None, script=SHOP_AND_MILL):
    roof = f"new pvsystem.shop phases=1 bus1=shop.{roof_phase} kv=0.12 kva=11 pmpp=10" if roof_phase else ""
    (master := tmp_path / "master.dss").write_text(script.format(shop_kw=shop_kw, roof=roof))
    return replace(import_feeder(master, FleetOrder()).scenario, solar=0.0, load=1.0)


def giving(share):
    """The default rule, but its batteries give this share of what the ratio asks."""

    class Giving(find_rule(DEFAULT_RULE)):
        spares_next_phase = False

        def power(self, view, decision):
            return [each * np.where(view.reach.inject_kw > 0, share, 1) for each in super().power(view, decision)]

    return Giving


def counts(run):
    return {name: set(promise["counts"]) for name, promise in run.summary["promises"].items() if not promise["kept"]}


def out_longer(*case):
    return pytest.param(*case, marks=ADDS_TIME_OUT)


def assert_kept_or_out_longer(*summaries, known=()):
    """Any time out of band beyond the promise's 10% is a known breach, and beyond 70% it is a plain failure."""
    for summary in summaries:
        if OUT_LONGER in summary["promises"]["harm"]["counts"]:
            assert summary["out_of_band_bus_s"] <= 1.7 * summary["no_control"]["out_of_band_bus_s"]
    assert_all_kept(summaries, f"harm: {OUT_LONGER}", *known)


def test_at_its_limit_the_battery_does_harm(tmp_path):
    run = play(street(tmp_path, NEAR_THE_EDGE_KW), 20, rule=giving(1), hosts=1)
    assert counts(run) == {"harm": {"pushed out of band", OUT_LONGER}}


@ADDS_TIME_OUT
def test_so_it_gives_only_what_the_next_phase_can_bear(tmp_path):
    run = play(street(tmp_path, NEAR_THE_EDGE_KW), 20, hosts=1)
    assert 1 < run.p_kw[-1].max() < 10
    assert_kept_or_out_longer(run.summary)


@pytest.mark.parametrize(("shop_kw", "share"), [(NEAR_THE_EDGE_KW, 0.03), (FAR_INSIDE_KW, 0.6)])
def test_to_hold_back_for_a_customer_who_is_in_band_is_no_excuse(tmp_path, shop_kw, share):
    run = play(street(tmp_path, shop_kw), 20, rule=giving(share), hosts=1)
    assert counts(run) == {"voltage": {"not at limit"}}


@pytest.mark.parametrize(
    ("shop_kw", "share", "harm"), [(NEAR_THE_EDGE_KW, 0.2, {"harm": {OUT_LONGER}}), (FAR_UNDER_KW, 0.1, {})]
)
def test_nor_is_it_for_one_who_has_hardly_been_harmed(tmp_path, shop_kw, share, harm):
    run = play(street(tmp_path, shop_kw), 20, rule=giving(share), hosts=1)
    assert counts(run) == {"voltage": {"not at limit"}} | harm


@pytest.mark.parametrize(
    ("shop_kw", "roof_phase"),
    [(FAR_UNDER_KW, None), out_longer(INSIDE_KW, 1)],
    ids=["out of band anyway", "a roof in the dark"],
)
def test_nor_where_its_limit_would_break_no_promise(tmp_path, shop_kw, roof_phase):
    world = street(tmp_path, shop_kw, roof_phase)
    assert counts(play(world, 12, rule=giving(0.3), hosts=1)) == {"voltage": {"not at limit"}}
    assert_kept_or_out_longer(play(world, 12, rule=giving(1), hosts=1).summary)


@pytest.mark.parametrize(("shop_kw", "roof_phase"), [(FAR_UNDER_KW, None), (INSIDE_KW / 2, 1)])
def test_there_it_goes_to_its_limit(tmp_path, shop_kw, roof_phase):
    run = play(street(tmp_path, shop_kw, roof_phase), 12, hosts=1)
    assert run.p_kw[-1, run.batteries] == pytest.approx(15, abs=0.1)
    assert_kept(run.summary)


@pytest.mark.parametrize(("sun", "to"), [(0.0, 1.0), (1.0, 0.0)])
@pytest.mark.parametrize("shop_kw", [out_longer(INSIDE_KW), NEAR_THE_EDGE_KW])
def test_it_follows_the_sun_of_a_roof_on_its_own_phase(tmp_path, shop_kw, sun, to):
    world = replace(street(tmp_path, shop_kw, roof_phase=1), solar=sun)
    assert_kept_or_out_longer(play(world, 30, [{"at_s": 15.3, "kind": "solar", "to": to}], hosts=1).summary)


def three_roofs_at_the_mill(tmp_path, shop_kw, roof_phase=None, sun=0.0):
    # With `like`, two roofs end up between a phase and itself, where 0 pu would be the lowest.
    script = SHOP_AND_MILL.replace("like=a", "phases=1 kv=7.2 kva=5 pmpp=4")
    return replace(street(tmp_path, shop_kw, roof_phase, script), solar=sun)


@pytest.mark.parametrize(
    ("shop_kw", "roof_phase", "sun", "roofs"),
    [
        (NEAR_THE_EDGE_KW, 2, 1.0, SHOP_ROOF),
        out_longer(NEAR_THE_EDGE_KW, 1, 1.0, SHOP_ROOF),
        out_longer(INSIDE_KW, 1, 1.0, SHOP_ROOF),
        out_longer(INSIDE_KW, 1, 1.0, MILL_ROOFS),
        out_longer(NEAR_THE_EDGE_KW, 1, 0.0, MILL_ROOFS),
        out_longer(INSIDE_KW, 1, 0.0, MILL_ROOFS),
    ],
)
def test_it_takes_no_roofs_sun_for_anothers(tmp_path, shop_kw, roof_phase, sun, roofs):
    cloud = {"at_s": 12, "kind": "solar", "to": 1 - sun, "over_s": 10, "devices": roofs}
    assert_kept_or_out_longer(
        play(three_roofs_at_the_mill(tmp_path, shop_kw, roof_phase, sun), 40, [cloud], hosts=1).summary
    )


@pytest.mark.parametrize("sun", [out_longer(1.0), pytest.param(0.5, marks=still_broken(UNHEARD_ROOF))])
def test_it_does_no_harm_beside_a_roof_with_more_panels_than_inverter(tmp_path, sun):
    script = SHOP_AND_MILL.replace("like=a", "phases=1 kv=7.2 kva=5 pmpp=4")
    script = script.replace("{roof}", "{roof} kva=10 pmpp=14")
    assert_kept_or_out_longer(
        play(replace(street(tmp_path, INSIDE_KW, 1, script), solar=sun), 40, hosts=1).summary,
        known=["voltage: not at limit", "fairness: unfair"],
    )


@still_broken(UNHEARD_ROOF)
def test_it_goes_to_its_limit_beside_a_dark_roof_and_a_customer_far_under_the_band(tmp_path):
    run = play(three_roofs_at_the_mill(tmp_path, FAR_UNDER_KW, 2, 0.0), 15, hosts=1)
    assert_kept(run.summary, "voltage: not at limit")


@pytest.mark.parametrize(
    ("shop_kw", "roof_phase", "sun", "safe_share", "by_the_roof"),
    [
        out_longer(70, 3, 1.0, 0.15, {}),
        (FAR_UNDER_KW, 3, 1.0, 0.1, {}),
        out_longer(98, 3, 0.0, 0.15, {"harm": {OUT_LONGER}}),
        out_longer(NEAR_THE_EDGE_KW, 1, 0.0, 0.05, {"harm": {OUT_LONGER}}),
    ],
)
def test_a_roof_that_pulls_too_is_no_excuse_for_giving_nothing(
    tmp_path, shop_kw, roof_phase, sun, safe_share, by_the_roof
):
    """No link leads to a roof on another phase, but what its vars leave of promise 6's margin is safe in any sun."""
    world = three_roofs_at_the_mill(tmp_path, shop_kw, roof_phase, sun)
    assert counts(play(world, 15, hosts=1, rule=giving(0))) == {"voltage": {"not at limit"}} | by_the_roof
    assert_kept_or_out_longer(
        play(world, 15, hosts=1, rule=giving(safe_share)).summary, play(world, 15, hosts=1).summary
    )


@ADDS_TIME_OUT
def test_two_that_hold_back_together_need_each_use_only_its_part_of_the_margin(tmp_path):
    script = SHOP_AND_MILL.replace("like=a", "phases=1 kv=7.2 kva=5 pmpp=4").replace("{roof}", "{roof} kva=8 pmpp=7.2")
    run = play(street(tmp_path, 113, 3, script), 13, hosts=1)
    assert 0 < run.q_kvar[-1, 3] < 0.44 * 8 / 2
    assert_kept_or_out_longer(run.summary)


def clouding_over(tmp_path, fault):
    events = [{"at_s": 12, **fault}, {"at_s": 13, "kind": "solar", "to": 0.0, "over_s": 10}]
    return play(three_roofs_at_the_mill(tmp_path, NEAR_THE_EDGE_KW, 1, 1.0), 40, events, hosts=1).summary


@ADDS_TIME_OUT
def test_in_a_silence_it_trusts_no_old_sun(tmp_path):
    assert_kept_or_out_longer(clouding_over(tmp_path, {"kind": "silence", "devices": ["storage.shop"]}))


@still_broken(UNHEARD_ROOF)
def test_it_gives_what_it_can_beside_a_roof_whose_controller_is_dead(tmp_path):
    summary = clouding_over(tmp_path, {"kind": "crash", "down_s": 60, "devices": SHOP_ROOF})
    assert_kept_or_out_longer(summary, known=["voltage: not at limit"])


@ADDS_TIME_OUT
def test_it_gives_what_it_can_beside_a_derated_roof(tmp_path):
    cut = {"at_s": 12, "kind": "capacity", "scale": 0.2, "devices": SHOP_ROOF}
    run = play(three_roofs_at_the_mill(tmp_path, NEAR_THE_EDGE_KW, 1, 1.0), 30, [cut], hosts=1)
    assert_kept_or_out_longer(run.summary)


@pytest.mark.parametrize("shop_kw", [INSIDE_KW, 80])
@ADDS_TIME_OUT
def test_it_does_not_take_an_opted_out_roof_for_a_dark_one(tmp_path, shop_kw):
    world = three_roofs_at_the_mill(tmp_path, shop_kw, 1, 1.0)
    opt_out = {"at_s": 12, "kind": "order", "order": "opt_out", "zone": "A", "member": "pvsystem.shop"}
    assert_kept_or_out_longer(play(world, 40, [opt_out], hosts=1).summary)


@still_broken(UNHEARD_ROOF)
def test_it_goes_to_its_limit_at_night_beside_a_roof_that_takes_no_part(tmp_path):
    world = three_roofs_at_the_mill(tmp_path, INSIDE_KW / 2, 1)
    devices = replace(world.devices, takes_part=world.devices.name != "pvsystem.shop")
    world = replace(world, devices=devices, links=world.links[devices.takes_part[world.links].all(axis=1)])
    assert_kept(play(world, 12, hosts=1).summary, "voltage: not at limit")


def test_it_takes_no_customer_far_under_the_lowest(tmp_path):
    world = three_roofs_at_the_mill(tmp_path, LOWEST_KW)
    lowest_pu = voltages_pu(world)[world.buses.watched].min()
    assert play(world, 5, rule=giving(1), hosts=1).summary["v_min_pu"] < lowest_pu - 0.01
    run = play(world, 20, hosts=1)
    assert run.summary["v_min_pu"] > lowest_pu - 0.01
    assert_kept(run.summary)


@pytest.mark.parametrize(("to", "over_s"), [out_longer(0.75, 0), (0.6, 30)])
def test_it_gives_more_as_the_load_falls(tmp_path, to, over_s):
    falling = {"at_s": 15, "kind": "load", "to": to, "over_s": over_s}
    run = play(street(tmp_path, NEAR_THE_EDGE_KW), 20 + over_s, [falling], hosts=1)
    assert run.p_kw[-1].max() > 10
    assert_kept_or_out_longer(run.summary)


@ADDS_TIME_OUT
def test_it_holds_back_for_a_roof_beside_it_too(tmp_path):
    run = play(street(tmp_path, NEAR_THE_EDGE_KW, roof_phase=1), 20, hosts=1)
    assert run.q_kvar[-1].max() == pytest.approx(0.44 * 11, abs=0.1)
    assert_kept_or_out_longer(run.summary)


@still_broken("the battery counts on help from a roof of another zone, which is at rest")
def test_it_holds_back_while_the_other_zones_rest(tmp_path):
    run = play(replace(street(tmp_path, INSIDE_KW, roof_phase=2), solar=1.0), 8, hosts=1)
    assert_kept_or_out_longer(run.summary, known=["harm: pushed out of band"])


@still_broken("the battery counts on the vars of a roof of another zone, and cannot hear that they are gone")
@pytest.mark.parametrize("change", [{"kind": "retire"}, {"kind": "capacity", "scale": 0.2}], ids=["retired", "cut"])
def test_it_holds_back_further_once_the_next_phase_has_lost_its_roof(tmp_path, change):
    world = three_roofs_at_the_mill(tmp_path, NEAR_THE_EDGE_KW, 2, 1.0)
    run = play(world, 30, [{"at_s": 12, "devices": SHOP_ROOF, **change}], hosts=1)
    assert_kept(run.summary, "harm: pushed out of band")


@still_broken("the battery counts on the vars of a roof of another zone, and cannot hear that they have lapsed")
def test_it_holds_back_further_while_that_roofs_controller_is_down(tmp_path):
    script = SHOP_AND_MILL.replace("like=a", "phases=1 kv=7.2 kva=5 pmpp=4")
    world = street(tmp_path, 113, 3, script.replace("{roof}", "{roof} kva=12 pmpp=10.8"))
    assert counts(play(world, 22, hosts=1)) in ({}, {"harm": {OUT_LONGER}})
    run = play(world, 22, [{"at_s": 10, "kind": "crash", "down_s": 3, "devices": SHOP_ROOF}], hosts=1)
    assert_kept_or_out_longer(run.summary, known=["harm: pushed out of band"])


@ADDS_TIME_OUT
def test_it_holds_back_further_once_the_roof_beside_it_is_raised(tmp_path):
    script = SHOP_AND_MILL.replace("like=a", "phases=1 kv=7.2 kva=5 pmpp=4").replace("{roof}", "{roof} kva=8 pmpp=7.2")
    raising = {"at_s": 12, "kind": "capacity", "scale": 1.6, "devices": SHOP_ROOF}
    assert_kept_or_out_longer(play(street(tmp_path, 110, 1, script), 30, [raising], hosts=1).summary)


@still_broken("it keeps 0.005 pu in hand, and a step of up to 0.01 pu is no shock")
def test_a_small_step_of_load_does_no_harm_while_it_holds_back(tmp_path):
    run = play(street(tmp_path, 80), 15, [{"at_s": 12, "kind": "load", "to": 1.24, "buses": SHOP}], hosts=1)
    assert_kept_or_out_longer(run.summary, known=["harm: pushed out of band"])


def test_where_the_next_phase_has_room_it_goes_to_its_limit(tmp_path):
    run = play(street(tmp_path, FAR_INSIDE_KW), 20, hosts=1)
    assert run.p_kw[-1].max() == pytest.approx(15, abs=0.1)
    assert_kept(run.summary)


def ckt7(shared, seed, **weather):
    order = FleetOrder(solar=350, batteries=120, seed=seed)
    return replace(import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", order).scenario, **weather)


@pytest.mark.parametrize(("load", "sun"), [(1.0, 0.0), (1.15, 0.3)])
def test_on_epri_ckt7_it_holds_back_no_more_than_it_must(shared, load, sun):
    assert_kept(play(ckt7(shared, 1, load=load, solar=sun), 12, every_ticks=50).summary)


@still_broken(UNHEARD_ROOF)
def test_on_epri_ckt7_it_learns_the_sun_where_links_cross_the_zones(shared):
    world = with_links_across_zones(ckt7(shared, 1, load=1.0, solar=0.0))
    assert_kept(play(world, 12, every_ticks=50).summary, "voltage: not at limit")


@still_broken("it overrates by 0.002 pu the harm that it does to a customer at the very edge")
def test_on_epri_ckt7_it_gives_all_that_a_customer_at_the_edge_can_bear(shared):
    run = play(ckt7(shared, 800003, load=1.0, solar=0.0), 22, [{"at_s": 13.3, "kind": "solar", "to": 1.0}])
    assert_kept(run.summary, "voltage: not at limit")


@still_broken("a device that spills or charges lifts the next phase of its service")
def test_a_high_noon_on_epri_ckt7_lifts_no_other_phase_out(shared):
    world = ckt7(shared, 3, load=0.2, solar=1.0)
    run = play(replace(world, source_pu=world.source_pu + 0.03), 15, every_ticks=50)
    assert_kept(run.summary, "harm: pushed out of band", "voltage: not at limit")
