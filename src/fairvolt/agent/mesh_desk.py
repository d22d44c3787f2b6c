"""Answers the office's questions that come over the mesh, by the box's own API, and takes them in as an entry box."""

import base64
import json
import queue
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from email.message import Message
from http import HTTPStatus
from typing import Any, Protocol

from fairvolt.agent.mesh_summary import FIGURES, MeshSummary
from fairvolt.agent.settings import AgentSettings
from fairvolt.control.orders.order import OrderKind, order_in
from fairvolt.errors import InputError
from fairvolt.host.api_messages import FIGURES_PATH, KEYS_PATH, MESH_PATH, ORDERS_PATH, SWITCHES_PATH
from fairvolt.host.api_server import Json, JsonServer, Reply, refusal, retry
from fairvolt.host.mesh_questions import SIGNED, Answer, Ask, PairKey, Question, question_in
from fairvolt.host.mesh_texts import Box, particular
from fairvolt.host.order_desk import fact_from_text, is_pause
from fairvolt.keys.badge import Badge
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.serving import HttpRequest
from fairvolt.units import TICK_S
from fairvolt.wire.relay.haul import Haul
from fairvolt.wire.relay.pace import Pace
from fairvolt.wire.relay.relay import MOST_QUESTION_BYTES, Relay, name_of

_AT_ONCE, _MOST_WAITING = 8, 64
_SAVING_S = 2.0
_STALE_S = 600  # then a change may be a recording, played by a stolen box
_ON_TIME_S = -5.0, 30.0  # how far its clock may seem ahead, since a question takes time to come
_HARMLESS_IF_REPLAYED = ORDERS_PATH, KEYS_PATH, SWITCHES_PATH
_OTHER_BADGE = "it has another key by now"


class Link(Protocol):
    @property
    def radios_heard(self) -> int: ...

    def take_relayed(self) -> list[tuple[int, bytes]]: ...

    def relay(self, to: int, packet: bytes) -> None: ...


class MeshDesk:
    def __init__(self, settings: AgentSettings, keyring: Keyring, link: Link, figures: Callable[[], Json]) -> None:
        self.server: JsonServer | None = None
        self._box, self._own = Box(settings.id, settings.name), settings.controller[0]
        self._keyring, self._link = keyring, link
        self._relay, self._lock = Relay(settings.id, random.Random()), threading.Lock()
        self.summary = MeshSummary(settings, self._relay, self._lock, figures)
        self._workers, self._waiting = ThreadPoolExecutor(_AT_ONCE, "mesh"), threading.Semaphore(_MOST_WAITING)
        self._answers = queue.SimpleQueue[tuple[bytes, Haul, int, int]]()

    def step(self) -> None:
        """Each tick. It never waits for long."""
        now_s, relay = time.monotonic(), self._relay
        with self._lock:
            for sender, packet in self._link.take_relayed():
                with suppress(ValueError):
                    relay.hear(now_s, sender, packet)
            for text in relay.take_questions():
                if text.startswith(FIGURES):
                    with suppress(ValueError):
                        self.summary.answer(now_s, text, self._keyring.credential.link.private_key)
                elif text.startswith(SIGNED) and self._waiting.acquire(blocking=False):
                    self._workers.submit(self._work_on, text, time.time())
            while not self._answers.empty():
                relay.answer(now_s, *self._answers.get())
            self.summary.step(now_s)
            packets = relay.step(now_s)
        for each in packets:
            self._link.relay(each.to, each.encode())

    def tend(self, disk_failures: int) -> None:
        """Once or twice a second."""
        self._relay.pace = Pace.of(self._own, self._link.radios_heard)
        self.summary.note(time.monotonic(), disk_failures)

    def close(self) -> None:
        self._workers.shutdown(wait=False, cancel_futures=True)

    def route(self, path: str, message: Json | None) -> Reply | None:
        if path == FIGURES_PATH and message is None:
            return Reply(HTTPStatus.OK, self.summary.described())
        if path != MESH_PATH or message is None:
            return None
        try:
            text, (pieces, receipts) = base64.b64decode(message["question"]), map(int, message.get("after", (0, 0)))
            question, asker = question_in(text, self._keyring.credential.trusted)
        except (KeyError, TypeError, ValueError, OverflowError):
            raise InputError("`question` must be one that a token has signed") from None
        if self._keyring.revocations.voids(asker) or len(text) > MOST_QUESTION_BYTES:
            return refusal(HTTPStatus.FORBIDDEN, "the question is too long, or its token was revoked or rotated out")
        boxes = [box for ask in question.asks for box in ask.boxes]
        with self._lock:
            self._relay.ask(time.monotonic(), text, boxes[0] if len(boxes) == 1 and not question.is_open else None)
        time.sleep(TICK_S)
        with self._lock:
            whole = self._relay.collected(name_of(text)) or Haul()
            news, after = (
                Haul(whole.pieces[pieces:], whole.receipts[receipts:]),
                [len(whole.pieces), len(whole.receipts)],
            )
        hauls = [base64.b64encode(news.take()).decode() for _ in iter(lambda: bool(news), False)]
        return Reply(
            HTTPStatus.OK, {"status": "heard", "hauls": hauls, "after": after, "hop_s": self._relay.pace.hop_s}
        )

    def _work_on(self, text: bytes, came_s: float) -> None:
        try:
            question, asker = question_in(text, self._keyring.credential.trusted)
            own = next((ask for ask in question.asks if self._box.number in ask.boxes), None)
            if own or (question.is_open and question.asks):
                self._answer(text, question, own or question.asks[0]._replace(serial=0), asker, came_s)
        except (ValueError, KeyError, TypeError):
            pass  # nobody is known to have asked
        except Exception as error:
            log("question_failed", level="error", problem=repr(error))
        finally:
            self._waiting.release()

    def _answer(self, text: bytes, question: Question, ask: Ask, asker: Badge, came_s: float) -> None:
        link = self._keyring.credential.link
        key, lead_s = PairKey(link.private_key, question.public_key, self._box), came_s - question.asked_s
        path, message = particular([ask.path, ask.message], self._box, question.blobs)
        if isinstance(message, str) and ask.serial != link.badge.serial:
            code, body = retry(_OTHER_BADGE)[:2]
        elif message is not None and path not in _HARMLESS_IF_REPLAYED and abs(lead_s) > _STALE_S:
            code, body = retry(f"its clock is {lead_s:+,.0f} s from the office's, so it takes no change by radio")[:2]
        else:
            code, body = self._ask_api(path, key.opened(message) if isinstance(message, str) else message, asker)
        if self._box.number not in ask.boxes and not (body.get("devices") or body.get("relays")):
            return
        if "clock_s" in body:  # as a lead, and the same for all that are on time
            lead_s += body["clock_s"] - time.time()
            body["clock_s"] = 0 if _ON_TIME_S[0] < lead_s < _ON_TIME_S[1] else round(lead_s)
        link = self._keyring.credential.link  # which the request may have replaced
        answer = Answer(code, body, None if ask.serial == link.badge.serial else link.badge.encode().hex())
        key = PairKey(link.private_key, question.public_key, self._box)
        haul = key.haul_of(text, answer, {*question.known, *question.blobs})
        is_alike = path == ORDERS_PATH and not answer.badge
        size_bytes = sum(len(piece.data) for piece in haul.pieces) * (not is_alike)
        self._answers.put((name_of(text), haul, sum(len(each.boxes) for each in question.asks), size_bytes))

    def _ask_api(self, path: Any, message: Any, asker: Badge) -> tuple[int, Json]:
        """It waits until a fact is saved, which spares the office a round."""
        body, until_s = None if message is None else json.dumps(message).encode(), time.monotonic() + _SAVING_S
        if not (self.server and isinstance(path, str)) or path.startswith(MESH_PATH):
            return refusal(HTTPStatus.NOT_FOUND, "that is not asked by radio")[:2]
        request, is_first = HttpRequest(path, Message(), body, source="mesh", is_secure=True), True
        while True:
            try:
                response = self.server.respond(request, asker)
            except InputError as error:
                return refusal(HTTPStatus.BAD_REQUEST, str(error))[:2]
            if not (isinstance(response.body, bytes) and response.content_type == "application/json"):
                return refusal(HTTPStatus.NOT_FOUND, "that is not asked by radio")[:2]
            answer = json.loads(response.body)
            is_held_up = response.code == HTTPStatus.SERVICE_UNAVAILABLE and _gives_a_pause(path, message)
            if not (is_held_up or _is_under_way(path, message, answer, is_first)) or time.monotonic() > until_s:
                return response.code, answer
            is_first &= is_held_up
            time.sleep(TICK_S)


def _gives_a_pause(path: str, message: Json | None) -> bool:
    """A person's waits a moment for the peers, and the office's next question may be too late to count as a repeat."""
    texts = message.get("signed", ()) if message and path == ORDERS_PATH else ()
    return any(is_pause(fact_from_text(text)) for text in texts)


def _is_under_way(path: str, message: Json | None, answer: Json, is_first: bool) -> bool:
    """It has given a fact that is not yet saved, or an order that is not yet obeyed."""
    if not (message and path in (ORDERS_PATH, SWITCHES_PATH) and (message.get("signed") or "state" in message)):
        return False
    states = [each for each in answer.get("devices", ()) if each.get("in_zone", True)]
    orders = filter(None, (order_in(fact_from_text(text)) for text in message.get("signed", ()) if states))
    pauses = [(f"{order.id:08x}", not order.ended) for order in orders if order.kind == OrderKind.PAUSE]
    is_obeyed = all((id_ in each["in_force"]) == stands for id_, stands in pauses for each in states)
    return not is_obeyed or any(is_first or not each["saved"] for each in (*states, *answer.get("relays", ())))
