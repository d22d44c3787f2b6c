"""The registry of a box with one controller, whose witnesses stand in for an inverter that remembers nothing."""

from collections.abc import Callable, Iterable
from functools import cached_property

import numpy as np

from fairvolt.control.registry.budget import BROADCAST_COST
from fairvolt.control.registry.owner import REQUEST_TIMEOUT_TICKS, RecordOwner
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.polls import Poll, Witnesses
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.control.registry.records import Answer, BarredScales, DeviceRecord, Engagement, Entry, Request
from fairvolt.control.registry.recovery import LONG_FREEZE_TICKS, Inheritance, Recovery, Stage
from fairvolt.control.registry.registry import Registry
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.transport import Message, MessageType, Transport
from fairvolt.control.registry.witness_messages import ONLY_CALLS, Claim, Memory, Testimony
from fairvolt.control.registry.witnesses import WitnessStore
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.signals import Action
from fairvolt.store.quorums import majority
from fairvolt.units import TICKS_PER_S, Array

_ROW = np.array([0])
_FREEZE_TICKS = TICKS_PER_S  # a replacement needs longer than this to take over the inverter
_BURST = 480  # messages; an engagement travels whole, in many parts
_HAND_BACK_TICKS = 8 * TICKS_PER_S  # then it may have been replaced, and must not begin to hand back
_TOO_NEW = "with a single neighbor, it acknowledges nothing so soon after its start"
_HELD = "it has just started, and listens for neighbors that were installed since"
_FOR_WITNESSES = (MessageType.STORE, MessageType.FETCH, MessageType.CLAIM, MessageType.CONFIRM)


class AgentRegistry(Registry):
    def __init__(self, fleet: Fleet, placement: Placement, seed: int, nonce: int, inherited: Inheritance) -> None:
        super().__init__(fleet, placement, seed, nonce)
        self.most_scale: float | None = None  # until the inverter has told its nameplate
        self.barred_scales = BarredScales()
        self.is_held = False  # its witnesses may be too few, so it claims nothing yet
        self.planned: frozenset[int] | None = None  # these two as `Recovery` takes them
        self.has_old_list = False
        self.answering: set[int] = set()  # neighbors that are no witnesses, and have answered as one would
        self.holds_inverter = False  # its command is in force, so no replacement can have acknowledged a change
        self.replicas = self._store = WitnessStore(self._answer_as_holder, nonce)
        self._device, self._nonce, self._inherited = int(self._ids[0]), nonce, inherited
        ids = frozenset(fleet.neighbors[fleet.neighbors != NOBODY].tolist())
        self._witnesses, self._has_had_lease = Witnesses(ids, nonce), False
        self.transport = Transport(_BURST, min(len(ids), BROADCAST_COST))
        self.transport.tune(fleet.settings)
        self._submitted_ticks: dict[Request, int] = {}
        self._held: list[Answer] = []
        self._saw_twin, self._seal_key = False, b""
        self._lets_go = False  # it acts on a release that is not stored yet
        self._confirm_tick: int | None = None  # unless that is stored by then
        needed, host = majority(len(ids)), int(placement.hosts[0])
        context = OwnerContext(self._device, host, needed, 1, [], self.transport, self._store)
        self._context = context._replace(most_hops=1, spare_copies=len(ids) - needed, witnesses=ids, seal=self.seal)

    @cached_property
    def recovery(self) -> Recovery:
        """Made at the first step, once the disk has been read."""
        own = self._table_record(0), self._inherited, self._nonce
        return Recovery(
            self._context,
            self._store,
            self._witnesses,
            *own,
            self._forget_copy_on,
            self.planned,
            self.has_old_list,
        )

    @property
    def is_current(self) -> bool:
        return bool(self.columns.ready[0])

    @property
    def is_blank(self) -> bool:
        """It has no record, on its disk or from its witnesses."""
        has_own = self._store.newest(self._device, self._device) or self._inherited.engagement.engaged
        return self.recovery.stage == Stage.CLAIMING and not has_own

    @property
    def has_copies(self) -> bool:
        return self.recovery.has_copies

    @property
    def has_requests(self) -> bool:
        return bool(self._submitted_ticks)

    @property
    def is_collecting(self) -> bool:
        """It has its own record and acts on it, but acknowledges nothing yet."""
        return self.recovery.stage == Stage.COLLECTING

    @property
    def why_silent(self) -> str:
        """Why it may not answer, if it may not. That goes for an answer that was held over a freeze too."""
        if self.is_held:
            return _HELD
        return self.recovery.delay if self.is_collecting or not self.is_current else ""

    @property
    def engagement(self) -> Engagement | None:
        """As last known; None until it has first caught up."""
        owner = self._owners.get(self._device)
        if not (owner and owner.record):
            return None
        return owner.engagement if self._lets_go else owner.record.engagement

    def is_new(self, request: Request) -> bool:
        """Its record is current, and would take this as a change."""
        return self.is_current and self._owners[self._device].would_take(request)

    def follow_on_from(self, starts: list[int]) -> None:
        """Its disk has every epoch that these earlier starts of its box have granted."""
        self._store.earlier_starts = starts

    def doubt(self) -> None:
        """At each lease. It neither acts nor answers until its witnesses confirm that no later start has taken over."""
        if self._has_had_lease:
            self.recovery.doubt()
        else:  # the first is part of its start
            self.recovery.confirm()
        self._has_had_lease = True
        self._follow()

    def follow_twin(self, is_commanding: bool) -> None:
        """Another start that takes its inverter has had the time to make changes, as during a long freeze."""
        if is_commanding and not self._saw_twin:
            self.recovery.doubt(frozen_ticks=LONG_FREEZE_TICKS + 1)
            self._follow()
        self._saw_twin = is_commanding

    def check_copies(self) -> None:
        """Afresh. A witness that knows of a later start refuses them."""
        if owner := self._owners.get(self._device):
            owner.upkeep.drop_record()
        self._check_copies(self._device)

    def call_neighbors(self) -> None:
        """Once, to see which are `answering`."""
        Poll.confirming(self._context, self._witnesses, self.recovery.epoch, ONLY_CALLS).step(self._tick)

    def start(self, rows: Array, stored: Iterable[Entry], blank: Array) -> None:
        self._store.start(self._device, stored)

    def submit(self, row: int, request: Request) -> None:
        self._submitted_ticks[request] = self._tick
        if self.is_current:
            if request.kind == "release" and self._confirm_tick is None:
                self._confirm_tick = self._tick + _HAND_BACK_TICKS
            owner, is_known = self._owners[self._device], self.most_scale is not None
            owner.most_scale, owner.most_scale_is_known = self.most_scale or 1.0, is_known
            owner.barred_scales = self.barred_scales
            super().submit(row, request)
        else:
            self.turn_away(request, self.why_silent)

    def answers(self) -> list[Answer]:
        answers, self._held, given = self._held + super().answers(), [], []
        for answer in answers:
            since_tick = self._submitted_ticks.get(answer.request, self._tick)
            is_promise = answer.status != "retry" and answer.request.kind != "note"  # a refusal must last too
            delay = self._delay(since_tick) if is_promise else ""
            if delay and self._tick < since_tick + REQUEST_TIMEOUT_TICKS:
                self._held.append(answer)
            else:
                self._submitted_ticks.pop(answer.request, None)
                given.append(Answer(answer.request, "retry", delay) if delay else answer)
        return given

    def _delay(self, since_tick: int) -> str:
        """Why it may not yet settle a request of that tick."""
        if why_silent := self.why_silent:
            return why_silent
        if self.recovery.roll_call.expects(since_tick):
            return "a neighbor is silent, and the others have yet to learn that it does without that one"
        # A twin that is away for less would take the word of their one witness, even on an old disk.
        is_new = self._tick <= self.recovery.granted_tick + LONG_FREEZE_TICKS
        return _TOO_NEW if len(self._witnesses.ids) == 1 and is_new and self.recovery.epoch > 1 else ""

    def lacking(self, row: int) -> str:
        return "recovering"

    def see(self, tick: int, measured: Array, fresh: Array) -> None:
        if tick - self._tick > _FREEZE_TICKS:
            self.recovery.doubt(frozen_ticks=tick - self._tick)
        self._tick = tick
        owner = self._owners.get(self._device)
        if self.is_current and self._seal_key != (key := self.seal.key()):
            self._seal_key = key
            self._busy.add(self._device)
        if not self.is_held:
            copied = (owner.copied or owner.record) if owner else None
            self.recovery.step(tick, copied, bool(owner and owner.page_is_lost))
        self._follow()

    def _step_owner(
        self, row: int, device: int, measurement: np.void | None, is_noted: Callable[[DeviceRecord], bool]
    ) -> None:
        """Only a box that has its inverter lets go before a release is stored. Any other may have been replaced."""
        super()._step_owner(row, device, measurement, is_noted)
        owner = self._owners[device]
        if not (owner.record and (stored := owner.record.engagement)) or owner.engagement == stored:
            self._lets_go, self._confirm_tick = False, None
            return
        self._lets_go |= not stored.engaged or (owner.record.enrolled and measurement is not None)
        if self._confirm_tick is not None and self._tick >= self._confirm_tick:
            self._confirm_tick = self._tick + _HAND_BACK_TICKS
            self.recovery.confirm()
            self._follow()

    def _follow(self) -> None:
        """Brings the row in line with the stage of its recovery."""
        recovery, epochs, device = self.recovery, self.epochs, self._device
        if recovery.stage not in (Stage.COLLECTING, Stage.CURRENT):
            self._release(_ROW, recovery.delay)
            epochs.held[0], epochs.epoch[0], epochs.fenced[0] = False, 0, recovery.stage == Stage.FENCED
        elif not epochs.held[0]:
            epochs.held[0], epochs.epoch[0] = True, recovery.epoch
            self._stamp(_ROW, Action.SET)
            if self.columns.version[0] < recovery.record.version:
                # Its driver knows when it wrote.
                rating = self._rating(0)._replace(reading_delay_ticks=0, meter_share=METER_SHARE)
                owner = RecordOwner(self._context, rating, recovery.record, recovery.epoch, self._answers)
                self._owners[device], self.columns.version[0] = owner, recovery.record.version
                self._timers.check_soon(self._tick, device)
            self._busy.add(device)

    def _hear(self, row: int, message: Message) -> None:
        if is_witness := message.host in self._witnesses.ids:
            self._witnesses.heard_ticks[message.host] = self._tick
        is_confirming = message.kind == MessageType.CONFIRM and message.detail != ONLY_CALLS
        if is_confirming or message.kind == MessageType.STORE:  # that start has its record by now
            self._store.may_have_twin_for.pop(message.device, None)
        if is_witness and message.kind == MessageType.CLAIM and (claim := Claim.of(message)):
            self._meet(message.host, claim.nonce, caught_up=False)
            start = self._witnesses.starts[message.host, claim.nonce]
            is_unconfirmed = not start.trusted and self.recovery.record.version > 0
            self._store.unconfirmed_for[message.device] = is_unconfirmed
            self._store.may_have_twin_for[message.device] = is_unconfirmed and not start.told_of_no_twin
        elif message.kind == MessageType.CLAIM:  # a newcomer's, for which it never confirms that it has no twin
            is_changed = self.recovery.record.version > 0
            self._store.unconfirmed_for[message.device] = self._store.may_have_twin_for[message.device] = is_changed
        if message.kind in (MessageType.FETCH_PAGE, MessageType.PAGE):
            self.recovery.pages.hear(message)
        elif message.kind in _FOR_WITNESSES:
            self._store.serve(self._device, self._context.host, message)
        elif is_witness:
            testimony = Testimony.of(message)
            self._meet(message.host, testimony.start, testimony.memory == Memory.CAUGHT_UP)
            self._witnesses.note_holdings(message)
            if self._witnesses.counts(message):
                super()._hear(row, message)
            elif self._witnesses.start_behind(message).trusted and (owner := self._owners.get(self._device)):
                owner.upkeep.hear(message)  # a spare copy
            self.recovery.hear(message)
            if self.is_current:
                self._follow()
        elif message.kind in (MessageType.GRANTED, MessageType.OUTRANKED):
            self.answering.add(message.host)

    def _meet(self, witness: int, start: int, caught_up: bool) -> None:
        if self._witnesses.meet(self._tick, witness, start, caught_up):  # its copies may be old or gone
            self._forget_copy_on(witness)
            self._doubt_after_silence()

    def _doubt_after_silence(self) -> None:
        """Its single witness has restarted, and may have forgotten all that a replacement stored there meanwhile.

        A box that would not write goes on, or each reboot of its neighbor would call for an operator.
        """
        witnesses, owner, engagement = self._witnesses, self._owners.get(self._device), self.engagement
        silent_ticks = self._tick - witnesses.vouched_tick
        # One that still probes is engaged as soon as that witness stores the outcome.
        would_write = owner and owner.record and owner.record.enrolled and engagement and engagement.asked_by
        if len(witnesses.ids) == 1 and silent_ticks > LONG_FREEZE_TICKS and would_write and not self.holds_inverter:
            self.recovery.doubt(frozen_ticks=silent_ticks)
            self._follow()

    def _forget_copy_on(self, witness: int) -> None:
        self._doubt_copies(self._device)
        self.recovery.forget_copy_on(witness)
        for owner in self._owners.values():
            owner.forget_copy_on(witness)

    def _commit(self, owner: RecordOwner, measurement: np.void | None) -> None:
        """The copies are the commit. A cut takes effect once the set-point is inside it, if there is a set-point."""
        owner.committing = owner.committing or (owner.copied if measurement is None else None)
        if owner.committing:
            owner.see_version(owner.committing.version)
            self._timers.check_soon(self._tick, self._device)

    def _renew_epoch(self, rows: Array) -> None:
        self.recovery.claim()
        self._follow()
