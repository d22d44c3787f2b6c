"""Installing a device that was in no table. Wires and radio range are physics, so the grid process serves this."""

import math
import os
import threading
from collections import deque
from collections.abc import Container, Iterator
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_device
from fairvolt.host.api_messages import INSTALL_PATH, NAME_LIMIT, number_field, refuse_unknown_fields, text_field
from fairvolt.host.api_server import Json, JsonServer, Reply, refusal, retry
from fairvolt.host.store_file import sync_folder
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tables import DEFAULT_EFFICIENCY, DEVICE_NUMBERS
from fairvolt.scenario.tree import sums_along, tops
from fairvolt.units import BATTERY, KINDS, KVAR_SHARE, SENSOR, Array

JOINS_LIMIT = 1000

_LINKS_LIMIT = 16
_MOST_OWN_SHIFT_PU = 0.25
_MOST_PER_KVA = {"kw": 10, "kwh": 100, "ramp_kw_s": 200}
_LEAST_WATTS, _MOST_TIMES_NEAREST = 1000, 4
_SHARES = ("soc", "soc_min", "soc_max", "efficiency")
_NEEDED = {"solar": ("kva", "kw", "ramp_kw_s"), "battery": DEVICE_NUMBERS[:-1], "sensor": ()}


def read_ratings(message: Json) -> tuple[int, dict[str, float]]:
    """The kind and the numbers of a row of devices.csv."""
    refuse_unknown_fields(message, {"device", "bus", "kind", "zone", *DEVICE_NUMBERS})
    if message.get("kind") not in KINDS:
        raise InputError(f"`kind` must be one of {', '.join(KINDS)}")
    kind = KINDS.index(message["kind"])
    given = {name: number_field(message, name, 1 if name in _SHARES else 1e6) for name in DEVICE_NUMBERS}
    if missing := [name for name in _NEEDED[message["kind"]] if given[name] is None]:
        raise InputError(f"a {message['kind']} device needs {', '.join(missing)}")
    ratings = {name: value or 0.0 for name, value in given.items()}
    if given["efficiency"] is None or kind != BATTERY:
        ratings["efficiency"] = DEFAULT_EFFICIENCY
    if kind == BATTERY and min(ratings["kwh"], ratings["efficiency"], ratings["ramp_kw_s"]) < 1e-3:
        raise InputError("a battery's kwh, efficiency and ramp_kw_s must be at least 0.001")
    if ratings["soc_min"] > ratings["soc_max"]:
        raise InputError("`soc_min` is above `soc_max`")
    unused = () if kind == BATTERY else ("kva", "kw", "kwh") if kind == SENSOR else ("kwh",)
    return kind, ratings | dict.fromkeys(unused, 0.0)


def plan_join(scenario: Scenario, hosts: Array, device_id: int, message: Json) -> Join:
    """It takes the zone of the electrically nearest device, and links to that one and the nearest on the map."""
    buses, devices = scenario.buses, scenario.devices
    name, bus_name = text_field(message, "device", NAME_LIMIT), text_field(message, "bus", NAME_LIMIT)
    kind, ratings = read_ratings(message)
    bus = int(np.flatnonzero(buses.name == bus_name)[0])
    source = tops(buses.parent)
    eligible = source[devices.bus] == source[bus]
    if "zone" in message:
        zone = text_field(message, "zone")
        eligible &= devices.zone == (scenario.zones.index(zone) if zone in scenario.zones else -1)
    nearest = int(nearest_device(scenario, eligible)[bus]) if eligible.any() else -1
    if nearest < 0:
        raise InputError(f"no device{' of that zone' * ('zone' in message)} shares a source with bus {bus_name!r}")
    _check_size(scenario, bus, ratings, float(devices.kva[nearest]))
    rows = np.flatnonzero(devices.zone == devices.zone[nearest])
    apart_m = np.hypot(buses.x_m[devices.bus[rows]] - buses.x_m[bus], buses.y_m[devices.bus[rows]] - buses.y_m[bus])
    apart_m[rows == nearest] = -1
    rows = rows[apart_m.argsort(kind="stable")[: np.clip(scenario.radio.neighbors, 1, _LINKS_LIMIT)]]
    return Join(device_id, name, bus_name, kind, ratings, devices.id[rows].tolist(), hosts[rows].tolist())


def _check_size(scenario: Scenario, bus: int, ratings: dict[str, float], nearest_kva: float) -> None:
    for name, most_per_kva in _MOST_PER_KVA.items():
        if ratings[name] > most_per_kva * ratings["kva"] > 0:
            raise InputError(
                f"`{name}` is {ratings[name]:g} for {ratings['kva']:g} kVA; it counts kW or kWh, not watts or Wh"
            )
    if (size := max(ratings["kva"], ratings["kw"])) >= max(_LEAST_WATTS, _MOST_TIMES_NEAREST * nearest_kva):
        raise InputError(
            f"{size:g} beside a device of {nearest_kva:g} kVA: `kw` and `kva` are in kW and kVA, not watts. "
            "A plant that really is so large belongs in devices.csv"
        )
    buses = scenario.buses
    drop = buses.r_ohm * ratings["kw"] + buses.x_ohm * KVAR_SHARE * ratings["kva"]
    shift_pu = sums_along(buses.parent, np.where(buses.parent < 0, 0, drop / (1000 * buses.kv**2)))[bus]
    if shift_pu > _MOST_OWN_SHIFT_PU:
        raise InputError(
            f"this device alone would move its bus by {shift_pu:.2g} pu; `kw` and `kva` are in kW and kVA, not watts"
        )


class InstallApi:
    """Plans and stores each installation on its HTTP thread; the simulator's loop takes them from `poll`."""

    def __init__(
        self,
        address: tuple[str, int],
        token: str,
        scenario: Scenario,
        hosts: Array,
        ids: range,
        log: Path,
        taken: Container[str] = (),
    ) -> None:
        """`ids` are for this process to give out. `taken` has the names in other parts of the scenario."""
        self.scenario = self._planned = scenario
        self.joins: list[Join] = []
        self._hosts, self._ids, self._log, self._taken = hosts, ids, log, taken
        self._installed = 0
        self._news: deque[tuple[Join, Scenario]] = deque()
        self._lock = threading.Lock()
        for join in self._logged():
            if join.id in ids:
                self._add(join)
        self._server = JsonServer(address, token, self._route)
        self.port = self._server.port

    def poll(self) -> Iterator[Join]:
        """The installations since the last call, or since the run began. `scenario` ends with the one just yielded."""
        while self._news:
            join, self.scenario = self._news.popleft()
            self.joins.append(join)
            yield join

    def close(self) -> None:
        self._server.close()

    def _logged(self) -> list[Join]:
        lines = self._log.read_bytes().split(b"\n")[:-1] if self._log.exists() else []
        return [Join.decode(line) for line in lines]

    def _add(self, join: Join) -> None:
        self._planned, self._hosts = with_device(self._planned, join), np.append(self._hosts, join.host)
        self._installed += 1
        self._news.append((join, self._planned))

    def _route(self, path: str, message: Json | None) -> Reply:
        if message is None and path.startswith(f"{INSTALL_PATH}/"):
            return self._find(unquote(path.removeprefix(f"{INSTALL_PATH}/")))
        if message is None or path != INSTALL_PATH:
            return refusal(HTTPStatus.NOT_FOUND, f"there are only POST {INSTALL_PATH} and GET {INSTALL_PATH}/NAME")
        name, bus = text_field(message, "device"), text_field(message, "bus")
        with self._lock:
            if bus not in self._planned.buses.name:
                return refusal(HTTPStatus.NOT_FOUND, f"there is no bus {bus!r}")
            if name not in self._planned.devices.name:
                if name in self._taken or any(join.name == name for join in self._logged()):
                    return refusal(HTTPStatus.CONFLICT, "another substation has a device of that name")
                if self._installed >= JOINS_LIMIT:
                    return refusal(HTTPStatus.CONFLICT, f"at most {JOINS_LIMIT} devices can join one grid process")
                join = plan_join(self._planned, self._hosts, self._ids[self._installed], message)
                try:
                    _append_synced(self._log, join.encode() + b"\n")
                except OSError as error:
                    return retry(f"cannot store the installation: {error.strerror}")
                self._add(join)
            return self._describe(name, bus, message)

    def _find(self, name: str) -> Reply:
        with self._lock:
            hosts = self._hosts[self._planned.devices.name == name].tolist()
        if not hosts:
            return refusal(HTTPStatus.NOT_FOUND, f"there is no device {name!r}")
        return Reply(HTTPStatus.OK, {"device": name, "status": "installed", "host": hosts[0]})

    def _describe(self, name: str, bus: str, message: Json) -> Reply:
        devices, links = self._planned.devices, self._planned.links
        row = int(np.flatnonzero(devices.name == name)[0])
        kind, ratings = read_ratings(message)
        same = all(math.isclose(getattr(devices, key)[row], ratings[key]) for key in _NEEDED[KINDS[kind]])
        if not same or (devices.kind[row], self._planned.buses.name[devices.bus[row]]) != (kind, bus):
            return refusal(HTTPStatus.CONFLICT, "a different device already has that name")
        neighbors = devices.name[links[:, ::-1][links == row]].tolist()
        place = {"host": int(self._hosts[row]), "zone": self._planned.zones[devices.zone[row]], "neighbors": neighbors}
        return Reply(HTTPStatus.OK, {"device": name, "status": "installed", **place})


def _append_synced(path: Path, line: bytes) -> None:
    with open(path, "ab") as file:
        file.write(line)
        file.flush()
        os.fsync(file.fileno())
    sync_folder(path.parent)
