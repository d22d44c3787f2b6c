"""Controllers that cannot know all of their zone's orders yet: after a lost disk, a switching or their installation."""

from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from orders.test_catching_up import on
from rigs.grids.switched_grids import TAIL, transfer, two_feeders
from rigs.runs.ordered_zones import (
    EVENING,
    NAMES,
    NOON,
    SLOW,
    Ordered,
    crash,
    cut_hosts_apart,
    order,
    placed_apart,
    sunny,
)

from fairvolt.commissioning.placement import place
from fairvolt.control.orders.marks import mark_of
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.signals import NO_RESTRAINTS, Why
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import BATTERY

FAR, MOVED = NAMES[-20:], two_feeders().devices.name[TAIL].tolist()
DEAF, SAG = {"at_s": 24, "kind": "silence", "devices": FAR}, {"at_s": 25, "kind": "source", "to": 0.9}
FAR_BATTERIES = np.isin(NAMES, FAR) & (NOON.devices.kind == BATTERY)
RESERVE, PAUSE = {"kind": "reserve", "soc": 1.0}, {"kind": "pause"}
Apart = partial(Ordered, apart=FAR)  # so that they lose their host's store with their disk, and hear no other


@pytest.mark.parametrize("disk", ["old", "lost"])
def test_controllers_that_share_a_disk_cannot_talk_each_other_out_of_a_pause(disk):
    own = NOON.devices.name[place(NOON, 4) == 1].tolist()
    faults = {"at_s": 24, "kind": "partition", "devices": own}, crash(25, own, 1, disk), {"at_s": 60, "kind": "heal"}
    run = Ordered(sunny(72, order(10, "pause", for_s=55), *faults))
    assert not run.acting(18, 65).any()
    assert run.acting(71, 72).all()
    assert run.breaches == []


@pytest.mark.parametrize("away_s", [3, 9])
def test_nor_can_two_hosts_that_were_down_when_it_was_given(away_s):
    faults = crash(8, on(3, 4), 13), crash(20, on(0), 1, "lost"), crash(20, on(1), 30), crash(20, on(2), away_s)
    run = Ordered(sunny(32, order(10, "pause"), *faults), hosts=5)
    assert not run.acting(18, 32)[np.isin(NAMES, on(0))].any()
    assert not run.acting(25, 32).any()
    assert_kept(run.summary)


def test_a_lost_opt_out_idles_no_other_host():
    faults = crash(8, on(3, 4), 13), crash(20, on(0), 1, "lost"), crash(20, on(1, 2), 30)
    run = Ordered(sunny(32, order(10, "opt_out", member=on(0)[0]), *faults), hosts=5)
    assert run.acting(31, 32)[np.isin(NAMES, on(3, 4))].all()


@still_broken("to them it looks just like three dead hosts and no pause, where they must droop")
def test_two_hosts_that_missed_a_pause_do_not_command_while_all_that_had_it_are_down():
    run = Ordered(sunny(32, order(10, "pause"), crash(8, on(3, 4), 13), crash(20, on(0, 1, 2), 6)), hosts=5)
    assert run.summary["promises"]["safety"]["kept"] and not run.acting(31, 32).any()
    assert_mended(not (acting := run.acting(25, 26).sum()), acting)


@pytest.mark.parametrize("terms", [PAUSE, {"kind": "opt_out", "member": NOON.devices.name[FAR_BATTERIES][0]}])
def test_a_quick_restart_goes_on_ramping_down_though_its_output_lags(terms):
    slow = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.05)
    run = Ordered(sunny(36, *EVENING, SAG | {"at_s": 3}, order(25, **terms), crash(31, FAR, 0.1), devices=slow))
    assert (np.diff(run.column("cmd_kw", 31.4, 33)[:, FAR_BATTERIES.argmax()]) < 0).all()
    assert run.summary["promises"]["safety"]["kept"] and run.summary["promises"]["durability"]["kept"]


def test_so_does_one_whose_inverter_gives_none_of_its_command():
    slow, fading = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.02), replace(NOON.inverters, vars_fade=True)
    roof = np.flatnonzero(NOON.devices.kind != BATTERY)[-1]
    events = order(30, "pause"), {"at_s": 30, "kind": "solar", "to": 0}, crash(33, [NAMES[roof]], 0.1)
    run = Ordered(sunny(40, *events, devices=slow, inverters=fading))
    assert run.column("cmd_kvar", 33, 33.1)[0, roof] and not run.column("cmd_kvar", 33.5, 40)[:, roof].any()
    assert abs(run.column("q_kvar", 33, 40)[:, roof]).max() < 1e-3
    assert run.summary["promises"]["safety"]["kept"] and run.summary["promises"]["durability"]["kept"]


def test_a_reserve_ramps_a_discharge_down_as_soon_as_a_pause_does():
    runs = [Ordered(sunny(26, *EVENING, SAG | {"at_s": 3}, order(20, **terms))) for terms in (PAUSE, RESERVE)]
    paused_kw, reserved_kw = (run.column("cmd_kw", 20, 26).clip(0).sum() for run in runs)
    assert 0 < reserved_kw < 1.05 * paused_kw
    assert runs[1].summary["promises"]["safety"]["kept"] and runs[1].summary["promises"]["durability"]["kept"]


def test_a_section_that_is_switched_between_two_paused_zones_stays_paused():
    pauses = [order(3, "pause", zone) for zone in two_feeders().zones[:2]]
    run = Ordered(two_feeders(*pauses, *transfer(10), duration_s=45), hosts=3)
    assert (run.column("why", 6, 45) == Why.PAUSED).all()
    assert not run.column("curve", 6, 45).any()


def test_a_moved_section_that_hears_nobody_of_its_new_zone_is_resumed_with_its_old_one():
    zone = two_feeders().zones[0]
    orders = order(3, "pause", zone, id="a"), order(20, "resume", zone, ends=["a"])
    run = Ordered(two_feeders(*orders, {"at_s": 9, "kind": "silence", "devices": MOVED}, *transfer(10), duration_s=25))
    assert (run.column("why", 6, 20)[:, TAIL] == Why.PAUSED).all()
    assert (run.column("why", 22, 25) != Why.PAUSED).all()


@pytest.mark.parametrize(
    ("zone", "events", "why"),
    [
        (1, transfer(1), Why.PAUSED),
        (
            0,
            [{"at_s": 8, "kind": "silence"}, crash(9, [*MOVED, "d5"], 1, "lost")],
            Why.WAITING,
        ),
    ],
    ids=["switched", "in doubt"],
)
def test_a_device_that_is_installed_during_a_pause_is_idle_like_the_nearest(zone, events, why):
    scenario = two_feeders(order(5, "pause", two_feeders().zones[zone]), *events)
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", np.arange(6) % 3, 3), lambda block: None)
    cut_hosts_apart(run.control.node)
    for _ in range(120):
        run.step()
    links = {"neighbors": [2, 3], "neighbor_hosts": [2, 0], "shares_section": False}
    run.control.node.join(SimpleNamespace(id=6, host=2, settings={"id": 6, "swing_pu": [0.01] * 4}, **links))
    for _ in range(5):
        measured = run.grid.step()[[*range(6), 2]]
        measured["device"][6], measured["epoch"][6] = 6, 0
        run.control.step(run.grid.tick, measured)
    assert run.control.node.core.orders.why_idle(6) == why


@pytest.mark.parametrize("disk", ["old", "lost"])
def test_a_reserve_holds_through_a_lost_disk_while_it_hears_nobody(disk):
    run = Apart(sunny(45, *EVENING, order(10, "reserve", soc=1.0), DEAF, crash(25, FAR, 1, disk), SAG))
    assert not run.column("cmd_kw", 25, 45).max()
    assert (run.column("cmd_kvar", 44, 45) > 0).all()


@pytest.mark.parametrize(("reserve", "disk"), [({"soc": 0.25}, "kept"), ({"soc": 1.0, "for_s": 8}, "lost")])
def test_a_battery_that_restarts_in_silence_gives_what_no_reserve_withholds(reserve, disk):
    run = Apart(sunny(45, *EVENING, order(10, "reserve", **reserve), DEAF, crash(25, FAR, 1, disk), SAG))
    assert (run.column("cmd_kw", 44, 45)[:, FAR_BATTERIES] > 0).all()


@pytest.mark.parametrize("beside", [(), (order(5, "band", band_pu=[0.96, 1.04]),)])
def test_a_reserve_that_runs_out_during_a_restart_in_silence_binds_no_longer(beside):
    events = order(10, "reserve", soc=1.0, for_s=17), *beside, DEAF, crash(25, FAR, 5), SAG
    assert (Apart(sunny(45, *EVENING, *events)).column("cmd_kw", 44, 45)[:, FAR_BATTERIES] > 0).all()


@pytest.mark.parametrize("for_s", [8, 40])
def test_an_equal_reserve_on_an_old_disk_does_not_pass_for_its_renewal(for_s):
    orders = order(2, "reserve", soc=1.0, for_s=for_s), order(15, "reserve", soc=1.0, for_s=100)
    run = Apart(sunny(50, *EVENING, *orders, DEAF, SAG, crash(36, FAR, 1, "old")))
    assert not run.column("cmd_kw", 25, 50).max()


def test_the_higher_of_two_reserves_holds_through_an_old_disk_while_it_hears_nobody():
    orders = order(2, "reserve", soc=0.25), order(15, "reserve", soc=1.0)
    run = Apart(sunny(50, *EVENING, *orders, DEAF, SAG, crash(36, FAR, 1, "old")))
    assert not run.column("cmd_kw", 25, 50).max()


@pytest.mark.parametrize("terms", [RESERVE, PAUSE])
def test_an_order_that_came_just_after_a_start_holds_through_a_lost_disk(terms):
    faults = crash(19, FAR, 3), crash(23.5, FAR, 1, "lost"), DEAF, SAG
    run = Apart(sunny(45, *EVENING, order(22.5, **terms), *faults, inverters=SLOW))
    assert set(run.answers[0]["in_force"]) >= set(FAR)
    assert not run.column("cmd_kw", 30, 45).max()
    assert run.summary["promises"]["safety"]["kept"]


@pytest.mark.parametrize("terms", [RESERVE, PAUSE])
def test_so_does_one_that_it_was_still_ramping_down_for(terms):
    faults = DEAF | {"at_s": 20.7}, crash(20.7, FAR, 1, "lost")
    run = Apart(sunny(32, *EVENING, SAG | {"at_s": 3}, order(20, **terms), *faults))
    assert set(run.answers[0]["in_force"]) >= set(FAR)
    assert run.summary["promises"]["safety"]["kept"]
    assert not run.column("cmd_kw", 28, 32).max()


def test_a_band_holds_through_a_lost_disk_while_it_hears_nobody():
    run = Apart(sunny(30, order(10, "band", band_pu=[0.97, 1.03]), DEAF, crash(25, FAR, 1, "lost")))
    assert run.cluster.node.fleet.settings["band_pu"].max() == pytest.approx(1.03)


def test_no_renewal_of_a_reserve_has_the_mark_of_the_first():
    first, *renewals = (Order(0, id_, OrderKind.RESERVE, packed(0.8), id_, 600) for id_ in range(1001))
    alike = sum(mark_of([first, each], ()) == mark_of([first], ()) for each in renewals)
    assert not alike


@still_broken("its inverter would show no mark either if the pause had come just before the crash")
def test_a_resume_holds_through_an_old_disk_while_it_hears_nobody():
    orders = order(2, "pause", id="a"), order(15, "resume", ends=["a"])
    run = Apart(sunny(55, *orders, DEAF, crash(36, FAR, 1, "old"), {"at_s": 45, "kind": "heal"}))
    assert run.summary["promises"]["safety"]["kept"] and run.acting(54, 55).all()
    assert_mended(not (idle := (~run.acting(44, 45)).sum()), idle)


@still_broken("its disk and its inverters agree that there was none")
def test_a_pause_holds_through_an_old_disk_and_old_grid_data_while_it_hears_nobody():
    scenario = sunny(32, order(10, "pause"), DEAF, crash(25, FAR, 1, "old"))
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", placed_apart(NOON, 4, FAR), 4), lambda block: None)
    cut_hosts_apart(run.control.node)
    terminals = run.grid._terminals
    for tick in range(300):
        if tick == 90:
            curves = terminals.curve[-20:].copy()
        if tick == 255:
            terminals.curve[-20:], terminals.restraints[-20:], terminals.orders_digest[-20:] = curves, 0, NO_RESTRAINTS
        run.step()
    idle = run.control.node.core.orders.idle
    assert idle[:-20].all()
    assert_mended(idle.all(), (idle == 0).sum())


def test_a_pause_holds_through_an_old_disk_and_lost_grid_data_while_it_hears_only_hosts_that_missed_the_pause():
    faults = crash(8, on(3, 4), 18), crash(25, on(1, 2), 8), crash(25, on(0), 1, "old")
    scenario, hosts = sunny(40, order(10, "pause"), *faults), place(NOON, 5)
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", hosts, 5), lambda block: None)
    cut_hosts_apart(run.control.node)
    orders, terminals, lapsed = run.control.node.core.orders, run.grid._terminals, []
    for tick in range(390):
        if tick == 255:
            terminals.curve[:] = terminals.restraints[:] = terminals.orders_digest[:] = 0
        run.step()
        lapsed += [tick] * (tick > 262 and not orders.why_idle(int(hosts.argmin())))
    assert orders.idle.all() and not lapsed


@pytest.mark.parametrize("given_up", [0, 2])
def test_new_hosts_that_have_fetched_nothing_are_no_quorum_for_each_other(given_up):
    scenario = sunny(20)
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", place(NOON, 3), 3), lambda block: None)
    (node := run.control.node).is_blank = lambda: True
    node.open_store(b"")
    run.run(50)
    assert node.core.keeping.stores[0].replica.is_getting
    node.is_blank, node.core.host_doubts.given_up = lambda: bool(given_up), given_up
    run.run(100)
    assert not node.core.keeping.stores[0].replica.is_getting


def test_a_battery_beside_a_job_that_restarts_at_once_is_not_blamed_for_the_command_that_it_lets_expire():
    slow, name = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.02), NOON.devices.name[FAR_BATTERIES][0]
    job = {"at_s": 2, "kind": "program", "to": -0.3, "devices": [name]}
    cut = {"at_s": 37, "kind": "capacity", "scale": 0.01, "devices": [name]}
    events = *EVENING, job, SAG | {"at_s": 3}, order(30, **RESERVE), cut, crash(38, [name], 0.1)
    run = Ordered(sunny(44, *events, devices=slow))
    kw = run.column("cmd_kw", 38, 44)[:, NAMES.index(name)]
    assert kw[0] == kw[15] > kw[25] > 0
    assert run.summary["promises"]["safety"]["kept"] and run.summary["promises"]["durability"]["kept"]
