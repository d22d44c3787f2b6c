"""Controllers get from their host's store the orders that they have missed."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from orders.test_order_facts import KEY
from rigs.grids.member_feeders import feeder
from rigs.grids.switched_grids import transfer, two_feeders
from rigs.runs.ordered_zones import NAMES, NOON, Ordered, crash, cut_hosts_apart, order, sunny

from fairvolt.commissioning.placement import place
from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.host_letters import is_for_the_store
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.host.switch_desk import parse_switch
from fairvolt.operator.drafting import Draft
from fairvolt.scenario.events import with_events
from fairvolt.signals import Why
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import COMMAND_LIFE_TICKS, STEPPER

FAR = NAMES[-20:]
DEAF = {"at_s": 12, "kind": "silence", "devices": FAR}


def test_a_lost_disk_gets_all_kinds_of_order_back_with_no_radio():
    orders = order(3, "band", band_pu=[0.97, 1.03]), order(4, "reserve", soc=0.5), order(5, "pause")
    events = *orders, order(6, "opt_out", member=NAMES[-1]), DEAF, crash(13, FAR, 1, "lost")
    run = Ordered(sunny(16, *events), only_radio_fails=True, apart=FAR)
    assert len(run.cluster.node.core.orders.in_force(len(NAMES) - 1)) == 4
    assert not run.acting(12, 16).any()
    assert run.breaches == []


@pytest.mark.parametrize("control", ["ieee1547", "local"])
def test_a_rule_with_no_radio_gets_the_pause_that_it_missed(control):
    run = Ordered(sunny(20, crash(3, FAR, 6), order(5, "pause")), control=control, apart=FAR)
    assert all(run.cluster.node.core.orders.in_force(device) for device in range(len(NAMES)))
    assert not run.acting(15, 20).any()


def test_a_restart_in_a_pause_and_a_radio_silence_does_not_outlast_the_pause():
    run = Ordered(sunny(25, order(5, "pause", for_s=15), DEAF, crash(13, FAR, 1)), only_radio_fails=True, apart=FAR)
    assert not run.acting(12, 20).any()
    assert run.acting(24, 25)[-20:].all()


def test_pauses_of_the_phases_hand_back_a_regulator_that_missed_them():
    world = feeder()
    is_stepper = world.devices.kind == STEPPER
    events = [crash(3, world.devices.name[is_stepper].tolist(), 5), *(order(5, "pause", zone) for zone in "ABC")]
    run = Ordered(with_events(replace(world, duration_s=20), events), hosts=3)
    assert (run.column("command_age_ticks", 12, 20)[:, is_stepper] > COMMAND_LIFE_TICKS).all()
    assert run.breaches == []


def test_hosts_that_the_operator_could_not_reach_get_its_pause_under_a_rule_with_no_radio():
    scenario, hosts = sunny(20, {"at_s": 0, "kind": "silence"}), place(NOON, 4)
    cluster = VirtualCluster(scenario, "local", hosts, 4)
    core, run = cluster.node.core, RegionRun(scenario, cluster, lambda block: None)
    cluster.node.open_store(public_key_of(KEY))
    for tick in range(60):
        if tick == 30:
            core.keeping.stores[0].file(Kept(signed(Order(0, 1, OrderKind.PAUSE, 0, 3).fact(), KEY), False))
        run.step()
    assert core.orders.idle.all()


def test_a_controller_that_is_frozen_as_a_band_ends_lets_go_of_it():
    band, frozen = order(3, "band", band_pu=[0.98, 1.02], for_s=17), {"kind": "pause", "devices": FAR, "down_s": 4}
    runs = [Ordered(sunny(90, band, frozen | {"at_s": at_s})) for at_s in (18, 24)]
    assert runs[0].column("cmd_kw", 89, 90).sum() == pytest.approx(runs[1].column("cmd_kw", 89, 90).sum(), rel=0.2)
    assert runs[0].breaches == []


def test_a_pause_takes_the_curve_off_an_inverter_that_ramps_slowly():
    slow = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.02)
    run = Ordered(sunny(60, order(40, "pause"), devices=slow))
    assert run.acting(44, 45).any() and run.answers[0]["ramping_down"]
    assert not run.column("curve", 43, 60).any()


def test_a_host_that_is_handing_over_many_orders_draws_no_flood_of_them_by_radio(monkeypatch):
    monkeypatch.setattr("fairvolt.control.facts.backlog.COPIES_PER_TICK", 2.5)  # for each of four hosts
    hosts = place(NOON, 4)
    scenario = sunny(30, crash(3, NOON.devices.name[hosts == 3].tolist(), 1, "lost"))
    cluster, letters = VirtualCluster(scenario, "corridor", hosts, 4), []
    core, run = cluster.node.core, RegionRun(scenario, cluster, lambda block: None)
    next_letter = Holder.next_letter
    for id_ in range(100):
        fact = signed(Order(0, id_, OrderKind.OPT_OUT, 0, 0).fact(), KEY)
        cluster.node.disk.write(-1, stored := [*map(fact.entry, core.ids.tolist())])
        core.facts.start(stored)
    cluster.node.disk.poll(0)
    cluster.node.open_store(public_key_of(KEY))
    monkeypatch.setattr(Holder, "next_letter", lambda holder: letters.append(1) or next_letter(holder))
    run.run()
    assert {len(core.facts.held_by(device)) for device in core.ids.tolist()} == {100}
    assert len(letters) < 300


def tell_switches(cluster, **states):
    ids = {f"d{id_}": id_ for id_ in range(6)}
    for switch, state in states.items():
        cluster.node.take_switch(parse_switch({"switch": switch, "state": state}), ids)


def idle_after_a_transfer(paused_zone, hosts, *events):
    scenario = two_feeders(order(3, "pause", two_feeders().zones[paused_zone]), *events)
    cluster = VirtualCluster(scenario, "local", np.arange(6) % hosts, hosts)
    run = RegionRun(scenario, cluster, lambda block: None)
    for tick in range(200):
        if tick == 150:
            tell_switches(cluster, S1="open", tie="closed")
        run.step()
    return [bool(cluster.node.core.orders.why_idle(device)) for device in (2, 3)]


def test_a_section_without_orders_fetches_the_pause_of_the_zone_that_it_joins():
    assert idle_after_a_transfer(1, 2) == [True, True]


def test_hosts_answer_for_their_dark_controllers_so_that_a_moved_section_leaves_its_old_pause():
    assert idle_after_a_transfer(0, 6, crash(10, ["d0", "d1"], 40)) == [False, False]


def idle_after_lost_curves(live, given_up=0, disk="kept", slow=()):
    """Of seven hosts. The `slow` can be reached, but have yet to answer."""
    dead = crash(5, NOON.devices.name[place(NOON, 7) >= live].tolist(), 60)
    scenario = sunny(30, dead, crash(5, NAMES, 3), crash(5, NOON.devices.name[place(NOON, 7) == 0].tolist(), 3, disk))
    cluster = VirtualCluster(scenario, "corridor", place(NOON, 7), 7)
    core, run = cluster.node.core, RegionRun(scenario, cluster, lambda block: None)
    cluster.node.open_store(public_key_of(KEY))
    core.host_doubts.given_up, arrive = given_up, cluster.node.arrive_from_hosts
    for tick in range(150):
        if tick == 60:
            run.grid._terminals.curve[:] = run.grid._terminals.orders_digest[:] = 0
            cluster.node._network._back_at_tick |= dict.fromkeys(range(live, 7), 600)
            cluster.node.arrive_from_hosts = lambda mail: arrive([each for each in mail if each.to_host not in slow])
        run.step()
    own = core.placement.hosts == 0
    assert core.running[own].all()
    return {bool(core.orders.why_idle(device)) for device in core.ids[own].tolist()}


@pytest.mark.parametrize(("live", "given_up", "disk"), [(5, 0, "kept"), (1, 6, "kept"), (3, 4, "lost")])
def test_inverters_that_lost_their_curves_idle_nobody_for_hosts_that_are_dead_or_given_up(live, given_up, disk):
    assert idle_after_lost_curves(live, given_up, disk) == {False}


@pytest.mark.parametrize(("live", "given_up", "slow"), [(1, 0, ()), (1, 2, ()), (6, 0, (4, 5)), (3, 4, (2,))])
def test_but_they_wait_for_hosts_that_may_yet_tell_of_a_pause(live, given_up, slow):
    assert idle_after_lost_curves(live, given_up, slow=slow) == {True}


def on(*hosts):
    return NOON.devices.name[np.isin(place(NOON, 5), hosts)].tolist()


def test_giving_up_hosts_ends_no_pause_that_an_inverter_shows():
    scenario = sunny(20, order(3, "pause"), crash(8, on(1, 2, 3, 4), 60), crash(8, on(0), 1, "lost"))
    cluster = VirtualCluster(scenario, "corridor", place(NOON, 5), 5)
    cut_hosts_apart(cluster.node)
    cluster.node.core.host_doubts.given_up = 4
    RegionRun(scenario, cluster, lambda block: None).run()
    assert (cluster.node.core.orders.idle[place(NOON, 5) == 0] == Why.WAITING).all()


@pytest.mark.parametrize(("disk", "down_s"), [("kept", 8), ("lost", 1)])
def test_a_host_that_has_its_orders_back_is_resumed_though_two_others_are_dead(disk, down_s):
    orders = order(3, "pause", id="a"), order(13, "resume", ends=["a"])
    run = Ordered(sunny(25, *orders, crash(8, on(3, 4), 60), crash(8, on(0), down_s, disk)), hosts=5)
    assert not run.acting(8, 13).any()
    assert run.acting(24, 25)[place(NOON, 5) < 3].all()


@pytest.mark.parametrize("via", [{}, {"via": NAMES[0]}])
def test_frozen_controllers_get_the_pause_that_they_missed_under_a_rule_with_no_radio(via):
    frozen = {"at_s": 3, "kind": "pause", "devices": FAR, "down_s": 8}
    run = Ordered(sunny(15, frozen, order(5, "pause", **via)), control="local")
    assert run.cluster.node.core.orders.idle.all()


def test_so_do_deaf_ones_if_it_was_given_to_one_controller():
    deaf = {"at_s": 3, "kind": "silence", "devices": on(4)}
    run = Ordered(sunny(12, deaf, order(5, "pause", via=on(0)[0])), 5, control="local", only_radio_fails=True)
    assert run.cluster.node.core.orders.idle.all()


def test_a_regulator_that_restarts_on_its_own_disk_is_a_member_again_while_two_hosts_are_dead():
    world = feeder()
    hosts, is_stepper = place(world, 7), world.devices.kind == STEPPER
    dead = world.devices.name[np.isin(hosts, np.setdiff1d(hosts, hosts[is_stepper])[:2])].tolist()
    events = (
        order(1, "band", "A", band_pu=[0.95, 1.05]),
        crash(3, dead, 60),
        crash(5, world.devices.name[is_stepper].tolist(), 1),
    )
    run = Ordered(with_events(replace(world, duration_s=15), [*events]), hosts=7)
    assert run.cluster.node.core.orders.idle is None


def test_a_moved_section_leaves_its_old_pause_while_two_hosts_are_dead():
    events = order(3, "pause", two_feeders().zones[0]), crash(6, ["d0", "d5"], 40), *transfer(10)
    assert not Ordered(two_feeders(*events, duration_s=20), hosts=6).cluster.node.core.orders.why_idle(3)


def idle_after_an_upgrade(monkeypatch, *events):
    """At each tick. As under 0.2.0, no inverter has restraints, and orders are keyed by a CRC."""
    new, scenario = Draft._other, sunny(40, *events)
    monkeypatch.setattr(Draft, "_other", lambda *terms: new(*terms)._replace(is_crc_keyed=True))
    cluster = VirtualCluster(scenario, "corridor", place(NOON, 5), 5)
    cut_hosts_apart(cluster.node)
    core, run, idle = cluster.node.core, RegionRun(scenario, cluster, lambda block: None), []
    for _ in range(390):
        run.grid._terminals.restraints[:] = run.grid._terminals.orders_digest[:] = 0
        run.step()
        idle.append([bool(core.orders.why_idle(device)) for device in core.ids.tolist()])
    return np.array(idle)


def test_a_host_that_is_upgraded_in_a_pause_is_resumed(monkeypatch):
    events = order(3, "pause", id="a"), crash(8, on(0), 2), order(14, "resume", ends=["a"])
    idle = idle_after_an_upgrade(monkeypatch, *events)
    assert idle[130].all() and not idle[189:].any()


@pytest.mark.parametrize("terms", [{"kind": "pause"}, {"kind": "opt_out", "member": on(0)[0]}])
def test_so_is_one_whose_order_runs_out_while_it_is_down(monkeypatch, terms):
    idle = idle_after_an_upgrade(monkeypatch, order(3, for_s=6, **terms), crash(8, on(0), 2))
    assert idle[70].any() and not idle[189:].any()


@pytest.mark.parametrize("cut", [(), ({"at_s": 24, "kind": "partition", "devices": on(0)},)])
@pytest.mark.parametrize("terms", [{"kind": "pause"}, {"kind": "opt_out", "member": on(0)[0]}])
def test_but_not_if_its_disk_is_old_and_lacks_the_next_order(monkeypatch, terms, cut):
    events = order(2, for_s=3, **terms), order(20, **terms), *cut, crash(26, on(0), 1, "old")
    assert idle_after_an_upgrade(monkeypatch, *events)[272:, NAMES.index(on(0)[0])].all()


def test_a_controller_that_thaws_fetches_the_opt_out_that_it_missed_though_its_rule_has_a_radio():
    frozen = {"at_s": 3, "kind": "pause", "devices": NAMES[-1:], "down_s": 10}
    run = Ordered(sunny(20, frozen, order(5, "opt_out", member=NAMES[-1]), DEAF), only_radio_fails=True)
    assert (run.column("why", 14, 20)[:, -1] == Why.OPTED_OUT).all()
    assert run.breaches == []


@still_broken("a radio asks at most once a second, and gets one order in a letter")
def test_the_radio_alone_brings_missed_orders_within_three_seconds():
    reserves = [order(3 + n, "reserve", soc=0.3 + n / 10) for n in range(5)]
    scenario = sunny(40, crash(2, on(0), 13), *reserves)
    cluster = VirtualCluster(scenario, "corridor", place(NOON, 5), 5)
    core, run, lacking_ticks = cluster.node.core, RegionRun(scenario, cluster, lambda block: None), 0
    cluster.node.arrive_from_hosts = lambda mail: None
    for tick in range(280):
        run.step()
        lacking_ticks += tick >= 150 and any(len(core.orders.in_force(each)) < 5 for each in range(len(NAMES)))
    assert lacking_ticks <= 110
    assert_mended(lacking_ticks <= 30, lacking_ticks)


def test_a_start_asks_each_host_once_however_many_zones_it_has():
    zones = tuple(f"z{row}" for row in range(len(NAMES)))
    scenario = sunny(5, zones=zones, devices=replace(NOON.devices, zone=np.arange(len(NAMES))))
    cluster, letters = VirtualCluster(scenario, "corridor", np.arange(len(NAMES)) % 3, 3), []
    core, run = cluster.node.core, RegionRun(scenario, cluster, lambda block: None)
    cluster.node.open_store(public_key_of(KEY))
    arrive = cluster.node.arrive_from_hosts
    cluster.node.arrive_from_hosts = lambda mail: letters.extend(filter(is_for_the_store, mail)) or arrive(mail)
    run.run()
    assert not any(store.replica.is_getting for store in core.keeping.stores.values())
    assert len(letters) == 3 * 2 * 2
