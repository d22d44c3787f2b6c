"""One host's HTTP API on loopback, in front of a whole small fleet in virtual time."""

import http.client
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from rigs.drills.hosts import village
from rigs.processes.credentials import TOKEN, access_to_host_0, keyring_of

from fairvolt import serving
from fairvolt.cluster.grid_process.install import InstallApi
from fairvolt.grid.simulator import Grid
from fairvolt.host import api, api_server
from fairvolt.host.api import HostApi
from fairvolt.host.directory import Directory, NotKnownYet, look_up
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.wire.cells import Cells

WORLD = village()
HOSTS = np.arange(24) % 3
NAME, OTHER = WORLD.devices.name[:2]
ODD_NAME = "<b>=1+1 /\u00e9?"
SOLAR = {"device": "new", "bus": WORLD.buses.name[-1], "kind": "solar", "kva": 5, "kw": 4, "ramp_kw_s": 2}

values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters(exclude_categories=())),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(st.text(max_size=3), inner, max_size=2),
    max_leaves=3,
)


@pytest.fixture(scope="module")
def port():
    node, grid = VirtualCluster(WORLD, "none", HOSTS, 3).node, Grid(WORLD, lambda block: None)
    names, directory = {NAME: 0, OTHER: 1, ODD_NAME: 2}, {"far": ("127.0.0.1", 9)}
    host = HostApi(("127.0.0.1", 0), keyring_of(0), names, directory.get, {"/metrics": lambda: "up 1\n"})
    ready, stop = threading.Event(), threading.Event()

    def loop():
        while not stop.wait(0.005):
            measured = grid.step()
            output = node.step(grid.tick, grid.tick / 10, measured)
            node.arrive(grid.tick, output.frames, output.mail)
            grid.accept(output.commands, output.reports)
            host.exchange(node)
            if grid.tick == 3:
                ready.set()

    thread = threading.Thread(target=loop)
    thread.start()
    ready.wait(30)
    yield host.port
    stop.set()
    thread.join()
    host.close()


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    log = tmp_path_factory.mktemp("site") / "joins.jsonl"
    with closing(InstallApi(("127.0.0.1", 0), keyring_of(0), WORLD, HOSTS, range(24, 10**6), log, {"far"})) as site:
        yield site


def call(port, path, message=None, token=TOKEN):
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        body = message if isinstance(message, bytes | None) else json.dumps(message)
        connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def raw(port, data):
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection, suppress(ConnectionError):
        connection.sendall(data)
        with suppress(OSError):  # the server may have hung up already
            connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()
    return b""


def test_a_request_is_acknowledged_once_and_shows_in_the_status(port):
    request = {"id": "a", "device": NAME, "kind": "capacity", "scale": 0.5}
    for _ in range(2):
        code, answer = call(port, "/v1/requests", request)
        assert (code, answer["status"], answer["new_scale"], answer["version"]) == (200, "acknowledged", 0.5, 1001)
    assert call(port, f"/v1/devices/{NAME}")[1]["kva"] == pytest.approx(WORLD.devices.kva[0] / 2)
    assert call(port, "/v1/requests", request | {"scale": 0.4})[0] == 409


def test_a_host_lists_its_devices(port):
    states = call(port, "/v1/devices")[1]["devices"]
    assert [(state["device"], state["state"]) for state in states] == [(n, "enrolled") for n in (NAME, OTHER, ODD_NAME)]


def test_only_the_grid_processes_together_can_deny_a_name(site):
    host = call(site.port, "/v1/installations", SOLAR | {"device": ODD_NAME})[1]["host"]
    with socket.create_server(("127.0.0.1", 0)) as closed:
        up, down = ("127.0.0.1", site.port), closed.getsockname()

    def finder(*grids):
        return Directory(dict, grids, partial(look_up, access_to_host_0()), Cells.one(3, len(grids))).find

    assert finder(down, up)(ODD_NAME) == (ODD_NAME, host)
    assert finder(up)("nobody") is None
    with pytest.raises(NotKnownYet):
        finder(up, down)("nobody")
    with closing(HostApi(("127.0.0.1", 0), keyring_of(0), {}, finder(down))) as restarted:
        assert call(restarted.port, "/v1/devices/nobody")[0] == 503


def test_any_name_can_be_asked_for(port):
    assert call(port, "/v1/devices/%3Cb%3E%3D1%2B1%20%2F%C3%A9%3F")[1]["device"] == ODD_NAME


@pytest.mark.parametrize("token", ["", TOKEN[:-1], TOKEN + "2", "\xe9"])
def test_nothing_but_metrics_is_served_without_the_token(port, token):
    assert call(port, "/v1/requests", {"id": "x", "device": OTHER, "kind": "retire"}, token)[0] == 401
    assert call(port, f"/v1/devices/{OTHER}", token=token)[0] == 401
    assert raw(port, b"GET /metrics HTTP/1.1\r\n\r\n").endswith(b"up 1\n")


def test_a_host_points_to_the_one_that_has_the_device(port):
    reply = raw(port, b"GET /v1/devices/far HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n" % TOKEN.encode())
    assert reply.startswith(b"HTTP/1.0 307")
    assert b"Location: http://127.0.0.1:9/v1/devices/far\r\n" in reply
    assert call(port, "/v1/requests", {"id": "x", "device": "far", "kind": "retire"})[0] == 307
    assert call(port, "/v1/devices/nobody") == (404, {"status": "refused", "reason": "there is no device 'nobody'"})


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"scale": -1}, "`scale`"),
        ({"scale": float("nan")}, "`scale`"),
        ({"scale": 10**400}, "`scale`"),
        ({"scale": "0.5"}, "`scale`"),
        ({"scale": True}, "`scale`"),
        ({"kva": 3}, "either"),
        ({"kind": "retire"}, "neither"),
        ({"kind": "drop"}, "`kind`"),
        ({"id": ""}, "`id`"),
        ({"scael": 1}, "'scael'"),
    ],
)
def test_a_bad_request_is_refused_with_the_field_named(port, change, named):
    code, answer = call(port, "/v1/requests", {"id": "b", "device": OTHER, "kind": "capacity", "scale": 1} | change)
    assert (code, answer["status"]) == (400, "refused")
    assert named in answer["reason"]


def test_sizes_are_bounded(port):
    assert call(port, "/v1/requests", b"[" * 4000)[0] == 400
    assert raw(port, b"POST /v1/requests HTTP/1.1\r\nContent-Length: 999999999999\r\n\r\n").startswith(b"HTTP/1.0 413")
    assert raw(port, b"POST /v1/requests HTTP/1.1\r\nContent-Length: -1\r\n\r\n").startswith(b"HTTP/1.0 411")
    assert raw(port, b"GET /" + b"a" * 100_000) == b""


@settings(max_examples=200)
@given(st.dictionaries(st.sampled_from(["id", "device", "kind", "scale", "kva", "reseed", "x"]), values, max_size=2))
def test_fuzzed_requests_are_answered(port, change):
    code, answer = call(port, "/v1/requests", {"id": "f", "device": "far", "kind": "capacity", "scale": 1} | change)
    assert (code, answer["status"]) in {(307, "elsewhere"), (400, "refused"), (404, "refused")}


@settings(max_examples=300)
@given(st.integers(0, 170), st.integers(0, 20), st.binary(max_size=20))
def test_fuzzed_bytes_without_the_token_change_nothing_and_break_nothing(port, at, cut, noise):
    body = json.dumps({"id": "f", "device": OTHER, "kind": "retire"}).encode()
    data = b"POST /v1/requests HTTP/1.1\r\nAuthorization: Bearer wrong\r\nContent-Length: %d\r\n\r\n%s" % (
        len(body),
        body,
    )
    errors = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(api_server.JsonServer, "handle_error", lambda *arguments: errors.append(arguments))
        assert b"acknowledged" not in raw(port, data[:at] + noise + data[at + cut :])
    assert not errors
    assert call(port, f"/v1/devices/{OTHER}")[1]["version"] == 0


def test_idle_connections_are_dropped_and_cannot_hold_the_server(port, monkeypatch):
    monkeypatch.setattr(serving, "_READ_LIMIT_S", 0.5)
    threads = threading.active_count()
    with ExitStack() as held:
        for _ in range(serving.CONNECTIONS_LIMIT + 20):
            held.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(b"GET /")
        time.sleep(0.2)
        assert threading.active_count() <= threads + serving.CONNECTIONS_LIMIT + 20 // 2
        assert call(port, f"/v1/devices/{OTHER}")[0] == 200


def test_a_host_that_is_not_stepping_says_try_again(monkeypatch):
    monkeypatch.setattr(api, "WAIT_S", 0.05)
    with closing(HostApi(("127.0.0.1", 0), keyring_of(0), {NAME: 0}, lambda name: None)) as host:
        code, answer = call(host.port, "/v1/requests", {"id": "a", "device": NAME, "kind": "retire"})
    assert (code, answer["status"]) == (503, "retry")


def test_an_installation_is_made_once_and_outlasts_a_restart(site):
    code, answer = call(site.port, "/v1/installations", SOLAR)
    assert (code, answer["status"], len(answer["neighbors"])) == (200, "installed", 8)
    assert call(site.port, "/v1/installations", SOLAR) == (code, answer)
    for change in ({"kva": 6}, {"device": NAME}, {"device": "far"}):
        assert call(site.port, "/v1/installations", SOLAR | change)[0] == 409
    assert call(site.port, "/v1/installations", SOLAR | {"bus": "nowhere"})[0] == 404
    assert call(site.port, "/v1/installations", SOLAR | {"kind": "battery"})[1]["reason"].endswith("soc_min, soc_max")
    battery = {"kind": "battery", "kwh": 13500, "soc": 0.5, "soc_min": 0.1, "soc_max": 0.9}
    at_the_source = {"bus": str(WORLD.buses.name[1]), "kva": 5000, "kw": 5000}
    for watts in ({"kw": 4000}, {"kva": 5000}, {"ramp_kw_s": 2000}, battery, at_the_source):
        assert "not watts" in call(site.port, "/v1/installations", SOLAR | {"device": "big"} | watts)[1]["reason"]
    with closing(InstallApi(("127.0.0.1", 0), keyring_of(0), WORLD, HOSTS, range(24, 10**6), site._log)) as again:
        assert list(again.poll()) == list(site.poll())
        assert "new" in again.scenario.devices.name[24:]


@settings(max_examples=150)
@given(st.dictionaries(st.sampled_from([*SOLAR, "zone", "soc", "kwh"]), values, max_size=2), st.uuids())
def test_fuzzed_installations_are_answered(site, change, name):
    assert call(site.port, "/v1/installations", SOLAR | {"device": str(name)} | change)[0] in (200, 400, 404, 409)


def test_a_host_without_its_grid_process_says_so_however_often_it_is_asked():
    node = VirtualCluster(WORLD, "none", HOSTS, 3).node
    node.up_to_date = False
    with closing(HostApi(("127.0.0.1", 0), keyring_of(0), {NAME: 0}, {}.get)) as host, ThreadPoolExecutor(1) as pool:
        host.admission.note_step(1.0)
        for _ in range(20):
            asked = pool.submit(call, host.port, "/v1/requests", {"id": "a", "device": NAME, "kind": "retire"})
            while not wait([asked], 0.002).done:
                host.exchange(node)
            assert "no current measurements" in asked.result()[1]["reason"]
