"""An agent with an odd number of witnesses tells them which of them count, as two majorities may share only one.

A new start of a witness counts once the others hold a new roll, which a twin that it has replaced never gets.
Of three witnesses, one that is silent is left out, so that the other two are enough whatever befalls them next:

    all count <-> one is left out <-> that is sealed

Each step waits until both others hold the one before. So while either holds a seal, every majority knows of it.
"""

import zlib
from collections.abc import Callable

from fairvolt.control.registry.polls import Poll, Start, Witnesses
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.views import NO_WITNESS
from fairvolt.control.registry.witness_messages import ViewOffer
from fairvolt.store.quorums import majority

_GAP_TICKS, _EAGER_GAP_TICKS, _EAGER_TICKS = 10, 3, 20
_OVERDUE_TICKS, _LAST_CALL_TICKS, _GONE_TICKS = 8, 12, 20  # of silence
_VOUCHING_TICKS, _EAGER_VOUCHING_TICKS = 15, 60
_SEALING_TICKS = 50  # of silence; then another witness is down, or its disk is full

_Key = tuple[int, int]


class RollCall:
    def __init__(self, context: OwnerContext, witnesses: Witnesses, forget_copy_on: Callable[[int], None]) -> None:
        self._context, self._witnesses, self._forget_copy_on = context, witnesses, forget_copy_on
        self._listed: dict[int, Start] = {}  # by witness: its start on the roll
        self._may_be_sealed = False  # on some disk
        self._tick = self._sent_tick = self._changed_tick = 0

    @property
    def is_at_rest(self) -> bool:
        """It only asks who is there."""
        return not self._lacking()

    def expects(self, since_tick: int) -> bool:
        """One of three has not been heard since then, and the others could not yet do without it."""
        witnesses = self._witnesses
        unheard = any(self._tick - _SEALING_TICKS < tick < since_tick for tick in witnesses.heard_ticks.values())
        return witnesses.can_leave_one_out and unheard and not (witnesses.view.sealed and self.is_at_rest)

    def begin(self, tick: int, epoch: int, won: Poll) -> None:
        """It goes on from the newest view. A seal that may be stale is given again only to those with the record."""
        newest, self._changed_tick = max(won.view, self._witnesses.view), tick
        self._witnesses.view = newest._replace(epoch=epoch, number=0, sealed=newest.sealed and won.proves_seal)
        self._may_be_sealed = newest.left_out != NO_WITNESS

    def step(self, tick: int, version: int) -> None:
        """`version` is the last that a majority has stored under this epoch, or is about to."""
        self._tick = tick
        if self._witnesses.needs_roll:
            self._list_newcomers(version)
            self._announce()
        if self._witnesses.can_leave_one_out:
            self._follow_silence(version)
        self._call()

    def _list_newcomers(self, version: int) -> None:
        witnesses, view = self._witnesses, self._witnesses.view
        present = {key[0]: start for key, start in witnesses.starts.items() if self._is_present(start)}
        for witness, start in present.items():
            if (before := self._listed.get(witness)) is start or not start.trusted:
                continue
            if before is None and start.caught_up and start.view.roll == view.roll:
                self._listed[witness], start.announced = start, True
            elif not start.caught_up or start.version >= version:  # or it would vouch for what its twin has stored
                if before:
                    before.announced = False
                    self._forget_copy_on(witness)
                self._listed[witness] = start
                self._change(roll=zlib.crc32(witnesses.view.encode()))

    def _announce(self) -> None:
        """Once every majority that its twin could be part of has a member with the new roll."""
        view, count = self._witnesses.view, len(self._witnesses.ids)
        told = {id_ for id_, start in self._listed.items() if start.trusted and start.view.roll == view.roll}
        for witness in told:
            if len(told - {witness}) > count - majority(count) or (view.sealed and told - {witness, view.left_out}):
                self._listed[witness].announced = True

    def _follow_silence(self, version: int) -> None:
        witnesses, view = self._witnesses, self._witnesses.view
        if view.left_out == NO_WITNESS:
            gone = [witness for witness in witnesses.ids if self._silence(witness) > _GONE_TICKS]
            if len(gone) == 1 and self._others(gone[0], lambda start: start.caught_up):
                self._change(left_out=gone[0])
                self._forget_copy_on(gone[0])
            return
        start = self._listed.get(view.left_out)
        is_back = bool(start and start.announced and self._is_present(start) and start.view.roll == view.roll)
        is_held = not view.sealed and self._others(view.left_out, lambda start: start.view == view)
        if is_back and view.sealed:
            self._change(sealed=False)
        elif is_back and (is_held or not self._may_be_sealed):  # a full disk may never have taken the first step
            self._change(left_out=NO_WITNESS)
            self._may_be_sealed = False
        elif is_held and self._others(view.left_out, lambda start: start.caught_up and start.version >= version):
            self._change(sealed=True)
            self._may_be_sealed = True

    def _call(self) -> None:
        witnesses, lacking = self._witnesses, self._lacking()
        silences = map(self._silence, witnesses.ids if witnesses.can_leave_one_out else ())
        overdue = [ticks for ticks in silences if ticks >= _OVERDUE_TICKS]
        # If a single witness restarts, it matters how long ago it last knew of no replacement.
        unvouched_ticks = (self._tick - witnesses.vouched_tick) * (len(witnesses.ids) == 1)
        needs_word = unvouched_ticks >= _VOUCHING_TICKS
        is_news = bool(lacking) and self._tick - self._changed_tick < _EAGER_TICKS
        is_eager = is_news or any(ticks <= _GONE_TICKS for ticks in overdue)
        is_eager |= needs_word and unvouched_ticks < _EAGER_VOUCHING_TICKS
        is_due = self._tick - self._sent_tick >= (_EAGER_GAP_TICKS if is_eager else _GAP_TICKS)
        # Until a box that was left out for mere loss is back, the failure of another would stop every change.
        is_due |= any(_LAST_CALL_TICKS <= ticks < _GONE_TICKS for ticks in overdue)
        if is_due and (lacking or overdue or needs_word):
            message = ViewOffer(self._context.device, witnesses.view, [nonce for _, nonce in lacking]).message()
            self._context.transport.send(
                message.device, message._replace(host=self._context.host, round=self._tick % 256)
            )
            self._sent_tick = self._tick

    def _change(self, **fields: int) -> None:
        view = self._witnesses.view
        self._witnesses.view = view._replace(number=view.number + 1, **fields)  # type: ignore[arg-type]
        self._changed_tick, self._sent_tick = self._tick, 0

    def _lacking(self) -> list[_Key]:
        witnesses = self._witnesses
        if witnesses.needs_roll:
            due = {key: start for key, start in witnesses.starts.items() if self._listed.get(key[0]) is start}
        else:  # only to lift a seal from before `[neighbors]` was edited
            due = {key: start for key, start in witnesses.starts.items() if start.view.left_out != NO_WITNESS}
        return [
            key
            for key, start in due.items()
            if start.trusted and start.view != witnesses.view and self._silence(key[0]) <= _GONE_TICKS
        ]

    def _others(self, witness: int, test: Callable[[Start], bool]) -> bool:
        starts = [self._listed.get(other) for other in self._witnesses.ids - {witness}]
        return all(start and start.announced and self._is_present(start) and test(start) for start in starts)

    def _is_present(self, start: Start) -> bool:
        return self._tick - start.heard_tick <= _GONE_TICKS

    def _silence(self, witness: int) -> int:
        return self._tick - self._witnesses.heard_ticks.setdefault(witness, self._tick)
