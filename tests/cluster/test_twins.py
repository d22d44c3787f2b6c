"""Which of two starts of one process gives way. Real sockets and the processes' own verdicts, on a virtual clock."""

from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken

from fairvolt.cluster.grid_process.backing import Replaced
from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.host import process
from fairvolt.host.peer_link import PeerLink
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire import endpoint
from fairvolt.wire.addresses import grid_number, loopback_addresses

GRID = grid_number(0)


class Network:
    def __init__(self, stack):
        self.now_s, self._stack, self._free = 1000.0, stack, list(loopback_addresses(12, 0).hosts)

    def start(self, number, *peers):
        """It and these know each other. One that knew an earlier start of it learns of this one when it calls."""
        end = self._stack.enter_context(closing(endpoint.Endpoint(number, self._free.pop(), bytes(32))))
        end.number = number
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


@still_broken("a host on empty data cannot tell which is the later")
def test_of_two_machines_the_replacement_stays_if_the_other_loses_its_disk_as_the_old_one_wakes(network):
    old_host, other = network.start(0), network.start(1)
    old = network.start(GRID, old_host, other)
    network.run(2, old, old_host, other)
    new = network.start(GRID, new_host := network.start(0), other)
    network.run(2, new, new_host, other)
    other.close()
    network._free.append(other.address)
    empty = network.start(1, old)
    network.run(1, old, old_host, empty)
    network.run(8, old, old_host, empty, new, new_host)
    assert new.displaces_unheard(1)
    assert_mended(grid_gives_way(old, 2) and not grid_gives_way(new, 2), "the replacement has left, with its changes")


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
