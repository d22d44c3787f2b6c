"""An agent brings each witness that has started up to date: admits it, copies its record to it, and tells it so."""

from fairvolt.control.registry.floor import Rank
from fairvolt.control.registry.polls import Poll, Start, Witnesses
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.witness_messages import LastWord, Testimony

_SILENCE_TICKS = 50  # then it has gone again; its next answer will show if it has not
_WORD_GAP_TICKS, _REMINDER_GAP_TICKS, _COPY_GAP_TICKS = 4, 10, 5
_TRY_TICKS, _REST_TICKS = 200, 400  # a witness whose disk is full must not take up the radio for good


class Briefing:
    def __init__(self, context: OwnerContext, witnesses: Witnesses) -> None:
        self._context, self._witnesses = context, witnesses
        self._poll: Poll | None = None
        self._record: DeviceRecord | None = None  # the one that they must hold
        self._pupils: set[tuple[int, int]] = set()  # the starts that were admitted before that record was chosen
        self._held: dict[tuple[int, int], int] = {}  # the version that each has named
        self._began_tick = self._next_copy_tick = 0
        self._has_copied = False  # the first copy may overdraw the radio's budget, which changes keep empty

    def stop(self) -> None:
        """Its own epoch is in doubt."""
        self._poll = self._record = None

    def hear(self, answer: Message) -> None:
        if self._poll:
            self._poll.hear(answer)
        if self._record and answer.kind in (MessageType.GRANTED, MessageType.STORED):
            key = answer.host, Testimony.of(answer).start
            self._held[key] = max(self._held.get(key, 0), answer.version)

    def step(self, tick: int, epoch: int, record: DeviceRecord | None) -> None:
        """`record` is the last that a majority has stored under this epoch, if there is one yet."""
        starts = self._witnesses.starts.items()
        behind = {key: each for key, each in starts if not each.caught_up and tick - each.heard_tick < _SILENCE_TICKS}
        self._admit(tick, epoch, list(behind.values()))
        pupils = {key for key, start in behind.items() if start.admitted and self._witnesses.has_say(key[0], start)}
        if record and pupils:
            self._teach(tick, record, pupils)
        else:
            self._record = None

    def _admit(self, tick: int, epoch: int, behind: list[Start]) -> None:
        if all(start.admitted for start in behind):
            self._poll = None
            return
        poll = self._poll = self._poll or Poll.confirming(self._context, self._witnesses, epoch)
        if poll.won(tick) and not poll.refused:
            poll.admit()
        poll.note_no_twin()
        poll.step(tick)

    def _teach(self, tick: int, record: DeviceRecord, pupils: set[tuple[int, int]]) -> None:
        # Later changes count only what these very starts store, so they need not chase them.
        if not (self._record and pupils <= self._pupils):
            self._record, self._pupils, self._held, self._began_tick = record, pupils, {}, tick
            self._has_copied = False
        record, age_ticks, context = self._record, tick - self._began_tick, self._context
        if age_ticks % (_TRY_TICKS + _REST_TICKS) >= _TRY_TICKS:
            return
        lacking = {key for key in pupils if self._held.get(key, record.version) < record.version}
        if age_ticks % (_WORD_GAP_TICKS if lacking != pupils else _REMINDER_GAP_TICKS) == 0:
            starts = [nonce for _, nonce in sorted(pupils, key=lambda key: (key in lacking, key))]
            self._send(tick, LastWord(record.device, record.version, starts).message())
        must_wait = self._has_copied and context.transport.ticks_until_room_for_change(context.device)
        if lacking and tick >= self._next_copy_tick and not must_wait:
            self._next_copy_tick = tick + _COPY_GAP_TICKS
            copy = Message(MessageType.STORE, record.device, record.version, body=record.encode())
            self._has_copied |= self._send(tick, copy)

    def _send(self, tick: int, message: Message) -> bool:
        host = self._context.host
        message = message._replace(host=host, served_host=host, round=tick % 256)
        return self._context.transport.send(message.device, message, Rank.BRIEFING)
