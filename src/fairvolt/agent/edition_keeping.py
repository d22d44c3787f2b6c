"""A box takes a new edition of its settings, and starts again on it.

Two neighbors then keep a copy, and its record names it. So a start on an old or empty disk finds that it is behind,
and fetches it. journal/decisions/settings-that-travel.md
"""

import math
import random
import threading
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from http import HTTPStatus

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.edition_shelf import EditionShelf
from fairvolt.agent.settings import AgentSettings, require_fit, with_edition
from fairvolt.agent.state import ReplicatedState, State
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.errors import InputError
from fairvolt.host.api_server import Reply, refusal, retry
from fairvolt.host.edition_pieces import Json, hand_over, piece_of
from fairvolt.keys.edition import SignedSettings
from fairvolt.store.quorums import OTHER_COPIES

_ANSWERING_S = 2.0  # for its answer to reach the office, before it starts again
_FIRST_REST_S, _LONGEST_REST_S = 1.0, 300.0  # between two tries, so that loss adds no traffic


class EditionKeeping:
    def __init__(self, shelf: EditionShelf, state: ReplicatedState, ask_neighbor: Callable[[int, Json], Json]) -> None:
        self._shelf, self._state, self._ask_neighbor = shelf, state, ask_neighbor
        self._running, self._signed = shelf.latest
        self._up: Collection[int] = ()
        self._why_not_started, self._is_current, self._due_s = "", False, math.inf
        self._copied_to: set[int] = set()
        self._copies_needed, self._least_number, self._named_digest = OTHER_COPIES, 0, ""
        self._worker, self._rest_s, self._rested_s = threading.Thread(), _FIRST_REST_S, -math.inf

    @property
    def why_behind(self) -> str:
        if self._least_number <= self._shelf.latest[0].edition.number:
            return ""
        return f"it has lost edition {self._least_number}, which a neighbor or `fairvolt send-settings` gives back"

    def is_behind(self, found: DeviceRecord) -> bool:
        """Of the record that its start has found."""
        noted = State.of(found.engagement) if found.engagement else State()
        self._least_number, self._named_digest = noted.edition, noted.edition_digest
        return self._least_number > self._running.edition.number

    def tend(self, node: AgentNode, up: Collection[int], witnesses: Collection[int]) -> bool:
        """Returns whether the box must start again. `witnesses` are those of its latest edition."""
        now_s, self._up, self._is_current = time.monotonic(), up, not node.registry.why_silent
        if self._shelf.latest[0] is not self._running:
            self._due_s = min(self._due_s, now_s + _ANSWERING_S)
            self._why_not_started = _why_not_start(node, len({*witnesses}.intersection(up)), len(witnesses))
            return now_s >= self._due_s and not self._why_not_started
        self._copies_needed = min(OTHER_COPIES, len(witnesses))
        if self.why_behind:
            self._work_at(now_s, self._fetch)
        elif self._signed and self._is_current and not self._is_named:
            if len(self._copied_to) < self._copies_needed:
                self._work_at(now_s, partial(self._copy, self._signed))
            else:
                self._state.note_edition(self._running.edition.number, self._signed.digest)
        return False

    def answer_office(self, piece: Json | None) -> Reply:
        try:
            news = {} if piece is None else self._take(piece, [self._running.id])
        except InputError as error:
            return refusal(HTTPStatus.CONFLICT, str(error))
        except OSError as error:
            return retry(f"it cannot save them: {error.strerror}")
        editions = {"running": str(self._running.edition), "saved": str(self._shelf.latest[0].edition)}
        standing = {"least_number": self._least_number, "waits": self._why_not_kept}
        return Reply(HTTPStatus.OK, {"status": "heard", **editions, **standing, **news})

    def answer_neighbor(self, message: Json) -> Json:
        """It hands over a copy of its settings, or asks for that."""
        neighbors = [number for number, _ in self._shelf.latest[0].neighbors]
        with suppress(InputError, OSError):
            if "piece" in message:
                return self._take(message, neighbors)
            if message["box"] in neighbors and (held := self._shelf.held(message["box"])):
                return piece_of(held, message["at"]) if held.edition.number >= message["least_number"] else {}
        return {}

    @property
    def _is_named(self) -> bool:
        return self._state.now.edition == self._running.edition.number

    @property
    def _why_not_kept(self) -> str:
        if self._shelf.latest[0] is not self._running:
            return self._why_not_started or "it has yet to start again"
        if not self._is_current:
            return self.why_behind or "it has yet to catch up"
        if not self._signed or self._is_named:
            return ""
        return "it runs on them, but its neighbors have yet to keep a copy"

    def _take(self, piece: Json, boxes: Collection[int]) -> Json:
        """Raises InputError and OSError."""
        try:
            if piece["box"] not in boxes:
                raise ValueError("these are another box's settings")
            if isinstance(signed := self._shelf.whole_with(piece, self._named_digest), int):
                return {"wants_from": signed}
        except (ValueError, KeyError, TypeError) as error:
            raise InputError(f"these settings are damaged: {error}") from None
        if signed.box == self._running.id and signed.edition.number > max(
            self._running.edition.number, self._least_number
        ):
            require_fit(self._running, signed)
            self._require_witnesses(with_edition(self._running, signed))
        self._shelf.keep(signed)
        return {"is_saved": True}

    def _require_witnesses(self, new: AgentSettings) -> None:
        """As `prepare` does for one step. A box that has missed an edition would take two at once."""
        dropped = (old := {*dict(self._running.neighbors)}) - {*dict(new.neighbors)}
        if 2 * len(dropped) > len(old) and not dropped.isdisjoint(self._up):
            raise InputError(
                f"it would lose {len(dropped)} of the {len(old)} neighbors that hold its copies; relink it in steps"
            )

    def _work_at(self, now_s: float, work: Callable[[], None]) -> None:
        if self._worker.is_alive():
            self._rested_s = now_s + self._rest_s
        elif now_s >= self._rested_s and self._up:
            self._rest_s = min(2 * self._rest_s, _LONGEST_REST_S)
            self._worker, self._rested_s = threading.Thread(target=work, daemon=True), now_s + self._rest_s
            self._worker.start()

    def _copy(self, signed: SignedSettings) -> None:
        for neighbor in random.sample(others := [*{*self._up} - self._copied_to], len(others)):
            is_short = len(self._copied_to) < self._copies_needed
            if is_short and hand_over(signed, partial(self._ask_neighbor, neighbor)).get("is_saved"):
                self._copied_to.add(neighbor)

    def _fetch(self) -> None:
        asked = {"box": self._running.id, "least_number": self._least_number}
        for neighbor in [*self._up]:
            at, wanted = -1, 0
            while wanted > at and self.why_behind:
                at = wanted
                with suppress(InputError, OSError):
                    piece = self._ask_neighbor(neighbor, asked | {"at": at})
                    wanted = self._take(piece, [self._running.id]).get("wants_from", at)


def _why_not_start(node: AgentNode, up: int, witnesses: int) -> str:
    if node.registry.has_requests or node.engager.mode in ("probing", "releasing"):
        return "it is busy with a request, and starts again after that"
    # A start needs most of its witnesses, and all of three or fewer. One that has no record gives nothing up.
    if node.registry.is_current and up < witnesses and 2 * up <= witnesses + 1:
        return f"only {up} of its {witnesses} neighbors are up, so it does not start again yet"
    return ""
