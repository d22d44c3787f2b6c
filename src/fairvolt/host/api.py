"""The operator's API on one host. HTTP threads only queue work; the control loop takes it up between ticks."""

import json
import queue
import threading
import time
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import unquote

from fairvolt.control.facts.fact import NO_ZONE
from fairvolt.control.registry.records import Request
from fairvolt.host.admission import Admission
from fairvolt.host.api_messages import (
    ALL_BRIEFLY,
    DEVICES_PATH,
    ORDERS_PATH,
    REQUESTS_PATH,
    SWITCHES_PATH,
    WAIT_S,
    list_field,
    name_field,
    parse_request,
)
from fairvolt.host.api_server import Encoded, Json, JsonServer, Replies, Reply, Route, refusal, retry
from fairvolt.host.api_work import Listing, Rank, Work
from fairvolt.host.directory import NotKnownYet, Unclear
from fairvolt.host.order_authors import home_zone
from fairvolt.host.order_desk import NewsRequest, OrderRequest, answer_news, parse_orders, parse_zones
from fairvolt.host.switch_desk import SwitchRequest, parse_switch
from fairvolt.keys.keyring import Keyring
from fairvolt.wire.addresses import url

if TYPE_CHECKING:
    from fairvolt.host.hosted_node import HostedNode

_QUEUE_LIMIT = 256
_LISTINGS_LIMIT = 8  # of each kind, for those who only read
_FINDERS = 16  # of one request, for the hosts of other devices
_SLICE_S = 0.025  # of each tick
_Question = Request | SwitchRequest | NewsRequest | int
_CODES = {"refused": HTTPStatus.CONFLICT, "retry": HTTPStatus.SERVICE_UNAVAILABLE}
_NOT_FOUND_YET = retry("a grid process has yet to say which host has it")
_NOT_STEPPING = retry("the host has no time for it, or is not stepping its controllers: is the grid simulator running?")


class _Asked(NamedTuple):
    question: _Question | None  # None if this host does not have the device
    name: str
    path: str


class _Shared(NamedTuple):
    """One answer for all who have asked the same about a zone before it was begun."""

    future: Future[Encoded]
    callers: set[int]


class HostApi:
    def __init__(
        self,
        address: tuple[str, int],
        keys: Keyring,
        names: Mapping[str, int],
        locate: Callable[[str], tuple[str, int] | None],
        pages: Mapping[str, Callable[[], str]] | None = None,
        parsers: Mapping[str, Callable[[Json, int], Request]] | None = None,
        first_route: Route | None = None,
        node: "HostedNode | None" = None,
    ) -> None:
        """`names` gives the ids of this host's devices, and `locate` the address of any other device's host.

        `locate` returns None only if there is surely no such device, and may raise `NotKnownYet`. `parsers` read the
        POSTs to further paths. The `node` tells the zones of devices from the first request on.
        """
        self._names, self._locate, self._first_route = dict(names), locate, first_route
        self._parsers = {REQUESTS_PATH: parse_request, **(parsers or {})}
        self._asked: queue.Queue[tuple[Request | SwitchRequest | NewsRequest, Future[Json]]] = queue.Queue(_QUEUE_LIMIT)
        self._work, self._lock = Work(), threading.Lock()
        self._listings: dict[str, set[Listing]] = {"devices": set(), "zones": set()}
        self._unbegun: dict[OrderRequest, _Shared] = {}
        self.admission = Admission()
        self._submitted: dict[Request, Future[Json]] = {}
        self._node = node
        self.server = JsonServer(address, keys, self._route, pages, self._zone_of)
        self.port = self.server.port

    def learn(self, name: str, device: int) -> None:
        """A device has joined this host."""
        self._names[name] = device

    def exchange(self, node: "HostedNode", spare_s: float = _SLICE_S) -> None:
        """Hands the node what was asked, and takes its answers.

        It never waits, and orders and reading get only `spare_s`.
        """
        self._node = node
        for _ in range(self._asked.qsize()):
            question, future = self._asked.get_nowait()
            if not future.set_running_or_notify_cancel():
                continue
            if isinstance(question, Request):
                self._submitted[question] = future
                # A host that does not step would never admit the request. The node refuses it at once, with the true
                # reason.
                (self.admission.put if node.up_to_date else node.submit)(question)
            elif isinstance(question, SwitchRequest):
                future.set_result(node.take_switch(question, self._names))
            else:
                future.set_result(answer_news(node.core))
        admitted, turned_away = self.admission.take()
        for request in admitted:
            node.submit(request)
        for answer in (*node.answers(), *turned_away):
            self._submitted.pop(answer.request).set_result(node.describe(answer))
        self._work.do(spare_s)

    def close(self) -> None:
        self.server.close()

    def _zone_of(self, name: str) -> int | None:
        """The device's zone by the tables. None if the device is not here."""
        if (device := self._names.get(name)) is None:
            return None
        zone = home_zone(self._node.core, device) if self._node else None
        return NO_ZONE if zone is None else zone

    def _take_orders(self, request: OrderRequest) -> Json:
        assert self._node
        return self._node.take_orders(request, self._names)

    def _take_listed_orders(self, told: Json, request: OrderRequest) -> Json:
        """A cell may have a thousand hosts. A caller that knows of a focus is told them once in each list."""
        answer = self._take_orders(request)
        if request.focus and "cell" in answer:
            is_told, told["cell"] = answer["cell"] == told.get("cell"), answer["cell"]
            answer |= {"cell": None} if is_told else {}
        return answer

    def _named_status(self, device: tuple[str, int]) -> Json:
        assert self._node
        return {"device": device[0], **self._node.status(device[1])}

    def _listed_status(self, firsts: dict[Hashable, str], device: tuple[str, int]) -> Json:
        assert self._node
        return {"device": device[0], **self._node.listed_status(device[1], firsts, device[0])}

    def _telling_status(self, device: int, future: Future[Json]) -> Iterator[None]:
        if self._node and future.set_running_or_notify_cancel():
            future.set_result(self._node.status(device))
        yield from ()

    def _list(self, key: str, rank: Rank, answer: Callable[[Any], Json], questions: list[Any]) -> Reply | Encoded:
        listing = Listing(key)
        if rank == Rank.READING:
            with self._lock:
                self._listings[key] = {each for each in self._listings[key] if each.is_under_way}
                if len(self._listings[key]) >= _LISTINGS_LIMIT:
                    return retry(f"the host is listing its {key} for others")
                self._listings[key].add(listing)
        self._work.add(rank, listing.job(answer, questions))
        body = listing.body(WAIT_S)
        return retry(f"the host has no time to list its {key}") if body is None else Encoded(HTTPStatus.OK, body)

    def _ask_zone(self, request: OrderRequest) -> Reply | Encoded:
        with self._lock:
            if not (shared := self._unbegun.get(request)):
                shared = self._unbegun[request] = _Shared(Future(), set())
                self._work.add(_rank_of(request), self._answering_zone(request))
            shared.callers.add(threading.get_ident())
        try:
            return shared.future.result(WAIT_S)
        except TimeoutError:
            return _NOT_STEPPING
        finally:
            shared.callers.discard(threading.get_ident())

    def _answering_zone(self, request: OrderRequest) -> Iterator[None]:
        with self._lock:
            shared = self._unbegun.pop(request)
        if shared.callers:
            code, body, _ = _reply("", self._take_orders(request))
            shared.future.set_result(Encoded(code, (json.dumps(body) + "\n").encode()))
        yield from ()

    def _route(self, path: str, message: Json | None) -> Reply | Encoded | Replies:
        if self._first_route and (reply := self._first_route(path, message)):
            return reply
        if message is None and path == DEVICES_PATH:
            return self._list("devices", Rank.READING, self._named_status, [*self._names.copy().items()])
        if message == ALL_BRIEFLY and path == DEVICES_PATH:
            return self._list("devices", Rank.READING, partial(self._listed_status, {}), [*self._names.copy().items()])
        if message is not None and path == ORDERS_PATH and "zones" in message:
            requests = parse_zones(message)
            rank = min(map(_rank_of, requests), default=Rank.READING)
            return self._list("zones", rank, partial(self._take_listed_orders, {}), requests)
        if message is not None and path == ORDERS_PATH:
            return self._ask_zone(parse_orders(message))
        if message is not None and path == DEVICES_PATH:
            return self._ask([self._about(name) for name in list_field(message, "devices", str)])
        if message is not None and path == REQUESTS_PATH and "requests" in message:
            return self._ask([self._request(path, each) for each in list_field(message, "requests", dict)])
        asked: _Asked
        if path == ORDERS_PATH:
            asked = _Asked(NewsRequest(), "", path)
        elif message is not None and path == SWITCHES_PATH:
            asked = _Asked(parse_switch(message), "", path)
        elif message is not None and path in self._parsers:
            asked = self._request(path, message)
        elif message is None and path.startswith(f"{DEVICES_PATH}/") and path.isascii() and path.isprintable():
            asked = self._about(unquote(path.removeprefix(f"{DEVICES_PATH}/")))._replace(path=path)
        else:
            return refusal(HTTPStatus.NOT_FOUND, f"there are only POST {REQUESTS_PATH} and GET {DEVICES_PATH}[/NAME]")
        ((_, reply),) = next(self._ask([asked]))
        return reply

    def _about(self, name: str) -> _Asked:
        return _Asked(self._names.get(name), name, DEVICES_PATH)

    def _request(self, path: str, message: Json) -> _Asked:
        request = self._parsers[path](message, self._names.get(name := name_field(message), -1))
        return _Asked(request if request.device >= 0 else None, name, path)

    def _ask(self, asked: Sequence[_Asked]) -> Replies:
        """Each is answered as soon as it is settled, and all within one wait, however many must be looked up."""
        until_s, futures, finders = time.monotonic() + WAIT_S, dict[Future[Any], int](), ThreadPoolExecutor(_FINDERS)
        for at, each in enumerate(asked):
            future = finders.submit(self._elsewhere, each) if each.question is None else self._queued(each.question)
            futures |= {future: at} if future else {}
        try:
            if turned_away := sorted(set(range(len(asked))).difference(futures.values())):
                yield [(at, _NOT_STEPPING) for at in turned_away]
            while futures and (done := wait(futures, until_s - time.monotonic(), FIRST_COMPLETED).done):
                results = [(futures.pop(future), future.result()) for future in done]
                yield [(at, each if isinstance(each, Reply) else _reply(asked[at].name, each)) for at, each in results]
        finally:
            for future in futures:
                future.cancel()
            finders.shutdown(wait=False)
        yield [(at, _NOT_FOUND_YET if asked[at].question is None else _NOT_STEPPING) for at in futures.values()]

    def _queued(self, question: _Question) -> Future[Json] | None:
        """None if too many wait already."""
        future = Future[Json]()
        if not isinstance(question, int):
            with suppress(queue.Full):
                self._asked.put_nowait((question, future))
                return future
        elif self._work.waiting(Rank.READING) < _QUEUE_LIMIT:
            self._work.add(Rank.READING, self._telling_status(question, future))
            return future
        return None

    def _elsewhere(self, asked: _Asked) -> Reply:
        try:
            address = self._locate(asked.name)
        except NotKnownYet as reason:
            return retry(str(reason))
        except Unclear as reason:
            return refusal(HTTPStatus.CONFLICT, str(reason))
        if not address:
            return refusal(HTTPStatus.NOT_FOUND, f"there is no device {asked.name!r}")
        host = url(address)
        return Reply(HTTPStatus.TEMPORARY_REDIRECT, {"status": "elsewhere", "host": host}, host + asked.path)


def _rank_of(request: OrderRequest) -> Rank:
    """Anybody who may change something can claim to be drafting. So a signed order goes first."""
    if request.facts:
        return Rank.PAUSE if request.has_pause else Rank.ORDER
    return Rank.DRAFTING if request.is_giving else Rank.READING


def _reply(name: str, result: Json) -> Reply:
    return Reply(_CODES.get(result.get("status", ""), HTTPStatus.OK), {"device": name, **result})
