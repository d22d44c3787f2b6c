"""Brings a fact, such as an order or a switch's state, onto enough of a running cluster's disks."""

import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Protocol

from fairvolt.operator.client import CONCURRENT_REQUESTS, Client
from fairvolt.operator.log import Json
from fairvolt.store.quorums import copies, may_hide_copies

_AWAITED = ("not_yet", "may_hold_curve", "ramping_down")
_ROUND_S = 0.3
_SPREADING_S = 6.0  # once it is durable, for the rest of the zone to take it and its curves to come off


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
    def message(self) -> Json: ...

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None: ...


def give(
    client: Client, errand: Errand, gives_up: Callable[[], bool], on_drafting: Callable[[], None] = lambda: None
) -> Json:
    """Every host of the cell is asked once, since a switch or an installation may have given any part of a zone."""
    own, durable_s = set(errand.hosts), None
    hosts = everybody = sorted(client.hosts_around(own), key=lambda host: host not in own)
    mesh = client.mesh_rounds(errand.is_urgent)
    with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
        while True:
            was_drafted = errand.is_drafted
            if mesh:
                hosts, replies = client.hosts, mesh.replies(errand)
            else:
                replies = list(pool.map(partial(reply_of, client, errand.path, errand.message), hosts))
            errand.take(replies, time.time() if client.has_agents else None)
            own = {*errand.hosts, *(host for host, reply in zip(hosts, replies, strict=True) if reply.get("devices"))}
            hosts = [host for host in everybody if host in own]
            if not hosts:
                return {"status": "refused", "reason": "the zone has no controllers"}
            if errand.is_drafted and not was_drafted:
                on_drafting()
                continue
            if (answer := errand.answer)["status"] == "acknowledged":
                durable_s = durable_s or time.monotonic()
                awaited = {name for key in _AWAITED for name in answer.get(key, ())}
                if awaited <= {*answer.get("no_answer", ())} or time.monotonic() > durable_s + _SPREADING_S:
                    return answer
            if answer["status"] == "refused" or gives_up():
                return answer
            time.sleep(_ROUND_S)


def reply_of(client: Client, path: str, message: Json, host: int) -> Json:
    """A box knows itself by its device's id, and the cluster's folder by its place among the boxes."""
    reply = client.tell(host, path, message)
    return reply | {"devices": [state | {"host": host} for state in reply["devices"]]} if "devices" in reply else reply


def counted_disks(states: Collection[Json], hosts: Collection[int]) -> Json:
    """Whether the devices in a round's replies make it durable. It concerns these `hosts`, even if they are silent."""
    witnesses = {state["host"]: state["device"] for state in states if state["running"] and state["saved"]}
    concerned = [state for state in states if not state.get("has_left")] or states
    needed = copies(len({*hosts, *(state["host"] for state in concerned)}))
    answer = {"status": "acknowledged", "disks": len(witnesses), "witnesses": [*witnesses.values()][:needed]}
    return answer | too_few(len(witnesses), needed)


def may_hide_an_order(states: Collection[Json], hosts: Collection[int]) -> bool:
    """Whether those of a zone's `hosts` that gave no states could alone have acknowledged one."""
    silent = len({*hosts} - {state["host"] for state in states})
    return may_hide_copies(silent) or counted_disks(states, hosts)["status"] == "retry"


def too_few(disks: int, needed: int) -> Json:
    reason = f"only {disks} of the {needed} disks that it needs hold it"
    return {"status": "retry", "reason": reason} if disks < needed else {}
