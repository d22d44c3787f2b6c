"""The operator's API on one host. HTTP threads only queue work; the control loop takes it up between ticks."""

import queue
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from http import HTTPStatus
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import unquote

from fairvolt.control.registry.owner import REQUEST_TIMEOUT_TICKS
from fairvolt.control.registry.records import Request
from fairvolt.host.api_messages import (
    DEVICES_PATH,
    ORDERS_PATH,
    REQUESTS_PATH,
    SWITCHES_PATH,
    name_field,
    parse_request,
)
from fairvolt.host.api_server import Json, JsonServer, Reply, Route, refusal, retry
from fairvolt.host.directory import NotKnownYet
from fairvolt.host.order_desk import OrderRequest, parse_orders
from fairvolt.host.switch_desk import SwitchRequest, parse_switch
from fairvolt.keys.keyring import Keyring
from fairvolt.units import TICK_S
from fairvolt.wire.addresses import url

if TYPE_CHECKING:
    from fairvolt.host.hosted_node import HostedNode

WAIT_S = REQUEST_TIMEOUT_TICKS * TICK_S + 1

_QUEUE_LIMIT = 256
_LISTINGS_LIMIT = 4
_LISTING_SLICE_S = 0.025  # of each tick
_Question = Request | SwitchRequest | OrderRequest | int
_CODES = {"refused": HTTPStatus.CONFLICT, "retry": HTTPStatus.SERVICE_UNAVAILABLE}


class _Listing(NamedTuple):
    left: list[tuple[str, int]]
    states: list[Json]
    future: Future[Json]


class HostApi:
    def __init__(
        self,
        address: tuple[str, int],
        keys: Keyring | str,
        names: Mapping[str, int],
        locate: Callable[[str], tuple[str, int] | None],
        pages: Mapping[str, Callable[[], str]] | None = None,
        parsers: Mapping[str, Callable[[Json, int], Request]] | None = None,
        first_route: Route | None = None,
    ) -> None:
        """`names` gives the ids of this host's devices; `locate` gives the address of any other device's host.

        It returns None only if there is surely no such device, and may raise `NotKnownYet`. `parsers` read more POSTs.
        """
        self._names, self._locate, self._first_route = dict(names), locate, first_route
        self._parsers = {REQUESTS_PATH: parse_request, **(parsers or {})}
        self._asked: queue.Queue[tuple[_Question, Future[Json]]] = queue.Queue(_QUEUE_LIMIT)
        self._listings: deque[_Listing] = deque()
        self._submitted: dict[Request, Future[Json]] = {}
        self._server = JsonServer(address, keys, self._route, pages)
        self.port = self._server.port

    def learn(self, name: str, device: int) -> None:
        """A device has joined this host."""
        self._names[name] = device

    def exchange(self, node: "HostedNode") -> None:
        """Hand the node what was asked and take its answers. It never waits."""
        for _ in range(self._asked.qsize()):
            question, future = self._asked.get_nowait()
            if not future.set_running_or_notify_cancel():
                continue
            if isinstance(question, Request):
                self._submitted[question] = future
                node.submit(question)
            elif isinstance(question, SwitchRequest):
                future.set_result(node.take_switch(question, self._names))
            elif isinstance(question, OrderRequest):
                future.set_result(node.take_orders(question, self._names))
            else:
                future.set_result(node.status(question))
        for answer in node.answers():
            self._submitted.pop(answer.request).set_result(node.describe(answer))
        self._list_some(node)

    def close(self) -> None:
        self._server.close()

    def _list_some(self, node: "HostedNode") -> None:
        until_s = time.monotonic() + _LISTING_SLICE_S
        while self._listings and time.monotonic() < until_s:
            left, states, future = self._listings[0]
            if left:
                name, device = left.pop()
                states.append({"device": name, **node.status(device)})
            else:
                self._listings.popleft()
                future.set_result({"devices": states})

    def _list(self) -> Reply:
        if len(self._listings) >= _LISTINGS_LIMIT:
            return retry("the host is listing its devices for others")
        self._listings.append(listing := _Listing([*self._names.copy().items()][::-1], [], Future()))
        try:
            return Reply(HTTPStatus.OK, listing.future.result(WAIT_S))
        except TimeoutError:
            return retry("the host has no time to list its devices")

    def _route(self, path: str, message: Json | None) -> Reply:
        if self._first_route and (reply := self._first_route(path, message)):
            return reply
        if message is None and path == DEVICES_PATH:
            return self._list()
        if message is not None and path == ORDERS_PATH:
            return self._ask(parse_orders(message), "")
        if message is not None and path == SWITCHES_PATH:
            return self._ask(parse_switch(message), "")
        request: Request | None
        if message is not None and path in self._parsers:
            name = name_field(message)
            request = self._parsers[path](message, self._names.get(name, -1))
        elif message is None and path.startswith(f"{DEVICES_PATH}/") and path.isascii() and path.isprintable():
            name, request = unquote(path.removeprefix(f"{DEVICES_PATH}/")), None
        else:
            return refusal(HTTPStatus.NOT_FOUND, f"there are only POST {REQUESTS_PATH} and GET {DEVICES_PATH}[/NAME]")
        device = request.device if request else self._names.get(name, -1)
        if device >= 0:
            return self._ask(request or device, name)
        try:
            address = self._locate(name)
        except NotKnownYet as reason:
            return retry(str(reason))
        if address:
            return Reply(
                HTTPStatus.TEMPORARY_REDIRECT, {"status": "elsewhere", "host": url(address)}, url(address) + path
            )
        return refusal(HTTPStatus.NOT_FOUND, f"there is no device {name!r}")

    def _ask(self, question: _Question, name: str) -> Reply:
        future: Future[Json] = Future()
        try:
            self._asked.put_nowait((question, future))
            result = future.result(WAIT_S)
        except (queue.Full, TimeoutError):
            future.cancel()
            return retry("the host is not stepping its controllers: is the grid simulator running?")
        return Reply(_CODES.get(result.get("status", ""), HTTPStatus.OK), {"device": name, **result})
