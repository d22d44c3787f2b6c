"""JSON over HTTP with a bearer token, as hosts, agents and grid processes serve it. It logs who asks for what."""

import json
import math
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from http import HTTPStatus
from typing import Any, NamedTuple

from fairvolt.host.api_client import RUNS_ON
from fairvolt.host.api_gate import Entry, answer_keys, is_local, judge
from fairvolt.host.api_messages import KEYS_PATH, MESH_PATH, ORDERS_PATH
from fairvolt.keys.badge import Badge
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.serving import HttpRequest, HttpResponse, HttpServer

BODY_LIMIT_BYTES = 4096
ORDERS_LIMIT_BYTES = 128_000  # for an order to each of hundreds of zones
LONG_BODY_LIMIT_BYTES = 14_000  # for a credential, with all the operator's keys so far

_STRANGERS_GAP_S = 1.0  # between such lines of the log, so that no stranger can fill it
_LOGGED_PATH = 300

Json = dict[str, Any]


class Reply(NamedTuple):
    code: int
    body: Json
    location: str | None = None


class Encoded(NamedTuple):
    """A reply whose JSON is written already, or is being written."""

    code: int
    body: bytes | Iterator[bytes]


Route = Callable[[str, Json | None], Reply | None]  # None for a path that is not its own


Replies = Iterator[list[tuple[int, Reply]]]  # to a list of questions: by their places, in groups as they come


def refusal(code: int, reason: str) -> Reply:
    return Reply(code, {"status": "refused", "reason": reason})


def retry(reason: str) -> Reply:
    return Reply(HTTPStatus.SERVICE_UNAVAILABLE, {"status": "retry", "reason": reason})


class JsonServer(HttpServer):
    """`route(path, message)` runs on the connection's thread, with no message for a GET.

    From loopback, `pages` need no token.
    """

    body_limit_bytes = BODY_LIMIT_BYTES

    def __init__(
        self,
        address: tuple[str, int],
        keys: Keyring,
        route: Callable[[str, Json | None], Reply | Encoded | Replies],
        pages: Mapping[str, Callable[[], str]] | None = None,
        zone_of: Callable[[str], int | None] | None = None,
    ) -> None:
        self._keys, self._route, self._pages, self._zone_of = keys, route, pages or {}, zone_of
        self._strangers, self._stranger_logged_s = 0, -math.inf
        super().__init__(address)

    def respond(self, request: HttpRequest, bearer: Badge | None = None) -> HttpResponse:
        page = self._pages.get(request.path) if request.body is None else None
        entry = judge(request, self._keys, self._zone_of, bearer)
        method = "GET" if request.body is None else "POST"
        about = {"who": entry.who, "source": request.source, "method": method, "path": request.path[:_LOGGED_PATH]}
        if entry.code != HTTPStatus.OK and not (page and not bearer and is_local(request)):
            self._log_denial(entry, about)
            return self.refuse(entry.code, entry.reason)
        if page:
            response = HttpResponse(HTTPStatus.OK, page().encode(), "text/plain; charset=utf-8")
        elif isinstance(reply := self._reply(request, about), Reply):
            response = _encoded(_as_secure(reply, request))
        elif isinstance(reply, Encoded):
            response = HttpResponse(*reply)
        else:
            response = HttpResponse(HTTPStatus.OK, _lines(reply, request, about), "application/x-ndjson")
        runs_on = {RUNS_ON: json.dumps(self._keys.runs_on)}
        return response._replace(headers={**response.headers, **runs_on}, is_for_insider=not page)

    def _reply(self, request: HttpRequest, about: Json) -> Reply | Encoded | Replies:
        message = None if request.body is None else request.json_object()
        if request.path == KEYS_PATH:
            log("asked", **about)  # without its secrets
            return Reply(HTTPStatus.OK, answer_keys(self._keys, message))
        if request.path.startswith(MESH_PATH):  # it is polled, and each box logs what it is asked
            return self._route(request.path, message)
        if message is None:
            if request.path != ORDERS_PATH:  # grid processes ask that each second, which would bury all else
                log("asked", **about)
            return self._route(request.path, None)
        log("asked", **about, body=(request.body or b"").decode())
        if isinstance(reply := self._route(request.path, message), Reply | Encoded):
            log("answered", **about, **{name: str(message.get(name, "")) for name in ("id", "device")}, code=reply.code)
        return reply

    def body_limit_for(self, target: str) -> int:
        if target == ORDERS_PATH:
            return ORDERS_LIMIT_BYTES
        return LONG_BODY_LIMIT_BYTES if target in (KEYS_PATH, MESH_PATH) else self.body_limit_bytes

    def tls(self) -> ssl.SSLContext:
        return self._keys.tls

    def refuse(self, code: int, reason: str) -> HttpResponse:
        return _encoded(retry(reason) if code == HTTPStatus.SERVICE_UNAVAILABLE else refusal(code, reason))

    def _log_denial(self, entry: Entry, about: Json) -> None:
        self._strangers += 1
        if (now_s := time.monotonic()) - self._stranger_logged_s >= _STRANGERS_GAP_S:
            log("denied", **about, code=entry.code, reason=entry.reason, times=self._strangers)
            self._strangers, self._stranger_logged_s = 0, now_s


def _lines(replies: Replies, request: HttpRequest, about: Json) -> Iterator[bytes]:
    codes: dict[int, int] = {}
    try:
        for some in replies:
            codes |= {at: reply.code for at, reply in some}
            lines = ({"at": at, "code": reply.code, **_as_secure(reply, request).body} for at, reply in some)
            yield "".join(json.dumps(line) + "\n" for line in lines).encode()
    finally:
        log("answered", **about, codes=[codes.get(at) for at in range(max(codes, default=-1) + 1)])


def _as_secure(reply: Reply, request: HttpRequest) -> Reply:
    """A redirect must not lead a token out of TLS."""
    if not (reply.location and request.is_secure):
        return reply
    host, location = (text.replace("http:", "https:", 1) for text in (reply.body["host"], reply.location))
    return Reply(reply.code, reply.body | {"host": host}, location)


def _encoded(reply: Reply) -> HttpResponse:
    headers = {"Location": reply.location} if reply.location else {}
    return HttpResponse(reply.code, (json.dumps(reply.body) + "\n").encode(), headers=headers)
