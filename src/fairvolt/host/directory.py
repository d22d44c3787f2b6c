"""Which host has a device. Only the grid processes know all that were installed, so only they can deny a name."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from http import HTTPStatus
from urllib.parse import quote

from fairvolt.host.api_client import Access, call
from fairvolt.host.api_messages import INSTALL_PATH, NAME_LIMIT
from fairvolt.wire.addresses import Address

_TIMEOUT_S = 2.0


class NotKnownYet(Exception):
    """The device may exist. Its argument says why nobody can tell just now."""


class Directory:
    def __init__(self, table: Callable[[], dict[str, int]], grids: Sequence[Address], access: Access) -> None:
        """`table` gives the hosts of the devices of devices.csv, and is read at the first need."""
        self._table, self._grids, self._access = table, grids, access

    @cached_property
    def hosts(self) -> dict[str, int]:
        """By name, as far as known."""
        return self._table()

    def host_of(self, name: str) -> int | None:
        """None if there is no such device."""
        if name in self.hosts or not self._grids or len(name) > NAME_LIMIT or not name.isprintable():
            return self.hosts.get(name)
        path = f"{INSTALL_PATH}/{quote(name, safe='')}"
        with ThreadPoolExecutor(len(self._grids)) as pool:
            replies = list(pool.map(lambda grid: call(grid, self._access, path, None, _TIMEOUT_S), self._grids))
        for code, answer in replies:
            if code == HTTPStatus.OK:
                return self.hosts.setdefault(name, answer["host"])
        for code, answer in replies:
            if code != HTTPStatus.NOT_FOUND:
                raise NotKnownYet(f"a grid process cannot say whether it is installed: {answer.get('reason')}")
        return None
