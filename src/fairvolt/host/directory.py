"""Which host has a device. Only the grid processes know all that were installed, so only they can deny a name."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from http import HTTPStatus
from typing import Any, NamedTuple
from urllib.parse import quote

from fairvolt.host.api_client import Access, call
from fairvolt.host.api_messages import INSTALL_PATH, NAME_LIMIT
from fairvolt.wire.addresses import Address
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.cells import Cells

_TIMEOUT_S = 2.0

LookUp = Callable[[Address, str], tuple[int, dict[str, Any]]]  # gets that path from a grid process


def look_up(access: Access, grid: Address, path: str) -> tuple[int, dict[str, Any]]:
    return call(grid, access, path, None, _TIMEOUT_S)


class NotKnownYet(Exception):
    """The device may exist. Its argument says why nobody can tell just now."""


class Unclear(Exception):
    """The name will not do. Its argument says which will."""


class Found(NamedTuple):
    name: str  # as its host knows it
    host: int


class Directory:
    def __init__(
        self, table: Callable[[], dict[str, int]], grids: Sequence[Address], look_up: LookUp, cells: Cells
    ) -> None:
        """`table` gives the hosts of the devices of devices.csv, and is read at the first need."""
        self._table, self._grids, self._look_up = table, grids, look_up
        self._cells, self._names = cells, CellNames(len(cells))
        self._found: dict[str, Found] = {}  # by the name that was asked for
        self._contested: set[str] = set()  # plain names that some device has with a tag

    @cached_property
    def hosts(self) -> dict[str, int]:
        """By name, as far as known."""
        self._contested |= self._names.tagged_among(hosts := self._table())
        return hosts

    def note_tagged(self, names: Iterable[str]) -> None:
        """Their cells may be down."""
        self._contested |= self._names.tagged_among(names)

    def learn(self, hosts: Mapping[str, int]) -> None:
        self._contested |= self._names.tagged_among(hosts)
        self.hosts.update(hosts)

    def note_installed(self, asked_for: str, found: Found) -> None:
        """Whoever has just described a device means that one."""
        self.learn({found.name: found.host})
        self._found[asked_for] = found

    def is_contested(self, name: str) -> bool:
        """Whether devices of several cells are known to go by that name."""
        return name in self.hosts and name in self._contested

    def known(self, name: str) -> Found | None:
        """Without asking anybody."""
        if name in self._found or name not in self.hosts or name in self._contested:
            return self._found.get(name)
        return Found(name, self.hosts[name])

    def find(self, name: str) -> Found | None:
        """None if there is no such device."""
        if (known := self.known(name)) or not self._grids or len(name) > NAME_LIMIT or not name.isprintable():
            return known
        found, silence = self._ask(name)
        # Once a tagged name is known, no cell can begin to give the plain one. But one may have done so meanwhile, so
        # it asks again.
        if is_by_plain_name := self._names.cell_in(name) is None and any(each.name != name for each in found):
            found, silence = self._ask(name)
        tagged = [CellNames(own=self._cells.of_hosts[each.host]).tagged(self._names.plain(name)) for each in found]
        if len(found) > 1:
            raise Unclear(f"several cells have a device of that name; say {' or '.join(map(repr, tagged))}")
        if found and (is_by_plain_name or name in self._contested):
            if silence:
                raise NotKnownYet(f"a cell that does not answer may have one too. For the other, say {tagged[0]!r}")
            return found[0]  # another may yet be installed with a tag, so it is asked for each time
        if found:
            self.note_installed(name, found[0])
            return found[0]
        if silence:
            raise NotKnownYet(f"a grid process cannot say whether it is installed: {silence}")
        return None

    def _ask(self, name: str) -> tuple[list[Found], str]:
        """What the grid processes have found, and the reason of any that cannot say."""
        cell, path = self._names.cell_in(name), f"{INSTALL_PATH}/{quote(name, safe='')}"
        grids = self._grids if cell is None else [self._grids[grid] for grid in self._cells[cell].grids]
        with ThreadPoolExecutor(len(grids)) as pool:
            replies = list(pool.map(lambda grid: self._look_up(grid, path), grids))
        found = [Found(answer["device"], answer["host"]) for code, answer in replies if code == HTTPStatus.OK]
        unsure = (answer for code, answer in replies if code not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND))
        return found, next((str(answer.get("reason")) for answer in unsure), "")
