"""The audit's own run of the scenario with no control: inverters, taps and capacitors all go by their own settings."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.physics.plant import Plant, Point, stress_at
from fairvolt.grid.block import Block
from fairvolt.grid.lasting import Memory, recall
from fairvolt.grid.simulator import Grid
from fairvolt.grid.unbalanced.equipment import Stress
from fairvolt.scenario.model import Event, RegulatorSettings, Scenario
from fairvolt.signals import DISCONNECTED
from fairvolt.units import Array

_RECORDED = ("version", "scale", "enrolled")


@dataclass(frozen=True)
class Unaided:
    """The ticks of one stretch, as they go with no control."""

    v_pu: Array  # (ticks, buses)
    added_kw: Array  # (devices,) the mean, beyond any job
    is_tripped: Array  # (ticks, devices)
    tap_operations: int
    stress: Stress | None  # at the last tick


class NoControl:
    """A grid simulator that gets no command. It takes only ratings, enrollments and export limits from the record.

    It runs every tick, since a regulator that saw other ticks would rest on another tap of its band for hours.
    """

    lasting = ("_grid", "_counters_kwh")

    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._grid = Grid(replace(plant.scenario, regulators=RegulatorSettings("own")), _unrecorded)
        self._last_steppers = self._grid.steppers.copy()

    @staticmethod
    def is_needed(scenario: Scenario) -> bool:
        """Elsewhere nothing answers the voltage by itself, and no control is the same tick with neutral inverters."""
        return scenario.circuit is not None or bool(scenario.own_curve.any())

    def add(self, event: Event) -> None:
        self._grid.add(event)

    def lead_in(self, ticks: range, equipment: Memory) -> None:
        """Through these ticks, which are not audited, from this state of taps and relays."""
        self._grid.skip_to(ticks.start)
        recall(self._grid, equipment)
        for _ in ticks:
            self._grid.step()

    def feed(self, block: Block, load: Array, source_pu: Array) -> Unaided:
        """The last two are the weather at the block's last tick."""
        grid, plant = self._grid, self._plant
        if block.first_tick != grid.tick + 1:
            self._take_up(block)
        v_pu, steppers = np.empty((len(block), len(plant.dead)), np.float32), np.empty_like(block.steppers)
        plates = grid.nameplates()
        is_rerated = any((getattr(block, name) != plates[name]).any() for name in _RECORDED)
        added_kw, is_tripped = np.zeros(len(plant.kind)), np.empty(block.p_kw.shape, bool)
        for at in range(len(block)):
            if is_rerated:
                self._set_plates(**{name: getattr(block, name)[at] for name in _RECORDED})
            steppers[at] = grid.steppers
            measured = grid.step(limit_depth=block.limit_depth[at].copy())
            v_pu[at], is_tripped[at] = grid.bus_v_pu, measured["position"] == DISCONNECTED
            added_kw += grid.true_powers[0] - grid.job_kw
        v_pu[:, plant.dead] = plant.middle_pu
        kw, kvar, _ = grid.true_powers
        operations = abs(np.diff(steppers, axis=0, prepend=self._last_steppers[None])).sum()
        self._last_steppers = steppers[-1]
        stress = stress_at(grid.network, Point(kw, kvar, load, source_pu, steppers[-1]))
        return Unaided(v_pu, added_kw / len(block), is_tripped, int(operations), stress)

    def _take_up(self, block: Block) -> None:
        """What came before is not known, so it goes on from the recorded taps and charge."""
        plant, devices = self._plant, self._plant.scenario.devices
        self._grid.skip_to(block.first_tick)
        self._grid.network.steppers = self._last_steppers = block.steppers[0].copy()
        gained_kwh, efficiency = (block.soc[0] - devices.soc) * plant.kwh, np.maximum(devices.efficiency, 1e-9)
        self._counters_kwh = np.array([gained_kwh.clip(min=0) / efficiency, -gained_kwh.clip(max=0) * efficiency])

    @property
    def _counters_kwh(self) -> Array:
        plates = self._grid.nameplates()
        return np.array([plates["in_kwh"], plates["out_kwh"]])

    @_counters_kwh.setter
    def _counters_kwh(self, counters_kwh: Array) -> None:
        self._set_plates(in_kwh=counters_kwh[0], out_kwh=counters_kwh[1])

    def _set_plates(self, **columns: Array) -> None:
        plates = self._grid.nameplates()
        for name, column in columns.items():
            plates[name] = column
        self._grid.restore(plates)


def _unrecorded(_: Block) -> None:
    """A sink that a checkpoint can hold."""
