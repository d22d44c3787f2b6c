import http.client
import json
import socket
from urllib.parse import urlsplit

import pytest

from fairvolt.errors import InputError
from fairvolt.web.live import Dashboard


def ask(live, path, body=None, **headers):
    connection = http.client.HTTPConnection(urlsplit(live.dashboard.url).netloc, timeout=60)
    try:
        connection.request("GET" if body is None else "POST", path, body, headers)
        answer = connection.getresponse()
        return answer.status, answer.read().decode(), answer.headers
    finally:
        connection.close()


def bearer(live):
    return f"Bearer {live.dashboard.url.partition('#token=')[2]}"


def test_it_serves_one_page_on_loopback_and_never_its_token(live):
    assert urlsplit(live.dashboard.url).hostname == "127.0.0.1"
    status, page, headers = ask(live, "/")
    policy = headers["Content-Security-Policy"]
    assert status == 200 and "default-src 'none'" in policy and "frame-ancestors 'none'" in policy
    assert "unsafe" not in policy
    assert bearer(live).split()[1] not in page + ask(live, "/world")[1] + ask(live, "/state")[1]
    assert ask(live, "/assets/live.js")[0] == 404


@pytest.mark.parametrize("host", ["example.test", "localhost.example.test:80", ""])
def test_another_host_name_is_refused(live, host):
    assert ask(live, "/world", Host=host)[0] == 403
    assert ask(live, "/world", Host="localhost:9999")[0] == 200


@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer "}, {"Authorization": "Bearer wrøng"}])
def test_a_button_needs_the_token(live, headers):
    assert ask(live, "/press", '{"button": "heal"}', **headers)[0] == 401
    assert not live.injected
    assert ask(live, "/press", '{"button": "heal"}', Authorization=bearer(live))[0] == 200
    assert live.injected == [{"kind": "heal"}]


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ("heal", "not JSON"),
        ("[]", "JSON object"),
        ('{"button": "wipe"}', "must be one of"),
        ('{"button": "kill", "host": 3}', "from 0 to 2"),
        ('{"button": "cut", "feeder": "F01"}', "feeder must be a whole number"),
        ('{"button": "cloud", "feeder": 3}', "no devices"),
        (" " * 2000, "1024 bytes at most"),
    ],
)
def test_a_bad_request_is_refused_with_its_cause(live, body, cause):
    status, answer, _ = ask(live, "/press", body, Authorization=bearer(live))
    assert status == (413 if "bytes" in cause else 400) and cause in json.loads(answer)["message"]
    assert not live.injected


def test_no_frame_is_worked_out_until_someone_watches(live):
    asked = []
    live.advance(3, findings=lambda: asked.append(True))
    assert not asked
    assert "film" not in json.loads(ask(live, "/state")[1])
    live.advance()
    state = json.loads(ask(live, "/state")[1])
    assert state["film"]["t_s"] == [3.9]
    assert "film" not in json.loads(ask(live, f"/state?after={state['serial']}")[1])


@pytest.mark.parametrize("bus", ["", "-1", "F01", "99999"])
def test_the_history_of_no_bus_is_refused(live, bus):
    assert [ask(live, f"/history?bus={each}")[0] for each in (0, bus)] == [200, 400]


def test_a_stalled_browser_holds_up_neither_the_run_nor_another_browser(live):
    address = urlsplit(live.dashboard.url)
    with socket.create_connection((address.hostname, address.port)) as stalled:
        stalled.sendall(b"GET /state")
        ask(live, "/state")
        live.advance()
        assert "film" in json.loads(ask(live, "/state")[1])


def test_a_failure_in_drawing_stays_out_of_the_run(live, caplog):
    ask(live, "/state")
    live.advance(2, findings=lambda: 1 / 0)
    assert json.loads(ask(live, "/state")[1])["broken"]
    assert caplog.text.count("the dashboard has stopped drawing") == 1


def test_a_port_in_use_is_named(live):
    port = urlsplit(live.dashboard.url).port
    with pytest.raises(InputError, match=f"cannot listen on port {port}"):
        Dashboard(live.region, [live.region], {}, print, port)
