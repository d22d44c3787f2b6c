"""Promise 4, as far as the record alone shows it: epochs, versions, charge estimates and totals."""

from bisect import insort
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.audit.groups.grouping import Groups
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import CHARGE_ERROR, Plant
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.audit.safety.promise import past_rating
from fairvolt.audit.stream.columns import Bytes, Reals, Truths
from fairvolt.audit.stream.stretch import LATE_AGE_TICKS, Stretch
from fairvolt.compiled import Indices, kernel, maximum, minimum
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import Event
from fairvolt.scenario.switchgear import power_cuts
from fairvolt.units import TICKS_PER_S, Array

_TOTAL_ERROR = 0.01
_TOTAL_SETTLE_TICKS = 30 * TICKS_PER_S
_TOTAL_WRONG_TICKS = 10 * TICKS_PER_S


@dataclass(frozen=True)
class State:
    """What a device's inverter held from `tick` on."""

    tick: int
    version: int
    scale: float
    enrolled: bool
    epoch: int = 0
    last_outside_tick: int = -1  # the last at which its actual output was past this rating
    unseen_from: int | None = None  # the record has a break from that tick to this, which may hide any changes


class Durability:
    lasting = ("_epoch_shown", "_old_epoch", "_new_epoch_from")

    def __init__(self, plant: Plant, hosts: Array | None) -> None:
        self.tally = Tally()
        self._hosts = hosts
        self.restarts = 0
        self.worst_charge_error = 0.0
        self._plant, self._totals = plant, _Totals(plant, self.tally)
        self._states: dict[int, list[State]] = {}
        self._unseen_from: int | None = None
        self._last_shown = np.zeros(len(plant.kind), int), np.ones(len(plant.kind)), np.ones(len(plant.kind), bool)
        self._epoch_shown = np.zeros(len(plant.kind), np.int64)  # the highest so far
        self._crashes: list[Event] = []
        self._kills: list[Event] = []
        self._old_epoch = np.zeros(len(plant.kind), np.int64)
        self._new_epoch_from = np.full(len(plant.kind), NEVER)
        for event in (*plant.scenario.events, *power_cuts(plant.scenario)):
            self.add(event)

    def add(self, event: Event) -> None:
        if event.kind in ("kill", "wipe") and self._hosts is not None:
            self._kills.append(replace(event, devices=np.flatnonzero(np.isin(self._hosts, event.fields["hosts"]))))
        if event.kind == "crash":
            insort(self._crashes, event, key=lambda queued: queued.tick)

    def note_wires(self, tick: int) -> None:
        self._totals = _Totals(self._plant, self.tally)
        self._totals.unsettle(tick)

    def lose_track(self, tick: int) -> None:
        """From this tick until the next stretch, the record is missing or was written twice."""
        self._unseen_from = tick if self._unseen_from is None else min(tick, self._unseen_from)

    def note_restore(self, tick: int) -> None:
        """Epochs and versions go on from the backup's."""
        self.lose_track(tick)
        self._epoch_shown, self._old_epoch = np.zeros((2, len(self._epoch_shown)), np.int64)

    def states(self) -> dict[str, list[State]]:
        """By name, for each device whose state has ever differed from its row in devices.csv."""
        return {self._plant.scenario.devices.name[row]: [*states] for row, states in self._states.items()}

    def forget_before(self, tick: int) -> None:
        for row, states in list(self._states.items()):
            del states[: sum(state.tick < tick for state in states[1:])]
            states[0] = replace(states[0], tick=0, unseen_from=None)
            if len(states) == 1 and states[0].enrolled:
                del self._states[row]

    def feed(self, stretch: Stretch) -> None:
        self._check_epochs(stretch)
        self._epoch_shown = np.maximum(self._epoch_shown, stretch.block.epoch[-1])
        self._check_estimates(stretch)
        if self._unseen_from is not None:
            self._totals.unsettle(stretch.first_tick)
        self._follow_states(stretch)
        self._totals.feed(stretch)

    def _flag(self, rule: str, wrong: Array, stretch: Stretch, detail: Callable[[int, int], str]) -> None:
        self.tally.flag(rule, wrong, self._plant.scenario, stretch.first_tick, detail)

    def _check_epochs(self, stretch: Stretch) -> None:
        fenced = stretch.changes.rows("epoch") < self._epoch_shown  # the tick before shows nothing across a break
        if np.count_nonzero(fenced):
            self._flag("epoch fell", fenced & stretch.accepted, stretch, lambda t, d: "it commands in an earlier epoch")
        if not (self._crashes or self._kills or "epoch" in stretch.changes or (self._new_epoch_from < NEVER).any()):
            return
        epoch, before = stretch.block.epoch, stretch.before("epoch")
        if (epoch != before).any():
            self._flag("epoch fell", epoch < before, stretch, lambda t, d: f"epoch {epoch[t, d]} after {before[t, d]}")
            self.restarts += int(np.count_nonzero((epoch > before) & (before > 0)))
        while self._crashes and (due := _may_be_over(self._crashes[0], stretch)).any():
            event, at = self._crashes.pop(0), int(due.argmax())
            self._old_epoch[event.devices] = (before[at] if at > 0 else self._epoch_shown)[event.devices]
            # A real host may act on the event a little late.
            down_ticks = max(round(event.fields["down_s"] * TICKS_PER_S), TICKS_PER_S)
            self._new_epoch_from[event.devices] = event.tick + down_ticks
        self._follow_kills(stretch)
        if self._new_epoch_from.min(initial=NEVER) <= stretch.ticks[-1]:
            back = stretch.accepted & (stretch.ticks[:, None] >= self._new_epoch_from)
            reused = back & (epoch <= self._old_epoch)
            self._flag("epoch reused", reused, stretch, lambda t, d: f"restarted, yet commands in epoch {epoch[t, d]}")
            self._new_epoch_from[back.any(axis=0)] = NEVER
        self.tally.exercised |= self.restarts > 0

    def _follow_kills(self, stretch: Stretch) -> None:
        """A real kill keeps the wall clock's time, so it counts only where the record shows the controller down.

        An overloaded host looks dead too: before a kill that is late, and after its restart.
        """
        block, last = stretch.block, stretch.ticks[-1]
        on_the_wall = last + block.lag_s[-1] * TICKS_PER_S
        self._kills = [event for event in self._kills if on_the_wall <= _end_of(event)]
        for event in self._kills:
            if event.tick <= on_the_wall:
                down = event.devices[~block.running[-1, event.devices] & ~stretch.accepted[-1, event.devices]]
                self._old_epoch[down], self._new_epoch_from[down] = block.epoch[-1, down], max(_end_of(event), last + 1)

    def _check_estimates(self, stretch: Stretch) -> None:
        block, rows = stretch.block, self._plant.batteries
        earlier, error = stretch.earlier, np.empty((len(block), len(rows)), np.float32)
        now, before = ((each.soc, each.soc_estimate, each.command_age_ticks) for each in (block, earlier))
        _fill_errors(rows, *now, *before, block.running, stretch.accepted, error)
        if not error.max(initial=0) <= self.worst_charge_error:
            self.worst_charge_error = float(np.fmax.reduce(error, axis=None, initial=self.worst_charge_error))
            estimate = block.soc_estimate.take(rows, axis=1)
            driven = abs(block.cmd_kw) > abs(stretch.before("cmd_kw"))
            blind = np.isnan(estimate) & (driven & block.running & (block.command_age_ticks == 1)).take(rows, axis=1)
            self.tally.flag(
                "no charge estimate",
                blind & np.isnan(stretch.before("soc_estimate").take(rows, axis=1)),
                self._plant.scenario,
                stretch.first_tick,
                lambda t, b: f"it drives its battery at {block.cmd_kw[t, rows[b]]:.3f} kW without one",
                rows,
            )
        if self.worst_charge_error > CHARGE_ERROR:
            self.tally.flag(
                "charge estimate",
                error > CHARGE_ERROR,
                self._plant.scenario,
                stretch.first_tick,
                lambda t, b: (
                    f"it estimates {block.soc_estimate[t, rows[b]]:.5f}, and the truth is {block.soc[t, rows[b]]:.5f}"
                ),
                rows,
            )

    def _follow_states(self, stretch: Stretch) -> None:
        block, earlier = stretch.block, stretch.earlier
        columns = block.version, block.scale, block.enrolled, block.epoch
        old = earlier.version[-1], earlier.scale[-1], earlier.enrolled[-1]
        if (unseen_from := self._unseen_from) is not None:
            old = self._last_shown
        self._unseen_from, self._last_shown = (
            None,
            (block.version[-1].copy(), block.scale[-1].copy(), block.enrolled[-1].copy()),
        )
        changed = ~block.enrolled[0] & (stretch.first_tick == 0)
        for name, was in zip(("version", "scale", "enrolled"), old, strict=True):
            if name in stretch.changes or unseen_from is not None:
                changed |= (getattr(block, name) != was).any(axis=0)
        for row in changed.nonzero()[0].tolist():
            states = self._states.setdefault(row, [State(0, *(column[row].item() for column in old))])
            for at, tick in enumerate(stretch.ticks.tolist()):
                new, last = State(tick, *(column[at, row].item() for column in columns)), states[-1]
                if (new.version, new.scale, new.enrolled) != (last.version, last.scale, last.enrolled):
                    states.append(new if at else replace(new, unseen_from=unseen_from))
        if not self._states:
            return
        outside = past_rating(self._plant, block.p_kw, block.q_kvar, block.scale)
        for at, row in zip(*np.divmod(np.flatnonzero(outside), len(changed)), strict=True):
            states, tick = self._states.get(row, []), int(stretch.ticks[at])
            place = sum(state.tick <= tick for state in states) - 1
            if states:
                states[place] = replace(states[place], last_outside_tick=tick)
        gives = ~self._plant.connected(block.enrolled) & ((block.p_kw != 0) | (block.q_kvar != 0))
        driven = [abs(getattr(block, name)) > abs(stretch.before(name)) for name in ("cmd_kw", "cmd_kvar")]
        self._flag(
            "acts while not enrolled",
            gives | (~block.enrolled & ~stretch.on_own_settings & np.any(driven, axis=0)),
            stretch,
            lambda t, d: (
                f"it commands {block.cmd_kw[t, d]:.3f} kW, {block.cmd_kvar[t, d]:.3f} kvar"
                f" and gives {block.p_kw[t, d]:.3f} kW"
            ),
        )


@kernel
def _fill_errors(
    batteries: Indices,
    socs: Reals,
    estimates: Reals,
    age_ticks: Bytes,
    earlier_socs: Reals,
    earlier_estimates: Reals,
    earlier_age_ticks: Bytes,
    running: Truths,
    accepted: Truths,
    errors: FloatTable,
) -> None:
    for at in range(len(errors)):
        # An estimate answers the tick before its row, and a tiny battery moves by more than the tolerance in one.
        answered = socs[at - 1] if at else earlier_socs[-1]
        last_estimate = estimates[at - 1] if at else earlier_estimates[-1]
        last_age_ticks = age_ticks[at - 1] if at else earlier_age_ticks[-1]
        for column, d in enumerate(batteries):
            estimate, soc = estimates[at, d], socs[at, d]
            # A report has no time of its own. Only the command that is accepted with it shows that it is new.
            stale = (estimate == last_estimate[d]) & (last_age_ticks[d] > LATE_AGE_TICKS)
            late_by = abs(soc - answered[d]) * maximum(np.float32(age_ticks[at, d]) - 1, 0)
            error = maximum(minimum(abs(estimate - soc), abs(estimate - answered[d])) - late_by, 0)
            errors[at, column] = error * (running[at, d] & accepted[at, d] & ~stale)


def _end_of(kill: Event) -> int:
    return kill.tick + round(kill.fields["down_s"] * TICKS_PER_S)


def _may_be_over(crash: Event, stretch: Stretch) -> Array:
    """(ticks,). Hosts go by the foremost grid process's clock, so one that lags enough shows the restart early."""
    early_s = np.maximum(stretch.block.lag_s - crash.fields["down_s"], 0)
    return stretch.ticks + np.ceil(early_s * TICKS_PER_S) >= crash.tick


class _Totals:
    """A rule that keeps a total reports each controller's share of it. The shares must add up to the group's truth."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        zones = len(plant.scenario.zones)
        self._zone = plant.scenario.devices.zone.astype(np.intp)
        self._relayed = np.isin(np.arange(zones), relay_lanes(plant.scenario)[1])  # a relay's share is not reported
        self._changed = np.zeros(zones, int)
        self._last_right = np.zeros(len(plant.kind) + zones, int)
        self._groups: Groups | None = None

    def unsettle(self, tick: int) -> None:
        self._changed[:] = tick

    def feed(self, stretch: Stretch) -> None:
        block, groups, tick = stretch.block, stretch.groups, int(stretch.ticks[-1])
        share = block.total_kvar[-1]
        if np.isnan(share).all():
            self.unsettle(tick)
            return
        if groups is not self._groups:
            old = self._groups or groups
            self._changed[groups.zone[groups.kept_from(old) < 0]] = self._changed[
                old.zone[old.kept_from(groups) < 0]
            ] = tick
            self._groups = groups
        newly_asked = stretch.standing.asked_at >= stretch.first_tick
        self._changed[self._zone[(block.scale[-1] != stretch.earlier.scale[-1]) | newly_asked]] = tick
        holds = block.running[-1] & ~self._plant.is_stepper & ~np.isnan(share)
        # Controllers that only pass frames on hold shares too, of no group in particular: such a zone is judged whole.
        whole = np.isin(self._zone, self._zone[holds & ~groups.member])
        key = np.where(whole | ~groups.member, len(share) + self._zone, groups.spread(groups.first, 0))
        kept = np.bincount(key, np.where(holds, share, 0), len(self._last_right))
        truth = np.bincount(key, VAR_SHARE * self._plant.kva * block.scale[-1] * groups.member, len(kept))
        zone = np.r_[self._zone, np.arange(len(self._changed))]
        due = (tick - self._changed[zone] >= _TOTAL_SETTLE_TICKS) & ~self._relayed[zone]
        self._last_right[~due | (abs(kept - truth) <= _TOTAL_ERROR * truth + 1e-3)] = tick
        for place in np.flatnonzero(tick - self._last_right >= _TOTAL_WRONG_TICKS):
            scenario = self._plant.scenario
            title = scenario.devices.name[np.argmax(key == place)]
            detail = f"its controllers' shares add up to {kept[place]:.2f} kvar, and the truth is {truth[place]:.2f}"
            self._tally.add(Breach("total stays wrong", tick / TICKS_PER_S, detail, scenario.zones[zone[place]], title))
            self._tally.exercised = True
