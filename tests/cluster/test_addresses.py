"""Finding ports, and finding peers. The resolver is a stand-in, so no name is looked up."""

import socket
import threading
from contextlib import closing

import numpy as np
import pytest
from rigs.processes.credentials import keyring_of
from rigs.processes.real_cluster import metrics_page, until

from fairvolt.errors import InputError
from fairvolt.host.api_server import JsonServer
from fairvolt.wire import addresses, lookups
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses
from fairvolt.wire.datagram import Kind
from fairvolt.wire.endpoint import Endpoint

KEY, ROWS = bytes(32), {Kind.FRAMES: np.dtype("u1")}


def test_a_port_that_was_given_out_is_kept_for_its_process(monkeypatch):
    (address,) = loopback_addresses(1, 0).hosts
    monkeypatch.setattr(addresses, "FREE_PORTS", range(address[1], address[1] + 1))
    monkeypatch.delenv(addresses.PORTS_VARIABLE)
    with pytest.raises(InputError, match="only 0 free ports"):
        loopback_addresses(1, 0)
    with (
        closing(Endpoint(0, address, keyring_of(0))),
        closing(JsonServer(address, keyring_of(0), None, {"/metrics": lambda: "up"})),
    ):
        assert metrics_page(address) == "up"


@pytest.fixture
def names(monkeypatch):
    """For each name, a function that gives its address or raises."""
    known, real = {}, socket.getaddrinfo

    def find(name, *more):
        return real(name if name == LOOPBACK else known[name](), *more)

    monkeypatch.setattr(socket, "getaddrinfo", find)
    monkeypatch.setattr(lookups, "RETRY_S", 0.01)
    return known


def failing(code):
    def find():
        raise socket.gaierror(code, "not found")

    return find


@pytest.fixture
def ends():
    with (
        closing(Endpoint(0, (LOOPBACK, 0), keyring_of(0))) as first,
        closing(Endpoint(1, (LOOPBACK, 0), keyring_of(1))) as second,
    ):
        yield first, second


def meet(first, second):
    for end in (first, second):
        end.greet_silent()
        end.receive(0.01)
    return first.reaches(1) and second.reaches(0)


def test_peers_meet_once_their_names_are_known(names, ends):
    names["later.invalid"] = failing(socket.EAI_NONAME)
    for number, end in enumerate(ends):
        end.add_peer(1 - number, ("later.invalid", ends[1 - number].address[1]), ROWS)
        end.send(1 - number, Kind.FRAMES, 0, np.zeros(1, "u1"))
    assert not any(meet(*ends) for _ in range(5))
    names["later.invalid"] = lambda: LOOPBACK
    until(lambda: meet(*ends))


def test_nothing_waits_for_a_slow_name_and_its_owner_may_call_first(names, ends):
    (first, second), given_up = ends, threading.Event()
    names["slow.invalid"] = lambda: LOOPBACK if given_up.wait(60) else pytest.fail("it was waited for")
    try:
        first.add_peer(1, ("slow.invalid", second.address[1]), ROWS)
        second.add_peer(0, first.address, ROWS)
        until(lambda: meet(first, second))
    finally:
        given_up.set()


@pytest.mark.parametrize(("code", "error"), [(socket.EAI_AGAIN, SystemExit), (socket.EAI_NONAME, InputError)])
def test_its_own_name_is_bad_input_only_if_a_name_server_says_so(names, code, error):
    names["own.invalid"] = failing(code)
    with pytest.raises(error, match=r"own\.invalid"):
        Endpoint(0, ("own.invalid", 0), keyring_of(0))


def test_a_thousand_names_take_only_a_few_threads(monkeypatch):
    may_answer, threads, found = threading.Event(), set(), {}

    def resolve(address, _):
        threads.add(threading.get_ident())
        may_answer.wait(60)
        return address

    monkeypatch.setattr(lookups, "resolve", resolve)
    looking = lookups.Lookups(socket.AF_INET, lambda: None)
    for number in range(1000):
        looking.begin(number, ("peer", number), lambda: False)
    may_answer.set()
    until(lambda: found.update(looking.found()) or len(found) == 1000)
    assert found == {number: ("peer", number) for number in range(1000)}
    assert len(threads) <= lookups.MOST_THREADS
