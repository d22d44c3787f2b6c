"""Publishes each zone's figures. They are retained, so a last will says when nobody renews them."""

import json
import ssl
import time
import uuid
from contextlib import suppress
from typing import Any
from urllib.parse import quote, unquote

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from fairvolt.gateway.readings import Reading, Readings
from fairvolt.gateway.settings import MqttSettings
from fairvolt.logs import log
from fairvolt.scenario.problems import read_text
from fairvolt.wire.addresses import address_text

_KEEP_ALIVE_S, _LONGEST_RETRY_S, _FAREWELL_S = 10, 10, 2.0
_MOST_PASSWORD_BYTES = 2**20


class Publisher:
    def __init__(self, settings: MqttSettings, readings: Readings) -> None:
        self._settings, self._readings, self._status = settings, readings, f"{settings.topic}/status"
        self._problems = set[str]()  # that are logged, since it was last connected
        self._zones, self._has_swept = {*readings.latest()}, False
        # With the same id, a new connection ends the old one at once, whose will would otherwise come later.
        self._client = client = Client(CallbackAPIVersion.VERSION2, f"fairvolt{uuid.uuid4().hex[:15]}")
        if settings.tls:
            client.tls_set_context(settings.tls.context(ssl.Purpose.SERVER_AUTH))
        if settings.username:
            file = settings.password_file
            client.username_pw_set(settings.username, file and read_text(file, _MOST_PASSWORD_BYTES).rstrip("\r\n"))
        client.will_set(self._status, "offline", qos=1, retain=True)
        client.on_connect = self._on_connect
        client.on_subscribe = lambda *_: client.unsubscribe(f"{settings.topic}/zones/+")
        client.on_message = lambda *told: self._take_back(told[2])
        client.on_connect_fail = lambda *_: self._note("it cannot be reached, or its certificate is not trusted")
        client.on_disconnect = lambda *told: (
            self._note(f"the connection has ended: {told[3]}") if told[3] != 0 else None
        )
        client.reconnect_delay_set(max_delay=_LONGEST_RETRY_S)
        client.connect_async(*settings.broker, keepalive=_KEEP_ALIVE_S)
        client.loop_start()

    def publish(self) -> None:
        """Nothing is queued for a broker that is away, since the next figures replace these."""
        for zone, reading in self._readings.latest().items():
            self._send(zone, reading)
        # Last, or the figures of an earlier start would pass for current. Each time, since its will may come late.
        self._client.publish(self._status, "online", retain=True)

    def close(self) -> None:
        for zone in self._readings.latest():
            self._send(zone, Reading.unread())
        with suppress(RuntimeError, ValueError):  # it is not connected
            self._client.publish(self._status, "offline", qos=1, retain=True).wait_for_publish(_FAREWELL_S)
        self._client.disconnect()

    def _send(self, zone: str, reading: Reading) -> None:
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(reading.unix_s))
        figures = {"zone": zone, "time": at, "state": reading.state, "quality": reading.quality, **reading.figures}
        figures["cannot_order"] = reading.cannot_order or None
        self._client.publish(f"{self._settings.topic}/zones/{quote(zone, safe='')}", json.dumps(figures), retain=True)

    def _on_connect(self, _client: Client, _data: Any, _flags: Any, reason: Any, _properties: Any) -> None:
        if reason.is_failure:
            return self._note(f"it refuses this gateway: {reason}")
        self._problems.clear()
        if not self._has_swept:  # only once, since a broker may hang up on a client that may only publish
            self._has_swept = True
            self._client.subscribe(f"{self._settings.topic}/zones/+")
        self.publish()
        log("connected", protocol="mqtt", at=address_text(self._settings.broker), topic=self._settings.topic)

    def _take_back(self, message: MQTTMessage) -> None:
        """An earlier start that was killed may have served other zones."""
        if message.retain and (zone := unquote(message.topic.rpartition("/")[2])) not in self._zones:
            self._send(zone, Reading.unread())

    def _note(self, problem: str) -> None:
        if problem not in self._problems:
            log("no_broker", level="warning", at=address_text(self._settings.broker), problem=problem)
        self._problems.add(problem)
