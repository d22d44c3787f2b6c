"""Sends many changes at once, in parcels, so that no host is flooded and a slow device or host holds up no other."""

import json
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress

from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.operator.client import Answers, Client, insist
from fairvolt.operator.log import Json

_AT_ONCE, _AT_ONCE_FOR_A_HOST = 720, 80  # a change takes about a second
_PARCEL = 16  # requests for one host, which begins that many in a tick
_INSTALLERS = 16
_MOST_AHEAD = 900  # installed but not enrolled: about 6 s of them where cores are ample
_STUCK_S = 25  # one that takes longer, as on a dead host, holds up no others
_LEARNING_S, _LOOKING_GAP_S = 0.6, 0.05
_ROOM_BYTES = BODY_LIMIT_BYTES - len('{"requests": []}')
_SEEN_VERSION = {"seen_version": 2**32}

Settle = Callable[[Sequence[Json]], Iterator[Answers]]


class Bulk:
    def __init__(self, client: Client, requests: Sequence[Json], settle: Settle) -> None:
        """Each request is for another device. `settle` gives the last answer to each of some that share a host."""
        self._client, self._settle = client, settle
        self._requests = {request["device"]: request for request in requests}
        self._answers: dict[str, Future[Json]] = {name: Future() for name in self._requests}
        self._senders, self._installers = ThreadPoolExecutor(_AT_ONCE), ThreadPoolExecutor(_INSTALLERS)
        self._lock, self._under_way = threading.Lock(), Counter[int | None]()  # by host
        self._installed: deque[str] = deque()
        self._ahead: list[tuple[float, Future[Json]]] = []  # since when
        self._in_line, self._closed = threading.Lock(), threading.Event()
        self._parcels: dict[int | None, deque[list[Json]]] = {}  # the host whose turn it is comes first

    def answers(self, described: Mapping[str, Json]) -> Iterator[tuple[str, Json]]:
        """In the order of the requests. The devices that are `described` are installed first."""
        parcels = _packed([*described.values()], len(described))
        installing = [self._installers.submit(self._install, parcel) for parcel in parcels]
        self._senders.submit(self._queue_installed, installing)
        self._queue([name for name in self._requests if name not in described])
        return ((name, answer.result()) for name, answer in self._answers.items())

    def close(self) -> None:
        self._closed.set()
        for pool in (self._installers, self._senders):
            pool.shutdown(wait=False, cancel_futures=True)

    def _install(self, parcel: list[Json]) -> None:
        left, answers = {device["device"]: device for device in parcel}, Answers()

        def attempt() -> Json:
            answers.update(zip(left, self._client.install([*left.values()]), strict=True))
            for name in [name for name in left if answers[name]["status"] == "installed"]:
                self._client.patience.renew()
                self._installed.append(name)
                del left[name]
            return {"status": "retry"} if any(answers[name]["status"] == "retry" for name in left) else {}

        if not self._await_room([self._answers[name] for name in left]):
            return
        try:
            insist(attempt, self._client.patience.deadline_s)
            for name in left:
                self._answers[name].set_result(answers[name])
        except Exception as error:
            for name in left:
                self._answers[name].set_exception(error)

    def _await_room(self, answers: list[Future[Json]]) -> bool:
        """Installing must not run far ahead of enrolling, which waits for the hosts' leeway.

        False if closed meanwhile.
        """
        with self._in_line:
            while len(self._ahead) >= _MOST_AHEAD and not self._closed.wait(_LOOKING_GAP_S):
                stuck_s = time.monotonic() - _STUCK_S
                self._ahead = [
                    (since_s, each) for since_s, each in self._ahead if since_s > stuck_s and not each.done()
                ]
            self._ahead += [(time.monotonic(), each) for each in answers]
        return not self._closed.is_set()

    def _queue_installed(self, installing: list[Future[None]]) -> None:
        """Queues the installed devices' requests in full parcels, once their hosts will have heard of them."""
        while installing or self._installed:
            installing = list(wait(installing, _LEARNING_S).not_done)
            names = [self._installed.popleft() for _ in range(len(self._installed))]
            time.sleep(_LEARNING_S * (len(names) > 1))
            self._queue(names)
            installing = [parcel for parcel in installing if not parcel.cancelled()]

    def _queue(self, names: Sequence[str]) -> None:
        by_host: dict[int | None, list[Json]] = {}
        for name, host in zip(names, self._client.known_hosts(names), strict=True):
            by_host.setdefault(host, []).append(self._requests[name])
        with self._lock:
            for host, requests in by_host.items():
                self._parcels.setdefault(host, deque()).extend(_packed(requests, 1 if host is None else _PARCEL))
            self._send_more()

    def _send_more(self) -> None:
        while self._under_way.total() < _AT_ONCE:
            for host, parcels in self._parcels.items():
                if self._under_way[host] + len(parcels[0]) <= _AT_ONCE_FOR_A_HOST:
                    break
            else:
                return
            self._under_way[host] += len(parcel := self._parcels.pop(host).popleft())
            if parcels:
                self._parcels[host] = parcels
            with suppress(RuntimeError):  # it has been closed
                self._senders.submit(self._send, host, parcel)

    def _send(self, host: int | None, parcel: list[Json]) -> None:
        try:
            for answers in self._settle(parcel):
                for name, answer in answers.items():
                    self._answers[name].set_result(answer)
                self._note_answered(host, len(answers))
        except Exception as error:
            futures = (self._answers[request["device"]] for request in parcel)
            for future in (unanswered := [future for future in futures if not future.done()]):
                future.set_exception(error)
            self._note_answered(host, len(unanswered))

    def _note_answered(self, host: int | None, count: int) -> None:
        with self._lock:
            self._under_way[host] -= count
            self._send_more()


def _packed(messages: Sequence[Json], most: int) -> list[list[Json]]:
    parcels: list[list[Json]] = []
    room_bytes = 0
    for message in messages:
        size_bytes = len(json.dumps(message | _SEEN_VERSION)) + len(", ")
        if size_bytes > room_bytes or len(parcels[-1]) == most:
            parcels.append([])
            room_bytes = _ROOM_BYTES
        parcels[-1].append(message)
        room_bytes -= size_bytes
    return parcels
