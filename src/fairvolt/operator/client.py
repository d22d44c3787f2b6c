"""The operator's side of the API."""

import http.client
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import TYPE_CHECKING
from urllib.parse import quote

from fairvolt.host.api import DEVICES_PATH, REQUESTS_PATH, WAIT_S
from fairvolt.host.api_messages import INSTALL_PATH
from fairvolt.operator.log import Json

if TYPE_CHECKING:
    from fairvolt.wire.folder import ClusterFolder

CONCURRENT_REQUESTS = 96

_PAUSE_S = 0.3


class Client:
    """Each call is one attempt. It talks only to the addresses in the cluster's folder, and follows no redirect."""

    def __init__(self, cluster: "ClusterFolder") -> None:
        self._token, self._addresses = cluster.token(), cluster.addresses()
        self._host_of = dict(cluster.placement())

    def names(self) -> list[str]:
        return list(self._host_of)

    def status(self, name: str) -> Json:
        path = DEVICES_PATH + quote(name, safe="")
        if name in self._host_of:
            return self._call_host(name, path)
        # It may have joined since the folder was written.
        with ThreadPoolExecutor(min(len(self._addresses.hosts), 32)) as pool:
            replies = list(pool.map(lambda address: self._call(address, path), self._addresses.hosts))
        for host, (code, answer) in enumerate(replies):
            if code == HTTPStatus.OK:
                self._host_of[name] = host
                return answer
        return min(replies, key=lambda reply: reply[0] == HTTPStatus.NOT_FOUND)[1]

    def attempt(self, request: Json) -> Json:
        name = request["device"]
        if name not in self._host_of and "status" in (failure := self.status(name)):
            return failure
        return self._call_host(name, REQUESTS_PATH, request)

    def install(self, device: Json) -> Json:
        """Have a device that is in no table wired to its bus. The grid process that has the bus does it."""
        replies = []
        for address in self._addresses.grids:
            code, answer = self._call(address, INSTALL_PATH, device)
            if code == HTTPStatus.OK:
                self._host_of[device["device"]] = answer["host"]
                return answer
            replies.append((code, answer))
        return min(replies, key=lambda reply: reply[0] == HTTPStatus.NOT_FOUND)[1]

    def _call_host(self, name: str, path: str, message: Json | None = None) -> Json:
        code, answer = self._call(self._addresses.hosts[self._host_of[name]], path, message)
        if code == HTTPStatus.NOT_FOUND:
            return {"status": "retry", "reason": "its host has not heard of the device yet"}
        return answer

    def _call(self, address: tuple[str, int], path: str, message: Json | None = None) -> tuple[int, Json]:
        connection = http.client.HTTPConnection(*address, timeout=WAIT_S + 1)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        try:
            body = None if message is None else json.dumps(message).encode()
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            code, answer = response.status, json.loads(response.read(65_536))
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, {"status": "retry", "reason": "no answer from {}:{}: {}".format(*address, error)}
        finally:
            connection.close()
        if code == HTTPStatus.TEMPORARY_REDIRECT:
            answer = {"status": "refused", "reason": f"the cluster's folder is outdated: see {answer['host']}"}
        return code, answer


def insist(attempt: Callable[[], Json], deadline_s: float) -> Json:
    """Repeat until the answer is anything but "try again", or the monotonic clock nears the deadline."""
    while (answer := attempt()).get("status") == "retry" and time.monotonic() + _PAUSE_S < deadline_s:
        time.sleep(_PAUSE_S)
    return answer
