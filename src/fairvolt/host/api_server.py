"""JSON over HTTP with a bearer token, as hosts and grid processes serve it."""

import json
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import Any, NamedTuple

from fairvolt.errors import InputError
from fairvolt.serving import HttpRequest, HttpResponse, HttpServer

BODY_LIMIT_BYTES = 4096

Json = dict[str, Any]


class Reply(NamedTuple):
    code: int
    body: Json
    location: str | None = None


Route = Callable[[str, Json | None], Reply | None]  # None for a path that is not its own


def refusal(code: int, reason: str) -> Reply:
    return Reply(code, {"status": "refused", "reason": reason})


def retry(reason: str) -> Reply:
    return Reply(HTTPStatus.SERVICE_UNAVAILABLE, {"status": "retry", "reason": reason})


class JsonServer(HttpServer):
    """`route(path, message)` runs on the connection's thread, with no message for a GET. `pages` need no token."""

    body_limit_bytes = BODY_LIMIT_BYTES

    def __init__(
        self,
        address: tuple[str, int],
        token: str,
        route: Callable[[str, Json | None], Reply],
        pages: Mapping[str, Callable[[], str]] | None = None,
    ) -> None:
        if not token:
            raise InputError("the API's token is empty")
        self._token, self._route, self._pages = token, route, pages or {}
        super().__init__(address)

    def respond(self, request: HttpRequest) -> HttpResponse:
        if request.body is None and request.path in self._pages:
            return HttpResponse(HTTPStatus.OK, self._pages[request.path]().encode(), "text/plain; charset=utf-8")
        if not request.carries(self._token):
            return self.refuse(HTTPStatus.UNAUTHORIZED, "send the cluster's token as `Authorization: Bearer TOKEN`")
        return _encoded(self._route(request.path, None if request.body is None else request.json_object()))

    def refuse(self, code: int, reason: str) -> HttpResponse:
        return _encoded(refusal(code, reason))


def _encoded(reply: Reply) -> HttpResponse:
    headers = {"Location": reply.location} if reply.location else {}
    return HttpResponse(reply.code, (json.dumps(reply.body) + "\n").encode(), headers=headers)
