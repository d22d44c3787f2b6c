"""The dashboard's HTTP server. It listens on loopback, and acts only on requests that carry the run's token."""

import hmac
import json
import secrets
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import TCPServer
from typing import Any
from urllib.parse import parse_qs, urlsplit

from fairvolt.errors import InputError
from fairvolt.web.page import Page

_LOOPBACK = "127.0.0.1"
_MOST_CONNECTIONS = 32
_MOST_BODY_BYTES = 1024


@dataclass(frozen=True)
class Routes:
    page: Page
    world: Callable[[], bytes]
    state: Callable[[str], bytes]  # takes the serial of the state that the browser already has
    press: Callable[[Any], str]  # raises InputError to refuse


class Server(ThreadingHTTPServer):
    request_queue_size = _MOST_CONNECTIONS

    def __init__(self, port: int, routes: Routes) -> None:
        try:
            super().__init__((_LOOPBACK, port), _Handler)
        except (OSError, OverflowError) as error:
            raise InputError(f"the dashboard cannot listen on port {port}: {error}") from error
        self.routes = routes
        self.token = secrets.token_urlsafe(18)
        # Browsers never send the fragment, so the token stays out of logs and referrers.
        self.url = f"http://{_LOOPBACK}:{self.server_address[1]}/#token={self.token}"
        self._free = threading.Semaphore(_MOST_CONNECTIONS)
        threading.Thread(target=self.serve_forever, args=(0.2,), name="dashboard", daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def server_bind(self) -> None:
        TCPServer.server_bind(self)  # HTTPServer would also look up its own name, which can take seconds

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._free.acquire(blocking=False)

    def finish_request(self, request: Any, client_address: Any) -> None:
        try:
            super().finish_request(request, client_address)
        finally:
            self._free.release()

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), ConnectionError):  # a closed tab is no error
            super().handle_error(request, client_address)


class _Handler(BaseHTTPRequestHandler):
    server: Server
    timeout = 5

    def parse_request(self) -> bool:
        if not super().parse_request():
            return False
        # A page elsewhere can point its own name at loopback, but cannot hide that name. The port is free, for tunnels.
        if self.headers.get("Host", "").partition(":")[0].lower() in (_LOOPBACK, "localhost"):
            return True
        self._say(HTTPStatus.FORBIDDEN, f"The dashboard answers only to {_LOOPBACK} and localhost.")
        return False

    def do_GET(self) -> None:
        routes, address = self.server.routes, urlsplit(self.path)
        if address.path == "/":
            self._send(HTTPStatus.OK, routes.page.html.encode(), "text/html; charset=utf-8")
        elif address.path == "/world":
            self._send(HTTPStatus.OK, routes.world())
        elif address.path == "/state":
            self._send(HTTPStatus.OK, routes.state(parse_qs(address.query).get("after", [""])[0]))
        else:
            self._say(HTTPStatus.NOT_FOUND, "There is no such page.")

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "")
        if not (length.isdecimal() and len(length) < 10 and int(length) <= _MOST_BODY_BYTES):
            return self._say(HTTPStatus.BAD_REQUEST, f"A request needs a length, of {_MOST_BODY_BYTES} bytes at most.")
        body = self.rfile.read(int(length))
        if self.path != "/press":
            return self._say(HTTPStatus.NOT_FOUND, "There is no such page.")
        given = self.headers.get("Authorization", "").encode()
        if not hmac.compare_digest(given, f"Bearer {self.server.token}".encode()):
            return self._say(HTTPStatus.UNAUTHORIZED, "This needs the run's token: open the whole address it printed.")
        try:
            request = json.loads(body)
        except (ValueError, RecursionError):
            return self._say(HTTPStatus.BAD_REQUEST, "The request is not JSON.")
        try:
            self._say(HTTPStatus.OK, self.server.routes.press(request))
        except InputError as error:
            self._say(HTTPStatus.BAD_REQUEST, str(error))

    def _say(self, status: HTTPStatus, message: str) -> None:
        self._send(status, json.dumps({"message": message}).encode())

    def _send(self, status: HTTPStatus, body: bytes, content_type: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", f"{self.server.routes.page.policy}; frame-ancestors 'none'")
        self.send_header("X-Content-Type-Options", "nosniff")
        self.send_header("Cross-Origin-Resource-Policy", "same-origin")
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: Any) -> None:
        """The terminal belongs to the run's progress."""
