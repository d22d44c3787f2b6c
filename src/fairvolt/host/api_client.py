"""One call to the API of a host, an agent or a grid process."""

import http.client
import json
import ssl
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache
from http import HTTPStatus
from http.client import HTTPResponse
from typing import Any, NamedTuple

from fairvolt.keys.badge import Secret
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.tls import client_context, holder_and_serial
from fairvolt.wire.addresses import Address, address_text

IS_VOID = "was revoked or rotated out"
RUNS_ON = "Fairvolt-Runs-On"  # a header

_ANSWER_LIMIT_BYTES = 64 << 20
_READ_BYTES = 1 << 16
_FAILURES = OSError, http.client.HTTPException, ValueError
_IDLE_S = 2.0  # a server waits for 3
_MOST_IDLE = 512

_proof = lru_cache(maxsize=4096)(Secret.proof_for)


class _Line(NamedTuple):
    connection: http.client.HTTPConnection
    machine: Machine
    serial: int  # of its credential


class Access:
    """A caller's token, how it makes sure of each machine, and its open connections. For any thread."""

    def __init__(
        self,
        authority_certificate: bytes | Callable[[], bytes],
        machine_at: Callable[[Address], Machine],
        revocations: Callable[[], Revocations],
        token: Callable[[], Secret],
    ) -> None:
        self.revocations, self.token = revocations, token
        self.runs_on: dict[Machine, str] = {}  # by the latest answer of each
        self._certificates = authority_certificate if callable(authority_certificate) else lambda: authority_certificate
        self._tls, self._machine_at = lru_cache(1)(client_context), machine_at
        self._tls(self._certificates())  # once, and not by each of many threads
        self._idle: list[tuple[float, Address, _Line]] = []  # the longest idle first
        self._lock = threading.Lock()
        weakref.finalize(self, _close_all, self._idle)

    @contextmanager
    def response(self, address: Address, path: str, body: bytes | None, timeout_s: float) -> Iterator[HTTPResponse]:
        """The connection is kept for the next call if the response is read to its end."""
        with ExitStack() as closer:

            def ask(line: _Line) -> HTTPResponse:
                connection, machine, serial = line
                closer.callback(connection.close)
                if serial < self.revocations().least(machine.number):
                    raise ConnectionError(f"the credential of {machine.name} there {IS_VOID}")
                connection.sock.settimeout(timeout_s)
                return _ask(connection, _proof(self.token(), machine.name, serial), path, body)

            response = None
            if line := self._idle_line(address):
                with suppress(ConnectionError, ssl.SSLError):  # the server has restarted. Any request may be repeated
                    response = ask(line)
            if not (line and response):
                closer.close()
                response = ask(line := self._new_line(address, timeout_s))
            self.runs_on[line.machine] = response.headers.get(RUNS_ON, "")
            yield closer.enter_context(response)
            if response.isclosed() and line.connection.sock:
                closer.pop_all()
                with self._lock:
                    self._idle.append((time.monotonic(), address, line))

    def _new_line(self, address: Address, timeout_s: float) -> _Line:
        machine, connection = self._machine_at(address), http.client.HTTPConnection(*address, timeout=timeout_s)
        connection.connect()
        connection.sock = self._tls(self._certificates()).wrap_socket(connection.sock, server_hostname=machine.name)
        holder, serial = holder_and_serial(connection.sock)
        # Another machine's certificate may have that name as its address. It gets serial 0, which is always void.
        return _Line(connection, machine, serial if holder == machine.number else 0)

    def _idle_line(self, address: Address) -> _Line | None:
        with self._lock:
            while self._idle and (len(self._idle) > _MOST_IDLE or self._idle[0][0] < time.monotonic() - _IDLE_S):
                self._idle.pop(0)[2].connection.close()
            at = next((at for at in reversed(range(len(self._idle))) if self._idle[at][1] == address), None)
            return None if at is None else self._idle.pop(at)[2]


def fetch(address: Address, access: Access, path: str, body: bytes | None, timeout_s: float) -> tuple[int, bytes]:
    """It follows no redirect."""
    with access.response(address, path, body, timeout_s) as response:
        if len(text := response.read(_ANSWER_LIMIT_BYTES + 1)) > _ANSWER_LIMIT_BYTES:
            raise ValueError(f"its answer is over the limit of {_ANSWER_LIMIT_BYTES >> 20} MiB; ask about less at once")
        return response.status, text


def call(
    address: Address, access: Access, path: str, message: dict[str, Any] | None, timeout_s: float
) -> tuple[int, dict[str, Any]]:
    """The code and the answer; code 0 and a "retry" if none came."""
    try:
        code, text = fetch(address, access, path, None if message is None else json.dumps(message).encode(), timeout_s)
        return code, json.loads(text)
    except _FAILURES as error:
        return 0, _no_answer(address, error)


def call_about(
    count: int, address: Address, access: Access, path: str, message: dict[str, Any], timeout_s: float
) -> Iterator[list[tuple[int, int, dict[str, Any]]]]:
    """Sends a message with that many questions. Yields each one's place, code and answer, in groups as they come."""
    unanswered, code, answer = set(range(count)), 0, _no_answer(address, "it hung up")
    try:
        with access.response(address, path, json.dumps(message).encode(), timeout_s) as response:
            if response.status != HTTPStatus.OK:
                code, answer = response.status, json.loads(response.read(_ANSWER_LIMIT_BYTES))
            unfinished = b""
            while text := response.read1(_READ_BYTES):
                *lines, unfinished = (unfinished + text).split(b"\n")
                answers = [(each.pop("at"), each.pop("code"), each) for each in map(json.loads, lines)]
                unanswered.difference_update(at for at, *_ in answers)
                yield answers
    except _FAILURES as error:
        answer = _no_answer(address, error)
    yield [(at, code, answer) for at in unanswered]


def why_unanswered(error: object) -> str:
    """A timeout's own text names a line of TLS's C source, which helps nobody."""
    return "timed out; it may be frozen, overloaded or cut off" if isinstance(error, TimeoutError) else str(error)


def _no_answer(address: Address, why: object) -> dict[str, Any]:
    return {"status": "retry", "reason": f"no answer from {address_text(address)}: {why_unanswered(why)}"}


def _ask(connection: http.client.HTTPConnection, token: str, path: str, body: bytes | None) -> HTTPResponse:
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Connection": "keep-alive"}
    connection.request("GET" if body is None else "POST", path, body, headers)
    return connection.getresponse()


def _close_all(idle: list[tuple[float, Address, _Line]]) -> None:
    for *_, line in idle:
        line.connection.close()
