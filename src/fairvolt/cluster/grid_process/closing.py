"""`prepare` takes every installation into the next edition's tables, so from then on this edition must take none."""

import json
from collections.abc import Callable, Sequence
from http import HTTPStatus

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.host.api_messages import number_field
from fairvolt.host.api_server import Json, Reply, retry
from fairvolt.scenario.join import Join
from fairvolt.wire.ledger import MARK, Ledger

CLOSING_PATH = "/v1/closing"
CLOSED = (
    "the cluster has been prepared again, and installations wait until it runs on that; see `fairvolt handover`. "
    "If that `prepare` was cut short or its folder was dropped, prepare again"
)
ENDED = (
    "this cluster has run its scenario to the end, so this process only waits for `fairvolt prepare`. Give that the "
    "same --out and a longer `duration_s` to go on with every change, or another --out for a new cluster"
)

_LINE = MARK + b'"closed","until_edition":'
_PATIENCE_S = 1.5


class Closing:
    def __init__(self, ledger: Ledger, backing: Backing, joins: Callable[[], Sequence[Join]], doubt: Callable[[], str]):
        self.edition, self.edition_id, self.awaits_handover = 0, "", False
        self.placement, self.may_move = 0, False  # to the next, which its folder has
        self.tick: Callable[[], int] = lambda: 0
        self._ledger, self._backing, self._joins, self._doubt = ledger, backing, joins, doubt
        self._until = self._lines_read = 0

    @property
    def is_closed(self) -> bool:
        return self.awaits_handover or self._closed_until() > self.edition

    def answer(self, message: Json) -> Reply:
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

    def _closed_until(self) -> int:
        first, count = self._lines_read, len(self._ledger)
        closings = (line for line in self._ledger.lines[first:count] if line.startswith(_LINE))
        self._until = max([self._until, *(json.loads(line)["until_edition"] for line in closings)])
        self._lines_read = count
        return self._until
