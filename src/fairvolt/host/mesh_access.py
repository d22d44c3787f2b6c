"""Calls to boxes that the office cannot reach, through those that it can. Calls made together share one question."""

import base64
import io
import itertools
import json
import os
import queue
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from http import HTTPStatus
from http.client import HTTPResponse
from typing import Any, NamedTuple, cast

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fairvolt.control.orders.signatures import KEY_BYTES
from fairvolt.host.api_client import IS_VOID, Access, call
from fairvolt.host.api_messages import KEYS_PATH, MESH_PATH, ORDERS_PATH
from fairvolt.host.mesh_questions import Answer, Ask, PairKey, Question, answer_named
from fairvolt.host.mesh_texts import Box, general, json_bytes
from fairvolt.keys.box_badges import BoxBadges
from fairvolt.keys.machine import Machine
from fairvolt.wire.addresses import Address
from fairvolt.wire.relay.haul import Haul, Receipt
from fairvolt.wire.relay.packets import ROOM_BYTES, whole_of
from fairvolt.wire.relay.relay import QUIET_HOPS, name_of

_GATHERING_S = 0.03
_QUESTIONS_AT_ONCE = 8
_ENTRY_BOX_S = 5.0
_MOST_KNOWN, _MOST_GUESSES = 60, 4
_SECRETS = "credential", "frame_key"
SILENT = "no answer came back through the mesh"

Json = dict[str, Any]
Outcome = tuple[int, Json]  # as from `call`


class Call(NamedTuple):
    box: Machine
    path: str
    message: Json | None


class MeshAccess(Access):
    def __init__(
        self, direct: Access, entry_boxes: Sequence[Machine], names: Mapping[Machine, str], badges: BoxBadges
    ) -> None:
        """`direct` knows the entry boxes by the addresses that these have. `names` has each box's device."""
        self.direct, self.entry_boxes, self.runs_on = direct, entry_boxes, direct.runs_on
        self.revocations, self.token = direct.revocations, direct.token
        self.silent_entry_boxes: set[Machine] = set()  # at the last call of each
        self._names = {box.number: name for box, name in names.items()}
        self._badges, self._box_at = badges, {box.address: box for box in (*names, *entry_boxes)}
        self._private_key, self._counts = os.urandom(KEY_BYTES), itertools.count()
        self._public_key = X25519PrivateKey.from_private_bytes(self._private_key).public_key().public_bytes_raw()
        # Orders that answers have brought lately, and that every box would bring again.
        self._orders: dict[bytes, bytes] = {}
        self._queued: list[tuple[Call, float, Future[Outcome]]] = []
        self._lock, self._room = threading.Lock(), threading.Semaphore(_QUESTIONS_AT_ONCE)

    @contextmanager
    def response(self, address: Address, path: str, body: bytes | None, timeout_s: float) -> Iterator[HTTPResponse]:
        asked, future = Call(self._box_at[address], path, json.loads(body) if body else None), Future[Outcome]()
        with self._lock:
            self._queued.append((asked, timeout_s, future))
        time.sleep(_GATHERING_S)
        while not future.done() and any(each is future for *_, each in self._queued):
            if self._room.acquire(timeout=_GATHERING_S):
                try:
                    self._ask_queued()
                finally:
                    self._room.release()
        code, answer = future.result()
        if not code:
            raise ConnectionError(answer["reason"])
        response = io.BytesIO(json.dumps(answer).encode())
        response.status = code  # type: ignore[attr-defined]
        yield cast(HTTPResponse, response)

    def ask(
        self,
        calls: Sequence[Call],
        timeout_s: float,
        others: Collection[Machine] = (),
        is_enough: Callable[[Outcome], bool] = lambda _: False,
        on_outcome: Callable[[Machine, Outcome], None] = lambda *_: None,
    ) -> dict[Machine, Outcome]:
        """Each call is to a different box.

        The `others` get the first call too, and are in the result only if they answer.
        """
        orders = self._orders
        text = (question := self._question(calls, bool(others), orders)).signed_by(self.token())
        if len(text) > ROOM_BYTES and not others and len({self._general(each, {}) for each in calls}) > 1:
            halves = calls[: len(calls) // 2], calls[len(calls) // 2 :]
            return {
                box: out for half in halves for box, out in self.ask(half, timeout_s, on_outcome=on_outcome).items()
            }
        hearing = _Hearing(
            partial(self._checked, text), orders | question.blobs, [*(each.box for each in calls), *others], on_outcome
        )
        awaited = {each.box for each in calls}

        def is_over() -> bool:
            outcomes = hearing.outcomes.copy()
            return awaited <= outcomes.keys() or any(map(is_enough, outcomes.values()))

        failures = self._through_entry_boxes(
            lambda entry_box: hearing.follow(partial(self._poll, entry_box, text), timeout_s, is_over), is_over
        )
        self._badges.save()
        silence = min(failures, key=lambda failure: (failure[1]["reason"] != SILENT, not failure[0]))
        return dict.fromkeys(awaited, silence) | hearing.end()

    def vouchers(self, key: bytes, zone: int, boxes: Collection[int]) -> int | None:
        """The sum of these boxes' vouchers in a round, if all are well. None if a badge is unknown or void."""
        badges = {box: self._badges.of(box) for box in self.boxes(boxes)}
        sound = {box: badge for box, badge in badges.items() if badge and not self.revocations().voids(badge)}
        if len(sound) < len(boxes):
            return None
        return sum(PairKey(key, badge.public_key, self._box(box)).voucher(zone) for box, badge in sound.items())

    def boxes(self, numbers: Collection[int]) -> list[Machine]:
        return [*{box.number: box for box in self._box_at.values() if box.number in numbers}.values()]

    def _through_entry_boxes(self, follow: Callable[[Machine], Outcome], is_over: Callable[[], bool]) -> list[Outcome]:
        """All are tried, but none is waited for once another has brought every answer, or if it was silent before."""
        ends = queue.SimpleQueue[tuple[Machine, Outcome | Exception]]()

        def run(entry_box: Machine) -> None:
            try:
                ends.put((entry_box, follow(entry_box)))
            except Exception as error:
                ends.put((entry_box, error))

        awaited, outcomes = {*self.entry_boxes} - self.silent_entry_boxes, list[Outcome]()
        for entry_box in self.entry_boxes:
            threading.Thread(target=run, args=[entry_box], name="entry box", daemon=True).start()
        while len(outcomes) < len(self.entry_boxes):
            entry_box, outcome = ends.get()
            if isinstance(outcome, Exception):
                raise outcome
            outcomes.append(outcome)
            awaited.discard(entry_box)
            if is_over() or (not awaited and any(each[1]["reason"] == SILENT for each in outcomes)):
                break
        return outcomes

    def _ask_queued(self) -> None:
        """Asks one queued call of each box. A call with a secret goes alone, along its box's path."""
        with self._lock:
            firsts = {entry[0].box: entry for entry in reversed(self._queued)}
            plain = [entry for entry in firsts.values() if not _has_secret(entry[0])]
            taken = {entry[0].box: entry for entry in plain or self._queued[:1]}
            futures = {box: future for box, (*_, future) in taken.items()}
            self._queued = [entry for entry in self._queued if futures.get(entry[0].box) is not entry[2]]

        def settle(box: Machine, outcome: Outcome) -> None:
            if not futures[box].done():
                futures[box].set_result(outcome)

        try:
            if taken:
                calls, timeout_s = [each for each, *_ in taken.values()], max(each for _, each, _ in taken.values())
                for box, outcome in self.ask(calls, timeout_s, on_outcome=settle).items():
                    settle(box, outcome)
        except Exception as error:
            for future in futures.values():
                if not future.done():
                    future.set_exception(error)

    def _question(self, calls: Sequence[Call], is_open: bool, orders: Collection[bytes] = ()) -> Question:
        blobs, alike = dict[bytes, bytes](), defaultdict[bytes, list[int]](list)
        for each in calls:
            alike[self._general(each, blobs)].append(each.box.number)
        asks = [Ask(boxes, *json.loads(text)) for text, boxes in alike.items()]
        known = [*orders] if calls[0].path == ORDERS_PATH else []
        return Question(int(time.time()), next(self._counts) % 2**16, self._public_key, asks, blobs, known, is_open)

    def _general(self, asked: Call, blobs: dict[bytes, bytes]) -> bytes:
        badge, box = self._badges.of(asked.box), self._box(asked.box)
        message: Any = asked.message
        if _has_secret(asked):  # without the box's badge, it can only ask for that badge
            is_usable = badge and not self.revocations().voids(badge)
            message = PairKey(self._private_key, badge.public_key, box).sealed(message) if badge and is_usable else ""
        return json_bytes([badge.serial if badge and message != "" else 0, *general([asked.path, message], box, blobs)])

    def _box(self, machine: Machine) -> Box:
        return Box(machine.number, self._names[machine.number])

    def _poll(self, entry_box: Machine, question: bytes, after: list[int]) -> Outcome:
        message = {"question": base64.b64encode(question).decode(), "after": after}
        outcome = call(entry_box.address, self.direct, MESH_PATH, message, _ENTRY_BOX_S)
        (self.silent_entry_boxes.discard if outcome[0] else self.silent_entry_boxes.add)(entry_box)
        return outcome

    def _checked(self, question: bytes, box: Machine, receipt: Receipt, texts: Mapping[bytes, bytes]) -> Outcome | None:
        """The outcome, or None unless that box has really given it. Raises KeyError while a text is missing."""
        with suppress(ValueError):
            answer: Answer = answer_named(receipt, self._box(box), texts)
            badge = self._badges.checked(box, answer.badge) if answer.badge else self._badges.of(box)
            if badge and PairKey(self._private_key, badge.public_key, self._box(box)).vouches_for(
                question, answer, receipt
            ):
                if self.revocations().voids(badge):
                    return 0, {"status": "retry", "reason": f"the credential of {box.name} there {IS_VOID}"}
                if answer.badge:
                    self._badges.learn(badge)
                if "clock_s" in answer.body:
                    answer.body["clock_s"] += time.time()
                orders = self._orders | {
                    name_of(each): each for each in map(bytes.fromhex, answer.body.get("signed", ()))
                }
                self._orders = dict([*orders.items()][-_MOST_KNOWN:])
                return answer.code, answer.body
        return None


class _Hearing:
    """The answers to one question, from all entry boxes."""

    def __init__(
        self,
        check: Callable[[Machine, Receipt, Mapping[bytes, bytes]], Outcome | None],
        texts: dict[bytes, bytes],
        boxes: Sequence[Machine],
        on_outcome: Callable[[Machine, Outcome], None],
    ) -> None:
        """`texts` are those that the asker has, by their names."""
        self.outcomes: dict[Machine, Outcome] = {}
        self._check, self._texts, self._on_outcome = check, texts, on_outcome
        self._boxes = {box.number: box for box in boxes}
        self._pieces = defaultdict[bytes, set[bytes]](set)
        self._unread: set[Receipt] = set()
        self._tried = defaultdict[int, set[Receipt]](set)
        self._lock, self._began_s = threading.Lock(), time.monotonic()
        self._news_s, self._has_ended = self._began_s, False

    def end(self) -> dict[Machine, Outcome]:
        """What an entry box brings after this is dropped."""
        with self._lock:
            self._has_ended = True
            return self.outcomes

    def follow(self, poll: Callable[[list[int]], Outcome], timeout_s: float, is_over: Callable[[], bool]) -> Outcome:
        """Returns the outcome for any box that has not answered."""
        after = [0, 0]
        while True:
            code, reply = poll(after)
            if code != HTTPStatus.OK:
                is_about_token = code in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
                why = "its release passes nothing on" if code == HTTPStatus.NOT_FOUND else reply.get("reason")
                return (code, reply) if is_about_token else (0, {"status": "retry", "reason": f"the entry box: {why}"})
            after = reply["after"]
            with self._lock:
                self._take(() if self._has_ended else reply["hauls"])
            quiet_s = time.monotonic() - max(self._news_s, self._began_s + timeout_s)
            if self._has_ended or is_over() or quiet_s > QUIET_HOPS * min(reply["hop_s"], 1):
                return 0, {"status": "retry", "reason": SILENT}

    def _take(self, hauls: Sequence[str]) -> None:
        for text in hauls:
            with suppress(ValueError):
                haul = Haul.decode(base64.b64decode(text))
                self._unread.update(each for each in haul.receipts if each.box in self._boxes)
                for name, piece in haul.pieces:
                    self._pieces[name].add(piece)
                    if name not in self._texts and (whole := whole_of(self._pieces[name])) and name_of(whole) == name:
                        self._texts[name], self._news_s = whole, time.monotonic()
        for receipt in [*self._unread] if hauls else ():
            box, tried = self._boxes[receipt.box], self._tried[receipt.box]
            with suppress(KeyError):
                is_open = box not in self.outcomes and len(tried) < _MOST_GUESSES and receipt not in tried
                if is_open and (outcome := self._check(box, receipt, self._texts)):
                    self.outcomes[box], self._news_s = outcome, time.monotonic()
                    self._on_outcome(box, outcome)
                tried.add(receipt)
                self._unread.remove(receipt)


def _has_secret(asked: Call) -> bool:
    return asked.path == KEYS_PATH and any(name in (asked.message or ()) for name in _SECRETS)
