"""The audit of one region while it runs. It learns what the final audit will: events, requests and new devices."""

from collections import deque
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.check import Asked, asked_by_hand, asked_unlogged
from fairvolt.audit.summary import exit_code, summarize
from fairvolt.grid.block import Block
from fairvolt.record.read import Record, with_late_joiners
from fairvolt.record.write import PIECE_TICKS
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import Array


class LiveAudit:
    """An auditor can neither take in a device nor revise the past, so for those it begins again from the record."""

    def __init__(self, out: Path, part: int, region: Scenario, hosts: Array) -> None:
        self._out, self._part = out, part
        self._recent: deque[Block] = deque()  # those that the record may not hold yet
        self._asked: set[Asked] = set()
        self._requests: Sequence[Mapping[str, Any]] = ()
        self._versions = np.zeros(0, np.uint32)
        self._begin(region, hosts)

    def add(self, event: Event) -> None:
        if event.number not in self._event_numbers:
            self.auditor.add(event)

    def hear(self, requests: Sequence[Mapping[str, Any]]) -> None:
        """All that the operators have logged so far."""
        self._requests = requests
        self._ask(asked_by_hand(requests))

    def feed(self, block: Block) -> Block:
        """Returns the block as wide as `region`, which may have grown."""
        self._recent.append(block)
        while self._recent[0].first_tick + len(self._recent[0]) < block.first_tick - PIECE_TICKS:
            self._recent.popleft()
        if block.version.shape[1] > len(self.region.devices):
            self._begin_again()
        else:
            self.auditor.feed(self._widened(block))
        committed = block.version[-1].any() and not np.array_equal(block.version[-1], self._versions)
        self._versions = block.version[-1]
        if committed:
            summary = summarize([self.auditor.findings()], self._own_requests(), {"mode": "run", "live": True})
            if self._ask(asked_unlogged(summary)) and exit_code(summary) == 1:
                self._begin_again()
        return self._widened(block)

    def _begin(self, region: Scenario, hosts: Array) -> None:
        self.region, self.auditor = region, Auditor(region, hosts)
        self._event_numbers = {event.number for event in region.events}
        self._rows = {name: row for row, name in enumerate(region.devices.name)}
        asked, self._asked = self._asked, set()
        self._ask(list(asked))

    def _begin_again(self) -> None:
        record = Record(self._out)
        region, hosts = record.regions()[self._part], record.hosts()
        assert hosts is not None
        self._begin(region, hosts[record.scenario.devices.id.searchsorted(region.devices.id)])
        for block in record.blocks(region):
            if block.first_tick >= self._recent[0].first_tick:
                break
            self.auditor.feed(block)
        for block in with_late_joiners(iter(self._recent), region):
            self.auditor.feed(block)

    def _ask(self, asked: Sequence[Asked]) -> bool:
        """Whether any of them is news."""
        new = set(asked) - self._asked
        self._asked |= new
        for device, *ticks in new:
            if device in self._rows:
                self.auditor.add_request(self._rows[device], *ticks)
        return bool(new)

    def _own_requests(self) -> list[Mapping[str, Any]]:
        return [line for line in self._requests if line.get("device") in self._rows]

    def _widened(self, block: Block) -> Block:
        whole = block.version.shape[1] == len(self.region.devices)
        return block if whole else next(with_late_joiners(iter([block]), self.region))
