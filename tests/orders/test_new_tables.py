"""Orders and switch states last when new tables rename zones, or move devices between them."""

from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from orders.test_order_facts import KEY
from rigs.grids.member_feeders import feeder, ganged
from rigs.grids.switched_grids import TAIL, transfer, two_feeders
from rigs.processes.credentials import keyring_of
from rigs.runs.ordered_zones import Ordered, crash, order

from fairvolt.cluster.continued_scenario import continued
from fairvolt.cluster.grid_process.description import read_description
from fairvolt.cluster.grid_process.install import Company, InstallApi
from fairvolt.cluster.grid_process.newcomers import commissioned
from fairvolt.cluster.grid_process.siting import Siting
from fairvolt.cluster.zone_changes import ask_to_leave, former_homes
from fairvolt.control.facts.as_items import Kept, row_of
from fairvolt.control.facts.fact import is_fact
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.errors import InputError
from fairvolt.host.holdings import due_to
from fairvolt.host.order_desk import parse_orders
from fairvolt.host.switch_desk import parse_switch
from fairvolt.opendss.zoning import regulators_feeding, with_zones_split_at_regulators
from fairvolt.operator.giving import Giving
from fairvolt.scenario.events import with_events
from fairvolt.scenario.join import with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.order_events import with_id
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.store.writes import Write
from fairvolt.units import COMMAND_LIFE_TICKS, STEPPER
from fairvolt.wire.addresses import LOOPBACK
from fairvolt.wire.amendments import join_in
from fairvolt.wire.ledger import read_ledger, write_ledger
from fairvolt.wire.moves import Moves
from fairvolt.wire.zones import zones_of

TABLES, HOSTS = two_feeders(duration_s=600), np.arange(6) % 3
IDS = {name: id_ for id_, name in enumerate(TABLES.devices.name)}
FIRST_ZONE = zones_of(TABLES, dict(enumerate(HOSTS.tolist())))[TABLES.zones[0]]
HOST_OF_3 = TABLES.devices.name[[0, 3]].tolist()
NEW_ZONES_PAUSE = Order(1, 1, OrderKind.PAUSE, 0, 0)


def with_tail_in(zone):
    numbers = TABLES.devices.zone.copy()
    numbers[TAIL] = zone
    zones = (*TABLES.zones, "new")[: max(zone + 1, 2)]
    return continued(replace(TABLES, zones=zones, devices=replace(TABLES.devices, zone=numbers)), TABLES, [])


MOVED = former_homes(with_tail_in(1), TABLES, ())


class Running:
    """On the facts that an `earlier` one has on its disks."""

    def __init__(self, tables, earlier=None, former_homes=(), keeps_inverters=False):
        cluster = VirtualCluster(tables, "corridor", HOSTS, 3)
        self.node, self.core = cluster.node, cluster.node.core
        self._run, self.core.facts.former_homes = RegionRun(tables, cluster, lambda block: None), dict(former_homes)
        if earlier:
            self.node.disk.write(-1, stored := [*filter(is_fact, earlier.node.disk.load(earlier.node.disk.holders))])
            self.node.disk.poll(0)
            self.core.facts.start(each for each in stored if each.holder in IDS.values())
        if keeps_inverters:
            own, former = self._run.grid._terminals, earlier._run.grid._terminals
            own.restraints[:], own.orders_digest[:] = former.restraints, former.orders_digest
        self.node.open_store(public_key_of(KEY))
        self.wait(3)

    def wait(self, seconds):
        for _ in range(round(10 * seconds)):
            self._run.step()

    def give(self, kind, **fields):
        giving = Giving({"order": kind, **fields}, FIRST_ZONE, KEY)
        for wait_s in (1, 1, 0, 1):
            giving.take([self.node.take_orders(parse_orders(giving.message), IDS)])
            self.wait(wait_s)
        return giving.answer

    @property
    def idle(self):
        return [device for device in IDS.values() if self.core.orders.why_idle(device)]

    def client(self, hosts=(0, 1, 2)):
        def tell(host, path, message, is_drafted, deadline_s=0):
            reply = self.node.take_orders(parse_orders(message), IDS)
            return reply | {key: [each for each in reply[key] if each["host"] == host] for key in ("devices", "stores")}

        return SimpleNamespace(hosts_around=lambda _: hosts, tell=tell)


def test_a_renamed_zone_keeps_its_number_and_its_scenarios_orders_their_ids():
    earlier = two_feeders(order(5, "pause", TABLES.zones[0]))
    event = replace(earlier.events[0], fields={**earlier.events[0].fields, "zone": "North"})
    turned = replace(earlier.devices, zone=1 - earlier.devices.zone)
    later = continued(replace(earlier, zones=("South", "North"), devices=turned, events=(event,)), earlier, [])
    assert (later.zones, later.devices.zone.tolist()) == (("North", "South"), earlier.devices.zone.tolist())
    assert later.events[0].fields["id"] == with_id(earlier.events[0])["id"]


def test_a_moved_device_stays_under_the_pause_that_it_had_and_takes_no_later_one():
    first = Running(TABLES)
    first.give("pause", id="crew")
    second = Running(with_tail_in(1), first)
    third = Running(with_tail_in(2), second)
    assert second.idle == third.idle == [0, 1, 2, 3]
    assert len(third.give("pause", id="crew")["in_force"]) == 4
    third.give("pause", id="later")
    assert third.give("resume", ends=["crew"])["status"] == "acknowledged"
    assert third.idle == [0, 1]


@pytest.mark.parametrize("terms", [{"kind": "pause"}, {"kind": "opt_out", "member": TABLES.devices.name[3]}])
def test_a_moved_device_learns_of_the_resume_that_it_missed(terms):
    first = Running(TABLES)
    first.give(id="a", **terms)
    second = Running(with_tail_in(1), first)
    second.core.awake[3] = False
    second.give("resume", ends=["a"])
    second.wait(4)
    second.core.awake[3] = True
    assert second.idle == [3]
    second.wait(12)
    assert second.idle == []


def test_an_opt_out_reaches_a_device_that_has_yet_to_restart_in_that_zone():
    running, name = Running(with_tail_in(1)), TABLES.devices.name[3]
    assert running.give("opt_out", id="a", member=name)["in_force"] == [name]


def test_devices_in_a_new_zone_keep_the_states_of_switches():
    first = Running(TABLES)
    for switch, state in (("S1", "open"), ("tie", "closed")):
        first.node.take_switch(parse_switch({"switch": switch, "state": state}), IDS)
    first.wait(3)
    renumbered = replace(TABLES.devices, zone=TABLES.devices.zone + 2)
    tables = replace(TABLES, zones=(*TABLES.zones, "C", "D"), devices=renumbered)
    second = Running(tables, first, former_homes(tables, TABLES, ()))
    assert {second.core.following.moved(device) for device in IDS.values()} == {frozenset({"S1", "tie"})}


def test_a_device_may_leave_a_zone_that_has_a_limit_and_does_not_take_that_along():
    before, moved = Running(TABLES), with_tail_in(1)
    assert before.give("limit", id="usual", share=0.4, standing=True)["status"] == "acknowledged"
    assert ask_to_leave(before.client(), FIRST_ZONE, moved)["status"] == "acknowledged"
    shares = [*map(Running(moved, before, MOVED).core.orders.export_limits.share, range(4))]
    assert shares == [1 if device in range(4)[TAIL] else 0.4 for device in range(4)]


def test_prepare_asks_the_zone_for_the_orders_of_controllers_that_are_down():
    running, moved = Running(TABLES), with_tail_in(1)
    assert ask_to_leave(running.client(), FIRST_ZONE, moved)["status"] == "acknowledged"
    assert ask_to_leave(running.client([0]), FIRST_ZONE, moved)["status"] == "retry"
    running.give("pause", id="crew")
    running.core.stop(np.array([2, 3]))
    running.core.awake[TAIL] = False
    with pytest.raises(InputError, match="would leave its zone, and with it the pause"):
        ask_to_leave(running.client(), FIRST_ZONE, moved)


def test_member_regulators_obey_the_pause_of_a_zone_that_new_tables_add(tmp_path):
    earlier = feeder()
    *phases, regulators = earlier.zones
    numbers = earlier.devices.zone + (is_stepper := earlier.devices.kind == STEPPER)
    numbers[0] = len(phases)
    tables = replace(earlier, zones=(*phases, "new", regulators), devices=replace(earlier.devices, zone=numbers))
    write_scenario(later := continued(tables, earlier, []), tmp_path)
    assert load_scenario(tmp_path, any_units=True).devices.zone.tolist() == later.devices.zone.tolist()
    run = Ordered(with_events(replace(later, duration_s=20), [order(10, "pause", "new")]), hosts=3)
    assert (run.column("command_age_ticks", 15, 20)[:, is_stepper] > COMMAND_LIFE_TICKS).all()


def sited_at(scenario, bus):
    roof = {"device": "barn", "bus": scenario.buses.name[bus], "kind": "solar", "kva": 5, "kw": 5, "ramp_kw_s": 5}
    siting = Siting(scenario, np.zeros(len(scenario.devices), int), [described := read_description(roof)])
    siting.add(len(scenario.devices), described)
    return siting.joins[0]


def amendments_at_two_starts(scenario, join, folder):
    """What a grid process adds to a ledger with that installation."""
    write_ledger(path := folder / "joins.jsonl", [join.encode()])
    for _ in range(2):
        company = Company(grids=[1])
        api = InstallApi((LOOPBACK, 0), keyring_of(0), scenario, HOSTS, range(6, 9), path, company=company)
        with closing(api):
            api.tend(0.0)
    _, amended = filter(None, map(join_in, read_ledger(path)))
    return [amended]


def lender_at(scenario, bus):
    return sited_at(scenario, bus).neighbors[0]


def test_an_installed_device_follows_one_on_its_own_side_of_a_switch():
    buses, devices = TABLES.buses, replace(TABLES.devices, bus=np.array([1, 2, 4, 4, 6, 7]))
    far_tail = replace(buses, r_ohm=buses.r_ohm * (1 + 3 * (np.arange(len(buses)) == 4)))
    assert lender_at(replace(TABLES, buses=far_tail, devices=devices), 3) == 2


def test_an_installed_device_takes_the_zone_of_its_own_section():
    scenario = with_zones_split_at_regulators(feeder(((ganged, "reg", 4),)))
    zones = (scenario.buses.feeder + regulators_feeding(scenario)).tolist()
    peopled = {zones[bus] for bus in scenario.devices.bus[scenario.devices.kva > 0]}
    for bus in (bus for bus, zone in enumerate(zones) if zone in peopled):
        assert zones[scenario.devices.bus[lender_at(scenario, bus)]] == zones[bus]


@pytest.mark.parametrize("is_earlier", [True, False])
def test_a_moved_device_stays_under_that_pause_on_a_lost_disk_and_takes_no_later_one(is_earlier):
    first, moved = Running(TABLES), with_tail_in(1)
    if is_earlier:
        first.give("pause", id="crew")
    second = Running(with_events(moved, [crash(8, HOST_OF_3, 1, "lost")]), first, MOVED)
    second.give("pause", id="crew")
    second.wait(4)
    for _ in range(50):
        second.wait(0.1)
        assert second.idle == ([0, 1, 2, 3] if is_earlier else [0, 1])
    second.give("resume", ends=["crew"])
    assert second.idle == []


@pytest.mark.parametrize(("buses", "bus", "zone"), [([1, 1, 2, 2], 3, 1), ([3, 3, 4, 4], 2, 0)], ids=["moves", "stays"])
@pytest.mark.parametrize(("paused", "amended_tick"), [(0, None), (1, None), (0, 0), (0, 40), (1, 40)])
def test_a_device_that_is_alone_on_its_side_of_a_switch_obeys_the_zone_of_its_own_bus(
    buses, bus, zone, paused, amended_tick, tmp_path
):
    """One that 0.2.0 installed is amended before the transfer, or after it."""
    tables = two_feeders(order(3, "pause", TABLES.zones[paused]), *transfer(12))
    scenario = replace(tables, devices=replace(tables.devices, bus=np.array([*buses, 6, 7])))
    run = RegionRun(scenario, VirtualCluster(scenario, "corridor", HOSTS, 3), lambda block: None)
    (join,) = commissioned(with_device(scenario, sited := sited_at(scenario, bus)), [sited])
    if amended_tick is not None:
        del join.settings["behind"]
    for _ in range(100):
        run.step()
    run.control.node.join(join)
    for tick in range(80):
        if tick == amended_tick:
            run.control.node.join(*amendments_at_two_starts(scenario, join, tmp_path))
        measured = run.grid.step()[[*range(6), 2]]
        measured["device"][6] = 6
        run.control.step(run.grid.tick, measured)
    core = run.control.node.core
    assert core.fleet.settings["zone"][2] == 1 - zone
    assert core.fleet.settings["zone"][6] == zone
    assert bool(core.orders.why_idle(6)) == (paused == zone)


def test_a_moved_device_on_a_lost_disk_keeps_a_pause_that_reaches_it_before_its_mark():
    first, moved = Running(TABLES), with_tail_in(1)
    first.give("pause", id="crew")
    second = Running(with_events(moved, [crash(8, HOST_OF_3, 1, "lost")]), first, MOVED)
    core, load = second.core, second.core.load

    def load_and_fetch(*disk):
        """As one that relays for its old zone does while its grid process is away."""
        load(*disk)
        for fact in core.facts.binding(0).values():
            core.facts._holder(3).hold(fact)

    core.load = load_and_fetch
    second.wait(12)
    assert second.idle == [0, 1, 2, 3]
    second.give("resume", ends=["crew"])
    assert second.idle == []


LIMITS = [("reserve", {"soc": 0.8}), ("band", {"band_pu": [0.96, 1.04]})]


@pytest.mark.parametrize(("kind", "terms"), LIMITS)
def test_a_moved_device_keeps_the_limit_that_it_got_between_prepare_and_its_restart(kind, terms):
    first = Running(TABLES)
    assert len(first.give(kind, id="storm", for_s=3600, **terms)["in_force"]) == 4
    second = Running(with_tail_in(1), first)
    assert [len(second.core.orders.in_force(device)) for device in range(6)] == [1, 1, 1, 1, 0, 0]
    assert second.give("resume", ends=["storm"])["status"] == "acknowledged"
    assert second.core.orders.bound is None


@pytest.mark.parametrize("had", [0, 1])
@pytest.mark.parametrize(("kind", "terms"), [*LIMITS, ("pause", {})])
def test_on_a_lost_disk_it_gets_back_just_the_orders_from_before_its_move(kind, terms, had):
    first, moved = Running(TABLES), with_tail_in(1)
    for _ in range(had):
        first.give(kind, id="before", **terms)
    second = Running(with_events(moved, [crash(12, HOST_OF_3, 1, "lost")]), first, MOVED)
    second.core.facts.give([2, 3, 4, 5], signed(Order(1, 1, OrderKind.RESERVE, packed(0.3), 0).fact(), KEY))
    second.wait(3)
    second.give(kind, id="after", **{"reserve": {"soc": 0.9}, "band": {"band_pu": [0.97, 1.03]}}.get(kind, {}))
    assert len(expected := second.core.orders.in_force(3)) == 1 + had
    second.wait(10)
    assert second.core.orders.in_force(3) == expected and "problem" not in second.core.orders.described(3)


def paused_in_both_zones(down_s, pause=NEW_ZONES_PAUSE):
    """A moved device is about to lose its disk. Its former zone's pause came after the move."""
    first, moved = Running(TABLES), with_tail_in(1)
    second = Running(with_events(moved, [crash(8, HOST_OF_3, down_s, "lost")]), first, MOVED)
    second.core.facts.give([2, 3, 4, 5], signed(pause.fact(), KEY))
    second.give("pause", id="crew")
    return second


def test_nor_does_it_take_a_later_one_if_it_loses_its_disk_in_its_new_zones_pause():
    running = paused_in_both_zones(down_s=1)
    running.wait(8)
    assert running.core.orders.in_force(3) == [NEW_ZONES_PAUSE]
    assert Running(with_tail_in(1), running).core.orders.in_force(3) == [NEW_ZONES_PAUSE]


@pytest.mark.parametrize("ticks", [0, 999])
def test_nor_if_its_new_zone_is_resumed_while_it_is_down(ticks):
    running = paused_in_both_zones(4, pause := NEW_ZONES_PAUSE._replace(length_ticks=ticks))
    running.wait(3)
    running.core.facts.give([2, 4, 5], signed(pause.end(9).fact(), KEY))
    running.wait(8)
    assert running.idle == [0, 1]
    running.give("resume", ends=["crew"])
    assert running.idle == []


def test_each_source_of_a_handover_gives_a_host_all_the_orders_that_it_has():
    pause = signed(Order(0, 1, OrderKind.PAUSE, 0, 0).fact(), KEY)
    moves = Moves(np.arange(3), before=np.arange(3), after=np.arange(3) + 3)
    assert [*due_to(3, 1, [pause.entry(1)], moves)] == [row_of(3, Write((item := Kept(pause, False).item).key, item))]
