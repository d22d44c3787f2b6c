"""Promise 5: a controller that has heard nothing for 2 s never pushes its bus away from 1.0 pu, nor oscillates.

Nor does an inverter on its standby curve.
"""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import FlagTable
from fairvolt.audit.fairness.ratios import FULL_RAMP, table_kw
from fairvolt.audit.fallback.hunting import Hunting
from fairvolt.audit.fallback.standby import Following
from fairvolt.audit.fallback.swings import Swings
from fairvolt.audit.physics.plant import SILENT_TICKS, Plant, Ratings
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.columns import Bytes, Counts, Numbers, Reals, Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Flags, Floats, Indices, array_of, kernel, maximum, minimum, single, where
from fairvolt.grid.block import Block
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array

_REACTION_STEPS = 2  # a reading reaches the inverter as a command a tick later, or two
_OUTPUT_SLACK = 0.005  # of kva


class Fallback:
    lasting = ("_swings", "_hunting")

    def __init__(self, plant: Plant, safety: Tally) -> None:
        self.tally = Tally()
        self._plant = plant
        self._direction, self._swings = _Direction(plant, self.tally), Swings(plant, self.tally)
        self._following, self._hunting = Following(plant, safety, self.tally), Hunting(plant, self.tally)

    def feed(self, stretch: Stretch) -> None:
        silent, groups = stretch.silent.any(axis=0) if stretch.any_silent else stretch.silent[0], stretch.groups
        (rows,) = (silent & stretch.active).nonzero()
        if not self.tally.exercised and stretch.any_silent:
            cut_off = silent & (groups.spread(groups.size, 0) == 1) & (self._plant.kva > 0)
            self.tally.exercised = bool(len(rows) or cut_off.any())
        self._direction.feed(stretch, rows)
        self._direction.note_hearing(stretch)
        self._swings.feed(stretch)
        self._following.feed(stretch)
        self._hunting.feed(stretch)


class _Direction:
    """Holds each command under an envelope that falls to zero at the ramp limit once its way is the wrong one."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        self._caps = np.zeros((2, 2, 2, len(plant.kind)), np.float32)  # command or output; up or down; kW or kvar
        self._carried = np.zeros(len(plant.kind), bool)
        self._heard_late_ticks = np.zeros(len(plant.kind), np.int64)
        self._follows = -np.expm1(-TICK_S / np.maximum(plant.own_lag_s, 1e-9))

    def note_hearing(self, stretch: Stretch) -> None:
        """A host that is behind dates a frame by the tick that it is working on, so its log overstates the silence."""
        block, earlier = stretch.block, stretch.earlier
        _note_lateness(
            stretch.accepted, block.command_age_ticks, block.silent_ticks, earlier.silent_ticks, self._heard_late_ticks
        )

    def feed(self, stretch: Stretch, rows: Array) -> None:
        carried, self._carried = self._carried, np.zeros(len(self._carried), bool)
        if not len(rows):
            return
        self._carried[rows] = True
        plant, block, earlier = self._plant, stretch.block, stretch.earlier
        # An inverter that is delayed, or does not do as told, is judged by its command alone.
        wayward = (plant.delay_ticks > 0) | (plant.kvar_gain != plant.useful_kvar) | block.service.any(axis=0)
        alone = stretch.silent & ~stretch.on_standby & ~stretch.on_own_settings
        of_each = self._follows, self._heard_late_ticks, wayward, stretch.standing.faulty
        own = _Envelopes(self._caps[0], self._caps[1], *of_each, plant.doubt_pu)
        now, before = (_Shown.of(each, _pushed_kw(plant, each)) for each in (block, earlier))
        wrong, barred = np.zeros(alone.shape, bool), np.empty((2, len(carried)), bool)
        _find_pushes(own, plant.ratings, now, before, alone, stretch.accepted, carried, barred, wrong)

        def detail(at: int, column: int) -> str:
            cell = at, rows[column]
            v_pu = stretch.before("read_pu" if stretch.standing.faulty[rows[column]] else "v_pu")
            return (
                f"silent for {block.silent_ticks[cell] / TICKS_PER_S} s at {v_pu[cell]:.4f} pu, it commands"
                f" {block.cmd_kw[cell]:.3f} kW, {block.cmd_kvar[cell]:.3f} kvar and gives {block.q_kvar[cell]:.3f} kvar"
            )

        self._tally.flag("pushes away", wrong.take(rows, axis=1), plant.scenario, stretch.first_tick, detail, rows)


def _pushed_kw(plant: Plant, block: Block) -> Array:
    """What a job gives up so that the rating has room for vars is no push, just as with sun."""
    kw = table_kw(plant, block)[1]
    if plant.has_jobs:
        at_rating = np.hypot(block.p_kw, block.q_kvar) >= plant.kva * block.scale - 10 * plant.rounding_kw
        kw[at_rating & (kw * block.job_kw < 0) & (block.p_kw * block.job_kw > 0)] = 0
    return kw


class _Envelopes(NamedTuple):
    command_caps: Annotated[Array, array_of(np.float32, 3)]
    output_caps: Annotated[Array, array_of(np.float32, 3)]
    follows: Floats
    heard_late_ticks: Indices
    wayward: Flags
    faulty: Flags
    doubt_pu: float


class _Shown(NamedTuple):
    kw: Reals  # in the table's terms
    p_kw: Reals
    q_kvar: Reals
    cmd_kw: Reals
    cmd_kvar: Reals
    v_pu: Reals
    read_pu: Reals
    silent_ticks: Counts
    command_age_ticks: Bytes
    epoch: Numbers

    @classmethod
    def of(cls, block: Block, kw: Array) -> "_Shown":
        return cls(kw, *(getattr(block, name) for name in cls._fields[1:]))


@kernel
def _find_pushes(
    own: _Envelopes,
    ratings: Ratings,
    now: _Shown,
    earlier: _Shown,
    alone: Truths,
    accepted: Truths,
    carried: Flags,
    barred: FlagTable,
    wrong: FlagTable,
) -> None:
    """`barred` is room for whether each device may not push up, and down."""
    for at in range(len(wrong)):
        before = now if at else earlier
        for d in range(len(carried)):
            read_pu = before.read_pu[at - 1, d]
            v_pu = where(own.faulty[d], read_pu, before.v_pu[at - 1, d])
            is_due = alone[at, d] & (now.silent_ticks[at, d] >= SILENT_TICKS + own.heard_late_ticks[d])
            barred[0, d] = is_due & (minimum(v_pu, read_pu) > single(1 + own.doubt_pu))
            barred[1, d] = is_due & (maximum(v_pu, read_pu) < single(1 - own.doubt_pu))
        for side, of_vars in np.ndindex((2, 2)):
            way, command_cap, output_cap = (
                single(1 - 2 * side),
                own.command_caps[side, of_vars],
                own.output_caps[side, of_vars],
            )
            commands, outputs = (now.cmd_kvar, now.q_kvar) if of_vars else (now.cmd_kw, now.kw)
            last_commands, last_outputs = (before.cmd_kvar, before.q_kvar) if of_vars else (before.cmd_kw, before.kw)
            for d in range(len(carried)):
                step, rounding, age_ticks = (
                    ratings.step_kw[d],
                    10 * ratings.rounding_kw[d],
                    now.command_age_ticks[at, d],
                )
                command, output = maximum(way * commands[at, d], 0), maximum(way * outputs[at, d], 0)
                last_command, goes_on = maximum(way * last_commands[at - 1, d], 0), carried[d] | (at > 0)
                # Panels that give nothing may be curtailed by more than the sun shows, and that fades with the lag too.
                hidden = where((side > of_vars) & ratings.is_solar[d] & (now.p_kw[at, d] <= 0), ratings.kw[d], 0)

                cap = where(goes_on, command_cap[d], last_command + _REACTION_STEPS * step)
                # A restarted controller must ramp from the output, which may lag behind the last command.
                is_first = now.epoch[at, d] != before.epoch[at - 1, d]
                cap = where(is_first, maximum(cap, way * last_outputs[at - 1, d] + step), cap)
                cap = maximum(cap - where(accepted[at, d] | (age_ticks > COMMAND_LIFE_TICKS), step, 0), 0)
                command_cap[d] = where(barred[side, d], cap, command + _REACTION_STEPS * step)
                cap = where(goes_on, output_cap[d], maximum(way * last_outputs[at - 1, d], 0) + hidden)
                output_cap[d] = where(barred[side, d], cap + own.follows[d] * (command_cap[d] - cap), output + hidden)

                # The envelope leaves time to react, but the command that answers the very deadline needs none.
                is_due = barred[side, d] & (now.silent_ticks[at, d] == SILENT_TICKS) & (age_ticks == 1)
                stays = is_due & (command > maximum(last_command - FULL_RAMP * step, 0) + rounding)
                gives = ~own.wayward[d] & (output > output_cap[d] + _OUTPUT_SLACK * ratings.kva[d])
                wrong[at, d] |= stays | gives | (command > command_cap[d] + rounding)


@kernel
def _note_lateness(
    accepted: Truths, age_ticks: Bytes, silent_ticks: Counts, earlier: Counts, late_ticks: Indices
) -> None:
    for at in range(len(accepted)):
        was_silent = silent_ticks[at - 1] if at else earlier[-1]
        for d in range(len(late_ticks)):
            heard = accepted[at, d] & ((silent_ticks[at, d] < was_silent[d]) | (silent_ticks[at, d] == 0))
            late_ticks[d] = where(heard, np.int64(age_ticks[at, d]) - 1 + np.int64(silent_ticks[at, d]), late_ticks[d])
