"""What the fleet's page asks of the fleet itself: its orders, one device, and a pause or a resume."""

import secrets
import threading
import time
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

from fairvolt.errors import InputError
from fairvolt.host.order_desk import ENDED
from fairvolt.keys.scope import RESUME
from fairvolt.keys.signer import Signer
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import answer_lines, describe_terms, zone_names
from fairvolt.operator.order_list import IN_FORCE, list_orders
from fairvolt.operator.ordering import give_by_hand
from fairvolt.operator.signing import byline_fields, require_scope, signer_for
from fairvolt.scenario.order_events import order_id
from fairvolt.web.watched import Watched
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone

_MOST_FOUND, _MOST_WATCHED = 8, 32
_GIVING_S, _LISTING_S = 30.0, 4.0


class ControlRoom:
    def __init__(self, folder: ClusterFolder, token: Path | None, key: Path | None) -> None:
        """Without a `key` it only shows."""
        self.signer: Signer | None
        self.signer, self.token = signer_for(folder, key, token) if key else (None, token)
        self._folder, self._key = folder, key
        self._orders, self._devices = Watched(self._list_orders), dict[str, Watched]()
        self._lock = threading.Lock()
        self._read: tuple[object, Client, dict[str, Zone]] | None = None

    def orders(self) -> Json:
        return self._orders.latest()

    def find(self, text: str) -> list[str]:
        """Devices of the tables, the very name first."""
        wanted, zones = text.strip().casefold(), self._connected()[1]
        hits = [name for own in zones.values() for name in own.ids if wanted in name.casefold()]
        return sorted(hits, key=lambda name: (len(name), name))[:_MOST_FOUND] if wanted else []

    def device(self, name: str) -> Json:
        with self._lock:
            self._devices[name] = watched = self._devices.pop(name, None) or Watched(partial(self._status, name))
            self._devices = dict([*self._devices.items()][-_MOST_WATCHED:])
        return watched.latest()

    def rights(self) -> Json | None:
        if not self.signer:
            return None
        zones, scope = self._connected()[1], self.signer.scope
        named = [name for name, zone in zones.items() if scope.reaches(zone.number)] if scope.zones else None
        return {
            "name": self.signer.name,
            "pause": scope.may("pause"),
            "resume": scope.may(RESUME, "pause"),
            "zones": named,
        }

    def press(self, asked: Mapping[str, Any]) -> str:
        """Raises InputError if nothing was sent."""
        kind, zone, name, reason = (asked.get(key, "") for key in ("order", "zone", "id", "reason"))
        if not self.signer:
            raise InputError("This dashboard only shows the fleet. To give orders, start it with --key.")
        if kind not in ("pause", RESUME) or not all(isinstance(text, str) for text in (zone, name, reason)):
            raise InputError("The page can only pause a zone, or end a pause.")
        client, zones = self._connected()
        require_scope(self.signer, kind, {each: zones[each] for each in zone_names([zone], zones)})
        signer, name = self.signer, name.strip() or secrets.token_hex(4)
        while True:
            fields = {"order": kind, "zone": zone, **({"ends": [name]} if kind == RESUME else {}), "id": name}
            giving = Giving(fields | byline_fields(name, reason, "The reason"), zones[zone], signer)
            answer = give_by_hand(client, giving, _GIVING_S)
            if kind == RESUME or answer.get("reason") != ENDED:
                break
            # It was resumed since the last press. A further press finds the same successor, and so repeats that.
            name = f"{order_id('after ' + name):08x}"
        for watched in (self._orders, *self._devices.values()):
            watched.outdate()
        doubt = [f"Some machines may have been missed, since {client.why_outdated}."] * bool(client.why_outdated)
        return "\n".join([*answer_lines(zone, fields, answer, "Press again"), *doubt])

    def _connected(self) -> tuple[Client, dict[str, Zone]]:
        with self._lock:
            edition = self._folder.edition_of_files(self._key, self.token)
            if not self._read or self._read[0] != edition:
                self.signer = signer_for(self._folder, self._key)[0] if self._key else None
                self._read = edition, Client(self._folder, self.token), self._folder.zones()
            return self._read[1:]

    def _list_orders(self) -> Json:
        orders, unsure, *_ = list_orders(*self._connected(), time.monotonic() + _LISTING_S)
        standing = [order for order in orders if order["state"] == IN_FORCE or order["obeyed_by"]]
        return {"orders": [order | {"terms": describe_terms(order)} for order in standing], "unsure": unsure}

    def _status(self, name: str) -> Json:
        client, zones = self._connected()
        state = dict(client.status(name))
        number = state.get("present_zone", None if state.get("moved_switches") else state.get("home_zone"))
        state["zone"] = next((zone for zone, own in zones.items() if own.number == number), None)
        state["zone_in_tables"] = next((zone for zone, own in zones.items() if name in own.ids), None)
        return state | {"orders": [order | {"terms": describe_terms(order)} for order in state.get("orders", ())]}
