"""The watermark: what it finds, what it yields to, and its command."""

import json
from dataclasses import replace

import numpy as np
import pytest
from ordered_zones import NAMES, NOON, SLOW, Ordered, crash, order, sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.commissioning.mistakes import with_wrong_phases
from fairvolt.control.orders.tones import RADIANS_PER_S, TONES, answers_pu
from fairvolt.errors import InputError
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import AS_DRAWN
from fairvolt.operator.client import Client
from fairvolt.operator.wrong_records import findings
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.zones import read_zones, write_zones, zones_of

REAL = replace(SLOW, step_pu=0.00042)
SMALL = replace(load_scenario("small"), duration_s=125, inverters=REAL)


def idle(duration_s, *events):
    return with_events(replace(NOON, duration_s=duration_s, solar=0.3, source_pu=1.0), events)


def statuses(scenario, run):
    devices = scenario.devices
    return dict(zip(devices.name.tolist(), map(run.cluster.node.core.status, devices.id.tolist()), strict=True))


def heard_in(scenario, run):
    return {name: each["watermark"] for name, each in statuses(scenario, run).items() if "watermark" in each}


def zones_in(scenario):
    return zones_of(scenario, dict.fromkeys(range(len(scenario.devices)), 0))


def found_in(scenario, run):
    return findings(heard_in(scenario, run), zones_in(scenario))


def sounded(*events, zones=SMALL.zones, named=None, **columns):
    """Three feeders of one substation, with those columns for their devices."""
    world = replace(SMALL, zones=zones, devices=replace(SMALL.devices, recorded_bus=SMALL.devices.bus, **columns))
    scenario = with_events(world, [*(order(1, "watermark", zone, for_s=122) for zone in named or zones), *events])
    return scenario, Ordered(scenario)


def on_the_last_feeder(row):
    bus = SMALL.devices.bus.copy()
    bus[row] = bus[-1]
    return bus


def test_a_tone_is_heard_through_taps_a_cloud_and_a_gap():
    time_s = np.arange(0, 300, 2.0)
    v_pu = 1 + 5e-4 * np.sin(RADIANS_PER_S[4] * time_s) + np.random.default_rng(1).normal(0, 1.5e-4, len(time_s))
    v_pu += 0.00625 * (time_s // 70) - 0.03 * ((time_s - 100) / 30).clip(0, 1)
    v_pu[10:20] = np.nan
    answers = answers_pu(time_s, v_pu)
    assert answers[0, 4] == pytest.approx(5e-4, rel=0.2)
    assert abs(np.delete(answers, 4, axis=1)).max() < 2e-4
    assert answers_pu(time_s[:30], v_pu[:30]) is None


def test_the_command_lists_the_devices_on_another_phase(tmp_path, monkeypatch, capsys):
    feeder = replace(draw_case(2, "feeders").scenario, duration_s=125, inverters=REAL, radio=NOON.radio)
    marks = [order(2, "watermark", zone, for_s=120, id="survey") for zone in feeder.zones]
    scenario = with_events(with_wrong_phases(feeder, 0.2), marks)
    run, devices, folder = Ordered(scenario), scenario.devices, prepare(scenario, tmp_path / "c", "corridor", hosts=1)
    assert run.breaches == []
    monkeypatch.setattr(Client, "all_statuses", lambda *_: json.loads(json.dumps(statuses(scenario, run))))
    listing = ["watermark", "--list", "--cluster", str(folder.path)]
    assert main([*listing, "--json"]) == 0
    records = zip(devices.name, np.array(scenario.zones)[devices.zone], scenario.buses.feeder[devices.bus], strict=True)
    wrong = [{"device": name, "recorded": told, "zone": true} for name, told, true in records if told != true]
    found = json.loads(capsys.readouterr().out)
    assert found["elsewhere"] == wrong != []
    assert len(found["as_recorded"]) == len(devices) - len(wrong)
    assert main([*listing, "--id", "survey"]) == 0
    assert "{device}: on record in {recorded}, but answers to {zone}".format(**wrong[0]) in capsys.readouterr().out
    assert main([*listing, "--id", "another"]) == 3


def test_one_device_answers_to_the_next_feeder_and_a_stuck_meter_to_none():
    world = replace(load_scenario("noon:600"), duration_s=125, solar=0.3, source_pu=1.0, inverters=REAL)
    bus, moved = world.devices.bus.copy(), np.flatnonzero(world.devices.zone == 0)[-1]
    bus[moved] = bus[world.devices.zone == 1][-1]
    world = replace(world, devices=replace(world.devices, bus=bus, recorded_bus=world.devices.bus))
    name, deaf = world.devices.name[[moved, moved - 2]].tolist()
    stuck = {"at_s": 0, "kind": "sensor", "devices": [deaf], "fault": "stuck", "pu": 1.0}
    scenario = with_events(world, [stuck, *(order(1, "watermark", zone, for_s=122) for zone in world.zones)])
    found = found_in(scenario, run := Ordered(scenario))
    assert run.breaches == []
    assert (found.elsewhere, found.in_none) == ({name: 1}, [deaf])


def test_it_yields_to_an_opt_out_a_silence_and_a_pause():
    silence = {"at_s": 5, "kind": "silence", "devices": NAMES[1:2]}
    events = order(1, "watermark", for_s=120), order(2, "opt_out", member=NAMES[0]), silence, order(25, "pause")
    run = Ordered(scenario := idle(123, *events))
    assert run.breaches == []
    assert run.acting(10, 24).tolist() == [name not in NAMES[:2] for name in NAMES]
    assert not run.acting(28, 123).any()
    assert found_in(scenario, run) == ([], {}, [], NAMES, [], [0])


def test_it_takes_nothing_from_a_zone_at_its_limit():
    run = Ordered(sunny(45, order(1, "watermark", for_s=120), source_pu=1.2))
    assert run.breaches == []
    assert not np.ptp(run.column("cmd_kvar", 25, 45), axis=0).any()
    assert np.ptp(run.column("cmd_kw", 25, 45), axis=0).max() < 1e-3


def test_it_ends_on_time_and_a_late_restart_is_undecided():
    run = Ordered(scenario := idle(130, order(1, "watermark", for_s=122), crash(100, NAMES[:1], 3)))
    assert run.breaches == []
    assert run.acting(115, 122).all() and not run.acting(124, 130).any()
    assert found_in(scenario, run) == (NAMES[1:], {}, [], NAMES[:1], [], [])


def test_nobody_is_borne_out_while_a_feeder_of_the_substation_is_not_heard(tmp_path, monkeypatch, capsys):
    scenario, run = sounded(bus=on_the_last_feeder(0), named=SMALL.zones[:2])
    folder = prepare(scenario, tmp_path / "c", "corridor", hosts=1)
    monkeypatch.setattr(Client, "all_statuses", lambda *_: statuses(scenario, run))
    assert main(["watermark", "--list", "--cluster", str(folder.path), "--zone", "F01", "--zone", "F02", "--json"]) == 3
    found = json.loads(capsys.readouterr().out)
    assert len(found["unconfirmed"]) > 100 and (found["as_recorded"], found["quiet_zones"]) == ([], ["F03"])
    without_a_zone = {name: zone for name, zone in zones_in(scenario).items() if name != "F03"}
    found = findings(heard_in(scenario, run), without_a_zone)
    assert len(found.unconfirmed) > 100 and found.as_recorded == found.quiet_zones == []


def test_a_few_three_phase_customers_are_no_unheard_feeder():
    feeder = SMALL.buses.feeder.copy()
    feeder[np.setdiff1d(np.flatnonzero(SMALL.buses.load_kw), SMALL.devices.bus)[0]] = "ABC"
    zones = zones_in(replace(SMALL, buses=replace(SMALL.buses, feeder=feeder)))
    assert [zone.supply_feeders for zone in zones.values()] == [3, 3, 3]


def test_those_that_listened_for_another_span_or_through_a_transfer_are_undecided():
    scenario, run = sounded({"at_s": 15, "kind": "kill", "hosts": [1], "down_s": 2})
    found, states = found_in(scenario, run), statuses(scenario, run)
    assert {name for name in states if states[name]["host"] == 1} <= {*found.undecided}
    assert len(found.as_recorded) > 150 and not found.elsewhere
    heard = heard_in(scenario, run)
    heard["F02h1s"]["home_zone"] = 0
    found = findings(heard, zones_in(scenario))
    assert (found.as_recorded, found.elsewhere, found.quiet_zones) == ([], {}, [0, 1])


def test_a_zone_of_one_is_undecided_and_claims_no_neighbors():
    zone = np.r_[3, SMALL.devices.zone[1:]]
    found = found_in(*sounded(zones=(*SMALL.zones, "alone"), zone=zone, bus=on_the_last_feeder(0)))
    assert SMALL.devices.name[0] in found.undecided
    assert len(found.as_recorded) > 210 and not (found.elsewhere or found.quiet_zones)


def test_nobody_is_listed_at_the_busbar_or_where_two_zones_of_a_feeder_meet():
    distance_m = np.hypot(SMALL.buses.x_m, SMALL.buses.y_m)[SMALL.devices.bus]
    is_last = SMALL.devices.zone == 2
    zone = SMALL.devices.zone + (is_last & (distance_m > np.median(distance_m[is_last])))
    for found in found_in(*sounded()), found_in(*sounded(zones=(*SMALL.zones, "far"), zone=zone)):
        assert len(found.as_recorded) > 180 and not found.elsewhere


@pytest.mark.parametrize("length", [{}, {"for_s": 30}, {"for_s": 7200}, {"for_s": "long"}])
def test_a_scenario_must_give_it_a_usable_length(length):
    with pytest.raises(InputError, match="for_s"):
        idle(10, order(1, "watermark", **length))


def test_the_command_refuses_what_could_find_nothing(tmp_path, capsys):
    folder = prepare(idle(10), tmp_path / "cluster", "corridor", hosts=1)
    (zone,) = read_zones(folder.path).values()
    write_zones(folder.path, {"a": zone, "b": zone._replace(number=TONES)})
    for words, problem in ([], "same tone"), (["--zone", "c"], "no zone"), (["--zone", "a", "--for", "9s"], "--for"):
        assert main(["watermark", "--cluster", str(folder.path), *words]) == 2
        assert problem in capsys.readouterr().err


def drawn(seed, duration_s):
    feeder = replace(draw_case(seed, "feeders", wishes=AS_DRAWN.within("brief")).scenario, duration_s=duration_s)
    feeder = replace(feeder, inverters=replace(feeder.inverters, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.2))
    marks = with_events(feeder, [order(10, "watermark", zone, for_s=300) for zone in feeder.zones]).events
    events = *feeder.events, *(replace(mark, number=len(feeder.events) + mark.number) for mark in marks)
    return replace(feeder, events=tuple(sorted(events, key=lambda event: event.at_s)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="beside own regulators a tone tips a zone into droop")
def test_it_leaves_a_zone_fair_that_barely_is():
    assert Ordered(drawn(124, 150), hosts=3).breaches == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="half of a phase sounds another's tone")
def test_it_judges_a_small_feeder_with_many_wrong_records():
    feeder = with_wrong_phases(drawn(2209, 312), 0.3)
    true = dict(zip(feeder.devices.name, feeder.buses.feeder[feeder.devices.bus], strict=True))
    listed = found_in(feeder, Ordered(feeder, hosts=3)).elsewhere
    assert [name for name, zone in listed.items() if feeder.zones[zone] != true[name]] == []
