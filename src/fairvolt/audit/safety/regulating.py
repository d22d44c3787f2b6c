"""Member regulators and capacitors: when a controller has them, and promise 1 for the steps that it makes."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import SILENT_TICKS, Plant
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.grid.block import Block
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.units import COMMAND_LIFE_TICKS, TICKS_PER_S, Array


def commanded(plant: Plant, block: Block) -> Array:
    """(ticks, steppers): whether each is a member whose command lives and whose controller hears."""
    rows = plant.stepper_rows
    if not len(rows):
        return np.zeros(block.steppers.shape, bool)
    lives = block.enrolled[:, rows] & (block.command_age_ticks[:, rows] <= COMMAND_LIFE_TICKS)
    return lives & (block.silent_ticks[:, rows] < SILENT_TICKS)


class Regulating:
    lasting = ("_stepped_at", "_opened_at")

    def __init__(self, plant: Plant, safety: Tally, record: Tally) -> None:
        self._plant, self._safety, self._record = plant, safety, record
        self._range = np.zeros((2, 0), int)
        if plant.scenario.circuit is not None:
            circuit = Circuit.from_arrays(plant.scenario.circuit)
            self._range = circuit.switch_range.T
            # A regulator waits after any step. A capacitor must discharge before it closes again.
            self._after_step_s, self._after_opening_s = np.zeros((2, len(circuit.switch_name)))
            self._after_step_s[circuit.regulators["switch"]] = circuit.regulators["tap_delay_s"]
            self._after_opening_s[circuit.capacitors["switch"]] = circuit.capacitors["dead_s"]
        self._stepped_at, self._opened_at = np.full((2, self._range.shape[1]), -NEVER)

    def in_range(self, block: Block) -> Block:
        """Any position that does not exist is flagged, and put at the end of its range."""
        if not np.count_nonzero((block.steppers < self._range[0]) | (block.steppers > self._range[1])):
            return block
        positions = np.clip(block.steppers, *self._range).astype(block.steppers.dtype)
        for at, stepper in np.argwhere(positions != block.steppers)[:1]:
            tally = self._safety if len(self._plant.stepper_rows) else self._record
            self._flag(tally, "tap range", block.first_tick + at, stepper, f"it is at {block.steppers[at, stepper]}")
        return replace(block, steppers=positions)

    def feed(self, block: Block, earlier: Block) -> None:
        if not (len(self._plant.stepper_rows) and np.count_nonzero(block.steppers != earlier.steppers[-1])):
            return
        steps = np.diff(block.steppers, axis=0, prepend=earlier.steppers[-1:])
        by_controller = np.concatenate([commanded(self._plant, earlier)[-1:], commanded(self._plant, block)])
        for at, stepper in np.argwhere(steps).tolist():
            tick, step = block.first_tick + at, int(steps[at, stepper])
            if by_controller[at, stepper]:
                self._safety.exercised = True
                self._check(tick, stepper, step)
            self._stepped_at[stepper] = tick
            if step < 0:
                self._opened_at[stepper] = tick

    def _check(self, tick: int, stepper: int, step: int) -> None:
        still_s, open_s = ((tick - since[stepper]) / TICKS_PER_S for since in (self._stepped_at, self._opened_at))
        if abs(step) > 1:
            self._flag(self._safety, "several steps at once", tick, stepper, f"it moved by {step}")
        if still_s < self._after_step_s[stepper] - 1e-6:
            detail = f"it stepped again after {still_s} s, and needs {self._after_step_s[stepper]:g}"
            self._flag(self._safety, "step too soon", tick, stepper, detail)
        if step > 0 and open_s < self._after_opening_s[stepper] - 1e-6:
            detail = f"it closed {open_s} s after opening, and needs {self._after_opening_s[stepper]:g}"
            self._flag(self._safety, "closed before discharge", tick, stepper, detail)

    def _flag(self, tally: Tally, rule: str, tick: int, stepper: int, detail: str) -> None:
        assert self._plant.scenario.circuit is not None
        name = str(self._plant.scenario.circuit["switch_name"][stepper])
        tally.add(Breach(rule, int(tick) / TICKS_PER_S, detail, devices=(name,)))
