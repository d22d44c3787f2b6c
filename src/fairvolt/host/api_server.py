"""A small JSON server with a bearer token, and a bound on connections, sizes and time."""

import contextlib
import hmac
import json
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Mapping
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import Any, NamedTuple

from fairvolt.errors import InputError

CONNECTIONS_LIMIT = 128
BODY_LIMIT_BYTES = 4096

_REQUEST_LIMIT_BYTES = 16_384
_READ_LIMIT_S = 3.0

Json = dict[str, Any]


class Reply(NamedTuple):
    code: int
    body: Json | str
    location: str | None = None


def refusal(code: int, reason: str) -> Reply:
    return Reply(code, {"status": "refused", "reason": reason})


def retry(reason: str) -> Reply:
    return Reply(HTTPStatus.SERVICE_UNAVAILABLE, {"status": "retry", "reason": reason})


class JsonServer(socketserver.ThreadingTCPServer):
    """`route(path, message)` runs on the connection's thread, with no message for a GET. `pages` need no token."""

    allow_reuse_address = daemon_threads = True
    request_queue_size = CONNECTIONS_LIMIT

    def __init__(
        self,
        address: tuple[str, int],
        token: str,
        route: Callable[[str, Json | None], Reply],
        pages: Mapping[str, Callable[[], str]] | None = None,
    ) -> None:
        if not token:
            raise InputError("the API's token is empty")
        self.authorization, self.route, self.pages = f"Bearer {token}".encode(), route, pages or {}
        self._room = threading.BoundedSemaphore(CONNECTIONS_LIMIT)
        super().__init__(address, _Handler)
        self.port = self.server_address[1]
        self._closed = False
        threading.Thread(target=self._accept, name="api", daemon=True).start()

    def close(self) -> None:
        self._closed = True
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.server_close()

    def _accept(self) -> None:
        # Not serve_forever, which wakes to poll: an idle host should use no CPU here.
        while self._room.acquire() and not self._closed:
            try:
                self.process_request(*self.get_request())
            except (OSError, RuntimeError):
                self._room.release()
                time.sleep(0.05)

    def shutdown_request(self, request: Any) -> None:
        super().shutdown_request(request)
        self._room.release()


class _Intake:
    """Reads a request within one deadline and one size, however it trickles in."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._deadline_s = time.monotonic() + _READ_LIMIT_S
        self._unread = b""
        self._room_bytes = _REQUEST_LIMIT_BYTES

    def readline(self, limit: int = -1) -> bytes:
        while b"\n" not in self._unread and self._fetch():
            pass
        return self.read(self._unread.find(b"\n") + 1 or len(self._unread))

    def read(self, size: int) -> bytes:
        while len(self._unread) < size and self._fetch():
            pass
        data, self._unread = self._unread[:size], self._unread[size:]
        return data

    def close(self) -> None:
        pass

    def _fetch(self) -> bool:
        left_s = self._deadline_s - time.monotonic()
        if left_s <= 0 or not self._room_bytes:
            raise TimeoutError
        self._connection.settimeout(left_s)
        data = self._connection.recv(self._room_bytes)
        self._room_bytes -= len(data)
        self._unread += data
        return bool(data)


class _Handler(BaseHTTPRequestHandler):
    server: JsonServer
    server_version, sys_version = "fairvolt", ""
    disable_nagle_algorithm = True

    def handle(self) -> None:
        self.rfile.close()
        self.rfile = _Intake(self.connection)  # type: ignore[assignment]
        with contextlib.suppress(OSError):
            self.handle_one_request()

    def do_GET(self) -> None:
        try:
            reply = self._reply()
        except InputError as error:
            reply = refusal(HTTPStatus.BAD_REQUEST, str(error))
        self._send(reply)

    do_POST = do_GET

    def send_error(self, code: int, message: str | None = None, explain: str | None = None) -> None:
        self._send(refusal(code, HTTPStatus(code).phrase.lower()))

    def log_message(self, format: str, *args: Any) -> None:
        pass

    def _reply(self) -> Reply:
        body = None
        if self.command == "POST":
            length = self.headers.get("Content-Length", "")
            if not (length.isascii() and length.isdigit()):
                return refusal(HTTPStatus.LENGTH_REQUIRED, "a POST needs a Content-Length")
            if len(length) > 9 or int(length) > BODY_LIMIT_BYTES:
                return refusal(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"a body has at most {BODY_LIMIT_BYTES} bytes")
            body = self.rfile.read(int(length))
        elif self.path in self.server.pages:
            return Reply(HTTPStatus.OK, self.server.pages[self.path]())
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode("latin-1"), self.server.authorization):
            return refusal(HTTPStatus.UNAUTHORIZED, "send the cluster's token as `Authorization: Bearer TOKEN`")
        return self.server.route(self.path, None if body is None else _json_object(body))

    def _send(self, reply: Reply) -> None:
        text = reply.body if isinstance(reply.body, str) else json.dumps(reply.body) + "\n"
        body = text.encode()
        self.connection.settimeout(_READ_LIMIT_S)
        self.send_response(reply.code)
        self.send_header("Content-Type", "text/plain; charset=utf-8" if text is reply.body else "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("X-Content-Type-Options", "nosniff")
        if reply.location:
            self.send_header("Location", reply.location)
        if reply.code == HTTPStatus.UNAUTHORIZED:
            self.send_header("WWW-Authenticate", "Bearer")
        self.end_headers()
        self.wfile.write(body)


def _json_object(body: bytes) -> Json:
    try:
        message = json.loads(body.decode())
    except (ValueError, RecursionError):
        message = None
    if not isinstance(message, dict):
        raise InputError("the body must be a JSON object in UTF-8")
    return message
