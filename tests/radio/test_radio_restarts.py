"""A radio's interface that comes late, goes down or is made anew, in a network namespace of each test's own."""

import io
import json
import socket
from contextlib import ExitStack, closing, redirect_stdout, suppress
from itertools import count
from pathlib import Path

import pytest
from rigs.processes.credentials import keyring_of
from rigs.processes.own_network import in_a_network_of_its_own, ip
from rigs.processes.real_cluster import logged, metrics, started, until

from fairvolt.cli import main
from fairvolt.host.api_server import JsonServer
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import address_text
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.group import Group

_ADDRESSES = (*(f"addr add fe80::{n}/64 dev wpan0 nodad" for n in (1, 2, 3)), "addr add 10.7.0.1/24 brd + dev wpan0")
RADIO = ("link add wpan0 type bridge", "link set wpan0 up", *_ADDRESSES)
GONE = "link delete wpan0"
MISHAPS = {
    "made anew": (GONE, RADIO),
    "made anew with its old index": (GONE, ("link add wpan0 index 2 type bridge", *RADIO[1:])),
    "down": ("link set wpan0 down", RADIO[1:-1]),
}
_EVERY_PROTOCOL, _OUTGOING = 3, 4


def outlast_each_mishap(address):
    ip(GONE)
    clock = count(step=2)
    with ExitStack() as held:
        sender, hearer = groups = [held.enter_context(closing(Group((address, 7398), "10.7.0.1"))) for _ in range(2)]

        def heard():
            sender.send(b"news")
            arrived, now_s = [group.receive(99) for group in groups], next(clock)
            for group in groups:
                group.tend(now_s)
            return b"news" in arrived[1]

        assert not heard() and address in hearer.problem
        ip(*MISHAPS["made anew with its old index"][1])
        until(lambda: heard() and not hearer.problem)
        for away, back in reversed(MISHAPS.values()):
            ip(away)
            until(lambda: not heard() and (hearer.problem or address.endswith(".255")))
            ip(*back)
            until(lambda: heard() and not hearer.problem)
        for _, back in reversed([*MISHAPS.values()][:2]):  # between two looks
            ip(GONE, *back)
            until(lambda: all(heard() for _ in range(3)))


def speak_again_though_it_hears(address):
    with ExitStack() as held:
        old, clock = held.enter_context(closing(Group((address, 7398), "10.7.0.1"))), count(step=2)
        ip(GONE, *RADIO)
        new = held.enter_context(closing(Group((address, 7398), "10.7.0.1")))  # its membership serves both

        def is_heard():
            new.send(b"other")
            old.send(b"own")
            old.receive(99)
            old.tend(next(clock))
            return b"own" in new.receive(99)

        until(lambda: is_heard() and not old.problem)


@pytest.mark.parametrize("address", ["239.255.74.1", "ff02::fa%wpan0", "10.7.0.255"])
def test_a_box_that_still_hears_its_new_radio_also_sends_on_it(address):
    in_a_network_of_its_own(speak_again_though_it_hears, address, needs=RADIO)


@pytest.mark.parametrize("address", ["ff02::fa%wpan0", "ff03::fc%wpan0", "239.255.74.1", "10.7.0.255"])
def test_a_group_outlasts_its_interface(address):
    in_a_network_of_its_own(outlast_each_mishap, address, needs=RADIO)


def stay_quiet(address):
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_EVERY_PROTOCOL)) as air,
        closing(Group((address, 7398), "10.7.0.1")) as group,
    ):
        first = group.socket
        for now_s in range(0, 40, 2):
            assert group.receive(9) == []
            group.tend(now_s)
        group.send(b"news")
        air.setblocking(False)
        sent = []
        with suppress(BlockingIOError):
            while packet := air.recvfrom(2048):
                sent += [packet[0]] * (packet[1][2] == _OUTGOING and (7398).to_bytes(2) * 2 in packet[0])
        assert [data[-4:] for data in sent] == [b"news"] and group.socket is first and not group.problem


@pytest.mark.parametrize("address", ["ff02::fa%wpan0", "239.255.74.1"])
def test_a_quiet_group_tests_itself_without_airtime(address):
    in_a_network_of_its_own(stay_quiet, address, needs=RADIO)


def meet_again(listen):
    places = [(f"fe80::{n + 1}%wpan0", 7400 + n) for n in range(2)]
    with ExitStack() as held:
        ends = [
            held.enter_context(closing(Endpoint(n, (listen or name, port), keyring_of(n))))
            for n, (name, port) in enumerate(places)
        ]
        held.enter_context(closing(JsonServer(ends[0].address, keyring_of(0), lambda *_: None)))

        def have_met(since_s):
            for end in ends:
                end.greet_silent()
                end.receive(0)
            return all(end.heard_s(1 - number) > since_s for number, end in enumerate(ends))

        def serves():
            with suppress(OSError), socket.create_connection(places[0], timeout=1):
                return True

        if listen:  # then it can start before its radio
            ip(GONE)
        for number, end in enumerate(ends):
            end.add_peer(1 - number, places[1 - number], {})
        if listen:
            ip(*RADIO)
        until(lambda: have_met(0))
        ip(GONE)
        have_met(0)
        ip(*RADIO)
        last_s = max(end.heard_s(1 - number) for number, end in enumerate(ends))
        until(lambda: have_met(last_s) and serves())
        assert listen or not ends[0].moved


@pytest.mark.parametrize("listen", ["", "::"], ids=["on its own address", "on all"])
def test_link_local_peers_and_the_api_outlast_their_interface(listen):
    in_a_network_of_its_own(meet_again, listen, needs=RADIO)


def start_too_early():
    with pytest.raises(SystemExit, match="no interface wpan0"):
        Endpoint(0, ("fe80::1%wpan0", 7400), keyring_of(0))


def test_a_process_whose_own_interface_is_late_exits_to_be_started_again():
    in_a_network_of_its_own(start_too_early)


def says(*words):
    with redirect_stdout(io.StringIO()) as printed:
        return main([*map(str, words)]), printed.getvalue()


def run_a_street(work):
    from rigs.boxes.inverter_bench import Quirks, bench, street

    work, world = Path(work), street(3)
    names, cluster = world.devices.name.tolist(), ("--cluster", work / "pilot")
    boxes, inverters = ([("127.0.0.1", first + row) for row in range(3)] for first in (7400, 5020))
    write_scenario(world, work / "street")
    rows = map(",".join, zip(names, map(address_text, boxes), map(address_text, inverters), strict=True))
    (work / "boxes.csv").write_text("\n".join(["device,agent,inverter", *rows]))
    group = "--broadcast", "[ff02::fa%wpan0]"
    assert says("prepare", work / "street", "--agents", work / "boxes.csv", "--out", cluster[1], *group)[0] == 0
    ip(GONE)
    with bench(world, range(3), [Quirks()] * 3, inverters), started() as start:
        agents = [start(work / f"{n}.log", "agent", cluster[1] / f"agents/agent-{n}.toml") for n in range(3)]
        until(lambda: "no interface wpan0" in says("status", names[0], *cluster)[1])
        ip(*RADIO)
        until(lambda: says("status", "--summary", *cluster)[0] == 0)

        ip(GONE)
        until(lambda: "DEAF; 3 of 3 measured; 3 hearing no neighbor" in says("status", "--summary", *cluster)[1])
        assert says("status", "--summary", *cluster)[0] == 3
        until(lambda: "no interface wpan0" in says("status", names[0], *cluster)[1])
        assert metrics(boxes[0])[f'zone_deaf{{zone="{world.zones[0]}"}}'] == 1

        ip(*RADIO)
        _, answer = says("set-capacity", names[0], "--scale", 0.3, "--timeout", 100, "--json", *cluster)
        assert json.loads(answer)["status"] == "acknowledged"
        until(lambda: says("status", "--summary", *cluster)[0] == 0)
        assert [agent.poll() for agent in agents] == [None] * 3 and len(logged(work / "0.log", "hears_again")) >= 2


def test_boxes_wait_for_their_radio_say_when_it_is_gone_and_take_a_cut_once_it_is_back(tmp_path):
    pytest.importorskip("opender", reason="needs fairvolt[pilot]")
    in_a_network_of_its_own(run_a_street, tmp_path, needs=RADIO)
