"""The one HTTP server: the standard library's, with a bound on connections, sizes and time."""

import contextlib
import hmac
import json
import logging
import socket
import socketserver
import ssl
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from email.message import Message
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from itertools import chain
from typing import Any, ClassVar, NamedTuple
from urllib.parse import urlsplit

from fairvolt.errors import InputError

CONNECTIONS_LIMIT = 128
SERVER_NAME = "fairvolt"  # in each answer, since the first release

_REQUEST_LIMIT_BYTES = 16_384
_READ_LIMIT_S = 3.0
_INTERFACE_CHECK_S = 1.0
_MOST_KEPT = 3 * CONNECTIONS_LIMIT // 4
_TLS_HANDSHAKE = b"\x16"  # no method of HTTP begins so

_log = logging.getLogger(__name__)


class HttpRequest(NamedTuple):
    path: str
    headers: Message
    body: bytes | None  # None for a GET or a HEAD
    query: str = ""
    source: str = ""  # the client's IP address
    is_secure: bool = False

    @property
    def token(self) -> str:
        scheme, _, given = self.headers.get("Authorization", "").partition(" ")
        return given.strip(" \t") if scheme.lower() == "bearer" else ""

    def carries(self, token: str) -> bool:
        return hmac.compare_digest(self.token.encode("latin-1"), token.encode())

    def json_object(self) -> dict[str, Any]:
        try:
            message = json.loads((self.body or b"").decode())
        except (ValueError, RecursionError):
            raise InputError("the body is not JSON in UTF-8") from None
        if not isinstance(message, dict):
            raise InputError("the body must be a JSON object")
        return message


class HttpResponse(NamedTuple):
    code: int
    body: bytes | Iterator[bytes]  # parts are sent as they come
    content_type: str = "application/json"
    headers: Mapping[str, str] = {}
    is_for_insider: bool = False  # who may keep the connection


class HttpServer(socketserver.ThreadingTCPServer, ABC):
    """It serves from the moment that it is made, each connection on a thread of its own."""

    body_limit_bytes: ClassVar[int]
    allow_reuse_address = daemon_threads = True
    request_queue_size = CONNECTIONS_LIMIT

    def __init__(self, address: tuple[str, int]) -> None:
        self.connections: set[Any] = set()
        self._room = threading.BoundedSemaphore(CONNECTIONS_LIMIT)
        self._name = address[0]
        self.address_family, *_, found = socket.getaddrinfo(self._name, None, type=socket.SOCK_STREAM)[0]
        with_interface: Any = (*address, *found[2:])
        super().__init__(with_interface, _Handler)
        self.port = self.server_address[1]
        self.is_closed = False
        threading.Thread(target=self._accept, name="http", daemon=True).start()

    @abstractmethod
    def respond(self, request: HttpRequest) -> HttpResponse:
        """An InputError is refused with code 400."""

    @abstractmethod
    def refuse(self, code: int, reason: str) -> HttpResponse: ...

    def body_limit_for(self, target: str) -> int:
        return self.body_limit_bytes

    def tls(self) -> ssl.SSLContext | None:
        """For the clients that begin with a handshake."""
        return None

    def finish_request(self, request: Any, client_address: Any) -> None:
        self.connections.add(request)
        if not (context := self.tls()):
            return super().finish_request(request, client_address)
        with contextlib.suppress(OSError):
            request.settimeout(_READ_LIMIT_S)
            if request.recv(1, socket.MSG_PEEK) != _TLS_HANDSHAKE:
                return super().finish_request(request, client_address)
            with context.wrap_socket(request.dup(), server_side=True) as secure:
                super().finish_request(secure, client_address)

    def close(self) -> None:
        self.is_closed = True
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.server_close()

    def shutdown_request(self, request: Any) -> None:
        super().shutdown_request(request)
        self.connections.discard(request)
        self._room.release()

    def handle_error(self, request: Any, client_address: Any) -> None:
        _log.exception("cannot answer an HTTP request")

    def server_activate(self) -> None:
        super().server_activate()
        self.socket.settimeout(_INTERFACE_CHECK_S if "%" in self._name else None)

    def _follow_interface(self) -> None:
        """A socket on a link-local address is deaf for good once its interface has been made anew."""
        with contextlib.suppress(OSError):
            ip, _, *scope = socket.getaddrinfo(self._name, None, type=socket.SOCK_STREAM)[0][4]
            if (address := (ip, self.port, *scope)) != self.socket.getsockname():
                stale, self.socket = self.socket, socket.create_server(address, family=self.address_family)
                stale.close()
                self.server_activate()

    def _accept(self) -> None:
        # Not serve_forever, which wakes to poll: an idle host should use no CPU here.
        while self._room.acquire() and not self.is_closed:
            try:
                self.process_request(*self.get_request())
            except TimeoutError:
                self._room.release()
                self._follow_interface()
            except (OSError, RuntimeError):
                self._room.release()
                time.sleep(0.05)
        self.server_close()  # in case that it followed its interface as it was being closed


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

    def read_body(self, size: int) -> bytes:
        """Of a size that the server allows, which may be more than the room for a request's head."""
        self._room_bytes = max(self._room_bytes, size - len(self._unread))
        return self.read(size)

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
    server: HttpServer
    server_version, sys_version = SERVER_NAME, ""
    disable_nagle_algorithm = True

    def handle(self) -> None:
        self.rfile.close()
        self._is_kept = True
        with contextlib.suppress(OSError):
            while self._is_kept:
                self._intake, self._is_kept = _Intake(self.connection), False
                self.rfile = self._intake  # type: ignore[assignment]
                self.handle_one_request()

    def do_GET(self) -> None:
        self._respond(None)

    do_HEAD = do_GET

    def do_POST(self) -> None:
        length, most = self.headers.get("Content-Length", ""), self.server.body_limit_for(self.path)
        if not (length.isascii() and length.isdigit()):
            self._send(self.server.refuse(HTTPStatus.LENGTH_REQUIRED, "a POST needs a Content-Length"))
        elif len(length) > 9 or int(length) > most:
            self._send(self.server.refuse(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"a body has {most} bytes at most"))
        else:
            self._respond(self._intake.read_body(int(length)))

    def send_error(self, code: int, message: str | None = None, explain: str | None = None) -> None:
        self._send(self.server.refuse(code, HTTPStatus(code).phrase.lower()))

    def log_message(self, format: str, *args: Any) -> None:
        """Requests are not logged."""

    def _respond(self, body: bytes | None) -> None:
        if self.server.is_closed:
            return
        try:
            response = self.server.respond(request := self._request(body))
            # A handshake costs many answers' time. Some room is left for other clients.
            is_wished = request.is_secure and self.headers.get("Connection", "").lower() == "keep-alive"
            self._is_kept = is_wished and response.is_for_insider and len(self.server.connections) <= _MOST_KEPT
        except InputError as error:
            response = self.server.refuse(HTTPStatus.BAD_REQUEST, str(error))
        self._send(response)

    def _request(self, body: bytes | None) -> HttpRequest:
        try:
            target = urlsplit(self.path, allow_fragments=False)
        except ValueError:
            raise InputError("the request's target is no URL") from None
        if target.netloc:  # a whole URL overrides the header: RFC 9112, 3.2.2
            del self.headers["Host"]
            self.headers["Host"] = target.netloc
        is_secure = isinstance(self.connection, ssl.SSLSocket)
        return HttpRequest(target.path or "/", self.headers, body, target.query, self.client_address[0], is_secure)

    def _send(self, response: HttpResponse) -> None:
        body, headers = response.body, {"Content-Type": response.content_type, **response.headers}
        parts: Iterable[bytes] = [body] if isinstance(body, bytes) else body
        self.protocol_version = "HTTP/1.0"
        if isinstance(body, bytes):
            headers["Content-Length"] = str(len(body))
        elif self._is_kept:  # otherwise the end of the connection ends it
            self.protocol_version, headers["Transfer-Encoding"] = "HTTP/1.1", "chunked"
            parts = (b"%x\r\n%s\r\n" % (len(part), part) for part in chain(filter(None, body), [b""]))
        headers["X-Content-Type-Options"] = "nosniff"
        if self._is_kept:
            headers["Connection"] = "keep-alive"
        if response.code == HTTPStatus.UNAUTHORIZED:
            headers["WWW-Authenticate"] = "Bearer"
        self.connection.settimeout(_READ_LIMIT_S)
        self.send_response(response.code)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        for part in [] if self.command == "HEAD" else parts:
            unsent = memoryview(part)
            while unsent:  # the time limit is for a stall, not for the whole of a large body
                unsent = unsent[self.connection.send(unsent) :]
