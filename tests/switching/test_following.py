"""Controllers take their zones and settings from what they are told of the switches."""

import itertools
import subprocess
import sys
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.grids.switched_grids import TAIL, chain, closes, opens, transfer, two_feeders

from fairvolt.agent.settings import read_settings
from fairvolt.cluster.prepare_agents import prepare_agents, site
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.map_text import read_map
from fairvolt.commissioning.preflight.transfers import Transfers
from fairvolt.errors import InputError
from fairvolt.grid.live_wires import live_wires
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import SWITCH_REPORTS, SWITCHINGS, Wishes
from fairvolt.scenario.graphs import each_once
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.switchgear import Switchgear
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.simulation.snapshots import frozen, thawed

NORMAL, MOVED = [0, 0, 0, 0, 1, 1], [0, 0, 1, 1, 1, 1]


def settings_at(scenario, *times_s):
    cluster = VirtualCluster(scenario, "corridor", np.arange(6) % 3, 3)
    run = RegionRun(scenario, cluster, lambda block: None)
    for time_s in times_s:
        while run.grid.tick < 10 * time_s:
            run.step()
        yield cluster.node.fleet.settings


def zones_at(scenario, *times_s):
    return [each["zone"].tolist() for each in settings_at(scenario, *times_s)]


def test_a_map_gives_the_settings_of_a_fresh_commissioning_for_any_switch_states():
    world = chain(6)
    own = commission(world).take(rows := np.flatnonzero(world.devices.zone == 2))
    wires, switchgear, tried = read_map(own.maps[0].text()), Switchgear(world), 0
    names = ["breaker3", "S2", "S3", "tie2", "tie3", "breaker4", "tie4"]
    for moved in (frozenset(each) for count in (1, 2, 4) for each in itertools.combinations(names, count)):
        switchgear.closed = world.line_switches.normally_closed ^ np.isin(world.line_switches.name, list(moved))
        if switchgear.has_loop():
            continue
        live, tried = live_wires(world, switchgear.closed), tried + 1
        fed = ~live.off_grid[rows]
        wanted, found = commission(live.scenario).settings[rows][fed], wires.refitted(own, moved).settings[fed]
        assert np.array_equal(found["zone"], wanted["zone"]), moved
        np.testing.assert_allclose(found["swing_pu"], wanted["swing_pu"], rtol=0.03, err_msg=str(moved))
        # A bus goes to a guardian on its own side of every switch, which need not be the nearest.
        assert (abs(found["margin_pu"] - wanted["margin_pu"]).max(axis=(1, 2)) > 0.001).sum() <= 4, moved
    assert tried > 30


def test_a_map_does_not_grow_with_the_utility():
    small, large = (commission(chain(feeders)).maps[4] for feeders in (9, 45))
    assert len(large.scenario.buses) == len(small.scenario.buses) < 400
    assert large.report("S5", False, 1).zones == (3, 4, 5, 6)
    assert large.report("S9", False, 1) is None


def test_a_host_works_out_settings_without_scipy(tmp_path):
    (tmp_path / "map").write_text(commission(two_feeders()).maps[0].text())
    code = f"""
import sys, numpy as np, fairvolt.host.process
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.commissioning.map_text import read_map
own = blank_settings(1)
own["id"] = own["mapped_as"] = 3
wires = read_map(open({str(tmp_path / "map")!r}).read())
print(wires.refitted(Fleet(own, *np.zeros((2, 1, 0), int)), frozenset(["S1", "tie"])).settings["zone"])
print(any(f"scipy.{{part}}" in sys.modules for part in ("linalg", "sparse", "special", "spatial", "optimize")))
"""
    assert subprocess.check_output([sys.executable, "-c", code], text=True).split() == ["[1]", "False"]


def test_they_follow_a_transfer_once_it_is_reported_and_come_back():
    scenario = two_feeders(*transfer(2, reported_after_s=5), closes(15, "S1"), opens(15, "tie"))
    assert zones_at(scenario, 6, 12, 20) == [NORMAL, MOVED, NORMAL]


def test_a_real_host_takes_the_same_settings_between_its_steps_at_most_a_turn_later():
    def changes(is_real):
        scenario = two_feeders(*transfer(2), closes(9, "S1"), opens(9, "tie"))
        run = RegionRun(scenario, cluster := VirtualCluster(scenario, "corridor", np.arange(6) % 3, 3), lambda _: None)
        for tick in range(200):
            before = cluster.node.fleet
            run.step()
            assert not is_real or cluster.node.fleet is before
            if is_real:
                cluster.node.catch_up(lambda: False)
            if tick % 30 == 15:
                yield repr(cluster.node.fleet.settings.tolist())

    assert (found := [*changes(is_real=True)]) == [*changes(is_real=False)] and len({*found}) > 1


def test_a_late_report_does_not_undo_a_later_move():
    scenario = two_feeders(*transfer(2, reported_after_s=10), closes(5, "S1"), opens(5, "tie"))
    assert zones_at(scenario, 18) == [NORMAL]


@pytest.mark.parametrize("silent", ["S1", "tie"])
def test_either_report_gives_the_transfer_away(silent):
    events = [event | {"reported_after_s": np.inf if event["switch"] == silent else 0} for event in transfer(2)]
    assert zones_at(two_feeders(*events), 5) == [MOVED]


def facts_of(wires, **closed):
    reports = [wires.report(name, state, 1000 * turn) for turn, (name, state) in enumerate(closed.items())]
    return {fact.key: fact for fact in reports}


def test_a_tie_stands_for_a_switch_only_if_no_other_can_have_opened():
    simple, both_ways = commission(two_feeders()).maps[0], commission(chain(2)).maps[0]
    assert simple.moved(facts_of(simple, tie=True)) == {"S1", "tie"}
    assert simple.moved(facts_of(simple, tie=True, S1=True)) == {"tie"}
    assert both_ways.moved(facts_of(both_ways, tie1=True)) == {"tie1"}


def test_a_section_that_comes_back_unreported_stays_in_its_zone():
    assert zones_at(two_feeders(opens(2, "S1"), closes(6, "S1", reported_after_s=np.inf)), 5, 25) == [NORMAL] * 2


def test_inverters_behind_a_tie_count_toward_the_swing_only_in_service():
    def lenders_swings(events, *times_s):
        scenario = two_feeders(*events, reenter_s=10, boot_s=1)
        return [each["swing_pu"][5, 2] for each in settings_at(scenario, *times_s)]

    alone, with_guests = lenders_swings(transfer(2), 1, 6)
    assert with_guests > 1.5 * alone
    assert lenders_swings([opens(2, "S1"), closes(5, "tie")], 12, 20) == pytest.approx([alone, with_guests], rel=0.03)


def test_moved_radios_go_on_relaying_for_a_zone_that_would_fall_apart():
    world = chain(2)
    fleet, moved = commission(world), frozenset(["S1", "tie1"])
    guests = np.flatnonzero(fleet.maps[0].refitted(fleet, moved).settings["zone"] != world.devices.zone)
    first, *others = np.setdiff1d(np.flatnonzero(world.devices.zone == 0), guests)
    in_a_row = np.r_[first, guests, others, np.flatnonzero(world.devices.zone == 1)]
    strung = commission(replace(world, links=each_once(np.c_[in_a_row[:-1], in_a_row[1:]])))
    all_relay = [(each.maps[0].refitted(each, moved).relays[guests] == 0).any(axis=1).all() for each in (fleet, strung)]
    assert all_relay == [False, True]


@pytest.mark.parametrize(("disk", "at_once"), [("kept", 1), ("old", 0), ("lost", 0)])
def test_a_restart_keeps_the_zone_or_catches_up(disk, at_once):
    names = two_feeders().devices.name[TAIL].tolist()
    crash = {"at_s": 10, "kind": "crash", "devices": names, "down_s": 2, "disk": disk}
    first, later = zones_at(two_feeders(*transfer(2), crash), 12, 22)
    assert (first[TAIL], later) == ([at_once] * 2, MOVED)


def test_drawn_links_cross_each_tie(tmp_path):
    write_scenario(chain(2), tmp_path / "scenario")
    (tmp_path / "scenario" / "links.csv").unlink()
    loaded = load_scenario(tmp_path / "scenario")
    assert np.not_equal(*loaded.devices.zone[loaded.links.T]).sum() == 16


def test_validate_names_the_transfers_that_cannot_work_and_a_slow_reentry():
    light = two_feeders()
    assert str(Transfers(light)).endswith("single transfers 2, with a warning 0") and not Transfers(light).concerns()
    unlinked = Transfers(replace(light, links=np.delete(light.links, 3, axis=0))).concerns()
    assert ["add links across the tie" in each.text for each in unlinked] == [True, True]
    weak, slow = Transfers(replace(light, buses=replace(light.buses, load_kw=5.2 * light.buses.load_kw))).concerns()
    assert weak.about == "'tie' closed and 'breaker' open" and "at the evening peak, 'b1'" in weak.text
    assert "set reenter_s = 15" in slow.text


@pytest.mark.parametrize("trait", [*SWITCHINGS, *SWITCH_REPORTS])
def test_the_campaign_switches_only_when_forced(trait):
    for seed in range(1, 5):
        case = draw_case(seed, "brief", wishes=Wishes((trait,)))
        assert trait in case.traits and len(Switchgear(case.scenario).reported) >= 2
        assert not len(draw_case(seed, "brief").scenario.line_switches)


def test_a_device_that_is_installed_later_follows_its_neighbor_also_after_a_checkpoint():
    scenario = two_feeders(*transfer(1), closes(10, "S1"), opens(10, "tie"))
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", np.zeros(6, int), 1), sink := lambda block: None)
    for _ in range(60):
        run.step()
    links = {"neighbors": [2, 3], "neighbor_hosts": [0, 0], "shares_section": False}
    run.control.node.join(SimpleNamespace(id=6, host=0, settings={"id": 6, "swing_pu": [0.01] * 4}, **links))
    assert run.control.node.fleet.settings["zone"].tolist() == [*MOVED, 1]
    run = thawed(frozen(run, sink), sink)
    for _ in range(100):
        run.step()
    assert run.control.node.fleet.settings["zone"].tolist() == [*NORMAL, 0]


def test_an_agents_file_has_its_map_and_names_damage(tmp_path):
    scenario = two_feeders(poll_s=1.0)
    sites = {row: site(scenario, row, ("127.0.0.1", 7000 + row), ("127.0.0.1", 8000 + row)) for row in range(6)}
    path = prepare_agents(scenario, tmp_path / "out", "corridor", sites).path / "agents" / "agent-3.toml"
    fleet = read_settings(path).fleet()
    assert fleet.maps[0].refitted(fleet, frozenset(["S1", "tie"])).settings["zone"] == 1
    path.write_text(path.read_text()[:-402] + '"\n')
    with pytest.raises(InputError, match="map of the feeder is damaged"):
        read_settings(path)
