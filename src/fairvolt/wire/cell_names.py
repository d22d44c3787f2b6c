"""A device that is installed while another cell cannot be asked gets a tag after its name, which no other cell gives.

So no two devices ever have the same name, though two cells may have been asked for the same.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

_TAGGED = re.compile(r"(.+)@cell(0|[1-9][0-9]{0,4})", re.DOTALL)


class CellNames(NamedTuple):
    cells: int = 1  # in the cluster. With only one, no name has a tag
    own: int = 0

    def cell_in(self, name: str) -> int | None:
        parts = _TAGGED.fullmatch(name) if self.cells > 1 else None
        return int(parts[2]) if parts and int(parts[2]) < self.cells else None

    def plain(self, name: str) -> str:
        return name if self.cell_in(name) is None else name.rpartition("@")[0]

    def tagged_among(self, names: Iterable[str]) -> set[str]:
        """The plain names of those that have a tag."""
        return {plain for name in names if "@" in name and (plain := self.plain(name)) != name}

    def tagged(self, name: str) -> str:
        return f"{name}@cell{self.own}"
