"""What a group could do for its buses at one tick, with every other device held at its recorded output."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from fairvolt.audit.physics.plant import Point
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import V_HIGH_PU, V_LOW_PU, Array

CORNERS = np.arange(-2, 3, dtype=np.float32)
NOISE_MULTIPLE = 3  # a window narrower than this many deviations of a sensor's noise cannot be found by measuring

_SOLVER_PU = 1e-5


def no_common_ratio(
    corners_pu: Array, margin_pu: Array | float, band_pu: tuple[float, float] = (V_LOW_PU, V_HIGH_PU)
) -> bool:
    """Whether low buses ask for a higher ratio than high buses allow. `corners_pu` is (CORNERS, buses)."""
    low, high = band_pu[0] + margin_pu, band_pu[1] - margin_pu
    # A bus that no ratio brings in asks for the ratio that does the most for it.
    floor = np.minimum(corners_pu.max(axis=0) - _SOLVER_PU, low)
    ceiling = np.maximum(corners_pu.min(axis=0) + _SOLVER_PU, high)
    start, rise = corners_pu[:-1], np.diff(corners_pu, axis=0)
    rise = np.where(abs(rise) < 1e-15, 1e-15, rise)
    to_floor, to_ceiling = (floor - start) / rise, (ceiling - start) / rise
    least = np.minimum(to_floor, to_ceiling).max(axis=1, initial=0)
    most = np.maximum(to_floor, to_ceiling).min(axis=1, initial=1)
    return not (least <= most).any()


class WhatIf:
    def __init__(self, stretch: Stretch, at: int, rows: Array, buses: Array) -> None:
        self._stretch, self._at, self.rows, self.buses = stretch, at, rows, buses
        self.tick = stretch.first_tick + at
        inverters = stretch.plant.scenario.inverters
        self.plant, self.margin_pu = stretch.plant, (NOISE_MULTIPLE * inverters.noise_pu + inverters.step_pu) / 2
        self.error_pu: Array | float = 0.0  # of corners that were estimated
        self.band_pu = stretch.plant.scenario.band_pu

    def outputs(self, kw: Array, kvar: Array) -> tuple[Array, Array]:
        """Every device's kW and kvar once the rows have settled at these commands. Leading axes are batches."""
        plant, block, at = self._stretch.plant, self._stretch.block, self._at
        commands = np.zeros((2, *kw.shape[:-1], len(plant.kind)), np.float32)
        commands[0][..., self.rows], commands[1][..., self.rows] = kw, kvar
        free = np.zeros(len(plant.kind), bool)
        free[self.rows] = self._stretch.able[at, self.rows]
        p_kw = plant.output_kw(commands[0], commands[1], block.sun_kw[at], block.scale[at], block.job_kw[at])
        return np.where(free, self._stretch.capped(p_kw, at), block.p_kw[at]), np.where(
            free, commands[1], block.q_kvar[at]
        )

    def at_ratio(self, ratio: int, point: Point, rows: Array) -> Point:
        """`point`, with these of the rows at a corner of the table."""
        kw, kvar = point.kw.copy(), point.kvar.copy()
        settled = self.outputs(*(each[ratio - int(CORNERS[0])] for each in self.commands))
        kw[rows], kvar[rows] = (each[rows] for each in settled)
        return replace(point, kw=kw, kvar=kvar)

    def voltages(self, kw: Array, kvar: Array) -> Array:
        """Of the buses, with those outputs."""
        network, at = self.plant.network, self._at
        network.steppers = self._stretch.block.steppers[at].copy()
        solved = network.voltages(*self.outputs(kw, kvar), *self._stretch.skies[at][1:])
        voltages = self._stretch.voltages
        return solved[..., self.buses] + (voltages.judged_pu[at, self.buses] - voltages.solved_pu[at, self.buses])

    @cached_property
    def commands(self) -> tuple[Array, Array]:
        """The rows' kW, and the kvar that their hardware gives, at each corner of the table."""
        outputs, cell = self._stretch.outputs, (self._at, self.rows)
        table, (absorb_kw, inject_kw) = outputs.table, outputs.stoppable_kw
        kvar = np.broadcast_to(table.kvar, absorb_kw.shape)[cell]
        corners = (-table.absorb_limit_kw[cell], -table.absorb_kw[cell], 0 * kvar, table.inject_kw[cell])
        kw = np.clip(np.stack([*corners, table.inject_limit_kw[cell]]), -absorb_kw[cell], inject_kw[cell])
        block, able = self._stretch.block, self._stretch.able[cell]
        if self._stretch.cap_kw is not None:
            cap_kw, job_kw = self._stretch.cap_kw[cell], block.job_kw[cell]
            kw = np.where(self.plant.is_battery[self.rows], np.clip(kw, -cap_kw - job_kw, cap_kw - job_kw), kw)
        every_kvar = np.zeros((len(CORNERS), len(self.plant.kind)), np.float32)
        every_kvar[:, self.rows] = np.clip(CORNERS, -1, 1)[:, None] * kvar * self.plant.useful_kvar[self.rows]
        every_kvar = self.plant.kvar_limits.clip(every_kvar, block.sun_kw[self._at], block.scale[self._at])
        return kw * able, every_kvar[:, self.rows] * able

    @cached_property
    def limits(self) -> Array:
        """(least and most, kW and kvar, rows)."""
        return np.array(self.commands)[:, [0, -1]].swapaxes(0, 1)

    @property
    def recorded(self) -> Array:
        """(kW and kvar, rows): the commands that the recorded outputs stand for."""
        stretch, cell = self._stretch, (self._at, self.rows)
        return np.array([stretch.outputs.kw[1][cell], stretch.block.q_kvar[cell]]) * stretch.able[cell]

    @property
    def recorded_pu(self) -> Array:
        """Of every bus."""
        return self._stretch.voltages.judged_pu[self._at]

    @property
    def bare_pu(self) -> Array:
        """Of every bus, without control."""
        return self._stretch.voltages.bare_pu[self._at]

    @cached_property
    def corners_pu(self) -> Array:
        return self.voltages(*self.commands)

    def at_limit_pu(self, side: int) -> Array:
        return self.corners_pu[-1 if side > 0 else 0]

    @cached_property
    def conflict(self) -> bool:
        return no_common_ratio(self.corners_pu, self.margin_pu - self.error_pu, self.band_pu)
