"""Promise 5: a controller that has heard nothing for 2 s never pushes its bus away from 1.0 pu, nor oscillates."""

import math

import numpy as np

from fairvolt.audit.groups import Groups
from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import FULL_RAMP, table_kw
from fairvolt.audit.stretch import SILENT_TICKS, Stretch
from fairvolt.audit.tally import Tally
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array

_REACTION_STEPS = 2  # a reading reaches the inverter as a command a tick later, or two
_NOISE_MULTIPLE = 5
_OUTPUT_SLACK = 0.005  # of kva
_STEADY_PU = 1e-5
_SETTLE_TICKS = 20 * TICKS_PER_S
_SWING = 0.05
_LEAST_SEGMENT = 0.05  # of kw: a narrower part of the table would turn watts into swings


class Fallback:
    def __init__(self, plant: Plant) -> None:
        self.tally = Tally()
        self._plant = plant
        self._direction, self._swings = _Direction(plant, self.tally), _Swings(plant, self.tally)

    def feed(self, stretch: Stretch) -> None:
        silent, groups = stretch.silent.any(axis=0), stretch.groups
        rows = np.flatnonzero(silent & stretch.active)
        if not self.tally.exercised and silent.any():
            cut_off = silent & (groups.spread(groups.size, 0) == 1) & (self._plant.kva > 0)
            self.tally.exercised = bool(len(rows) or cut_off.any())
        self._direction.feed(stretch, rows)
        self._swings.feed(stretch, rows)


class _Direction:
    """Holds each command under an envelope that falls to zero at the ramp limit once its way is the wrong one."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        self._caps = np.zeros((2, 2, 2, len(plant.kind)), np.float32)  # command or output; up or down; kW or kvar
        self._carried = np.zeros(len(plant.kind), bool)
        self._follows = -math.expm1(-TICK_S / plant.lag_s) if plant.lag_s > 0 else 1.0

    def feed(self, stretch: Stretch, rows: Array) -> None:
        carried = self._carried[rows]
        self._carried[:] = False
        if not len(rows):
            return
        self._carried[rows] = True
        plant, block, earlier = self._plant, stretch.block, stretch.earlier
        read_pu = stretch.before("read_pu")[:, rows]
        v_pu = np.where(stretch.standing.faulty[rows], read_pu, stretch.before("v_pu")[:, rows])
        doubt_pu = _NOISE_MULTIPLE * plant.noise_pu + 1e-6
        sides = np.stack([np.minimum(v_pu, read_pu) > 1 + doubt_pu, np.maximum(v_pu, read_pu) < 1 - doubt_pu], axis=1)
        barred = (sides & stretch.silent[:, None, rows])[:, :, None]

        def ways(kw: Array, kvar: Array) -> Array:
            upward = np.stack([kw[:, rows], kvar[:, rows]], axis=1)
            return np.maximum(np.stack([upward, -upward], axis=1), 0)

        command, output = ways(block.cmd_kw, block.cmd_kvar), ways(stretch.outputs.kw[1], block.q_kvar)
        # Panels that give nothing may be curtailed by more than the sun shows, and that fades with the lag too.
        hidden = ways(-plant.kw * (plant.is_solar & (block.p_kw <= 0)), 0 * block.q_kvar)
        step = plant.step_kw[rows]
        steps = step * (stretch.accepted[:, rows] | (block.command_age_ticks[:, rows] > COMMAND_LIFE_TICKS))
        last_command = ways(earlier.cmd_kw[-1:], earlier.cmd_kvar[-1:])[0] + _REACTION_STEPS * step
        last_output = ways(table_kw(plant, earlier)[1][-1:], earlier.q_kvar[-1:])[0] + hidden[0]
        command_cap, output_cap = np.where(carried, self._caps[..., rows], np.stack([last_command, last_output]))
        wrong = np.zeros((len(stretch), len(rows)), bool)
        rounding, slack = 10 * plant.rounding_kw[rows], _OUTPUT_SLACK * plant.kva[rows]
        for at in range(len(stretch)):
            command_cap = np.where(
                barred[at], np.maximum(command_cap - steps[at], 0), command[at] + _REACTION_STEPS * step
            )
            output_cap = np.where(
                barred[at], output_cap + self._follows * (command_cap - output_cap), output[at] + hidden[at]
            )
            wrong[at] = ((command[at] > command_cap + rounding) | (output[at] > output_cap + slack)).any(axis=(0, 1))
        self._caps[..., rows] = command_cap, output_cap
        # The envelope leaves time to react, but the command that answers the very tick of the deadline needs none.
        due = (block.silent_ticks[:, rows] == SILENT_TICKS) & (block.command_age_ticks[:, rows] == 1)
        if due.any():
            retreat = np.maximum(ways(stretch.before("cmd_kw"), stretch.before("cmd_kvar")) - FULL_RAMP * step, 0)
            wrong |= due & (barred & (command > retreat + rounding)).any(axis=(1, 2))

        def detail(at: int, column: int) -> str:
            cell = at, rows[column]
            return (
                f"silent for {block.silent_ticks[cell] / TICKS_PER_S} s at {v_pu[at, column]:.4f} pu, it commands"
                f" {block.cmd_kw[cell]:.3f} kW, {block.cmd_kvar[cell]:.3f} kvar and gives {block.q_kvar[cell]:.3f} kvar"
            )

        self._tally.flag("pushes away", wrong, plant.scenario, stretch.first_tick, detail, rows)


class _Swings:
    """Each silent device's greatest rise and fall of ratio, from 20 s into steady weather."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        count = len(plant.kind)
        self._steady_since = np.zeros(count, int)
        self._bare_pu, self._sun_kw = np.zeros((2, count), np.float32)
        self._watching = np.zeros(count, bool)
        self._least, self._most, self._rise, self._fall = np.zeros((4, 2, count), np.float32)
        self._setting: tuple[Groups, Array, Array] | None = None

    def feed(self, stretch: Stretch, acting: Array) -> None:
        silent = stretch.silent.all(axis=0)
        self._steady_since[~silent] = stretch.ticks[-1] + 1
        if not silent.any():
            self._watching[:] = False
            return
        self._note_disturbances(stretch)
        watching = self._steady_since <= stretch.first_tick - _SETTLE_TICKS
        new, self._watching = watching & ~self._watching, watching
        self._least[:, new], self._most[:, new], self._rise[:, new], self._fall[:, new] = np.inf, -np.inf, 0, 0
        rows = np.flatnonzero(watching)
        if not len(rows):
            return
        ratio = _ratios(stretch)[..., rows] if len(acting) else np.zeros((1, 2, len(rows)), np.float32)
        least = np.minimum(self._least[:, rows], np.minimum.accumulate(ratio))
        most = np.maximum(self._most[:, rows], np.maximum.accumulate(ratio))
        self._least[:, rows], self._most[:, rows] = least[-1], most[-1]
        self._rise[:, rows] = rises = np.maximum(self._rise[:, rows], (ratio - least).max(axis=0))
        self._fall[:, rows] = falls = np.maximum(self._fall[:, rows], (most - ratio).max(axis=0))
        wrong, rise, fall = (np.minimum(rises, falls) >= _SWING).any(axis=0), rises.max(axis=0), falls.max(axis=0)
        # A move one way only is also what a sound droop does when others let go, or as charge runs down.
        if len(acting) == np.count_nonzero(stretch.active):
            just_settled = stretch.first_tick < self._steady_since[rows] + 2 * _SETTLE_TICKS
            wrong |= just_settled & (np.maximum(rise, fall) >= _SWING)
        self._tally.flag(
            "oscillates",
            wrong[None],
            self._plant.scenario,
            stretch.ticks[-1],
            lambda _, d: f"in steady weather its ratio rose by {rise[d]:.3f} and fell by {fall[d]:.3f}",
            rows,
        )
        self._watching[rows[wrong]] = False

    def _note_disturbances(self, stretch: Stretch) -> None:
        plant, block, setting = (
            self._plant,
            stretch.block,
            (stretch.groups, stretch.standing.faulty, stretch.standing.asked_at),
        )
        bare = stretch.voltages.bare_pu
        lowest_pu, highest_pu, last_pu = plant.network.at_devices(
            np.stack([bare.min(axis=0), bare.max(axis=0), bare[-1]])
        )
        moved = np.maximum(highest_pu - self._bare_pu, self._bare_pu - lowest_pu) > _STEADY_PU
        moved |= block.sun_kw[-1] != self._sun_kw
        if self._setting is None or any(new is not old for new, old in zip(setting, self._setting, strict=True)):
            moved[:] = True
        elif not moved.all() and stretch.active.any():
            # A battery that stops at its floor or ceiling moves its neighbors' voltages as weather would.
            absorb_kw, inject_kw = stretch.outputs.stoppable_kw
            kw, tapering = block.p_kw[-1], abs(block.p_kw[-1] - stretch.earlier.p_kw[-1]) > 10 * plant.rounding_kw
            moved |= (tapering & plant.is_battery & ((kw > inject_kw[-1]) | (kw < -absorb_kw[-1]))).any()
        self._setting = setting
        self._steady_since[moved] = stretch.ticks[-1] + 1
        self._bare_pu[moved], self._sun_kw[moved] = last_pu[moved], block.sun_kw[-1, moved]


def _ratios(stretch: Stretch) -> Array:
    """(ticks, 2, devices): the ratio by kvar and reserve, and by a battery's kW. Both are smooth off the table too."""
    table, kw = stretch.outputs.table, stretch.outputs.kw[1]
    head_kw = np.where(kw > 0, table.inject_kw, table.absorb_kw)
    limit_kw = np.where(kw > 0, table.inject_limit_kw, table.absorb_limit_kw)
    least_kw = _LEAST_SEGMENT * stretch.plant.kw * stretch.scale + np.float32(1e-6)
    within_kw = np.clip(kw, -head_kw, head_kw)
    reserve = (kw - within_kw) / np.maximum(limit_kw - head_kw, least_kw)
    by_kvar = stretch.block.q_kvar / np.maximum(table.kvar, np.float32(1e-6))
    return np.stack([by_kvar + reserve, within_kw / np.maximum(head_kw, least_kw)], axis=1)
