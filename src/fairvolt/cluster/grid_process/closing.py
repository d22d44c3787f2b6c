"""Closes an edition to installations.

`prepare` copies every installation into the next edition's tables, which would lack any later one. So from then on this
edition takes none. If only other cells' hosts have changed, it may open again, with the ids that the next edition would
give. journal/decisions/one-cell-hands-over.md
"""

import json
from collections.abc import Callable, Sequence
from http import HTTPStatus
from typing import NamedTuple

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.host.api_messages import number_field
from fairvolt.host.api_server import Json, Reply, retry
from fairvolt.scenario.join import Join
from fairvolt.wire.ledger import NO_JOIN, Ledger

CLOSED = (
    "the cluster has been prepared again, and installations wait until it runs on that; see `fairvolt handover`. "
    "If that `prepare` was cut short or its folder was dropped, prepare again"
)
ENDED = (
    "this cluster has run its scenario to the end, so this process only waits for `fairvolt prepare`. Give that the "
    "same --out and a longer `duration_s` to go on with every change, or another --out for a new cluster"
)

_LINE = NO_JOIN + b'"closed","until_edition":'
_OPENING_LINE = NO_JOIN + b'"open","through_edition":'
_PATIENCE_S = 1.5


class Opening(NamedTuple):
    through_edition: int = 0
    last_id: int = -1  # of that edition's tables


class Closing:
    def __init__(self, ledger: Ledger, backing: Backing, joins: Callable[[], Sequence[Join]], doubt: Callable[[], str]):
        self.edition, self.edition_id, self.awaits_handover = 0, "", False
        self.placement, self.may_move = 0, False  # to the next placement, which its folder has
        self.tick: Callable[[], int] = lambda: 0
        self.is_tied_to_the_fleet: Callable[[], bool] = bool  # then it must begin again when any cell hands over
        self._ledger, self._backing, self._joins, self._doubt = ledger, backing, joins, doubt
        self._until = self._lines_read = 0
        self._opening = Opening()

    @property
    def is_closed(self) -> bool:
        return self.awaits_handover or self._closed_until() > max(self.edition, self._opening.through_edition)

    @property
    def last_id_elsewhere(self) -> int | None:
        """The last id in the tables of a later edition, if this process is open through that edition."""
        self._closed_until()
        return self._opening.last_id if self._opening.through_edition > self.edition else None

    def answer(self, message: Json) -> Reply:
        if "through_edition" in message:
            return self._open(message)
        until, lines = int(number_field(message, "until_edition", 2**31) or 0), len(self._ledger)
        if doubt := self._doubt():
            return retry(doubt)
        if until > self._closed_until() and not self._ledger.append(b"%s%d}" % (_LINE, until), lines):
            return retry("a device is being installed")
        joins = [join.for_record().decode() for join in self._joins()]
        if not self._backing.wait_for(len(self._ledger), _PATIENCE_S):
            return retry("too few of its hosts have stored its installations")
        stand = {"edition": self.edition, "closed_until": self._closed_until(), "tick": self.tick()}
        stand |= {"placement": self.placement, "may_move": self.may_move}
        return Reply(HTTPStatus.OK, stand | {"edition_id": self.edition_id, "joins": joins})

    def _open(self, message: Json) -> Reply:
        since, *fields = (int(number_field(message, name, 2**32) or 0) for name in ("since_edition", *Opening._fields))
        opening, lines = Opening(*fields), len(self._ledger)
        is_fit = since <= self.edition < opening.through_edition == self._closed_until()
        if is_fit and opening != self._opening:
            line = b'%s%d,"last_id":%d}' % (_OPENING_LINE, *opening)
            if (doubt := self._doubt()) or not self._ledger.append(line, lines):
                return retry(doubt or "its ledger has just changed")
        if is_fit and not self._backing.wait_for(len(self._ledger), _PATIENCE_S):
            return retry("too few of its hosts have stored that it may install again")
        return Reply(HTTPStatus.OK, {"may_stay": is_fit and not self.is_tied_to_the_fleet()})

    def _closed_until(self) -> int:
        first, count = self._lines_read, len(self._ledger)
        for line in self._ledger.lines[first:count]:
            if line.startswith(_LINE):
                self._until = max(self._until, json.loads(line)["until_edition"])
            elif line.startswith(_OPENING_LINE):
                self._opening = max(self._opening, Opening(*map(json.loads(line).get, Opening._fields)))
        self._lines_read = count
        return self._until
