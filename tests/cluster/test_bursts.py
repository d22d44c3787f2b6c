"""Many installations or changes at once."""

import csv
import json
import math
import subprocess
import threading
import time
import weakref
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import fields, replace
from functools import reduce
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.drills.hosts import village
from rigs.processes.changing_fleet import Hosts, cloudy_town
from rigs.processes.credentials import access_to_host_0, keyring_of
from rigs.processes.real_cluster import FAIRVOLT, PATIENCE_S, logged, until

from fairvolt.cluster.grid_process.description import read_description
from fairvolt.cluster.grid_process.install import Company, InstallApi
from fairvolt.cluster.grid_process.newcomers import plan
from fairvolt.cluster.grid_process.planner import Planner
from fairvolt.commissioning.commission import commission
from fairvolt.control.batch.growth import overlaid
from fairvolt.control.node import Node
from fairvolt.control.registry.join import joined
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.records import Answer, DeviceRecord, Request
from fairvolt.control.rules import find_rule
from fairvolt.host import admission
from fairvolt.host.admission import Admission
from fairvolt.host.api import HostApi
from fairvolt.host.api_client import call, call_about
from fairvolt.host.api_messages import INSTALL_PATH, REQUESTS_PATH, answer_message
from fairvolt.host.intake import Intake
from fairvolt.host.leeway import Leeway
from fairvolt.operator import bulk
from fairvolt.operator.patience import Patience
from fairvolt.scenario.join import Join, with_device
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.wire.addresses import LOOPBACK
from fairvolt.wire.ledger import Ledger, read_ledger
from fairvolt.wire.service import short_collections

WORLD, HOSTS = village(24), np.arange(24) % 3
BUSES = WORLD.buses.name[WORLD.devices.bus].tolist()


def roof(number, buses=BUSES):
    bus = buses[number % len(buses)]
    return {"device": f"new{number}", "bus": bus, "kind": "solar", "kva": 2, "kw": 1 + number % 2, "ramp_kw_s": 2}


def planned(messages):
    lines, refusals = plan(WORLD, HOSTS, [], range(100, 10**6), list(map(read_description, messages)))
    assert not refusals
    return list(map(Join.decode, lines))


def start(path, company=None):
    return closing(InstallApi((LOOPBACK, 0), keyring_of(0), WORLD, HOSTS, range(24, 10**6), path, {"far"}, company))


def install(api, devices):
    groups = call_about(len(devices), (LOOPBACK, api.port), access_to_host_0(), INSTALL_PATH, {"devices": devices}, 60)
    return [code for _, code, _ in sorted(answer for group in groups for answer in group)]


def test_each_of_a_list_of_installations_gets_its_own_answer(tmp_path):
    odd = [{"bus": "nowhere"}, {"kind": "mill"}, {"kva": 5000, "kw": 5000}, {"zone": "nowhere"}, {"device": "far"}]
    devices = [roof(0), *(roof(at) | each for at, each in enumerate(odd, 1)), roof(0), roof(0) | {"kva": 3}, roof(9)]
    with start(tmp_path / "joins") as api:
        assert install(api, devices) == install(api, devices) == [200, 404, 400, 400, 400, 409, 200, 409, 200]
        assert [(join.id, join.name) for join in api.poll()] == [(24, "new0"), (25, "new9")]
        assert call((LOOPBACK, api.port), access_to_host_0(), INSTALL_PATH, {"devices": [3]}, 60)[0] == 400


def test_a_name_that_is_twice_in_a_list_is_not_told_to_try_again_for_ever(tmp_path):
    with start(tmp_path / "joins") as api:
        assert install(api, [roof(0) | {"kva": 5000, "kw": 5000}, roof(0)]) == [400, 409]
        assert install(api, [roof(0)]) == [200]


def test_a_thousand_is_no_limit_and_one_busy_bus_gives_no_radio_too_many_links(tmp_path):
    devices = [roof(number, BUSES[:1] if number % 4 else BUSES) for number in range(1100)]
    with start(tmp_path / "joins") as api, ThreadPoolExecutor(12) as pool:
        codes = pool.map(lambda first: install(api, devices[first : first + 40]), range(0, 1100, 40))
        assert {code for some in codes for code in some} == {200}
        joins = api.poll()
    assert sorted(join.name for join in joins) == sorted(device["device"] for device in devices)
    assert [join.id for join in joins] == list(range(24, 1124))
    assert np.bincount([neighbor for join in joins for neighbor in join.neighbors]).max() == 16
    with start(tmp_path / "joins") as again:
        assert again.poll() == joins


def test_devices_that_join_together_are_as_if_they_had_joined_in_turn():
    joins, fleet = planned([roof(number, BUSES[:3]) for number in range(70)]), commission(WORLD)
    assert any(join.neighbors[0] >= 100 for join in joins)
    together, in_turn = with_device(WORLD, *joins), reduce(with_device, joins, WORLD)
    for column in fields(WORLD.devices):
        np.testing.assert_array_equal(*(getattr(each.devices, column.name) for each in (together, in_turn)))
    assert together.links.tolist() == in_turn.links.tolist() and not together.enrolled_at_start[24:].any()
    assert [event.devices.tolist() for event in together.events] == [each.devices.tolist() for each in in_turn.events]
    for host in range(3):
        rows = np.flatnonzero(host == HOSTS)
        own = one_by_one = fleet.take(rows), Placement.of(fleet, HOSTS, 3).take(rows)
        for join in joins:
            one_by_one = (joined(*one_by_one, join) or one_by_one)[:2]
        (grown, placement, _), (wanted, wanted_placement) = joined(*own, *joins), one_by_one
        assert grown.settings["id"][8:].tolist() == [join.id for join in joins if join.host == host]
        assert grown.settings.tobytes() == wanted.settings.tobytes()
        assert grown.neighbors.tolist() == wanted.neighbors.tolist()
        assert placement.neighbor_hosts.tolist() == wanted_placement.neighbor_hosts.tolist()
        assert joined(grown, placement, *joins) is None


@pytest.mark.parametrize("rule", ["corridor", "ratio"])
def test_a_node_that_grows_between_ticks_keeps_its_state_and_leaves_no_cycles(rule):
    cluster = VirtualCluster(world := replace(WORLD, source_pu=1.05), rule, HOSTS, 3)
    node, run, joins = cluster.node, RegionRun(world, cluster, lambda block: None), planned([roof(0)])
    for _ in range(40):
        run.step()
    unlinked, stages = np.setdiff1d(np.arange(24), joins[0].neighbors), node.joining(*joins)
    for _ in range(2):
        next(stages)
        run.step()
    before, outgrown = node.core.save(unlinked), weakref.ref(node.core._controllers._rule)
    with short_collections():
        assert list(stages) == [] and len(node.fleet) == 25 and outgrown() is None
    assert as_bytes(overlaid(node.core.save(unlinked), before)) == as_bytes(node.core.save(unlinked))
    fresh = Node(node.fleet, find_rule(rule))
    assert as_bytes(node.core.save(np.array([24]))) == as_bytes(fresh.save(np.array([24])))


def as_bytes(saved):
    names = saved if isinstance(saved, dict) else saved.dtype.names
    return saved.tobytes() if names is None else {name: as_bytes(saved[name]) for name in names}


def test_a_planner_that_dies_costs_one_try(tmp_path):
    with closing(Planner()) as planner, start(tmp_path / "joins", Company(plan=planner.plan)) as api:
        assert install(api, [roof(0)]) == [200]
        planner._process.kill()
        assert [install(api, [roof(1)]) for _ in range(2)] == [[503], [200]]
        assert install(api, [roof(0) | {"device": "beside"}]) == [200]
        *_, last = joins = api.poll()
        assert [join.id for join in joins] == [24, 25, 26] and 24 in last.neighbors


def appended(path, *lines):
    """The file after each line."""
    with closing(Ledger(path)) as ledger:
        for line in lines:
            ledger.append(line, len(ledger))
            until(lambda: ledger.synced == len(ledger))
            yield path.read_bytes()


def test_a_power_cut_in_an_append_leaves_all_that_was_synced(tmp_path):
    _, before, after = appended(path := tmp_path / "joins", b"one", b"two", b"three")
    assert after.startswith(before) and read_ledger(path) == [b"one", b"two", b"three"]
    for end in range(len(before), len(after) - 1):
        for rest in (b"", bytes(len(after) - end)):
            path.write_bytes(after[:end] + rest)
            assert read_ledger(path) == [b"one", b"two"]
    list(appended(path, b"four", b"five"))
    assert read_ledger(path) == [b"one", b"two", b"four", b"five"]


def test_damage_before_the_last_seal_of_an_appended_ledger_is_never_believed(tmp_path):
    *_, sound = appended(path := tmp_path / "joins", b"one", b"two", b"three")
    for at in range(sound.rindex(b"\n{")):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        assert read_ledger(path) == []


def test_a_line_break_more_or_less_gives_no_line_that_was_never_written(tmp_path):
    *_, sound = appended(path := tmp_path / "joins", *(lines := [b"one", b"two", b"three"]))
    for at in range(len(sound)):
        for damaged in (sound[:at] + b"\n" + sound[at:], sound[:at] + sound[at + 1 :]):
            path.write_bytes(damaged)
            assert read_ledger(path) in ([], lines[:2], lines)


def test_a_damaged_last_seal_leaves_an_old_ledger_and_a_warning(tmp_path, monkeypatch):
    *_, sound = appended(path := tmp_path / "joins", b"one", b"two")
    monkeypatch.setattr("fairvolt.wire.ledger.log", lambda event, **_: events.append(event))
    events = []
    assert read_ledger(path) == [b"one", b"two"] and not events
    path.write_bytes(sound[:-2] + b"?\n")
    assert read_ledger(path) == [b"one"] and events == ["unsealed_end"]


@pytest.mark.parametrize("earlier", [1, 2])
def test_a_ledger_of_an_earlier_format_goes_on(tmp_path, earlier):
    (path := tmp_path / "joins").write_bytes(b'one\n{"format": %d, "crc32": 2053932785}\n' % earlier)
    list(appended(path, b"two", b"three"))
    assert read_ledger(path) == [b"one", b"two", b"three"]


@pytest.mark.parametrize("earlier", [1, 2])
@pytest.mark.parametrize("lines", [[b"1200"], [b"0 3004", b"12 17"], [b'{"start":"ab"}', b'{"id":7,"of":{"a":1}}']])
def test_a_line_break_more_or_less_shows_in_an_earlier_format_too(tmp_path, earlier, lines):
    seal = b'{"format": %d, "crc32": %d}' % (earlier, zlib.crc32(b"".join(lines)))
    (path := tmp_path / "ledger").write_bytes(sound := b"\n".join([*lines, seal, b""]))
    assert read_ledger(path) == lines
    for at in range(len(sound)):
        for damaged in (sound[:at] + b"\n" + sound[at:], sound[:at] + sound[at + 1 :]):
            path.write_bytes(damaged)
            assert read_ledger(path) in ([], lines)


class SlowAndQuick:
    """A node whose device 0 answers only when it is let."""

    up_to_date = True

    describe = staticmethod(answer_message)

    def __init__(self):
        self.waiting, self.least_device = [], 1
        self.submit = self.waiting.append

    def answers(self):
        done = [request for request in self.waiting if request.device >= self.least_device]
        self.waiting[:] = [request for request in self.waiting if request not in done]
        return [Answer(each, "acknowledged", "", DeviceRecord(each.device, 1001, 1.0, True, 0.5)) for each in done]


def test_a_slow_device_holds_up_no_other_answer_of_its_list():
    node, requests = SlowAndQuick(), [{"id": "a", "device": name, "kind": "enroll"} for name in ("slow", "quick", "?")]
    api = HostApi((LOOPBACK, 0), keyring_of(0), {"slow": 0, "quick": 1}, lambda _: None)
    with closing(api), ThreadPoolExecutor(1) as pool:
        groups = call_about(3, (LOOPBACK, api.port), access_to_host_0(), REQUESTS_PATH, {"requests": requests}, 60)

        def next_codes(count):
            codes = {}
            while len(codes) < count:
                group = pool.submit(next, groups)
                until(lambda group=group: api.exchange(node) or group.done())
                codes |= {at: code for at, code, _ in group.result()}
            return codes

        assert next_codes(2) == {1: 200, 2: 404}
        node.least_device = 0
        assert next_codes(1) == {0: 200}


@pytest.mark.parametrize(("leeway", "in_two_ticks"), [(0.98, 32), (-1, 2)])
def test_a_host_with_long_ticks_begins_few_changes_and_answers_the_rest(monkeypatch, leeway, in_two_ticks):
    monkeypatch.setattr(admission, "_PATIENCE_S", math.inf)
    gate = Admission()
    for device in range(400):
        gate.put(Request("a", device, "enroll"))
    begun = [gate.note_step(leeway) or gate.take()[0] for _ in range(20)]
    assert len(begun[0]) <= 8 and len(begun[-2] + begun[-1]) == in_two_ticks
    monkeypatch.setattr(admission, "_PATIENCE_S", -1)
    (late := Admission()).put(Request("a", 0, "enroll"))
    assert [answer.status for answer in late.take()[1]] == ["retry"]


def test_a_quick_step_that_had_to_wait_for_a_core_leaves_no_leeway():
    leeway, shares = Leeway(), []
    for tick, wait_s in enumerate([0, 0, 0.07, *[0] * 20]):
        leeway.note_step(tick, began_s := 500 + tick / 10 + wait_s, began_s + 0.005)
        shares.append(leeway.share)
    assert (shares[1], shares[2], shares[-1]) == pytest.approx((0.9, -0.5, 0.9), abs=0.01)
    leeway.note_step(23, 600, 600.005)
    assert leeway.share == pytest.approx(0.9, abs=0.01)


def ticks_of_growth(host, leeway, is_catching_up=False):
    """In which a host works on one round of installations."""
    rounds, ticks = [planned([roof(0)])], []

    def joining(*_):
        for stage in range(3):
            ticks.append(tick)
            yield from [None] * (stage < 2)

    copy = SimpleNamespace(new_joins=lambda: rounds and rounds.pop(), awaits_joins=False, is_catching_up=is_catching_up)
    node = SimpleNamespace(joining=joining, core=SimpleNamespace(following=SimpleNamespace(commissioned=None)))
    intake = Intake(copy, node, None)
    for tick in range(60):
        intake.tend(tick + host, leeway)
        assert ("new0" in intake.coming) == (len(ticks) < 3)
    return ticks


def test_hosts_that_are_short_of_time_grow_in_turn_unless_devices_lack_a_controller():
    assert ticks_of_growth(0, 0.9) == ticks_of_growth(1, 0.9) == ticks_of_growth(2, -1, True) == [1, 2, 3]
    assert len({tick for host in range(4) for tick in ticks_of_growth(host, 0.2)}) == 12
    *_, put_off, last = ticks_of_growth(0, -1)
    assert last - put_off > 10


@pytest.mark.parametrize("stuck_s", [math.inf, 0])
def test_installing_waits_for_enrolling_but_not_for_a_dead_host(monkeypatch, stuck_s):
    monkeypatch.setattr(bulk, "_MOST_AHEAD", 50)
    monkeypatch.setattr(bulk, "_STUCK_S", stuck_s)
    monkeypatch.setattr(bulk, "_LEARNING_S", 0.01)
    devices, installed, is_up = {each["device"]: each for each in map(roof, range(300))}, [], threading.Event()

    def settle(parcel):
        is_up.wait(PATIENCE_S)
        yield {each["device"]: {"status": "acknowledged"} for each in parcel}

    client = SimpleNamespace(known_hosts=lambda names: [0] * len(names), patience=Patience(PATIENCE_S))
    client.install = lambda some: installed.extend(some) or [{"status": "installed"}] * len(some)
    with closing(bulk.Bulk(client, [*devices.values()], settle)) as sending:
        answers = sending.answers(devices)
        until(lambda: len(installed) >= (50 if stuck_s else 300))
        time.sleep(0.3)
        ahead = len(installed)
        is_up.set()
        assert [name for name, _ in answers] == [*devices]
    assert ahead < 100 if stuck_s else ahead == 300


def burst(fleet, command, rows, kills):
    """Each kill comes once it is due, and while the command runs."""
    with open(path := fleet.path / "rows.csv", "w") as file:
        (table := csv.DictWriter(file, rows[0])).writeheader()
        table.writerows(rows)
    words = [*FAIRVOLT, command, "--csv", path, "--cluster", fleet.cluster, "--json", "--timeout", str(PATIENCE_S)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as sending:
        for names, is_due in kills:
            until(is_due)
            assert sending.poll() is None
            for name in names:
                fleet.kill(name)
        answers = list(map(json.loads, sending.stdout))
    assert [(each["device"], each["status"]) for each in answers] == [(row["device"], "acknowledged") for row in rows]


def test_kills_in_a_burst_of_each_kind_lose_nothing_and_apply_nothing_twice(tmp_path):
    town = cloudy_town(120)
    roofs = [roof(number, town.buses.name[town.devices.bus].tolist()) for number in range(400)]
    cuts = [{"device": name, "scale": 0.9} for name in (*town.devices.name, *(each["device"] for each in roofs))]
    with Hosts(tmp_path, town, hosts=4) as fleet:

        def installed():
            return logged(fleet.log("grid-0"), "installed")

        def shows(is_so):
            return lambda: any(map(is_so, fleet.statuses().values()))

        fleet.await_controllers()
        has_enrolled = shows(lambda state: state.get("id", 0) >= 120 and state["state"] == "enrolled")
        burst(fleet, "enroll", roofs, [(["grid-0", "host-1"], installed), (["host-2"], has_enrolled)])
        fleet.await_controllers()
        began_s = time.monotonic()
        has_cut = shows(lambda state: state.get("scale") == 0.9)
        kills = [(["host-0"], has_cut), (["grid-0", "host-3"], lambda: time.monotonic() > began_s + 3)]
        burst(fleet, "set-capacity", cuts, kills)
        for name in fleet.names:
            fleet.stop(name, kills=True)
        (fleet.cluster / "data/grid-0/joins.jsonl").unlink()
        fleet.start_missing()
        until(lambda: len(fleet.await_controllers()) == len(cuts))
        fleet.scales = dict.fromkeys((cut["device"] for cut in cuts), 0.9)
        states = fleet.assert_nothing_lost()
    assert {state["state"] for state in states.values()} == {"enrolled"}
    assert [states[each["device"]]["kw"] for each in roofs] == pytest.approx([0.9 * each["kw"] for each in roofs])
    assert len({state["id"] for state in states.values()}) == len(cuts)
