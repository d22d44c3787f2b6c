"""Promise 5: a controller that has heard nothing for 2 s never pushes its bus away from 1.0 pu, nor oscillates.

Nor does an inverter on its standby curve.
"""

import numpy as np

from fairvolt.audit.columns import Bytes, Counts, Truths
from fairvolt.audit.hunting import Hunting
from fairvolt.audit.plant import SILENT_TICKS, Plant
from fairvolt.audit.ratios import FULL_RAMP, table_kw
from fairvolt.audit.standby import Following
from fairvolt.audit.stretch import Stretch
from fairvolt.audit.swings import Swings
from fairvolt.audit.tally import Tally
from fairvolt.compiled import Indices, kernel, where
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array

_REACTION_STEPS = 2  # a reading reaches the inverter as a command a tick later, or two
_OUTPUT_SLACK = 0.005  # of kva


class Fallback:
    def __init__(self, plant: Plant, safety: Tally) -> None:
        self.tally = Tally()
        self._plant = plant
        self._direction, self._swings = _Direction(plant, self.tally), Swings(plant, self.tally)
        self._following, self._hunting = Following(plant, safety, self.tally), Hunting(plant, self.tally)

    def feed(self, stretch: Stretch) -> None:
        silent, groups = stretch.silent.any(axis=0), stretch.groups
        rows = np.flatnonzero(silent & stretch.active)
        if not self.tally.exercised and silent.any():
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
        carried = self._carried[rows]
        self._carried[:] = False
        if not len(rows):
            return
        self._carried[rows] = True
        plant, block, earlier = self._plant, stretch.block, stretch.earlier
        read_pu = stretch.before("read_pu")[:, rows]
        v_pu = np.where(stretch.standing.faulty[rows], read_pu, stretch.before("v_pu")[:, rows])
        doubt_pu = plant.doubt_pu
        sides = np.stack([np.minimum(v_pu, read_pu) > 1 + doubt_pu, np.maximum(v_pu, read_pu) < 1 - doubt_pu], axis=1)
        alone = stretch.silent[:, rows] & (block.silent_ticks[:, rows] >= SILENT_TICKS + self._heard_late_ticks[rows])
        alone &= ~stretch.on_standby[:, rows]
        barred = (sides & alone[:, None])[:, :, None]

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
        # An inverter that is delayed, or does not do as told, is judged by its command alone.
        wayward = (plant.delay_ticks > 0) | (plant.kvar_gain != plant.useful_kvar) | ~stretch.able.all(axis=0)
        slack[wayward[rows]] = np.inf
        for at in range(len(stretch)):
            command_cap = np.where(
                barred[at], np.maximum(command_cap - steps[at], 0), command[at] + _REACTION_STEPS * step
            )
            output_cap = np.where(
                barred[at], output_cap + self._follows[rows] * (command_cap - output_cap), output[at] + hidden[at]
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


@kernel
def _note_lateness(
    accepted: Truths, age_ticks: Bytes, silent_ticks: Counts, earlier: Counts, late_ticks: Indices
) -> None:
    for at in range(len(accepted)):
        was_silent = silent_ticks[at - 1] if at else earlier[-1]
        for d in range(len(late_ticks)):
            heard = accepted[at, d] & ((silent_ticks[at, d] < was_silent[d]) | (silent_ticks[at, d] == 0))
            late_ticks[d] = where(heard, np.int64(age_ticks[at, d]) - 1 + np.int64(silent_ticks[at, d]), late_ticks[d])
