"""What a gateway leaves with Mosquitto."""

import json
import os
import shutil
import subprocess
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from rigs.processes.control_room import free_port, write_certificates
from rigs.processes.real_cluster import logged, until
from rigs.runs.ordered_zones import ZONE

from fairvolt.gateway.readings import Quality, Reading
from fairvolt.gateway.settings import MqttSettings, Tls

mqtt = pytest.importorskip("paho.mqtt.client", reason="needs fairvolt[mqtt]")
MOSQUITTO = shutil.which("mosquitto", path=f"{os.environ['PATH']}:/usr/sbin")
pytestmark = pytest.mark.skipif(not MOSQUITTO, reason="needs Mosquitto")


def start_broker(site, port, more=""):
    lines = f"user root\nper_listener_settings true\nlistener {port} 127.0.0.1\nallow_anonymous true\n{more}"
    (site.path / "mosquitto.conf").write_text(lines)
    broker = site.held.enter_context(subprocess.Popen([MOSQUITTO, "-c", "mosquitto.conf"], cwd=site.path))
    site.held.callback(broker.kill)
    return broker


def retained(port):
    """As a subscriber finds them that comes only now."""
    found, client = {}, mqtt.Client(mqtt.CallbackAPIVersion.VERSION2)
    client.on_message = lambda *told: told[2].retain and found.update({told[2].topic: told[2].payload.decode()})
    with suppress(ConnectionError):
        client.connect("127.0.0.1", port)
        client.subscribe("site/#")
        for _ in range(6):
            client.loop(0.05)
        client.disconnect()
    return {"status": found.get("site/status")} | json.loads(found.get(f"site/zones/{ZONE}", "{}"))


def shows(port, **fields):
    return until(lambda: fields.items() <= (found := retained(port)).items() and found)


def test_figures_are_retained_through_a_new_broker_and_a_last_will_tells_of_the_gateways_death(site):
    settings = site.settings(f'[mqtt]\nbroker = "127.0.0.1:{(port := free_port())}"\ntopic = "site"')
    gateway = site.start_gateway(settings)
    until(lambda: logged(site.log, "no_broker"))
    broker = start_broker(site, port)
    shows(port, status="online", quality="unread", kw=None, v_max_pu=None)
    broker.kill()
    broker.wait()
    start_broker(site, port)
    shows(port, status="online", quality="unread")
    gateway.kill()
    shows(port, status="offline")
    gateway = site.start_gateway(settings)
    shows(port, status="online")
    gateway.terminate()
    assert gateway.wait() == 0
    shows(port, status="offline")


def test_each_new_figure_is_sent_and_a_gateway_that_stops_takes_them_back(site):
    from paho.mqtt.publish import single

    from fairvolt.gateway.mqtt import Publisher

    start_broker(site, port := free_port())
    latest = {ZONE: Reading("ok", Quality.GOOD, {"kw": 1.5}, 0)}
    publisher = Publisher(MqttSettings(Tls(), ("127.0.0.1", port), "site"), SimpleNamespace(latest=lambda: latest))
    shows(port, status="online", quality="good", kw=1.5, time="1970-01-01T00:00:00Z")
    latest[ZONE] = Reading("unseen", Quality.PARTIAL, {"kw": 1.0}, 2)
    publisher.publish()
    shows(port, state="unseen", quality="partial", kw=1.0)
    single("site/status", "offline", qos=1, retain=True, hostname="127.0.0.1", port=port)
    shows(port, status="offline")  # as by the will of an earlier connection
    latest[ZONE] = latest[ZONE]._replace(cannot_order="it is dark")
    publisher.publish()
    shows(port, status="online", cannot_order="it is dark")
    publisher.close()
    shows(port, status="offline", quality="unread", kw=None)


def test_it_takes_back_the_figures_of_a_zone_that_only_an_earlier_start_served(site):
    from paho.mqtt.publish import single

    from fairvolt.gateway.mqtt import Publisher

    start_broker(site, port := free_port())
    settings = MqttSettings(Tls(), ("127.0.0.1", port), "site")
    with closing(Publisher(settings, SimpleNamespace(latest=dict))):
        shows(port, status="online")
    single(f"site/zones/{ZONE}", '{"quality": "good"}', qos=1, retain=True, hostname="127.0.0.1", port=port)
    with closing(Publisher(settings, SimpleNamespace(latest=dict))):
        shows(port, status="online", quality="unread")


def test_it_logs_in_over_tls_and_says_so_if_it_is_refused(site):
    write_certificates(site.path, "broker")
    (site.path / "passwords").touch(0o600)
    subprocess.run(["mosquitto_passwd", "-b", site.path / "passwords", "gateway", "open sesame"], check=True)
    port, secure = free_port(), free_port()
    start_broker(
        site, port, f"listener {secure} 127.0.0.1\ncertfile broker.pem\nkeyfile broker.pem\npassword_file passwords"
    )
    table = (
        f'[mqtt]\nbroker = "127.0.0.1:{secure}"\ntopic = "site"\nca = "ca.pem"\nusername = "gateway"\npassword_file = '
    )
    for name, password in (("wrong", "abracadabra"), ("right", "open sesame\r\n")):
        (site.path / name).write_text(password)
        site.start_gateway(site.settings(f'{table}"{name}"'))
        until(lambda: any("refuses" in entry["problem"] for entry in logged(site.log, "no_broker")))
    shows(port, status="online")
