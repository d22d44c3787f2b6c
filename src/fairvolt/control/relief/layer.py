"""The relief of bottlenecks for a batch of controllers."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from fairvolt import chance
from fairvolt.control.batch.rows import RowState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.frames import Mail
from fairvolt.control.relief.bars import ABSORBING, KW, Barred, are_wider, withheld_vars
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.estimate import Seen
from fairvolt.control.relief.freeing import Freeing
from fairvolt.control.relief.knots import Knots
from fairvolt.control.relief.leeway import Leeway
from fairvolt.control.relief.letters import Letter, rounded
from fairvolt.control.relief.meters import Meters
from fairvolt.control.relief.need import has_room
from fairvolt.control.relief.patience import Patience
from fairvolt.control.relief.solitude import outlasting, own_bars, solitude
from fairvolt.control.relief.turns import Turns
from fairvolt.control.relief.voices import Voices
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.signals import Why
from fairvolt.units import TICK_S, Array

_STRIDE_TICKS = 5  # between two steps of the bars
_STRIDE_S = _STRIDE_TICKS * TICK_S
_GLANCE_STRIDES = 6
_AT_WORK = 0.2  # vars, as a share of the kva
_METER_MISSED_ROUNDS = 4


class Batch(Protocol):
    def zone_time_s(self, rows: Array) -> Array: ...
    def common_ratio(self, rows: Array) -> Array: ...
    def silent_s(self, rows: Array) -> Array: ...
    def seen_by(self, rows: Array, ratio: Array) -> Seen: ...


class _State(RowState):
    def __init__(self, table: Duties) -> None:
        ids, count = table.own["id"], len(table.rows)
        self.voices = Voices(chance.keys(0, "relief", ids) + table.element)
        self.turns = Turns(chance.keys(0, "relief turns", ids) + table.element)
        self.knots, self.patience, self.leeway = (
            Knots(count),
            Patience(count),
            Leeway(count),
        )
        self.ratio = np.zeros(count, np.float32)
        self.has_claimed = np.zeros(count, bool)  # by its estimate, in this round
        self.hides_loading = np.zeros(count, bool)  # a spill of its own hides the loading from its meter


class Relief:
    def __init__(self, settings: Array, earlier: "Relief | None" = None) -> None:
        """It goes on with those duties of an `earlier` one that are still there."""
        self._ids, self._table = settings["id"].copy(), Duties(settings)
        self._state, self._stride = _State(self._table), -1
        self.barred: Barred | None = None
        if earlier and (kept := [name for name in self._table.names if name in earlier._table.named]):
            old, new = (np.array([each._table.named[name] for name in kept]) for each in (earlier, self))
            self._state.restore(new, earlier._state.save(old))

    def restart(self, rows: Array) -> None:
        duties = np.flatnonzero(np.isin(self._table.rows, rows))
        self._state.restore(duties, _State(self._table).save(duties))

    def step(
        self, tick: int, mail: Sequence[tuple[int, Mail]], running: Array, reports: Array, batch: Batch
    ) -> list[Mail]:
        """`running` and `reports` have a value for each row."""
        rows = self._table.rows
        if tick // _STRIDE_TICKS != self._stride:
            self._stride = tick // _STRIDE_TICKS
            self._state.ratio, droops = reports["ratio"][rows], reports["why"][rows] == Why.DROOP
            self._state.hides_loading = droops & (self._state.ratio < -1) & (self._table.role == Duty.FOLLOWS_METER)
            self._move_on(tick, running[rows], batch)
        if mail:
            self._hear(tick, mail)
        letters = []
        for duty in self._state.voices.speakers(tick, self._table.passes_on).tolist():
            if running[rows[duty]]:
                device, zone, element = self._table.names[duty]
                letters.append(Mail(device, int(NOBODY), self._state.knots.letter(duty, zone, element).body()))
        return letters

    def _seen(self, duties: Array, batch: Batch) -> Seen:
        return batch.seen_by(self._table.rows[duties], self._state.ratio[duties])

    def _move_on(self, tick: int, running: Array, batch: Batch) -> None:
        state, table, knots = self._state, self._table, self._state.knots
        rounds = batch.zone_time_s(table.rows) / table.round_s
        if len(new := np.flatnonzero(running & state.patience.is_new)):
            seen = self._seen(new, batch)
            state.patience.begin(tick, new[seen.able], (abs(seen.q_kvar) > _AT_WORK * table.own["kva"][new])[seen.able])
        if len(duties := np.flatnonzero(running & (np.floor(rounds) != knots.round))):
            self._begin_round(tick, duties, self._seen(duties, batch), rounds[duties])
        if self._stride % _GLANCE_STRIDES == 0 and len(
            duties := np.flatnonzero(running & table.is_trunk & table.has_no_meter)
        ):
            state.patience.glance(
                duties, table.estimated(duties, self._seen(duties, batch)), _GLANCE_STRIDES * _STRIDE_S
            )
        if len(duties := state.turns.take(rounds, knots.is_told)):
            self._claim_in_turn(tick, duties)
        is_barred, self.barred = running & knots.are_barred(), None
        if len(duties := np.flatnonzero(is_barred & (table.role == Duty.METERS))):
            knots.void(ended := Meters(table, knots, duties, self._seen(duties, batch), rounds[duties]).with_room())
            state.voices.note_news(ended, tick)
        state.leeway.pass_time(_STRIDE_S)
        state.leeway.note_bars(is_barred, knots.is_caught_up())
        alone = solitude(batch.silent_s(table.rows))
        if len(duties := np.flatnonzero((is_barred | running & (alone * state.ratio != 0)) & table.is_behind)):
            self.barred = self._barred(duties, rounds[duties], alone[duties], batch)

    def _begin_round(self, tick: int, duties: Array, seen: Seen, rounds: Array) -> None:
        state, knots = self._state, self._state.knots
        knots.roll(duties, rounds)
        state.voices.drop_news(duties)
        state.turns.drop(duties)
        role = np.where(seen.able & np.isfinite(seen.v_pu), self._table.role[duties], Duty.RELAYS)
        has_lost_meter = (role == Duty.FOLLOWS_METER) & (knots.unmetered_rounds[duties] > _METER_MISSED_ROUNDS)
        if (chosen := (role == Duty.ESTIMATES) | (role == Duty.ESTIMATES_ALONE) | has_lost_meter).any():
            self._claim_by_estimate(tick, duties[chosen], seen.of(chosen))
        # A device's own spill looks like room to its meter, which would be rounds late when that spill ends. So the
        # device holds the bars.
        if (chosen := state.hides_loading[duties] & ~has_lost_meter & knots.last_agreed(duties).any(axis=1)).any():
            knots.hold(duties[chosen])
            state.voices.note_news(duties[chosen], tick)
        if (chosen := role == Duty.METERS).any():
            speakers, bars = Meters(self._table, knots, duties[chosen], seen.of(chosen), rounds[chosen]).claims()
            knots.claim(speakers, bars, by_meter=True)
            state.voices.note_news(speakers, tick)
            # Whoever has missed the end of the bars would keep them.
            meters = duties[chosen]
            knots.void(ended := meters[knots.have_lately_ended(meters)])
            state.voices.note_news(ended, tick)

    def _claim_by_estimate(self, tick: int, duties: Array, seen: Seen) -> None:
        state, table = self._state, self._table
        last, round_s, role = state.knots.last_agreed(duties), table.round_s[duties], table.role[duties]
        unseen_s = _METER_MISSED_ROUNDS * round_s * (role == Duty.FOLLOWS_METER)
        bars = state.patience.bars(tick, duties, case := table.estimated(duties, seen), last, round_s, unseen_s)
        bars = rounded(np.maximum(bars, outlasting(case, last * (unseen_s > 0)[:, None])))
        waits = table.is_trunk[duties]
        state.turns.wait(duties[waits], bars[waits], last[waits], state.knots.round[duties[waits]])
        # Silence keeps the bars as they are, so their end must be told too.
        tells = (bars.any(axis=1) | state.has_claimed[duties]) & ~waits
        state.has_claimed[duties] = bars.any(axis=1)
        state.knots.claim(duties[tells], bars[tells], by_meter=False)
        state.voices.note_news(duties[tells & (role != Duty.ESTIMATES_ALONE)], tick)

    def _claim_in_turn(self, tick: int, duties: Array) -> None:
        knots, bars = self._state.knots, self._state.turns.bars[duties]
        is_news = ~knots.is_told[duties] | are_wider(bars, knots.claimed(duties))
        knots.claim(duties[is_news], bars[is_news], by_meter=False)
        self._state.voices.note_news(duties[is_news], tick)

    def _barred(self, duties: Array, rounds: Array, alone: Array, batch: Batch) -> Barred:
        table, knots, ratio = self._table, self._state.knots, self._state.ratio[duties]
        bars, planned = knots.bars_at(duties, rounds, ratio), knots.widest_ahead(duties) * (alone == 0)[:, None]
        (freed, lent), freeing = np.zeros((2, len(duties))), np.zeros((3, len(duties)))
        if len(at := np.flatnonzero(table.has_no_meter[duties] | (alone > 0))):
            seen = self._seen(estimating := duties[at], batch)
            case, is_unmetered = table.estimated(estimating, seen, alone[at] > 0), table.has_no_meter[estimating]
            # A silent device's own spill stands for its zone's. If each fits its share, so do all together.
            rows = table.rows[estimating]
            is_silent = batch.silent_s(rows) > SILENCE_S
            common = case.spilling_at_most(np.where(is_silent, ratio[at], batch.common_ratio(rows)))
            is_roomy = has_room(common)
            # A cloud makes room far sooner than the next claims could say so.
            free = at[is_unmetered & is_roomy & (has_room(case.unspilled()) if (common.ratio < -1).any() else True)]
            bars[free] = planned[free] = 0
            # A trunk's vars move its whole zone, which would ring between a spill and their slow return.
            few = at[is_unmetered & ~table.is_trunk[estimating]]
            bars[few] = self._state.leeway.eased(duties[few], bars[few], ratio[few])
            if alone.any():
                bars[at] += alone[at, None] * (own_bars(case, bars[at] * ~is_unmetered[:, None]) - bars[at])
            by_spill, in_zone = Freeing.of(case, bars[at]), is_unmetered * (1 - alone[at])
            by_zone = np.where(is_roomy, bars[at, ABSORBING], by_spill.by_zone(common))
            freed[at], freeing[:, at] = np.maximum(by_zone * is_unmetered, by_spill.by_own_spill(case)), by_spill
            left = (bars[at] - freed[at, None]).clip(0) * in_zone[:, None]
            lent[at] = self._state.leeway.lend(table, estimating, seen, left, _STRIDE_S)
        withheld, relieves = withheld_vars(bars, ratio), np.asarray((bars + planned)[:, KW].any(axis=1))
        bars[:, ABSORBING] -= lent + freed
        # Ahead of a trunk's bars a weak zone would spill, and make the very room that ends them. So those are not
        # announced.
        coming = (withheld_vars(planned, ratio) - withheld).clip(0) * ~table.is_trunk[duties]
        lost_pu = np.c_[withheld > 0, lent, coming] * table.vars_pu[duties, None]
        by_freeing = Freeing(*freeing).effects(table.own["swing_pu"][duties, 1], table.vars_pu[duties])
        effects = np.c_[lost_pu, by_freeing, bars[:, ABSORBING]]
        return Barred(table.rows[duties], bars.astype(np.float32), relieves, effects)

    def _hear(self, tick: int, mail: Sequence[tuple[int, Mail]]) -> None:
        state, knots, with_news = self._state, self._state.knots, []
        read, echoes = {body: Letter.read(body) for body in {letter.body for _, letter in mail}}, []
        for row, letter in mail:
            if not (told := read[letter.body]):
                continue
            duty = self._table.named.get((self._ids.item(row), told.zone, told.element))
            if duty is not None and knots.is_current(duty, told) and not (told.void and state.hides_loading[duty]):
                is_news, is_whole = knots.merge(duty, told)
                # Or its sender lacks some.
                with_news += [duty] * (is_news or (not is_whole and self._table.is_trunk.item(duty)))
                echoes += [duty] * is_whole
        if with_news:
            state.voices.note_news(np.array(with_news), tick)
        for duty in echoes:
            state.voices.note_echo(duty)
