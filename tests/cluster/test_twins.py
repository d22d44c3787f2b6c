"""Which of two starts of one process gives way. Real sockets and the processes' own verdicts, on a virtual clock."""

import shutil
from contextlib import ExitStack, closing
from types import SimpleNamespace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.grid_schedules import WAIT_TICKS, ChangeLost, Schedule
from rigs.processes.credentials import keyring_of

from fairvolt.cluster.grid_process.backing import Replaced
from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.control.registry.records import Request
from fairvolt.host import process
from fairvolt.host.peer_link import PeerLink
from fairvolt.host.store import VirtualDisk
from fairvolt.signals import MEASUREMENT
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire import endpoint
from fairvolt.wire.addresses import grid_number, loopback_addresses
from fairvolt.wire.datagram import Kind

GRID = grid_number(0)


class Network:
    def __init__(self, stack):
        self.now_s, self._stack, self._free = 1000.0, stack, list(loopback_addresses(12, 0).hosts)

    def start(self, number, *peers, generation=0, data=None):
        """It and these know each other. One that knew an earlier start of it learns of this one when it calls."""
        end = self._stack.enter_context(
            closing(endpoint.Endpoint(number, self._free.pop(), keyring_of(number), generation))
        )
        end.number = number
        if data:
            end.generations.keep_in(data)
        for peer in peers:
            end.add_peer(peer.number, peer.address, {})
            if not peer.knows(number):
                peer.add_peer(number, end.address, {})
        return end

    def run(self, seconds, *awake):
        for _ in range(seconds * TICKS_PER_S):
            self.now_s += TICK_S
            for end in awake:
                end.greet_all()
            for end in 4 * awake:
                end.receive(0)


@pytest.fixture
def network(monkeypatch):
    with ExitStack() as stack:
        network = Network(stack)
        for module in (endpoint, process):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: network.now_s))
        yield network


def grid_gives_way(end, hosts):
    part, site = SimpleNamespace(host_rows=dict.fromkeys(range(hosts))), SimpleNamespace(backing=SimpleNamespace())
    try:
        GridProcess._mind_twins(SimpleNamespace(_endpoint=end, _part=part, _site=site))
    except Replaced:
        return True
    return False


def woken_host_gives_way(end, peers):
    link = SimpleNamespace(peers=peers, displaced_at=lambda ends: PeerLink.displaced_at(host, ends))
    host = SimpleNamespace(_endpoint=end, _link=link, _grids=[GRID], _has_stood_still=True)
    return process.HostProcess._is_displaced(host)


@pytest.mark.parametrize(
    "count", [pytest.param(3, marks=still_broken("with a replaced one, that is a majority")), 4, 5]
)
def test_a_grid_process_stays_if_a_second_start_reaches_only_one_host(count, network):
    hosts = [network.start(number) for number in range(count)]
    first = network.start(GRID, *hosts)
    network.run(2, first, *hosts)
    network.run(8, network.start(GRID, hosts[0]), first, *hosts)
    assert [first.displaced_for_s(number) > 5 for number in range(count)] == [True] + [False] * (count - 1)
    assert_mended(not grid_gives_way(first, count), "the first has left")


@pytest.mark.parametrize(("count", "reached"), [(2, 1), (3, 1), (4, 2), (5, 2), (7, 3)])
@pytest.mark.parametrize("all_answer", [False, True])
def test_it_gives_way_to_a_replaced_machine_that_may_have_a_majority(count, reached, all_answer, network):
    hosts = [network.start(number) for number in range(count)]
    first = network.start(GRID, *hosts)
    network.run(2, first, *hosts)
    later = [network.start(0)]
    later.append(network.start(GRID, *later, *hosts[1 : 1 + reached]))
    network.run(2, *later, *hosts[1:])
    network.run(4, *later, first, *(hosts if all_answer else hosts[:2] + hosts[1 + reached :]))
    assert grid_gives_way(first, count)


def test_of_two_machines_the_replacement_stays_if_the_other_loses_its_disk_as_the_old_one_wakes(network):
    old_host, other = network.start(0), network.start(1)
    old = network.start(GRID, old_host, other)
    network.run(2, old, old_host, other)
    new = network.start(GRID, new_host := network.start(0, generation=1), other, generation=1)
    network.run(2, new, new_host, other)
    other.close()
    network._free.append(other.address)
    empty = network.start(1, old)
    network.run(1, old, old_host, empty)
    network.run(8, old, old_host, empty, new, new_host)
    assert grid_gives_way(old, 2) and not grid_gives_way(new, 2)
    assert new.heard_s(1) == network.now_s


@pytest.mark.parametrize(
    "disk", ["kept", pytest.param("lost", marks=still_broken("only the machine that has left knows of the change"))]
)
def test_a_change_of_that_replacement_outlasts_it(disk, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=2))._started():
        name, device = next(item for item in world.devices.items() if item[1]["host"] == 1)
        asleep, store = {number: world.machines.pop(number) for number in (GRID, 0)}, world.disks[0]
        for number in asleep:
            (tmp_path / str(number)).rename(tmp_path / f"asleep-{number}")
            world.back_at[number] = world.tick
        world.disks[0], world.forgetting = VirtualDisk(), True
        world.asking[name] = Request("only", device["id"], "retire")
        world._settle()
        for number in (GRID, 0, 1):
            world._crash(number, 1 if number == 1 else 10**6)
        for number in (GRID, 0, 1)[: 2 + (disk == "lost")]:
            shutil.rmtree(tmp_path / str(number))
        for number in asleep:
            (tmp_path / f"asleep-{number}").rename(tmp_path / str(number))
        if disk == "lost":
            world.disks[1] = VirtualDisk()
        world.machines |= asleep
        world.disks[0], world.replaced = store, asleep[GRID]
        world._forget_epochs()
        try:
            world._wait(2 * WAIT_TICKS)
        except ChangeLost as lost:
            assert_mended(False, lost)
        assert GRID not in world.machines


@pytest.mark.parametrize("stays", [False, True])
def test_a_host_does_not_give_way_to_a_twin_that_a_new_grid_process_has_yet_to_measure(stays, network):
    """If that twin is the earlier, the measurement fences it."""
    grid = network.start(GRID)
    first = network.start(1, grid)
    network.run(2, grid, first)
    second = network.start(1, grid)
    network.run(2, grid, second)
    grid.close()
    network._free.append(grid.address)
    grid = network.start(GRID, first)
    grid.unjudged = {1}
    network.run(1, grid, first)
    network.run(8, grid, first, second)
    assert grid.reaches(1) and not second.displaced_for_s(GRID)
    grid.send(1, Kind.MEASUREMENTS, 0, np.zeros(1, MEASUREMENT))
    network.run(4, grid, second, *[first] * stays)
    assert (second.displaced_for_s(GRID) >= endpoint.DISPLACED_S) == stays
    assert (second.heard_s(GRID) > network.now_s - 1) != stays


@pytest.mark.parametrize(("replaced", "other"), [(1, GRID), (GRID, 1)])
@pytest.mark.parametrize("generation", [0, 255])
def test_a_replacement_stays_if_the_replaced_had_restarted_without_a_network(replaced, other, generation, network):
    peer = network.start(other)
    network.run(2, peer, network.start(replaced, peer, generation=generation))
    old = network.start(replaced, generation=generation)
    network.run(30, peer, old)
    network.run(30, peer, old, new := network.start(replaced, peer, generation=generation + 1))
    old.add_peer(other, peer.address, {})
    network.run(4, peer, old, new)
    assert new.heard_s(other) == network.now_s and not new.displaced_for_s(other)
    assert not new.generations.why_outranked
    assert f"--generation {generation + 2}" in old.generations.why_outranked and not old.reaches(other)


@pytest.mark.parametrize("restarting", [False, True])
def test_a_replaced_host_is_not_heard_while_its_replacement_is_down(restarting, network, tmp_path):
    grid = network.start(GRID, data=tmp_path)
    network.run(2, grid, old := network.start(1, grid))
    network.run(2, grid, network.start(1, grid, generation=1))
    network.run(5, grid)
    if restarting:
        grid.close()
        network._free.append(grid.address)
        grid = network.start(GRID, old, data=tmp_path)
    network.run(1, grid, old)
    assert grid.missing() == [1] and old.generations.why_outranked


def test_nor_can_it_open_a_ticket_without_naming_its_generation(network):
    grid, old = network.start(GRID), network.start(1)
    grid.add_peer(1, old.address, {Kind.ANSWERS: np.dtype("u1")})
    old.add_peer(GRID, grid.address, {})
    network.run(2, grid, old)
    network.run(2, grid, network.start(1, grid, generation=1))
    old._say_hello = lambda *_: None  # each is lost
    for _ in range(50):
        network.now_s += TICK_S
        old.send(GRID, Kind.ANSWERS, 0, np.zeros(1, "u1"))
        assert not grid.receive(0.001)
        old.receive(0.001)


def test_a_second_start_of_an_earlier_generation_ends_no_grid_process(network):
    hosts = [network.start(number) for number in range(3)]
    network.run(2, first := network.start(GRID, *hosts, generation=1), *hosts)
    network.run(8, second := network.start(GRID, hosts[0]), first, *hosts)
    assert grid_gives_way(second, 1) and not grid_gives_way(first, 3)


def replace_a_host(network):
    """Then the grid process dies. Returns a peer, the old start and the new."""
    grid, peer = network.start(GRID), network.start(0)
    old = network.start(1, grid, peer)
    network.run(2, grid, peer, old)
    new = network.start(1, grid, peer)
    network.run(2, grid, peer, new)
    return peer, old, new


def test_a_replaced_host_that_wakes_without_a_grid_process_gives_way(network):
    peer, old, new = replace_a_host(network)
    network.run(4, new, peer, old)
    assert woken_host_gives_way(old, [0]) and not woken_host_gives_way(new, [0])


def test_its_replacement_stays_though_it_stood_still_just_then(network):
    peer, old, new = replace_a_host(network)
    network.run(3, peer, old)
    network.run(4, old, peer, new)
    assert new.displaced_for_s(0) > endpoint.DISPLACED_S
    assert not woken_host_gives_way(new, [0])
