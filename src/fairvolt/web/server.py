"""The pages' HTTP servers. They listen on loopback, and act only on requests that carry a token."""

import json
import secrets
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any
from urllib.parse import parse_qs

from fairvolt.errors import InputError
from fairvolt.serving import HttpRequest, HttpResponse, HttpServer
from fairvolt.web.page import Page

_LOOPBACK = "127.0.0.1"


@dataclass(frozen=True)
class Routes:
    page: Page
    world: Callable[[], bytes]
    state: Callable[[str], bytes]  # takes the serial of the state that the browser already has
    history: Callable[[str], bytes]  # takes the number of a bus
    press: Callable[[Any], str]  # raises InputError to refuse
    questions: Mapping[str, Callable[[str], Any]] = field(default_factory=dict)  # by path; each takes what it is about


class PageServer(HttpServer):
    body_limit_bytes = 1024

    def __init__(self, port: int, page: Page) -> None:
        self._page = page
        try:
            super().__init__((_LOOPBACK, port))
        except (OSError, OverflowError) as error:
            raise InputError(f"the page cannot listen on port {port}: {error}") from error
        self.address = f"http://{_LOOPBACK}:{self.port}/"

    def front_page(self) -> HttpResponse:
        return self.response(HTTPStatus.OK, self._page.html.encode(), "text/html; charset=utf-8")

    def refuse(self, code: int, reason: str) -> HttpResponse:
        return self.message(code, reason)

    def message(self, code: int, message: str) -> HttpResponse:
        return self.response(code, json.dumps({"message": message}).encode())

    def response(self, code: int, body: bytes, content_type: str = "application/json") -> HttpResponse:
        headers = {
            "Content-Security-Policy": f"{self._page.policy}; frame-ancestors 'none'",
            "Cross-Origin-Resource-Policy": "same-origin",
            "Cache-Control": "no-store",
        }
        return HttpResponse(code, body, content_type, headers)


class Server(PageServer):
    def __init__(self, port: int, routes: Routes) -> None:
        self._routes, self._token = routes, secrets.token_urlsafe(18)
        super().__init__(port, routes.page)
        # Browsers never send the fragment, so the token stays out of logs and referrers.
        self.url = f"{self.address}#token={self._token}"

    def respond(self, request: HttpRequest) -> HttpResponse:
        # A page elsewhere can point its own name at loopback, but cannot hide that name. The port is free, for tunnels.
        if request.headers.get("Host", "").partition(":")[0].lower() not in (_LOOPBACK, "localhost"):
            return self.refuse(HTTPStatus.FORBIDDEN, f"The dashboard answers only to {_LOOPBACK} and localhost.")
        routes = self._routes
        match request.path, request.body:
            case "/", None:
                return self.front_page()
            case "/world", None:
                return self.response(HTTPStatus.OK, routes.world())
            case "/state", None:
                return self.response(HTTPStatus.OK, routes.state(parse_qs(request.query).get("after", [""])[0]))
            case "/history", None:
                return self.response(HTTPStatus.OK, routes.history(parse_qs(request.query).get("bus", [""])[0]))
            case path, None if path in routes.questions:
                answer = routes.questions[path](parse_qs(request.query).get("about", [""])[0])
                return self.response(HTTPStatus.OK, json.dumps(answer).encode())
            case "/press", bytes() if request.carries(self._token):
                return self.message(HTTPStatus.OK, routes.press(request.json_object()))
            case "/press", bytes():
                reason = "This needs the run's token: open the whole address it printed."
                return self.refuse(HTTPStatus.UNAUTHORIZED, reason)
        return self.refuse(HTTPStatus.NOT_FOUND, "There is no such page.")
