"""Installing a device that was in no table. Wires and radio range are physics, so the grid process serves this."""

import math
import secrets
import threading
from bisect import bisect_right
from collections.abc import Callable, Collection, Container, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.closing import CLOSED, CLOSING_PATH, Closing
from fairvolt.cluster.grid_process.names import Names, Verdict, digest
from fairvolt.cluster.grid_process.newcomers import commissioned
from fairvolt.cluster.grid_process.upgrade import LAST_OUT, lacking_joins
from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_device
from fairvolt.host.api_messages import INSTALL_PATH, NAME_LIMIT, number_field, refuse_unknown_fields, text_field
from fairvolt.host.api_server import Json, JsonServer, Reply, Route, refusal, retry
from fairvolt.keys.keyring import Keyring
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import DEVICE_DEFAULTS, DEVICE_LIMITS, Scenario
from fairvolt.scenario.tables import DEFAULT_EFFICIENCY, DEVICE_NUMBERS, OWNERS_WORDS, owners_choices
from fairvolt.scenario.tree import sums_along, tops
from fairvolt.units import BATTERY, KINDS, KVAR_SHARE, SENSOR, Array
from fairvolt.wire.ledger import MARK, Ledger

JOINS_LIMIT = 1000

_PATIENCE_S = 1.5  # for the other grid processes, and again for the disks
_CATCHING_UP = "since the grid process started, too few of its hosts have told it what was installed before"
_LINKS_LIMIT = 16
_MOST_OWN_SHIFT_PU = 0.25
_MOST_PER_KVA = {"kw": 10, "kwh": 100, "ramp_kw_s": 200}
_LEAST_WATTS, _MOST_TIMES_NEAREST = 1000, 4
_SHARES = ("soc", "soc_min", "soc_max", "soc_target", "soc_reserve", "efficiency")
_NEEDED = {"solar": ("kva", "kw", "ramp_kw_s"), "battery": DEVICE_NUMBERS[:-1], "sensor": ()}


def read_ratings(message: Json) -> tuple[int, dict[str, float]]:
    """The kind and the numbers of a row of devices.csv."""
    refuse_unknown_fields(message, {"device", "bus", "kind", "zone", *DEVICE_NUMBERS, *DEVICE_LIMITS, *OWNERS_WORDS})
    if message.get("kind") not in KINDS:
        raise InputError(f"`kind` must be one of {', '.join(KINDS)}")
    kind = KINDS.index(message["kind"])
    given = {
        name: number_field(message, name, 1 if name in _SHARES else 1e6) for name in (*DEVICE_NUMBERS, *DEVICE_LIMITS)
    }
    if missing := [name for name in _NEEDED[message["kind"]] if given[name] is None]:
        raise InputError(f"a {message['kind']} device needs {', '.join(missing)}")
    ratings = {name: value or 0.0 for name, value in given.items() if value is not None or name not in DEVICE_LIMITS}
    if given["efficiency"] is None or kind != BATTERY:
        ratings["efficiency"] = DEFAULT_EFFICIENCY
    if kind == BATTERY and min(ratings["kwh"], ratings["efficiency"], ratings["ramp_kw_s"]) < 1e-3:
        raise InputError("a battery's kwh, efficiency and ramp_kw_s must be at least 0.001")
    if ratings["soc_min"] > ratings["soc_max"]:
        raise InputError("`soc_min` is above `soc_max`")
    if (
        kind == BATTERY
        and not ratings["soc_min"] <= ratings.get("soc_target", ratings["soc_min"]) <= ratings["soc_max"]
    ):
        raise InputError("`soc_target` is not between `soc_min` and `soc_max`")
    unused = () if kind == BATTERY else ("kva", "kw", "kwh") if kind == SENSOR else ("kwh",)
    return kind, ratings | dict.fromkeys(unused, 0.0) | owners_choices(message, kind)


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
    join = Join(device_id, name, bus_name, kind, ratings, devices.id[rows].tolist(), hosts[rows].tolist())
    return commissioned(with_device(scenario, join), [join])[0]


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


@dataclass(frozen=True)
class Company:
    """The processes that have a say in an installation, by their numbers on the wire."""

    hosts: Sequence[int] = ()
    grids: Sequence[int] = ()
    send: Send = lambda *_: None
    wake: Callable[[], None] = lambda: None  # has the simulator's loop call `tend` soon


class InstallApi:
    """Plans and stores each installation on its HTTP thread; the simulator's loop takes them from `poll`."""

    def __init__(
        self,
        address: tuple[str, int],
        keys: Keyring | str,
        scenario: Scenario,
        hosts: Array,
        ids: range,
        log: Path,
        taken: Container[str] = (),
        company: Company | None = None,
    ) -> None:
        """`ids` are for this process to give out. `taken` has the names in other parts of the scenario."""
        company = company or Company()
        self._planned, self._hosts, self._ids, self._log, self._taken = scenario, hosts, ids, log, taken
        self._table_rows, self._polled = len(scenario.devices), 0
        self.recorded: Sequence[Join] = ()  # by an earlier release, until they have been compared with the hosts'
        self._joins: list[Join] = []
        self._ends: list[int] = []  # for each of them, the length of the ledger with it
        self._lines_read, self._mark_end = 0, math.inf
        self._digests: dict[bytes, int] = {}  # the same, by the digest of its name
        self._planned_here: set[bytes] = set()
        self._planning, self._reading = threading.RLock(), threading.Lock()  # the loop never waits for the first
        self._ledger = Ledger(log, company.wake if company.hosts else lambda: self.backing.tend())
        self.backing = Backing(self._ledger, company.hosts, company.send)
        self._needs_mark = bool(company.hosts or company.grids)
        self.names = Names(company.grids, self._verdict, company.send, company.wake)
        self.other_posts: dict[str, Callable[[Json], Reply]] = {}  # by path
        self.closing = Closing(self._ledger, self.backing, self._stored, self._doubt)
        self.other_posts[CLOSING_PATH] = self.closing.answer
        self.first_route: Route = lambda *_: None
        self._server = JsonServer(address, keys, self._route)
        self.port = self._server.port

    @property
    def scenario(self) -> Scenario:
        """With every installation that is stored, or about to be."""
        with self._planning:
            for join in self._stored()[len(self._hosts) - self._table_rows :]:
                self._planned, self._hosts = with_device(self._planned, join), np.append(self._hosts, join.host)
            return self._planned

    def tend(self, now_s: float) -> None:
        if self.recorded and self.backing.settled:
            if {join.id for join in self.recorded}.difference(join.id for join in self._stored()):
                self.backing.inherit([join.encode() for join in lacking_joins(self.scenario, self.recorded)])
            self.recorded = ()
        if self._needs_mark and self.backing.settled:
            self._mark()
        self.backing.tend()
        self.names.tend(now_s)

    def poll(self) -> list[Join]:
        """The installations that have come into force since the last call, or since the run began."""
        first, self._polled = self._polled, self.backing.in_force
        if first == self._polled:
            return []
        return self._stored()[bisect_right(self._ends, first) : bisect_right(self._ends, self._polled)]

    def origins(self, joins: Sequence[Join]) -> dict[int, bool]:
        """By id, whether it was installed since this start."""
        return {join.id: join.encode() in self._planned_here for join in joins}

    def close(self) -> None:
        self._server.close()
        self._ledger.close()

    def _stored(self) -> list[Join]:
        with self._reading:
            for line in self._ledger.lines[self._lines_read :]:
                self._lines_read += 1
                if not line.startswith(MARK) and (join := Join.decode(line)).id >= self._ids.start:  # or in the tables
                    self._joins.append(join)
                    self._ends.append(self._lines_read)
                    self._digests[digest(join.name)] = self._lines_read
            return self._joins.copy()

    def _mark(self) -> None:
        """Takes the next place in the ledger, so that no unacknowledged line from a late host or an old disk fits.

        An earlier start that still runs learns by it that it has been replaced.
        """
        count = len(self._ledger)
        if self._ledger.append(b'%s"%s"}' % (MARK, secrets.token_hex(8).encode()), count):
            self._needs_mark, self._mark_end = False, count + 1

    def _verdict(self, name: bytes) -> Verdict:
        is_sure = self.backing.safe >= self._mark_end and not self._doubt()
        self._stored()
        if name in self._digests:
            return Verdict.TAKEN if self._digests[name] <= self.backing.known else Verdict.UNSURE
        return Verdict.FREE if is_sure else Verdict.UNSURE

    def _doubt(self) -> str:
        """Why a device that is not in the ledger may have been installed all the same."""
        if not self.backing.settled or self.recorded or self.backing.holders_by_id is None:
            return _CATCHING_UP
        for id_, hosts in self._strangers().items():
            if self.backing.given_up.isdisjoint(hosts):
                return (
                    f"host {min(hosts)} has the record of an installed device, id {id_}, that the grid process lacks. "
                    f"{LAST_OUT}. Only if that is lost, drop the device for good with `--give-up {min(hosts)}`"
                )
        return ""

    def _strangers(self) -> dict[int, Collection[int]]:
        """The ids after the ledger's last that hosts have records of, with those hosts."""
        last_id, held = max((join.id for join in self._stored()), default=-1), self.backing.holders_by_id or {}
        return {id_: hosts for id_, hosts in held.items() if id_ > last_id and id_ in self._ids}

    def _route(self, path: str, message: Json | None) -> Reply:
        if reply := self.first_route(path, message):
            return reply
        if message is None and path.startswith(f"{INSTALL_PATH}/"):
            return self._find(unquote(path.removeprefix(f"{INSTALL_PATH}/")))
        if message is None and path == INSTALL_PATH:
            return self._list()
        if message is not None and path in self.other_posts:
            return self.other_posts[path](message)
        if message is None or path != INSTALL_PATH:
            return refusal(HTTPStatus.NOT_FOUND, f"there are only POST {INSTALL_PATH} and GET {INSTALL_PATH}[/NAME]")
        name, bus = text_field(message, "device", NAME_LIMIT), text_field(message, "bus")
        if bus not in self._planned.buses.name:
            return refusal(HTTPStatus.NOT_FOUND, f"there is no bus {bus!r}")
        read_ratings(message)
        if name not in self.scenario.devices.name and (obstacle := self._install(name, message)):
            return obstacle
        scenario = self.scenario
        row = int(np.flatnonzero(scenario.devices.name == name)[0])
        if row >= self._table_rows and not self.backing.wait_for(self._ends[row - self._table_rows], _PATIENCE_S):
            problem = self._ledger.problem
            return retry(f"cannot store the installation: {problem.strerror if problem else 'too few disks have it'}")
        if not _is_described(scenario, row, message):
            return refusal(HTTPStatus.CONFLICT, "a different device already has that name")
        devices, links = scenario.devices, scenario.links
        neighbors = devices.name[links[:, ::-1][links == row]].tolist()
        place = {"host": int(self._hosts[row]), "zone": scenario.zones[devices.zone[row]], "neighbors": neighbors}
        return Reply(HTTPStatus.OK, {"device": name, "status": "installed", **place})

    def _install(self, name: str, message: Json) -> Reply | None:
        """Adds it to the ledger, or says why not."""
        elsewhere = refusal(HTTPStatus.CONFLICT, "another substation has a device of that name")
        if name in self._taken:
            return elsewhere
        if doubt := self._doubt():
            return retry(doubt)
        with self.names.holding(name, _PATIENCE_S) as verdict, self._planning:
            lines = len(self._ledger)
            if name in (scenario := self.scenario).devices.name:
                return None
            if self.closing.is_closed:
                return retry(CLOSED)
            if verdict == Verdict.TAKEN:
                return elsewhere
            if verdict == Verdict.UNSURE:
                return retry("another grid process cannot say yet whether that name is free")
            count = len(scenario.devices) - self._table_rows
            last_id = max([int(scenario.devices.id[-1]), *self._strangers()])
            if count >= JOINS_LIMIT:
                return refusal(HTTPStatus.CONFLICT, f"at most {JOINS_LIMIT} devices can join one grid process")
            if not (free := self._ids[bisect_right(self._ids, last_id) :]):
                return refusal(HTTPStatus.CONFLICT, "no id is left above the last `fleet_row` of devices.csv")
            join = plan_join(scenario, self._hosts, free[0], message)
            self._planned_here.add(line := join.encode())
            return None if self._ledger.append(line, lines) else retry(_CATCHING_UP)

    def _list(self) -> Reply:
        is_sure, known = not self._doubt(), self.backing.known
        stored = self._stored()
        hosts = {join.name: join.host for join in stored[: bisect_right(self._ends, known)]}
        return Reply(HTTPStatus.OK, {"hosts": hosts, "complete": is_sure and len(hosts) == len(stored)})

    def _find(self, name: str) -> Reply:
        doubt, table = self._doubt(), slice(self._table_rows)
        hosts = self._hosts[table][self._planned.devices.name[table] == name].tolist()
        for number, join in enumerate(self._stored()):
            if join.name == name:
                if self._ends[number] > self.backing.known:
                    return retry("its installation is not stored yet")
                hosts = [join.host]
        if hosts:
            return Reply(HTTPStatus.OK, {"device": name, "status": "installed", "host": hosts[0]})
        return retry(doubt) if doubt else refusal(HTTPStatus.NOT_FOUND, f"there is no device {name!r}")


def _is_described(scenario: Scenario, row: int, message: Json) -> bool:
    devices, (kind, ratings) = scenario.devices, read_ratings(message)
    zone = scenario.zones[devices.zone[row]]
    found = devices.kind[row], scenario.buses.name[devices.bus[row]], zone
    numbers = DEVICE_NUMBERS if kind == BATTERY else _NEEDED[KINDS[kind]]
    stated = {key: ratings[key] for key in (*numbers, *DEVICE_LIMITS, *OWNERS_WORDS) if key in ratings}
    if not scenario.in_table[row]:  # a row of the table may be described without its limits
        stated = {key: DEVICE_DEFAULTS[key] for key in (*DEVICE_LIMITS, *OWNERS_WORDS)} | stated
    same = np.allclose([getattr(devices, key)[row] for key in stated], [*stated.values()], 1e-9, 0, equal_nan=True)
    return same and found == (
        kind,
        text_field(message, "bus"),
        text_field(message, "zone") if "zone" in message else zone,
    )
