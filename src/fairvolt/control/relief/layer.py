"""The relief of bottlenecks for a batch of controllers. A *duty* is one controller's part in one bottleneck."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from fairvolt import chance
from fairvolt.control.batch.rows import RowState, taken
from fairvolt.control.frames import Mail
from fairvolt.control.relief.bars import ABSORBING, KW, Barred
from fairvolt.control.relief.estimate import Seen, estimated, measured
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.knots import Knots
from fairvolt.control.relief.letters import Letter, rounded
from fairvolt.control.relief.need import FULL, Case, bars_under_spill, has_room, needed_bars, next_bars
from fairvolt.control.relief.patience import Patience
from fairvolt.control.relief.voices import Voices
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.units import Array

_STRIDE_TICKS = 5  # between two steps of the bars
_VARS_GONE_S, _EXCESS_S = 50, 12  # for a meter: slowly, unless the excess is large
_STEEP = 0.05
_AT_WORK = 0.2  # vars, as a share of the kva
_METER_MISSED_ROUNDS = 4
_NEARLY_FULL = FULL - 0.1


class Batch(Protocol):
    def zone_time_s(self, rows: Array) -> Array: ...
    def seen_by(self, rows: Array, ratio: Array) -> Seen: ...


class _Duties(RowState):
    def __init__(self, ids: Array, elements: Array) -> None:
        self.knots, self.voices = Knots(len(ids)), Voices(chance.keys(0, "relief", ids) + elements)
        self.patience = Patience(len(ids))
        self.has_claimed = np.zeros(len(ids), bool)  # by its estimate, in this round


class Relief:
    def __init__(self, settings: Array, earlier: "Relief | None" = None) -> None:
        """It goes on with those duties of an `earlier` one that are still there."""
        self._rows, _ = at = np.nonzero(settings["bottleneck"] != NOBODY)
        self._ids, self._own = settings["id"].copy(), taken(settings, self._rows)
        self._element, self._role = settings["bottleneck"][at], settings["bottleneck_duty"][at]
        self._passes_on, self._flows = settings["bottleneck_passes_on"][at], settings["bottleneck_flows"][at]
        self._is_behind = (self._role != Duty.RELAYS) & (self._role != Duty.METERS)
        self._vars_pu = settings["bottleneck_vars_pu"][at]
        self._round_s = settings["bottleneck_round_s"][at].clip(1).astype(float)
        self._lag_rounds = self._own["slowest_s"].sum(axis=1) / self._round_s  # until a reading shows a bar
        named = self._own["id"].tolist(), self._own["zone"].tolist(), self._element.tolist()
        self._names = [*zip(*named, strict=True)]
        self._duty_of = {name: duty for duty, name in enumerate(self._names)}
        self._state, self._stride = _Duties(self._own["id"], self._element), -1
        self.barred: Barred | None = None
        if earlier and (kept := [name for name in self._names if name in earlier._duty_of]):
            old, new = (np.array([each._duty_of[name] for name in kept]) for each in (earlier, self))
            self._state.restore(new, earlier._state.save(old))

    def restart(self, rows: Array) -> None:
        duties = np.flatnonzero(np.isin(self._rows, rows))
        self._state.restore(duties, _Duties(self._own["id"], self._element).save(duties))

    def step(
        self, tick: int, mail: Sequence[tuple[int, Mail]], running: Array, ratio: Array, batch: Batch
    ) -> list[Mail]:
        """`running` and `ratio` have a value for each row."""
        if tick // _STRIDE_TICKS != self._stride:
            self._stride = tick // _STRIDE_TICKS
            self._move_on(tick, running[self._rows], ratio[self._rows], batch)
        if mail:
            self._hear(tick, mail)
        letters = []
        for duty in self._state.voices.speakers(tick, self._passes_on).tolist():
            if running[self._rows[duty]]:
                device, zone, element = self._names[duty]
                letters.append(Mail(device, int(NOBODY), self._state.knots.letter(duty, zone, element).body()))
        return letters

    def _move_on(self, tick: int, running: Array, ratio: Array, batch: Batch) -> None:
        knots, rounds = self._state.knots, batch.zone_time_s(self._rows) / self._round_s
        if len(new := np.flatnonzero(running & self._state.patience.is_new)):
            seen = batch.seen_by(self._rows[new], ratio[new])
            self._state.patience.begin(new[seen.able], (abs(seen.q_kvar) > _AT_WORK * self._own["kva"][new])[seen.able])
        if len(duties := np.flatnonzero(running & (np.floor(rounds) != knots.round))):
            self._begin_round(tick, duties, batch.seen_by(self._rows[duties], ratio[duties]), rounds[duties])
        is_barred, self.barred = running & knots.are_barred(), None
        if len(meters := np.flatnonzero(is_barred & (self._role == Duty.METERS))):
            self._end_needless_bars(tick, meters, batch.seen_by(self._rows[meters], ratio[meters]), rounds[meters])
        if len(held := np.flatnonzero(is_barred & self._is_behind)):
            self.barred = self._barred(held, rounds[held], ratio[held], batch)

    def _begin_round(self, tick: int, duties: Array, seen: Seen, rounds: Array) -> None:
        knots, role = self._state.knots, np.where(seen.able & np.isfinite(seen.v_pu), self._role[duties], Duty.RELAYS)
        knots.roll(duties, rounds)
        self._state.voices.drop_news(duties)
        has_lost_meter = (role == Duty.FOLLOWS_METER) & (knots.unmetered_rounds[duties] > _METER_MISSED_ROUNDS)
        if (chosen := (role == Duty.ESTIMATES) | (role == Duty.ESTIMATES_ALONE) | has_lost_meter).any():
            self._claim_by_estimate(tick, duties[chosen], seen.of(chosen))
        if (chosen := role == Duty.METERS).any():
            self._claim_by_meter(tick, duties[chosen], seen.of(chosen), rounds[chosen])

    def _end_needless_bars(self, tick: int, meters: Array, seen: Seen, rounds: Array) -> None:
        knots, case = self._state.knots, self._measured(meters, seen, rounds)
        # With kW barred, the vars are too, whether or not its zone wants any.
        has_kw = knots.last_agreed(meters)[:, KW].any(axis=1)
        case = case._replace(vars_ratio=np.where(has_kw, seen.ratio.clip(-1, 1), case.vars_ratio))
        has_ended = seen.able & has_room(case) & ~bars_under_spill(case).any(axis=1)
        knots.void(meters[has_ended])
        self._state.voices.note_news(meters[has_ended], tick)

    def _barred(self, duties: Array, rounds: Array, ratio: Array, batch: Batch) -> Barred:
        knots, rows = self._state.knots, self._rows[duties]
        bars = knots.bars_at(duties, rounds, ratio)
        if len(own := np.flatnonzero(self._role[duties] != Duty.FOLLOWS_METER)):
            # A cloud makes room far sooner than the next claims could say so.
            is_free = own[has_room(self._estimated(duties[own], batch.seen_by(rows[own], ratio[own])))]
            bars[is_free] = 0
        is_binding = bars[:, ABSORBING] - 1 > ratio.clip(-1, 0)
        return Barred(rows, bars.astype(np.float32), is_binding * self._vars_pu[duties])

    def _estimated(self, duties: Array, seen: Seen) -> Case:
        return estimated(taken(self._own, duties), Flows.of(self._flows[duties]), seen)

    def _measured(self, duties: Array, seen: Seen, rounds: Array) -> Case:
        bars = self._state.knots.bars_at(duties, rounds - self._lag_rounds[duties], seen.ratio)
        return measured(taken(self._own, duties), Flows.of(self._flows[duties]), seen, bars)

    def _claim_by_estimate(self, tick: int, duties: Array, seen: Seen) -> None:
        state, case = self._state, self._estimated(duties, seen)
        last, round_s = state.knots.last_agreed(duties), self._round_s[duties]
        unseen_s = _METER_MISSED_ROUNDS * round_s * (self._role[duties] == Duty.FOLLOWS_METER)
        bars = rounded(state.patience.bars(duties, case, last, round_s, unseen_s))
        # Silence keeps the bars as they are, so their end must be told too.
        tells = bars.any(axis=1) | state.has_claimed[duties]
        state.has_claimed[duties] = bars.any(axis=1)
        state.knots.claim(duties[tells], bars[tells], by_meter=False)
        state.voices.note_news(duties[tells & (self._role[duties] != Duty.ESTIMATES_ALONE)], tick)

    def _claim_by_meter(self, tick: int, duties: Array, seen: Seen, rounds: Array) -> None:
        knots, case = self._state.knots, self._measured(duties, seen, rounds)
        last = knots.last_agreed(duties)
        excess = abs(case.fed_within(last)) - case.allowed
        step = self._round_s[duties] * np.maximum(1 / _VARS_GONE_S, excess / _EXCESS_S)
        # During a steep ramp a reading may be ahead of that lag, and would pass for room.
        now, before = (knots.bars_at(duties, rounds - lags * self._lag_rounds[duties], seen.ratio) for lags in (0, 2))
        kept = last * ((now - before)[:, KW] > _STEEP).any(axis=1, keepdims=True)
        bars = rounded(np.max([next_bars(case, last, step), bars_under_spill(case), kept], axis=0))
        # It also speaks while those behind it might otherwise hold back by their estimates.
        estimate = self._estimated(duties, seen)._replace(allowed=np.full(len(duties), _NEARLY_FULL))
        tells = (bars + last + needed_bars(estimate)).any(axis=1)
        knots.claim(duties[tells], bars[tells], by_meter=True)
        self._state.voices.note_news(duties[tells], tick)

    def _hear(self, tick: int, mail: Sequence[tuple[int, Mail]]) -> None:
        knots, voices, with_news = self._state.knots, self._state.voices, []
        read, echoes = {body: Letter.read(body) for body in {letter.body for _, letter in mail}}, []
        for row, letter in mail:
            if not (told := read[letter.body]):
                continue
            duty = self._duty_of.get((self._ids.item(row), told.zone, told.element))
            if duty is not None and knots.is_current(duty, told):
                is_news, is_whole = knots.merge(duty, told)
                with_news += [duty] * is_news
                echoes += [duty] * is_whole
        if with_news:
            voices.note_news(np.array(with_news), tick)
        for duty in echoes:
            voices.note_echo(duty)
