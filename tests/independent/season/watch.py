"""Looks at every device of every host once a second, and tries each lent token there."""

import json
import ssl
import time
from http.client import HTTPException, HTTPSConnection

from ..operators import http
from ..relay import LOOPBACK
from .desk import plain

KEPT = "device", "tick", "state", "why", "version", "epoch", "scale", "moved_switches"
TOKENS_TRIED = 3  # the latest


def of_orders(orders):
    pauses = (each.get("name", "") for each in orders if each["order"] == "pause")
    return {
        "orders": [each["id"] for each in orders],
        "limit": next((each["share"] for each in orders if each.get("binds")), 1.0),
        "paused_by_gateway": any(name.startswith("gateway:") for name in pauses),
    }


class Watch:
    def __init__(self, desk):
        self.desk, self.cluster, self.operators = desk, desk.cluster, desk.operators
        self.listings, self.visits = [], []
        self._tls = ssl.create_default_context(cafile=self.cluster.folder / "authority.pem")

    def keep_looking(self, host):
        while not self.operators.over.wait(1):
            self.look(host)
            for lent in [command for command in self.desk.commands if "token" in command][-TOKENS_TRIED:]:
                self._visit(host, lent["words"][0], lent["token"])

    def look(self, host):
        sent_s = time.monotonic()
        answer = http(self.cluster.ports[host], "/v1/devices", None, self.cluster.token, 3)[1]
        devices = [
            {key: each[key] for key in KEPT if key in each} | of_orders(each.get("orders", ()))
            for each in answer.get("devices", ())
        ]
        self.listings.append({"host": host, "sent_s": sent_s, "answered_s": time.monotonic(), "devices": devices})
        self.cluster.placement |= {name: host for each in devices for name in (each["device"], plain(each["device"]))}
        return devices

    def _visit(self, host, name, token):
        """Over TLS, it asks for a change that a read-only token must not get."""
        sent_s, device = time.monotonic(), self.desk.town.devices.index[0]
        connection = HTTPSConnection(LOOPBACK, self.cluster.ports[host], timeout=1, context=self._tls)
        try:
            body = json.dumps({"id": name, "device": device, "kind": "retire"})
            connection.request("POST", "/v1/requests", body, {"Authorization": f"Bearer {token}"})
            code = connection.getresponse().status
        except ssl.SSLCertVerificationError:
            code = -1
        except (OSError, HTTPException):
            return
        finally:
            connection.close()
        self.visits.append({"host": host, "name": name, "code": code, "sent_s": sent_s, "answered_s": time.monotonic()})
