"""Breaches at the edges of what a scenario may ask for, which nothing has mended."""

from dataclasses import replace

import pytest
from known_faults import assert_all_kept, assert_kept, still_broken
from rigs.grids.switched_grids import outage, with_switches
from rigs.grids.tiny_grids import fitted
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.cli import main
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario


@still_broken("a roof spills its share of `kw`, and not of what the sun gives")
def test_a_spill_is_fair_in_more_than_full_sun():
    world = needing(-1.4, zone(20))
    assert_kept(play(replace(world, solar=1.3), 40, every_ticks=50).summary, "fairness: unfair")


def test_a_slow_inverter_that_is_cut_to_nothing_is_not_unfair():
    world = needing(-0.9, zone(20, lag_s=1.5, poll_s=1.0, dead_s=0.3))
    cut = {
        "at_s": 32,
        "kind": "capacity",
        "devices": world.devices.name[world.devices.kwh > 0][:1].tolist(),
        "scale": 0,
    }
    assert_kept(play(world, 50, [cut], every_ticks=50).summary, "fairness: unfair", most=30)


@still_broken("a deep spill for roofs whose boxes are still booting outlasts their return")
def test_no_needless_spill_follows_inverters_that_reenter_before_their_boxes(tmp_path):
    assert main(["new", str(tmp_path / "feeder")]) == 0
    world = fitted(load_scenario(tmp_path / "feeder"), reenter_s=5, reenter_ramp_s=10)
    row = world.buses.name.tolist().index
    world = with_switches(replace(world, source_pu=1.045, solar=1.6), S=(row("F02p2"), row("F02p11"), True))
    events = [*outage(5, 25, "S"), {"at_s": 10, "kind": "retire", "devices": ["F02h7b", "F02h14b"]}]
    assert_kept(play(world, 75, events, every_ticks=50).summary, "harm: needless curtailment", most=1)


def test_a_zone_of_two_keeps_in_touch_on_a_channel(tmp_path):
    folder = tmp_path / "feeder"
    assert main(["new", str(folder)]) == 0
    (folder / "devices.csv").write_text(
        "device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max\n"
        "roof,F01h0,solar,15.196,13.568,7.366\nbattery,F01h10,battery,33.6,30,10.822,80,0.416,0.2,0.95\n"
    )
    world = replace(load_scenario(folder), source_pu=0.99, solar=0.1)
    events = [
        {"at_s": 3, "kind": "crash", "devices": ["battery"], "down_s": 5},
        {"at_s": 41.3, "kind": "pause", "devices": ["roof"], "down_s": 8},
        {"at_s": 60, "kind": "load", "to": 1.6, "over_s": 20},
    ]
    summaries = [play(replace(world, seed=seed), 130, events, every_ticks=50).summary for seed in (6, 8, 242)]
    assert_all_kept(summaries)


@pytest.mark.parametrize("devices", [950, 2850])
def test_a_cloud_is_fair_on_wisun(devices):
    world = with_channel(load_scenario(f"cloud:{devices}"), "wisun150")
    assert_kept(play(world, every_ticks=50).summary)


@still_broken("near the source, two openings running bring some radio nothing, and it drops its ratio")
def test_a_cloud_is_fair_on_wisun_that_loses_two_frames_in_five():
    """At the usual loss one substation's cloud in five is unfair, so no seed would show it for long."""
    world = with_channel(load_scenario("cloud:2850"), "wisun150")
    summary = play(replace(world, radio=replace(world.radio, loss=0.4)), every_ticks=50).summary
    assert_kept(summary, "fairness: unfair", most=300)
