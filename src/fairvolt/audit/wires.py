"""Every bus's voltage, worked out again from the recorded outputs and the scenario's weather."""

from itertools import pairwise

import numpy as np

from fairvolt.audit.columns import one_row_if_steady
from fairvolt.audit.plant import Plant
from fairvolt.audit.regulating import commanded
from fairvolt.audit.stretch import Sky, Voltages, cut
from fairvolt.audit.tally import Tally
from fairvolt.grid.block import Block
from fairvolt.grid.network import build_network
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.units import Array

# An unbalanced network is solved by a few fixed-point steps, so two solutions of one state differ a little.
_BALANCED_AGREEMENT_PU, _UNBALANCED_AGREEMENT_PU = 2e-5, 2e-3
_SEVERAL_SOLUTIONS = ". This feeder's loads jump at some voltage, so both may be solutions"


class Wires:
    def __init__(self, plant: Plant, record: Tally) -> None:
        self._plant, self._network, self._record = plant, plant.network, record
        self._agreement_pu = _BALANCED_AGREEMENT_PU if plant.scenario.circuit is None else _UNBALANCED_AGREEMENT_PU
        self._has_several_solutions = bool(
            plant.scenario.circuit and Circuit.from_arrays(plant.scenario.circuit).has_jumping_loads
        )
        # Which one is found depends on the cases solved before, so the run's ticks get a solver that sees no others.
        self._replay = build_network(plant.scenario) if self._has_several_solutions else plant.network
        self._last_bare: tuple[Sky, Array, Array, Array] | None = None
        self._last_job_kw = np.zeros(len(plant.kind), np.float32)
        # The sums of the steps that steppers have made: by control's doing, and in all.
        self._stepped_pu = np.zeros((2, len(plant.scenario.buses)), np.float32)
        # Where the weather alone would have left the steppers, and where the steps that it asked for have.
        self._left_alone: tuple[Array, Array] | None = None

    def note_wires(self) -> None:
        self._replay = self._network = self._plant.network
        self._last_bare = None

    def solve(self, block: Block, earlier: Block, skies: list[Sky]) -> Voltages:
        plant, earlier_bare = self._plant, self._last_bare[3] if self._last_bare else None
        switched = np.flatnonzero((block.steppers[1:] != block.steppers[:-1]).any(axis=1)) + 1
        solved, bare = np.empty((2, len(block), len(plant.scenario.buses)), np.float32)
        weather = np.empty_like(bare) if block.steppers.size else bare
        uncontrolled = np.empty_like(bare) if block.steppers.size else bare
        by_controller = np.concatenate([commanded(plant, earlier)[-1:], commanded(plant, block)])
        for start, stop in pairwise([0, *switched, len(block)]):
            ticks = slice(start, stop)
            self._note_steps(cut(block, start, start + 1), skies[start], by_controller[start])
            self._replay.steppers = self._network.steppers = block.steppers[start].copy()
            _, load, source_pu = _stacked(skies[ticks])
            solved[ticks] = self._replay.voltages(block.p_kw[ticks], block.q_kvar[ticks], load, source_pu)
            bare[ticks] = self._bare(cut(block, start, stop), skies[ticks])
            for less_steps, stepped_pu in zip((uncontrolled, weather), self._stepped_pu, strict=True):
                if less_steps is not bare:
                    less_steps[ticks] = bare[ticks] - stepped_pu
        judged, watched = self._with_recorded(block, solved), plant.scenario.buses.watched
        if plant.dead.any():  # such a bus is not out of band, and asks for nothing
            for v_pu in (solved, judged, bare):
                v_pu[:, plant.dead] = plant.middle_pu
        lowest, highest = (np.where(watched, extreme(axis=0), plant.middle_pu) for extreme in (judged.min, judged.max))
        earlier_bare = bare[0] if earlier_bare is None else earlier_bare
        return Voltages(solved, judged, bare, uncontrolled, weather, earlier_bare, lowest, highest)

    def _note_steps(self, tick: Block, sky: Sky, by_controller: Array) -> None:
        if self._last_bare is None or np.array_equal(self._last_bare[2], tick.steppers[0]):
            return
        old, new, bare_pu = self._last_bare[2], tick.steppers[0], []
        by_weather = self._asked_by_weather(tick, sky, old, (new - old) * ~by_controller)
        for steppers in (old, np.where(by_weather, old, new), new):
            self._network.steppers = steppers.copy()
            bare_pu.append(self._bare(tick, [sky]).reshape(-1))
        self._stepped_pu += np.array(bare_pu[1:]) - bare_pu[0]

    def _asked_by_weather(self, tick: Block, sky: Sky, old: Array, steps: Array) -> Array:
        """Which of these steps a stepper would also have made had every inverter been neutral all along."""
        if not steps.any():
            return steps != 0
        at_rest, reached = self._left_alone or (old, old)
        kw = self._plant.neutral_kw(tick.sun_kw[0], tick.scale[0]) * self._plant.connected(tick.enrolled[0])
        kw = np.where(tick.service[0] == 0, kw, tick.p_kw[0] * self._plant.is_solar) + tick.job_kw[0]
        at_rest = self._network.at_rest(kw, 0 * kw, *sky[1:], at_rest).steppers
        asked = steps * (at_rest - reached) > 0
        self._left_alone = at_rest, reached + steps * asked
        return asked

    def _bare(self, block: Block, skies: list[Sky]) -> Array:
        """An inverter that is out of service stays so, as the steppers stay where they are."""
        plant, last, in_service = self._plant, self._last_bare, not block.service.any()
        scale = one_row_if_steady(block.scale * plant.connected(block.enrolled) * (block.service == 0))
        steady = len(scale) == 1 and in_service
        if plant.has_jobs:
            steady, self._last_job_kw = steady and bool((block.job_kw == self._last_job_kw).all()), block.job_kw[-1]
        if last and steady and np.array_equal(scale[0], last[1]):
            same_sky = all(new is old for sky in skies for new, old in zip(sky, last[0], strict=True))
            if same_sky and np.array_equal(self._network.steppers, last[2]):
                return last[3]
        sun, load, source_pu = _stacked(skies)
        kw = np.minimum(plant.scenario.devices.sun_kw(sun).astype(np.float32), plant.kva) * scale
        if not in_service:
            kw = kw + block.p_kw * (plant.is_solar & (block.service != 0))
        if plant.has_jobs:
            kw = kw + block.job_kw
        if len(skies) > 2 and _straight(kw, 1e-5) and _straight(load, 1e-9) and _straight(source_pu, 1e-9):
            # Voltage is linear in the weather, or within a second as good as linear.
            ends = [values[[0, -1]] if values.ndim > 1 else values for values in (kw, 0 * kw, load, source_pu)]
            first, final = self._network.voltages(*ends).astype(np.float32)
            bare = first + np.linspace(0, 1, len(skies), dtype=np.float32)[:, None] * (final - first)
        else:
            bare = self._network.voltages(kw, np.zeros_like(kw), load, source_pu)
        self._last_bare = skies[-1], scale[-1], self._network.steppers, bare[-1]
        return bare

    def _with_recorded(self, block: Block, solved: Array) -> Array:
        seen = self._network.at_devices(solved)
        differs = ~(abs(block.v_pu - seen) <= self._agreement_pu)
        # A device that is absent measures nothing, and its rows may have been filled in.
        differs &= self._plant.connected(block.enrolled)
        if not differs.any():
            return solved
        self._record.flag(
            "voltage disagrees",
            differs,
            self._plant.scenario,
            block.first_tick,
            lambda t, d: (
                f"v_pu is {block.v_pu[t, d]:.5f}, but the recorded outputs and the weather give {seen[t, d]:.5f}"
                + (_SEVERAL_SOLUTIONS if self._has_several_solutions else "")
            ),
        )
        tick, row = np.nonzero(differs)
        bus, recorded = self._plant.scenario.devices.bus[row], block.v_pu[tick, row]
        off_pu = abs(recorded - self._plant.middle_pu)
        worst_last = np.argsort(off_pu)
        worst_last = worst_last[(off_pu > abs(solved[tick, bus] - self._plant.middle_pu))[worst_last]]
        judged = solved.copy()
        judged[tick[worst_last], bus[worst_last]] = recorded[worst_last]
        return judged


def _stacked(skies: list[Sky]) -> Sky:
    """Each quantity with a row for each tick, or as one row if it does not move."""
    sun, load, source_pu = (
        ticks[0] if all(tick is ticks[0] for tick in ticks) else np.stack(ticks) for ticks in zip(*skies, strict=True)
    )
    return sun, load, source_pu


def _straight(values: Array, rounding: float) -> bool:
    return values.ndim == 1 or len(values) == 1 or abs(np.diff(values, 2, axis=0)).max(initial=0) <= rounding
