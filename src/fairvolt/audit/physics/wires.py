"""Every bus's voltage, worked out again from the recorded outputs and the scenario's weather."""

from dataclasses import replace
from functools import cache
from itertools import pairwise
from operator import is_

import numpy as np

from fairvolt.array_types import GivenFlags
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.safety.regulating import commanded
from fairvolt.audit.stream.changes import Changes
from fairvolt.audit.stream.columns import Reals, one_row_if_steady
from fairvolt.audit.stream.stretch import Sky, Voltages, cut
from fairvolt.compiled import Floats, kernel, maximum, minimum, single, where
from fairvolt.grid.block import Block
from fairvolt.grid.network import build_network
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.units import Array

# An unbalanced network is solved by a few fixed-point steps, so two solutions of one state differ a little.
_BALANCED_AGREEMENT_PU, _UNBALANCED_AGREEMENT_PU = 2e-5, 2e-3
_SEVERAL_SOLUTIONS = ". This feeder's loads jump at some voltage, so both may be solutions"


class Wires:
    def __init__(self, plant: Plant, record: Tally) -> None:
        self._plant, self._record = plant, record
        self._agreement_pu = _BALANCED_AGREEMENT_PU if plant.scenario.circuit is None else _UNBALANCED_AGREEMENT_PU
        self._has_several_solutions = bool(
            plant.scenario.circuit and Circuit.from_arrays(plant.scenario.circuit).has_jumping_loads
        )
        self.note_wires()
        self._last_job_kw, self._was_limited = np.zeros(len(plant.kind), np.float32), False
        # The sums of the steps that steppers have made: by control's doing, and in all.
        self._stepped_pu = np.zeros((2, len(plant.scenario.buses)), np.float32)
        # Where the weather alone would have left the steppers, and where the steps that it asked for have.
        self._left_alone: tuple[Array, Array] | None = None

    def note_wires(self) -> None:
        self._network = self._plant.network
        # The solution depends on the cases solved before, so the run's ticks get a solver that sees no others.
        self._replay = build_network(self._plant.scenario) if self._has_several_solutions else self._network
        self._last_bare: tuple[Sky, Array, Array, Array] | None = None

    def solve(self, block: Block, earlier: Block, changes: Changes, skies: list[Sky], cap_kw: Array | None) -> Voltages:
        """`cap_kw` is as `Reentry` gives it."""
        plant, earlier_bare = self._plant, self._last_bare[3] if self._last_bare else None
        switched = [at for at, (old, new) in enumerate(pairwise(block.steppers.tolist()), 1) if old != new]
        solved, bare = np.empty((2, len(block), len(plant.scenario.buses)), np.float32)
        weather = np.empty_like(bare) if block.steppers.size else bare
        uncontrolled = np.empty_like(bare) if block.steppers.size else bare
        left_alone = block
        if cap_kw is not None:
            could_kw = np.minimum(plant.neutral_kw(block.sun_kw, block.scale), cap_kw) * plant.connected(block.enrolled)
            left_alone = replace(block, p_kw=np.where(np.isfinite(cap_kw), could_kw, block.p_kw))
        rerated = "scale" in changes or "enrolled" in changes or "service" in changes
        for start, stop in pairwise([0, *switched, len(block)]):
            ticks = slice(start, stop)
            if self._last_bare and self._last_bare[2].tolist() != block.steppers[start].tolist():
                by_controller = commanded(plant, block if start else earlier)[start - 1]
                self._note_steps(cut(block, start, start + 1), skies[start], self._last_bare[2], by_controller)
            self._replay.steppers = self._network.steppers = block.steppers[start].copy()
            _, load, source_pu = _stacked(skies[ticks])
            solved[ticks] = self._replay.voltages(block.p_kw[ticks], block.q_kvar[ticks], load, source_pu)
            bare[ticks] = self._bare(cut(left_alone, start, stop), skies[ticks], rerated)
            for less_steps, stepped_pu in zip((uncontrolled, weather), self._stepped_pu, strict=True):
                if less_steps is not bare:
                    less_steps[ticks] = bare[ticks] - stepped_pu
        judged, watched = self._with_recorded(block, solved), plant.scenario.buses.watched
        if np.count_nonzero(plant.dead):  # such a bus is not out of band, and asks for nothing
            for v_pu in (solved, judged, bare):
                v_pu[:, plant.dead] = plant.middle_pu
        lowest, highest = judged[0].copy(), judged[0].copy()
        any_out = _find_extremes(judged, watched, plant.low_pu, plant.middle_pu, plant.high_pu, lowest, highest)
        earlier_bare = bare[0] if earlier_bare is None else earlier_bare
        return Voltages(solved, judged, bare, uncontrolled, weather, earlier_bare, lowest, highest, any_out)

    def _note_steps(self, tick: Block, sky: Sky, old: Array, by_controller: Array) -> None:
        new, bare_pu = tick.steppers[0], []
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

    def _bare(self, block: Block, skies: list[Sky], rerated: bool = False) -> Array:
        """An inverter that is out of service stays so, as the steppers stay where they are."""
        plant, last, rows = self._plant, self._last_bare, slice(None if rerated else 1)
        in_service = not np.count_nonzero(block.service[rows])
        scale = one_row_if_steady(
            block.scale[rows] * (plant.connected(block.enrolled[rows]) & (block.service[rows] == 0))
        )
        steady = len(scale) == 1 and in_service
        is_limited = bool(np.count_nonzero(block.limit_depth))
        steady, self._was_limited = steady and not (is_limited or self._was_limited), is_limited
        if plant.has_jobs:
            steady, self._last_job_kw = (
                steady and bool((block.job_kw == self._last_job_kw).all()),
                block.job_kw[-1].copy(),
            )
        # The weather never hands out an array again once it has moved on.
        same_sky = last and all(map(is_, skies[-1], last[0])) and self._network.steppers.tolist() == last[2].tolist()
        if last and steady and same_sky and not np.count_nonzero(scale[0] != last[1]):
            return last[3]
        sun, load, source_pu = _stacked(skies)
        kw = np.minimum(plant.scenario.devices.sun_kw(sun).astype(np.float32), plant.kva) * scale
        if is_limited:
            kw = np.where(block.limit_depth != 0, np.minimum(kw, block.sun_kw), kw)
        if not in_service:
            kw = kw + block.p_kw * (plant.is_solar & (block.service != 0))
        if plant.has_jobs:
            kw = kw + block.job_kw
        if len(skies) > 2 and _straight(kw, 1e-5) and _straight(load, 1e-9) and _straight(source_pu, 1e-9):
            # Voltage is linear in the weather, or within a second as good as linear.
            ends = [values[[0, -1]] if values.ndim > 1 else values for values in (kw, 0 * kw, load, source_pu)]
            first, final = self._network.voltages(*ends).astype(np.float32)
            bare = first + _shares_of_the_way(len(skies)) * (final - first)
        else:
            bare = self._network.voltages(kw, np.zeros_like(kw), load, source_pu)
        self._last_bare = skies[-1], scale[-1], self._network.steppers, bare[-1].copy()
        return bare

    def _with_recorded(self, block: Block, solved: Array) -> Array:
        seen = self._network.at_devices(solved)
        if (agrees := abs(block.v_pu - seen) <= self._agreement_pu).all():
            return solved
        # A device that is absent measures nothing, and its rows may have been filled in.
        if not (differs := ~agrees & self._plant.connected(block.enrolled)).any():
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
        ticks[0] if ticks[-1] is ticks[0] else np.array(ticks) for ticks in zip(*skies, strict=True)
    )
    return sun, load, source_pu


def _straight(values: Array, rounding: float) -> bool:
    if values.ndim == 1 or len(values) == 1:
        return True
    steps = values[1:] - values[:-1]
    return abs(steps[1:] - steps[:-1]).max(initial=0) <= rounding


@cache
def _shares_of_the_way(ticks: int) -> Array:
    return np.linspace(0, 1, ticks, dtype=np.float32)[:, None]


@kernel
def _find_extremes(
    v_pu: Reals, watched: GivenFlags, low_pu: float, middle_pu: float, high_pu: float, lowest: Floats, highest: Floats
) -> bool:
    """The last two come as the first tick. Returns whether any is out of band."""
    for at in range(1, len(v_pu)):
        for bus in range(len(watched)):
            lowest[bus], highest[bus] = minimum(lowest[bus], v_pu[at, bus]), maximum(highest[bus], v_pu[at, bus])
    any_out = False
    for bus in range(len(watched)):
        lowest[bus] = where(watched[bus], lowest[bus], single(middle_pu))
        highest[bus] = where(watched[bus], highest[bus], single(middle_pu))
        any_out |= (lowest[bus] < single(low_pu)) | (highest[bus] > single(high_pu))
    return any_out
