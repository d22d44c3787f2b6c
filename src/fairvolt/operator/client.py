"""The operator's side of the API."""

import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http import HTTPStatus
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from fairvolt.errors import InputError
from fairvolt.host.access import persons_access
from fairvolt.host.api import WAIT_S
from fairvolt.host.api_client import call, call_about
from fairvolt.host.api_messages import DEVICES_PATH, INSTALL_PATH, ORDERS_PATH, REQUESTS_PATH
from fairvolt.host.directory import Directory, NotKnownYet
from fairvolt.operator.log import Json

if TYPE_CHECKING:
    from fairvolt.wire.folder import ClusterFolder

CONCURRENT_REQUESTS = 96
PAUSE_S = 0.3

_MOST_LOOKUPS = 8  # for more names than that, one list of all that were installed is quicker
_ORDER_WAIT_S = 1.5  # a host answers between two ticks, and one that hangs must not hold up its zone


Answers = dict[str, Json]  # by device


class Client:
    """Each call is one attempt. It talks only to the addresses that it was given, and follows no redirect."""

    def __init__(self, cluster: "ClusterFolder", token_path: Path | None = None) -> None:
        self._cluster, self._token_path = cluster, token_path
        self._read_folder()
        self._may_have_changed = False  # some call was not turned away for its token
        self.listed_all = True  # the last `all_statuses` knew what is installed on the hosts that did not answer

    def _read_folder(self) -> None:
        written_ns, addresses = self._cluster.placement_written_ns(), self._cluster.addresses()
        access = persons_access(self._cluster, addresses, self._token_path)
        directory = Directory(self._cluster.placement, addresses.grids, access)
        self._addresses, self._host_of, self._directory = addresses, directory.hosts, directory
        self._access, self._written_ns = access, written_ns

    @property
    def has_agents(self) -> bool:
        return not self._addresses.grids

    @property
    def hosts(self) -> list[int]:
        return list(self._addresses.serving)

    def follow(self, moved: Mapping[int, tuple[str, int]]) -> None:
        self._addresses.follow(moved)

    def names(self) -> list[str]:
        return list(self._host_of)

    def status(self, name: str) -> Json:
        return self.call_host(name, f"{DEVICES_PATH}/{quote(name, safe='', errors='replace')}")

    def all_statuses(self, deadline_s: float) -> dict[str, Json]:
        """Of the table's devices in its order, then of those installed since. It insists until the deadline."""

        def listing(address: tuple[str, int]) -> Json:
            return insist(lambda: self._call(address, DEVICES_PATH)[1], deadline_s)

        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            listings = dict(zip(self.hosts, pool.map(listing, self._addresses.serving.values()), strict=True))
        outdated = {"status": "refused", "reason": "the cluster's folder is outdated: its host does not have it"}
        states = {name: outdated if "devices" in listings[at] else listings[at] for name, at in self._host_of.items()}
        states |= {state["device"]: state for each in listings.values() for state in each.get("devices", ())}
        silent = {at for at, each in listings.items() if "devices" not in each}
        installed, self.listed_all = self._installed() if silent else ({}, True)
        return states | {name: listings[at] for name, at in installed.items() if at in silent}

    def _installed(self) -> tuple[dict[str, int], bool]:
        """The host of each installed device, by the grid processes, and whether that is surely all."""
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            answers = list(pool.map(lambda grid: self._call(grid, INSTALL_PATH)[1], self._addresses.grids))
        hosts = {name: host for answer in answers for name, host in answer.get("hosts", {}).items()}
        return hosts, all(answer.get("complete") for answer in answers)

    def attempt(self, request: Json) -> Json:
        return self.call_host(request["device"], REQUESTS_PATH, request)

    def install(self, devices: Sequence[Json]) -> list[Json]:
        """Have devices that are in no table wired to their buses. The grid process that has the bus does it."""
        if not (grids := self._addresses.grids):
            reason = "a pilot's devices are those that `prepare` was given"
            return [{"status": "refused", "reason": reason} for _ in devices]

        def ask(grid: tuple[str, int]) -> list[tuple[int, int, Json]]:
            groups = call_about(len(devices), grid, self._access, INSTALL_PATH, {"devices": devices}, WAIT_S + 1)
            return sorted((at, code, self._understood(code, answer)) for at, code, answer in chain(*groups))

        def says_least(reply: tuple[int, int, Json]) -> tuple[bool, bool]:
            return reply[1] == HTTPStatus.NOT_FOUND, reply[2]["status"] == "retry"

        with ThreadPoolExecutor(len(grids)) as pool:
            answers = [min(replies, key=says_least)[2] for replies in zip(*pool.map(ask, grids), strict=True)]
        self._host_of.update((each["device"], each["host"]) for each in answers if each["status"] == "installed")
        return answers

    def known_hosts(self, names: Sequence[str]) -> list[int | None]:
        if sum(name not in self._host_of for name in names) > _MOST_LOOKUPS:
            self._host_of.update(self._installed()[0])
        return [self._host_of.get(name) for name in names]

    def statuses(self, names: Sequence[str]) -> Iterator[Answers]:
        """As `status` of each. They must fit one request."""
        return self._ask_about(dict(zip(names, names, strict=True)), DEVICES_PATH, "devices", self.status)

    def attempts(self, requests: Sequence[Json]) -> Iterator[Answers]:
        """As `attempt` of each, as the answers come. They are for different devices, and must fit one request."""
        return self._ask_about({each["device"]: each for each in requests}, REQUESTS_PATH, "requests", self.attempt)

    def tell(self, host: int, path: str, message: Json) -> Json:
        return self._understood(*call(self._addresses.hosts[host], self._access, path, message, _ORDER_WAIT_S))

    def record_order(self, event: Json) -> bool:
        """Whether every grid process has it in its record."""
        codes = [call(grid, self._access, ORDERS_PATH, event, _ORDER_WAIT_S)[0] for grid in self._addresses.grids]
        return all(code == HTTPStatus.OK for code in codes)

    def call_host(self, name: str, path: str, message: Json | None = None) -> Json:
        """The host that has this device."""
        self._follow_folder()
        try:
            host = self._directory.host_of(name)
        except NotKnownYet as reason:
            return {"status": "retry", "reason": str(reason)}
        if host is None:
            return {"status": "refused", "reason": f"there is no device {name!r}"}
        return self._call(self._addresses.hosts[host], path, message)[1]

    def _follow_folder(self) -> None:
        if self._cluster.placement_written_ns() != self._written_ns:  # as at a handover
            with suppress(InputError):
                self._read_folder()

    def _ask_about(self, asked: dict[str, Any], path: str, key: str, alone: Callable[[Any], Json]) -> Iterator[Answers]:
        self._follow_folder()
        by_host: dict[int | None, list[str]] = {}
        for name in asked:
            by_host.setdefault(self._host_of.get(name), []).append(name)
        for host, names in by_host.items():
            if host is None or len(names) == 1:
                yield from ({name: alone(asked[name])} for name in names)
                continue
            address, message = self._addresses.hosts[host], {key: [asked[name] for name in names]}
            for answers in call_about(len(names), address, self._access, path, message, WAIT_S + 1):
                yield {names[at]: self._understood(code, answer) for at, code, answer in answers}

    def _call(self, address: tuple[str, int], path: str, message: Json | None = None) -> tuple[int, Json]:
        code, answer = call(address, self._access, path, message, WAIT_S + 1)
        return code, self._understood(code, answer)

    def _understood(self, code: int, answer: Json) -> Json:
        self._may_have_changed |= code != HTTPStatus.UNAUTHORIZED
        if code == HTTPStatus.UNAUTHORIZED and self._may_have_changed:  # a rotation came between two attempts
            return answer | {"status": "retry"}
        if code != HTTPStatus.TEMPORARY_REDIRECT:
            return answer
        status = "retry" if self._cluster.following() else "refused"
        return {"status": status, "reason": f"the cluster's folder is outdated: see {answer['host']}"}


def insist(attempt: Callable[[], Json], deadline_s: float) -> Json:
    """Repeat until the answer is anything but "try again", or the monotonic clock nears the deadline."""
    while (answer := attempt()).get("status") == "retry" and time.monotonic() + PAUSE_S < deadline_s:
        time.sleep(PAUSE_S)
    return answer
