"""Link-local addresses, on the loopback interface of a network namespace that each test makes for itself."""

from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from rigs.processes.credentials import keyring_of
from rigs.processes.own_network import in_a_network_of_its_own, ip
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, scenario_folder, started, until

from fairvolt.errors import InputError
from fairvolt.wire.addresses import parse_address
from fairvolt.wire.endpoint import Endpoint

ADDRESSES = [f"-6 addr add fe80::{n}/64 dev lo nodad" for n in (1, 2, 3)]


def change_a_device(work):
    work = Path(work)
    places = "--grid", "[fe80::1%lo]", "--host", "[fe80::2%lo]", "--host", "[fe80::3%lo]"
    scenario, folder = scenario_folder(work / "scenario", 600, name="noon:12"), work / "cluster"
    assert fairvolt("prepare", scenario, "--out", folder, *places).returncode == 0
    with started() as start:
        for index in range(2):
            start(work / "hosts.log", "host", folder, "--index", index)
        start(work / "grid.log", "grid", folder, "--out", work / "record")
        done = fairvolt("retire", "F01h0s", "--cluster", folder, "--timeout", PATIENCE_S - 20)
    assert done.returncode == 0, done.stdout


def find_each_other_through_a_third():
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(n, (f"fe80::{n + 1}%lo", 7400), keyring_of(n)))) for n in range(3)]
        for number in range(2):
            ends[number].add_peer(1 - number, ("fe80::1%lo", 7500), {})  # where it no longer is
            ends[number].add_peer(2, ends[2].address, {})
            ends[2].add_peer(number, ends[number].address, {})

        def have_met():
            for end in ends:
                end.greet_silent()
                end.receive(0)
            return ends[0].reaches(1) and ends[0].moved == {1: ends[1].address}

        until(have_met)
        assert not ends[2].moved


def meet_after_a_cut():
    """Meanwhile only another network's route leads toward the peer, and the address on that goes with it."""
    ip("addr add 10.9.0.1/32 dev lo", "route add 10.1.0.0/24 dev lo src 10.9.0.1")
    with closing(Endpoint(0, ("0.0.0.0", 7400), keyring_of(0))) as early:
        early.add_peer(1, ("10.1.0.2", 7401), {})
        ip("addr del 10.9.0.1/32 dev lo", "addr add 10.1.0.2/32 dev lo")
        with closing(Endpoint(1, ("10.1.0.2", 7401), keyring_of(1))) as peer:
            peer.add_peer(0, ("10.1.0.2", 7400), {})

            def have_met():
                for end in (early, peer):
                    end.greet_silent()
                    end.receive(0)
                return early.reaches(1) and not peer.missing()

            until(have_met)


def test_a_process_that_starts_while_cut_off_reaches_its_peer_once_that_heals():
    in_a_network_of_its_own(meet_after_a_cut)


def test_a_cluster_runs_on_them(tmp_path):
    in_a_network_of_its_own(change_a_device, tmp_path, needs=ADDRESSES)


def test_two_processes_that_have_moved_meet_on_them():
    in_a_network_of_its_own(find_each_other_through_a_third, needs=ADDRESSES)


def test_one_without_its_interface_is_refused():
    with pytest.raises(InputError, match="link-local"):
        parse_address("[FE80::1]:7400", 7400, "--host")
