"""Real cuts between hosts, as a live audit learns of them from the hosts' reports."""

import json
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from fairvolt.audit.groups.hearing import HostLink, host_links
from fairvolt.grid.block import Block
from fairvolt.record import layout
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.service import Tail

_MOST_REPORTS = 20_000


class Reports:
    """All regions' audits share them."""

    def __init__(self, out: Path) -> None:
        self._out, self._tails = out, dict[Path, Tail]()
        self._lines: deque[Mapping[str, Any]] = deque(maxlen=_MOST_REPORTS)
        self._links: list[HostLink] = []

    def links(self) -> list[HostLink]:
        """The same list comes back until there is news."""
        paths = self._out / layout.HEARING, *self._out.glob(layout.OTHER_HEARING)
        if lines := [line for path in paths for line in self._tails.setdefault(path, Tail(path, rolls=True)).lines()]:
            for line in lines:
                with suppress(ValueError):  # half a line, after a power cut
                    self._lines.append(json.loads(line))
            self._links = host_links(self._lines)
        return self._links


class LiveCuts:
    """Those between one region's running hosts. A host that is down goes unheard too, but the blocks show that."""

    def __init__(self) -> None:
        self.links: list[HostLink] = []
        self._is_real: dict[HostLink, bool] = {}
        self._settled: list[HostLink] | None = None

    def follow(self, reported: list[HostLink], hosts: Array, latest: Block) -> set[HostLink]:
        """Returns what has changed in `links`. `hosts` has each device's."""
        if reported is self._settled:
            return set()
        running, tick = set(hosts[latest.running[-1]].tolist()), latest.first_tick + len(latest)
        due = [link for link in reported if link.tick + TICKS_PER_S <= tick]  # by then a death shows
        before, self.links, cut_pairs = self.links, [], set[tuple[int, int]]()
        self._is_real = {link: self._is_real.get(link, {link.sender, link.receiver} <= running) for link in due}
        for link in due:
            pair = link.sender, link.receiver
            if pair in cut_pairs if link.up else self._is_real[link]:
                self.links.append(link)
                cut_pairs ^= {pair}
        self._settled = reported if len(due) == len(reported) else None
        return {*self.links} ^ {*before}
