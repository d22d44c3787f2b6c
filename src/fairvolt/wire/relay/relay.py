"""One box's part. A question floods outward along the backbone, and answers pass to whichever teller is nearer.

Answers show where each box lies, so a later question for a single box takes only that path.
"""

import hashlib
import math
import random
import struct
from collections import Counter, deque
from dataclasses import dataclass, field

from fairvolt.wire.relay.haul import Haul, Piece, Receipt
from fairvolt.wire.relay.hops import Hops
from fairvolt.wire.relay.pace import Pace
from fairvolt.wire.relay.packets import NAME_BYTES, ROOM_BYTES, TO_ALL, Packet, Way, pieces_of, whole_of

MOST_QUESTION_BYTES = 10 * ROOM_BYTES
QUIET_HOPS = 60  # so long without an answer, and the rest are silent

_RIVAL_TELLERS = 4  # whose packets a flood leaves time for
_HINTS_AFTER_HOPS = 3, 10, 30, 80
_PATIENCE_HOPS = 3  # of the backbone, until it wants a question that it has missed. Others wait twice as long
_HEAD_START_HOPS = 9  # of a flood, which many answers would drown
_ANSWERS_LOAD = 0.15  # of their first hops. Radios disturb each other far beyond their range
_GATHERING_S = 0.1
_HAUL_BYTES = 400  # a longer packet seldom gets through a busy channel
_TRIES_UP, _TRIES_DOWN, _WANTS = 30, 5, 12
_KEPT_S, _MOST_KEPT = 120.0, 512
_DEEPEST = 254


def name_of(text: bytes) -> bytes:
    return hashlib.blake2b(text, digest_size=NAME_BYTES).digest()


@dataclass
class _Question:
    name: bytes
    began_s: float
    pieces: set[bytes] = field(default_factory=set)
    is_whole: bool = False
    is_flooded: bool = False
    is_teller: bool = False
    depth: int = _DEEPEST  # 0 at the root. It only falls, so no answer goes in a circle
    tellers: dict[int, int] = field(default_factory=dict)  # their depths, the last heard last
    wants_left: int = _WANTS
    want_s: float = math.inf
    told_s: float = -math.inf
    own: tuple[float, Haul] | None = None  # its answer, and when that is due
    haul: Haul = field(default_factory=Haul)  # to hand on, or at the root all so far
    due_s: float = math.inf
    gathering_s: float = _GATHERING_S
    reached: dict[Piece | Receipt, int] = field(default_factory=dict)  # the least depth at which each is known to be

    def packets(self, way: Way, to: int = TO_ALL, head: bytes = b"") -> list[Packet]:
        return [Packet(way, to, 0, self.name, self.depth, head + piece) for piece in sorted(self.pieces)]


class Relay:
    def __init__(self, number: int, dice: random.Random) -> None:
        self._number, self._dice, self._hops = number, dice, Hops(number, dice)
        self._questions: dict[bytes, _Question] = {}
        self._open: dict[bytes, _Question] = {}  # those for which it has yet to send something
        self._routes: dict[int, int] = {}  # for each box, the one that last brought its answer
        self._floods: list[tuple[float, Packet]] = []
        self._downs: deque[Packet] = deque()
        self._arrived: list[bytes] = []
        self._heard = Counter[int]()  # floods and hints, of which all tellers send as many

    @property
    def pace(self) -> Pace:
        return self._hops.pace

    @pace.setter
    def pace(self, pace: Pace) -> None:
        self._hops.pace = pace

    @property
    def is_busy(self) -> bool:
        return bool(self._open or self._floods or self._downs or self._hops.is_busy)

    def ask(self, now_s: float, text: bytes, box: int | None = None) -> None:
        """As the office's entry box. It is for that one box, or else any may be meant."""
        if (question := self._question(now_s, name_of(text))).depth:
            question.depth, question.is_teller, question.pieces = 0, True, {*pieces_of(text, ROOM_BYTES)}
            self._pass_on(now_s, question, box)

    def collected(self, name: bytes) -> Haul | None:
        """Of a question that it was asked. Its lists of pieces and receipts only grow."""
        return question.haul if (question := self._questions.get(name)) and not question.depth else None

    def take_questions(self) -> list[bytes]:
        """Those that may be for this box, each once."""
        arrived, self._arrived = self._arrived, []
        return arrived

    def answer(self, now_s: float, name: bytes, haul: Haul, crowd: int, size_bytes: int) -> None:
        """So many boxes may each have about that much to say."""
        if question := self._questions.get(name):
            window_s = min(crowd, self.pace.radios) * self.pace.airtime_s(size_bytes) / _ANSWERS_LOAD
            first_s = max(now_s, question.began_s + min(_HEAD_START_HOPS * self.pace.hop_s, window_s))
            question.own = (first_s + window_s * self._dice.random() if question.depth else now_s), haul
            question.gathering_s = max(window_s * 0.5 * bool(haul.subtotals), _GATHERING_S)  # figures can wait
            self._open[name] = question

    def hear(self, now_s: float, sender: int, data: bytes) -> None:
        """Raises ValueError if it is no packet."""
        try:
            self._hear(now_s, sender, Packet.decode(data))
        except struct.error as error:
            raise ValueError from error

    def step(self, now_s: float) -> list[Packet]:
        if not self.is_busy:
            return []
        for question in [*self._open.values()]:
            self._want(now_s, question)
            self._hand_on(now_s, question)
        if self._downs and self._hops.has_room(now_s, self._downs[0].question):
            self._hops.send(now_s, self._downs.popleft(), _TRIES_DOWN)
        packets, taken, given_up = self._hops.step(now_s)
        for sender, packet in taken:
            self._take(now_s, sender, packet)
        for packet in given_up:
            if packet.way == Way.DOWN and packet.question in self._questions:
                self._routes.pop(int.from_bytes(packet.body[:2]), None)
                self._flood(now_s, self._questions[packet.question], is_first=True)
        floods = [packet for at_s, packet in self._floods if at_s <= now_s]
        self._floods = [each for each in self._floods if each[0] > now_s]
        return packets + floods

    def _question(self, now_s: float, name: bytes) -> _Question:
        while oldest := next(iter(self._questions.values()), None):
            if len(self._questions) < _MOST_KEPT and now_s - oldest.began_s < _KEPT_S:
                break
            del self._questions[oldest.name]
            self._open.pop(oldest.name, None)
        return self._questions.get(name) or self._questions.setdefault(name, _Question(name, now_s))

    def _hear(self, now_s: float, sender: int, packet: Packet) -> None:
        if packet.depth >= _DEEPEST - 1:
            raise ValueError("no mesh is so deep")
        is_own = packet.to == self._number
        if packet.way == Way.TAKEN:
            self._hops.hear_taken(packet)
        elif packet.way == Way.DOWN and is_own:
            self._hops.offer(now_s, sender, packet, math.inf)
        elif packet.way == Way.FLOOD:
            self._hear_piece(now_s, sender, packet, packet.body, None)
        elif packet.way == Way.HINT:
            self._note_teller(now_s, sender, packet)
        elif (question := self._questions.get(packet.question)) and question.is_whole:
            if packet.way == Way.UP:
                self._hear_haul(now_s, sender, packet, question)
            elif packet.way == Way.WANT and is_own and now_s > question.told_s + 2 * self.pace.hop_s:
                question.told_s = now_s
                self._floods += [(now_s, each) for each in question.packets(Way.FLOOD)]

    def _note_teller(self, now_s: float, sender: int, packet: Packet) -> _Question:
        question = self._question(now_s, packet.question)
        theirs = min(packet.depth, question.tellers.pop(sender, _DEEPEST))
        self._heard[sender] += 1
        question.tellers[sender], question.depth = theirs, min(question.depth, theirs + 1)
        if not question.is_whole and question.wants_left and question.want_s == math.inf:
            question.want_s, self._open[question.name] = now_s + self._patience_s() * self._dice.random(), question
        return question

    def _patience_s(self) -> float:
        """The backbone asks first, and all around it then hear the question."""
        return self.pace.hop_s * _PATIENCE_HOPS * (1 if self.pace.is_backbone else 2)

    def _want(self, now_s: float, question: _Question) -> None:
        if question.is_whole or not question.wants_left:
            question.want_s = math.inf
        elif now_s >= question.want_s:
            question.wants_left -= 1
            question.want_s = now_s + self._patience_s() * (1 + self._dice.random())
            teller = self._dice.choice([*question.tellers][-3:])
            self._floods.append((now_s, Packet(Way.WANT, teller, question=question.name)))

    def _hear_piece(self, now_s: float, sender: int, packet: Packet, piece: bytes, box: int | None) -> None:
        question = self._note_teller(now_s, sender, packet)
        if not question.is_whole:
            if len(question.pieces) * ROOM_BYTES < MOST_QUESTION_BYTES:
                question.pieces.add(piece)
            if (text := whole_of(question.pieces)) is not None and name_of(text) == question.name:
                self._pass_on(now_s, question, box)
        elif box is None:
            self._flood(now_s, question, is_first=False)

    def _pass_on(self, now_s: float, question: _Question, box: int | None) -> None:
        if not question.is_whole:
            question.is_whole = True
            self._arrived.append(whole_of(question.pieces) or b"")
        if box is not None and box in self._routes:
            question.is_teller = True
            self._downs += question.packets(Way.DOWN, self._routes[box], box.to_bytes(2))
        elif box != self._number:
            self._flood(now_s, question, is_first=box is not None or not question.depth)

    def _flood(self, now_s: float, question: _Question, is_first: bool) -> None:
        if question.is_flooded:
            return
        pace, question.is_flooded = self.pace, True
        # By lot, and not by counting echoes, which loss would make fewer.
        if is_first or pace.is_backbone or self._dice.random() * pace.radios < pace.spare_tellers:
            question.is_teller, airtime_s = True, sum(pace.airtime_s(len(piece)) for piece in question.pieces)
            at_s = now_s + min(_RIVAL_TELLERS, pace.radios) * airtime_s * self._dice.random() * (not is_first)
            hint = Packet(Way.HINT, question=question.name, depth=question.depth)
            self._floods += [(at_s, packet) for packet in question.packets(Way.FLOOD)]
            self._floods += [(at_s + n * pace.hop_s * self._dice.uniform(0.7, 1.3), hint) for n in _HINTS_AFTER_HOPS]

    def _hear_haul(self, now_s: float, sender: int, packet: Packet, question: _Question) -> None:
        haul, gain = Haul.decode(packet.body), packet.depth - question.depth
        if question.own and question.depth:
            question.own[1].pieces = [piece for piece in question.own[1].pieces if piece not in haul.pieces]
        if packet.to == self._number or (packet.to == TO_ALL and gain > 0 and question.is_teller):
            self._hops.offer(now_s, sender, packet, max(gain, 1) if question.depth else math.inf)
        elif gain <= 0 and question.depth:  # they are in hands as good
            reached = question.reached
            reached |= {item: min(packet.depth, reached.get(item, _DEEPEST)) for item in haul.items}
            question.haul.pieces = [each for each in question.haul.pieces if each not in haul.pieces]
            question.haul.receipts = [each for each in question.haul.receipts if each not in haul.receipts]

    def _take(self, now_s: float, sender: int, packet: Packet) -> None:
        if packet.way == Way.DOWN:
            self._hear_piece(now_s, sender, packet, packet.body[2:], int.from_bytes(packet.body[:2]))
        elif question := self._questions.get(packet.question):
            haul = Haul.decode(packet.body)
            self._routes |= {box: sender for _, box, _ in haul.receipts}
            self._gather(now_s + question.gathering_s, question, haul)

    def _gather(self, due_s: float, question: _Question, haul: Haul) -> None:
        reached, depth = question.reached, question.depth
        question.haul.pieces += [each for each in haul.pieces if reached.get(each, math.inf) > depth]
        question.haul.receipts += [each for each in haul.receipts if reached.get(each, math.inf) > depth]
        reached |= {item: min(depth, reached.get(item, depth)) for item in haul.items}
        for subtotal in haul.subtotals:
            question.haul.add_subtotal(subtotal)
        question.due_s, self._open[question.name] = min(question.due_s, due_s), question

    def _hand_on(self, now_s: float, question: _Question) -> None:
        if question.own and now_s >= min(question.own[0], question.due_s):
            (_, own), question.own = question.own, None
            self._gather(now_s, question, own)
        if not (question.haul and question.depth):
            question.due_s = math.inf
            if not question.own and question.want_s == math.inf:
                del self._open[question.name]
        elif now_s >= question.due_s and self._hops.has_room(now_s, question.name):
            depth, to = question.depth + (not question.is_teller), TO_ALL
            if question.haul.subtotals:  # taken by two, they would be counted twice
                nearer = (box for box, theirs in question.tellers.items() if theirs < depth)
                to = max(nearer, key=self._heard.__getitem__)
            body = question.haul.take(_HAUL_BYTES)
            self._hops.send(now_s, Packet(Way.UP, to, 0, question.name, depth, body), _TRIES_UP)
