"""The operator's side of the API."""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from functools import cache
from http import HTTPStatus
from itertools import chain, takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import quote

from fairvolt.errors import InputError
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import call, call_about
from fairvolt.host.api_messages import (
    ALL_BRIEFLY,
    DEVICES_PATH,
    INSTALL_PATH,
    ORDERS_PATH,
    REQUESTS_PATH,
    WAIT_S,
    without_focus,
)
from fairvolt.host.directory import Directory, Found, NotKnownYet, Unclear, look_up
from fairvolt.host.mesh_access import MeshAccess
from fairvolt.keys.badge import Secret
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.operator.log import Json
from fairvolt.operator.mesh_rounds import MeshRounds
from fairvolt.operator.outdated import OUTDATED, why_list_is_outdated, why_outdated
from fairvolt.operator.patience import Patience
from fairvolt.operator.roster import Roster, was_prepared_by_0_3
from fairvolt.operator.tagged_names import note_tagged_names, tagged_names
from fairvolt.wire.service import allow_many_sockets

if TYPE_CHECKING:
    from fairvolt.wire.folder import ClusterFolder

CONCURRENT_REQUESTS = 96
_MOST_HOSTS_AT_ONCE = 1024  # so that a round waits for all the silent hosts of a cell together
PAUSE_S = 0.3

_MOST_LOOKUPS = 8  # for more names than that, one list of all that were installed is quicker
_ORDER_WAIT_S = 1.5  # a host answers between two ticks, and one that hangs must not hold up its zone
_ZONE_WAIT_S = 0.003
_SPARED_WAITS = 2  # so a hurried client spends at most a third of its time on a machine that hangs
_FROM_AN_EARLIER_RELEASE = HTTPStatus.BAD_REQUEST, HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND  # to an unknown field
_NOT_TAKEN_IN = {"status": "retry", "reason": "it is installed, but its host has yet to take it in"}


Answers = dict[str, Json]  # by device


class _Silence(NamedTuple):
    answer: Json  # that stands for the machine
    spared_until_s: float


class Client:
    """Each call is one attempt. It talks only to the addresses that it was given, and follows no redirect."""

    def __init__(self, cluster: "ClusterFolder", token_path: Path | None = None, is_hurried: bool = False) -> None:
        """An order takes several rounds. One that `is_hurried` waits for a machine that hangs in just one of them."""
        self._cluster, self._token_path, self._is_hurried = cluster, token_path, is_hurried
        self._read_folder()
        self._may_have_changed = False  # some request was not turned away for its token
        self.listed_all = True  # the last `all_statuses` knew of all that is installed
        self.patience = Patience(math.inf)  # once it has ended, a machine that was silent is not called again
        self._silences: dict[tuple[str, int], _Silence] = {}
        self._slow: set[tuple[str, int]] = set()  # by their last answers about orders

    def _read_folder(self) -> None:
        written_ns, folder = self._cluster.placement_written_ns(), self._cluster.pinned()
        access = persons_access(folder, addresses := folder.addresses(), self._token_path)
        directory = Directory(folder.placement, addresses.grids, self._look_up, cells := folder.cells())
        directory.note_tagged(tagged_names(folder.path))
        self._addresses, self._directory, self._absent = addresses, directory, folder.absent()
        self._host_of = {name: at for name, at in directory.hosts.items() if at not in self._absent}
        self._access, self._plan, self._written_ns, self._cells = access, folder.plan(), written_ns, cells

    @property
    def why_outdated(self) -> str:
        """By the answers so far."""
        return why_outdated(self._plan, self._access.runs_on) or why_list_is_outdated(self._cluster, self._access)

    def token(self) -> Secret:
        return self._access.token()

    def why_not_all(self) -> str:
        """As `why_outdated`. Over a mesh only the entry boxes' answers show that, so it counts who is there."""
        if (reason := self.why_outdated) or not (self._absent and isinstance(self._access, MeshAccess)):
            return reason
        from fairvolt.operator.mesh_standing import mesh_figures  # it loads the compiler, which no order may wait for

        return why_list_is_outdated(self._cluster, self._access, mesh_figures(self._access, may_wait=True).boxes)

    @property
    def operator_keys(self) -> list[bytes]:
        """Public ones, under which orders may be in force. The latest is last."""
        return lineage.keys if (lineage := self._cluster.keys.lineage()) else [self._cluster.public_key()]

    def revocations(self, hosts: Sequence[int]) -> Revocations:
        """The folder's, which may be a person's old copy, with those of these machines, or else of the entry boxes."""
        from fairvolt.operator.asking_keys import known_revocations

        access, authority = self._access, self._cluster.keys.authority_key()
        if isinstance(access, MeshAccess):
            return known_revocations(access.direct, access.entry_boxes, authority)
        return known_revocations(access, [*map(self._cluster.machines().__getitem__, hosts)], authority)

    def mesh_rounds(self, is_urgent: bool = False) -> MeshRounds | None:
        """None if it calls each machine itself."""
        if not isinstance(self._access, MeshAccess):
            return None
        may_sample = is_urgent and not self.roster.may_run_0_3  # a box's release shows only in its own answer
        return MeshRounds(self._access, self._present_boxes(), may_sample, self._understood)

    @property
    def roster(self) -> Roster:
        if not self.has_agents:
            return Roster(self._host_of)
        keys, boxes = self._cluster.keys, cache(self._present_boxes)
        places = cache(lambda: {box.number: at for at, box in boxes().items()})

        def neighbors_of(at: int) -> list[int] | None:
            with suppress(InputError):
                has_file = keys.credential_path(box := boxes()[at]).exists()  # a person's folder has none
                ids = keys.neighbors(box) if has_file else self._plan.get("neighbors", {}).get(str(box.number))
                if ids is not None:
                    return [places()[each] for each in ids if each in places()]
            return None

        return Roster(self._host_of, neighbors_of, may_run_0_3=was_prepared_by_0_3(self._plan))

    @property
    def has_agents(self) -> bool:
        return not self._addresses.grids

    @property
    def hosts(self) -> list[int]:
        return [host for host in self._addresses.serving if host not in self._absent]

    def hosts_around(self, hosts: Iterable[int]) -> list[int]:
        """All that serve in the cells of these."""
        cells = self._cells.around(hosts)
        return [
            host
            for cell in cells
            for host in cell.hosts
            if host not in self._addresses.spare and host not in self._absent
        ]

    def is_absent(self, name: str) -> bool:
        """Its box is prepared, but not yet installed."""
        return self._directory.hosts.get(name) in self._absent

    def is_contested(self, name: str) -> bool:
        return self._directory.is_contested(name)

    def true_name(self, name: str) -> str:
        """As far as is known. One that was installed while another cell was dark has its own cell's tag."""
        return found.name if (found := self._directory.known(name)) else name

    def follow(self, moved: Mapping[int, tuple[str, int]]) -> None:
        self._addresses.follow(moved)

    def names(self) -> list[str]:
        return list(self._host_of)

    def status(self, name: str) -> Json:
        def ask(found: Found) -> Json:
            return self._call_at(found, f"{DEVICES_PATH}/{quote(found.name, safe='', errors='replace')}")

        return self._about(name, ask)

    def all_statuses(self, deadline_s: float) -> dict[str, Json]:
        """Of the table's devices in its order, then of those installed since. It insists until the deadline."""

        def installations() -> Json:
            hosts, self.listed_all = self._installed()
            return {"hosts": hosts} if self.listed_all else {"hosts": hosts, "status": "retry"}

        def listing(host: int) -> Json:
            answer = self._statuses_on(self._addresses.hosts[host])
            due = {name for name, at in installed.result()["hosts"].items() if at == host}
            is_short = "devices" in answer and due.difference(state["device"] for state in answer["devices"])
            return answer | _NOT_TAKEN_IN if is_short else answer

        def why_unlisted(host: int) -> Json:
            answer = listings.get(host, {})
            if "status" in answer:
                return {"status": answer["status"], "reason": answer["reason"]}
            return {"status": "retry", "reason": f"{OUTDATED}: its host does not have it"}

        with callers(len(self.hosts), self.has_agents) as pool:
            installed = pool.submit(insist, installations, deadline_s)
            answers = pool.map(lambda host: insist(lambda: listing(host), deadline_s), self.hosts)
            listings = dict(zip(self.hosts, answers, strict=True))
        states = {name: why_unlisted(at) for name, at in (self._host_of | installed.result()["hosts"]).items()}
        return states | {state["device"]: state for each in listings.values() for state in each.get("devices", ())}

    def _statuses_on(self, address: tuple[str, int]) -> Json:
        """Devices with the same orders share one list of them."""
        code, answer = self._call(address, DEVICES_PATH, None if self.has_agents else ALL_BRIEFLY)
        if code in _FROM_AN_EARLIER_RELEASE:
            return self._call(address, DEVICES_PATH)[1]
        orders = {state["device"]: state["orders"] for state in answer.get("devices", ()) if "orders" in state}
        for state in answer.get("devices", ()) if orders else ():
            if "orders_as" in state:
                state["orders"] = orders[state.pop("orders_as")]
        return answer

    def _present_boxes(self) -> dict[int, Machine]:
        return {at: box for at, box in enumerate(self._cluster.machines()) if at not in self._absent}

    def _installed(self) -> tuple[dict[str, int], bool]:
        """The host of each installed device, by the grid processes, and whether that is surely all."""
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            answers = list(pool.map(lambda grid: self._call(grid, INSTALL_PATH)[1], self._addresses.grids))
        hosts = {name: host for answer in answers for name, host in answer.get("hosts", {}).items()}
        return hosts, all(answer.get("complete") for answer in answers)

    def attempt(self, request: Json) -> Json:
        def ask(found: Found) -> Json:
            answer = self._call_at(found, REQUESTS_PATH, request | {"device": found.name})
            return answer if found.name == request["device"] else {"reason": f"Its name is {found.name!r}"} | answer

        return self._about(request["device"], ask)

    def install(self, devices: Sequence[Json]) -> list[Json]:
        """Have devices that are in no table wired to their buses. The grid process that has the bus does it."""
        if not (grids := self._addresses.grids):
            reason = "a pilot's devices are those that `prepare` was given"
            return [{"status": "refused", "reason": reason} for _ in devices]

        def ask(grid: tuple[str, int]) -> list[tuple[int, int, Json]]:
            return sorted(chain(*self._call_about(grid, INSTALL_PATH, "devices", devices)))

        def says_least(reply: tuple[int, int, Json]) -> tuple[bool, bool]:
            return reply[1] == HTTPStatus.NOT_FOUND, reply[2]["status"] == "retry"

        pool, heard = ThreadPoolExecutor(len(grids)), []
        for asking in as_completed([pool.submit(ask, grid) for grid in grids]):
            heard.append(asking.result())
            best = [min(replies, key=says_least) for replies in zip(*heard, strict=True)]
            if not any(any(says_least(reply)) for reply in best):  # so a dark cell holds up nothing
                break
        pool.shutdown(wait=False)
        tagged = []
        for asked, (*_, answer) in zip(devices, best, strict=True):
            if answer["status"] == "installed":
                self._directory.note_installed(asked["device"], Found(answer["device"], answer["host"]))
                tagged += [answer["device"]] * (answer["device"] != asked["device"])
        note_tagged_names(self._cluster.path, tagged)
        return [answer for *_, answer in best]

    def known_hosts(self, names: Sequence[str]) -> list[int | None]:
        if sum(not self._directory.known(name) for name in names) > _MOST_LOOKUPS:
            self._directory.learn(self._installed()[0])
        return [found and found.host for found in map(self._directory.known, names)]

    def statuses(self, names: Sequence[str]) -> Iterator[Answers]:
        """As `status` of each. They must fit one request."""
        return self._ask_about(dict(zip(names, names, strict=True)), DEVICES_PATH, "devices", self.status)

    def attempts(self, requests: Sequence[Json]) -> Iterator[Answers]:
        """As `attempt` of each, as the answers come. They are for different devices, and must fit one request."""
        return self._ask_about({each["device"]: each for each in requests}, REQUESTS_PATH, "requests", self.attempt)

    def tell(
        self, host: int, path: str, message: Json, zones: int = 0, is_drafted: bool = False, deadline_s: float = 0
    ) -> Json:
        """A message about so many `zones` takes its host some ticks. Until it `is_drafted`, it only asks.

        It waits briefly, unless the host is known to be slow, or the caller can do nothing else until `deadline_s`.
        Nor does it otherwise call a host again that has just kept it waiting in vain.
        """
        is_dispensable = not (self.has_agents or deadline_s)  # a host gets the order from the others' stores
        if silence := self._given_up(address := self._addresses.hosts[host], is_dispensable):
            return silence
        began_s, brief_s = time.monotonic(), _ORDER_WAIT_S + zones * _ZONE_WAIT_S
        wait_s = min(math.inf if address in self._slow else max(brief_s, deadline_s - began_s), WAIT_S + 1)
        code, answer = call(address, self._access, path, message, wait_s)
        if code in _FROM_AN_EARLIER_RELEASE and (plain := without_focus(message)) != message:
            code, answer = call(address, self._access, path, plain, wait_s)
        self._note(address, code, answer, waited_s=min(took_s := time.monotonic() - began_s, wait_s))
        (self._slow.add if code == HTTPStatus.OK and took_s > brief_s / 2 else self._slow.discard)(address)
        return self._understood(code, answer, may_have_changed=is_drafted)

    def record_order(self, messages: Sequence[Json], hosts: Iterable[int]) -> bool:
        """Whether the grid processes of these hosts' cells have all. So must process 0, which joins their records."""

        def has_noted(grid: tuple[str, int]) -> bool:
            codes = (call(grid, self._access, ORDERS_PATH, each, _ORDER_WAIT_S)[0] for each in messages)
            answered = [*takewhile(bool, codes)]  # a silent one is waited for once
            return answered == [HTTPStatus.OK] * len(messages)

        concerned = {0}.union(*(cell.grids for cell in self._cells.around(hosts)))
        grids = [address for grid, address in enumerate(self._addresses.grids) if grid in concerned]
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            return all([*pool.map(has_noted, grids)])

    def call_host(self, name: str, path: str, message: Json | None = None) -> Json:
        """The host that has this device."""
        return self._about(name, lambda found: self._call_at(found, path, message))

    def _about(self, name: str, ask: Callable[[Found], Json]) -> Json:
        self._follow_folder()
        try:
            found = self._directory.find(name)
        except NotKnownYet as reason:
            return {"status": "retry", "reason": str(reason)}
        except Unclear as reason:
            return {"status": "refused", "reason": str(reason)}
        return ask(found) if found else {"status": "refused", "reason": f"there is no device {name!r}"}

    def _call_at(self, found: Found, path: str, message: Json | None = None) -> Json:
        return self._call(self._addresses.hosts[found.host], path, message)[1]

    def _follow_folder(self) -> None:
        if self._cluster.placement_written_ns() != self._written_ns:  # as at a handover
            with suppress(InputError):
                self._read_folder()

    def _ask_about(self, asked: dict[str, Any], path: str, key: str, alone: Callable[[Any], Json]) -> Iterator[Answers]:
        self._follow_folder()
        by_host: dict[int | None, list[str]] = {}
        for name in asked:
            found = self._directory.known(name)
            by_host.setdefault(found.host if found and found.name == name else None, []).append(name)
        for host, names in by_host.items():
            if host is None or len(names) == 1:
                yield from ({name: alone(asked[name])} for name in names)
                continue
            for answers in self._call_about(self._addresses.hosts[host], path, key, [asked[name] for name in names]):
                yield {names[at]: answer for at, _, answer in answers}

    def _call_about(
        self, address: tuple[str, int], path: str, key: str, items: Sequence[Any]
    ) -> Iterator[list[tuple[int, int, Json]]]:
        if silence := self._given_up(address):
            yield [(at, 0, silence) for at in range(len(items))]
            return
        for answers in call_about(len(items), address, self._access, path, {key: items}, WAIT_S + 1):
            yield [(at, *self._heard(address, code, answer)) for at, code, answer in answers]

    def _call(self, address: tuple[str, int], path: str, message: Json | None = None) -> tuple[int, Json]:
        if silence := self._given_up(address):
            return 0, silence
        return self._heard(address, *call(address, self._access, path, message, WAIT_S + 1))

    def _look_up(self, grid: tuple[str, int], path: str) -> tuple[int, Json]:
        if silence := self._given_up(grid):
            return 0, silence
        self._note(grid, *(reply := look_up(self._access, grid, path)))
        return reply

    def _given_up(self, address: tuple[str, int], is_dispensable: bool = False) -> Json | None:
        if not (silence := self._silences.get(address)):
            return None
        is_spared = (self._is_hurried or is_dispensable) and time.monotonic() < silence.spared_until_s
        return silence.answer if is_spared or time.monotonic() + PAUSE_S >= self.patience.deadline_s else None

    def _note(self, address: tuple[str, int], code: int, answer: Json, waited_s: float = 0) -> None:
        if code:
            self._silences.pop(address, None)
        else:
            self._silences[address] = _Silence(answer, time.monotonic() + _SPARED_WAITS * waited_s)

    def _heard(self, address: tuple[str, int], code: int, answer: Json) -> tuple[int, Json]:
        self._note(address, code, answer)
        self._may_have_changed |= code != HTTPStatus.UNAUTHORIZED
        return code, self._understood(code, answer, self._may_have_changed)

    def _understood(self, code: int, answer: Json, may_have_changed: bool) -> Json:
        if code == HTTPStatus.UNAUTHORIZED:
            if "Bearer" in answer["reason"] and self._access.token().badge.scope:
                answer = answer | {"reason": "it does not know that personal key; a machine of 0.3.0 knows none"}
            # A rotation may have come between two attempts, so the first may have taken effect.
            return answer | {"status": "retry", "objects": True} if may_have_changed else answer
        if code != HTTPStatus.TEMPORARY_REDIRECT:
            return answer
        # No refusal: an earlier attempt may have changed the device before it moved.
        return {"status": "retry", "reason": f"{OUTDATED}: see {answer['host']}"}


def callers(machines: int, are_boxes: bool) -> ThreadPoolExecutor:
    """For one call to each machine."""
    if are_boxes or machines < CONCURRENT_REQUESTS:
        return ThreadPoolExecutor(CONCURRENT_REQUESTS)
    allow_many_sockets()
    return ThreadPoolExecutor(_MOST_HOSTS_AT_ONCE)


def insist(attempt: Callable[[], Json], deadline_s: float) -> Json:
    """Repeat until the answer is anything but "try again", or the monotonic clock nears the deadline."""
    while (answer := attempt()).get("status") == "retry" and time.monotonic() + PAUSE_S < deadline_s:
        time.sleep(PAUSE_S)
    return answer
