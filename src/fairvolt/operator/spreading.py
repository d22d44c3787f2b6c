"""Brings a fact, such as an order or a switch's state, onto enough of a running cluster's disks."""

import json
import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, TypeVar

from fairvolt.host.api_server import ORDERS_LIMIT_BYTES
from fairvolt.operator.client import Client, callers
from fairvolt.operator.counting import MACHINE, StoreVotes
from fairvolt.operator.log import Json

_AWAITED = ("not_yet", "may_hold_curve", "ramping_down")
_ROUND_S = 0.3
_SPREADING_S = 6.0  # once it is durable, for the rest of the zone to take it and its curves to come off
_WRAPPING_BYTES = 20
_USUAL_ROUNDS = 3  # for a fact to be filed, synced and confirmed

NO_CONTROLLERS = "the zone has no controllers"

_Item = TypeVar("_Item")


class Errand(Protocol):
    """Its first message only asks. It then drafts its fact once, so a message that arrives late undoes nothing."""

    path: str
    is_urgent: bool  # where each round is slow, it may be drafted on one machine's word
    answer: Json

    @property
    def hosts(self) -> Collection[int]:
        """Those to go on asking while they are silent."""

    @property
    def is_drafted(self) -> bool: ...

    @property
    def needs_no_word(self) -> bool:
        """Whether it may even be drafted before any machine is asked."""

    @property
    def votes(self) -> StoreVotes: ...

    @property
    def message(self) -> Json: ...

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None: ...


class _Progress:
    """Every host of the cell is asked once, since a switch or an installation may have given any part of a zone.

    After that it goes on without those that are silent or slow, unless it `is_stalled` without them.
    """

    def __init__(self, errand: Errand, cell: Iterable[int], has_agents: bool) -> None:
        own, self.errand, self._has_agents = set(errand.hosts), errand, has_agents
        self.is_stalled, self._vain_rounds = False, 0
        self.hosts = self._everybody = sorted(cell, key=lambda host: host not in own)
        self.outcome: Json | None = None
        self.is_just_drafted = self.is_in_a_hurry = self._is_overdue = False
        self._durable_s: float | None = None

    def take(self, replies: Sequence[Json], wall_clock_s: float | None, gives_up: bool) -> None:
        errand, was_drafted, message = self.errand, self.errand.is_drafted, {**self.errand.message}
        replies = [reply | {MACHINE: host} for host, reply in zip(self.hosts, replies, strict=True)]
        errand.take(replies, wall_clock_s)
        answer, self.is_just_drafted = errand.answer, errand.is_drafted and not was_drafted
        self._vain_rounds = self._vain_rounds + 1 if answer["status"] == "retry" and errand.message == message else 0
        self.is_stalled = self._vain_rounds >= (_USUAL_ROUNDS if errand.is_drafted else 1)
        own = {*errand.hosts, *(reply[MACHINE] for reply in replies if reply.get("devices") or reply.get("relays"))}
        asks_all = not self._has_agents and (self.is_stalled if own else any("devices" not in each for each in replies))
        self.hosts = [host for host in self._everybody if asks_all or host in own]
        self.is_in_a_hurry = self.is_just_drafted or (answer["status"] == "retry" and errand.votes.lacks_only_a_round)
        if not self.hosts:
            self.outcome = {"status": "refused", "reason": NO_CONTROLLERS}
        elif not self.is_just_drafted and (answer["status"] == "refused" or self._has_spread(answer) or gives_up):
            is_last_chance, self._is_overdue = self.is_in_a_hurry and not self._is_overdue, gives_up
            self.outcome = None if is_last_chance else answer

    def _has_spread(self, answer: Json) -> bool:
        if answer["status"] != "acknowledged":
            return False
        self._durable_s = self._durable_s or time.monotonic()
        awaited = {name for key in _AWAITED for name in answer.get(key, ())}
        return awaited <= {*answer.get("no_answer", ())} or time.monotonic() > self._durable_s + _SPREADING_S


def give(client: Client, errand: Errand, gives_up: Callable[[], bool]) -> Json:
    return give_together(client, [errand], gives_up)[0]


def give_together(
    client: Client,
    errands: Sequence[Errand],
    gives_up: Callable[[], bool],
    on_drafting: Callable[[list[int]], None] = lambda places: None,
    deadline_s: float = math.inf,
) -> list[Json]:
    """Several must be orders to one cell of hosts. A round then asks each host about all of them at once.

    No host is waited for long past `deadline_s`.
    """
    cell = client.hosts_around({host for errand in errands for host in errand.hosts})
    progress = [_Progress(errand, cell, client.has_agents) for errand in errands]
    mesh = client.mesh_rounds(errands[0].is_urgent)
    with callers(len(cell), client.has_agents) as pool:
        while pending := {at: each for at, each in enumerate(progress) if each.outcome is None}:
            began_s = time.monotonic()
            if mesh:
                progress[0].hosts = client.hosts
            replies = {0: mesh.replies(errands[0])} if mesh else _round(client, pool, pending, deadline_s)
            wall_clock_s, is_late = time.time() if client.has_agents else None, gives_up()
            for at, each in pending.items():
                each.take(replies[at], wall_clock_s, is_late)
            left = {at: each for at, each in pending.items() if each.outcome is None}
            if drafted := [at for at, each in left.items() if each.is_just_drafted]:
                on_drafting(drafted)
            if left and not any(each.is_in_a_hurry for each in left.values()):
                time.sleep(_ROUND_S if client.has_agents else max(began_s + _ROUND_S - time.monotonic(), _ROUND_S / 3))
    return [each.outcome or {} for each in progress]


def _round(
    client: Client, pool: ThreadPoolExecutor, pending: Mapping[int, _Progress], deadline_s: float
) -> dict[int, list[Json]]:
    """For each errand, the reply of each of its hosts."""
    asked, path = defaultdict[int, dict[int, Json]](dict), ""
    for at, each in pending.items():
        message, path = each.errand.message, each.errand.path
        for host in each.hosts:
            asked[host][at] = message
    is_drafted = any(each.errand.is_drafted for each in pending.values())
    is_stalled = all(each.is_stalled for each in pending.values())

    def ask(host: int) -> tuple[dict[int, Json], float]:
        return replies_of(
            client, path, host, asked[host], is_drafted, deadline_s if is_stalled else 0
        ), time.monotonic()

    answers, now_s = dict(zip(asked, pool.map(ask, asked), strict=True)), time.monotonic()

    def reply(host: int, at: int) -> Json:
        """Its clock has gone on while the slowest host was waited for."""
        own, came_s = answers[host]
        return own[at] | {"clock_s": own[at]["clock_s"] + now_s - came_s} if "clock_s" in own[at] else own[at]

    return {at: [reply(host, at) for host in each.hosts] for at, each in pending.items()}


def replies_of(
    client: Client, path: str, host: int, messages: Mapping[int, Json], is_drafted: bool = False, deadline_s: float = 0
) -> dict[int, Json]:
    """To each message, under its key. Several go as lists of `zones`."""
    replies: dict[int, Json] = {}
    for keys in in_parts(messages, lambda key: len(json.dumps(messages[key])), ORDERS_LIMIT_BYTES):
        together = {"zones": [messages[key] for key in keys]}
        whole = client.tell(host, path, together, len(keys), is_drafted, deadline_s) if keys[1:] else {}
        if "zones" in whole:
            replies |= zip(keys, _with_cells(whole["zones"]), strict=True)
        elif whole.get("status") == "retry":  # a silent host is waited for once
            return dict.fromkeys(messages, whole) | replies
        else:  # whatever it has against one must not hold up the rest
            replies |= {key: reply_of(client, path, messages[key], host, is_drafted, deadline_s) for key in keys}
    return replies


def _with_cells(replies: list[Json]) -> list[Json]:
    """A `cell` of null is the one before it."""
    cell = None
    for reply in replies:
        if "cell" in reply:
            cell = reply["cell"] = reply["cell"] or cell
    return replies


def in_parts(items: Iterable[_Item], size_of: Callable[[_Item], int], limit_bytes: int) -> Iterator[list[_Item]]:
    """Each part's list of JSON fits that limit, with room for a key around it."""
    part, room = list[_Item](), limit_bytes - _WRAPPING_BYTES
    for item in items:
        if (size := size_of(item) + len(", ")) > room and part:
            yield part
            part, room = [], limit_bytes - _WRAPPING_BYTES
        part.append(item)
        room -= size
    yield part


def reply_of(
    client: Client, path: str, message: Json, host: int, is_drafted: bool = False, deadline_s: float = 0
) -> Json:
    """A box knows itself by its device's id, and the cluster's folder by its place among the boxes."""
    reply = client.tell(host, path, message, is_drafted=is_drafted, deadline_s=deadline_s)
    return reply | {"devices": [state | {"host": host} for state in reply["devices"]]} if "devices" in reply else reply
