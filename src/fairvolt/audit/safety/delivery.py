"""Promise 1 at the terminals: commands, curves and export limits together move the real power within the ramp."""

from typing import NamedTuple

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.columns import Reals, Truths
from fairvolt.audit.stream.stretch import NO_COMMAND_AGE, Stretch
from fairvolt.compiled import Floats, kernel, maximum, single, where
from fairvolt.grid.trips import Service
from fairvolt.units import TICK_S, Array

OUTPUT_PAST_RAMP = "output past ramp"

_SETTLED = 2e-4  # of its kw: the last of a limit's lag comes at once


class _Paces(NamedTuple):
    step_kw: Floats
    kept: Floats  # of a jump, after a tick of its lag
    last_kw: Floats
    last_sun_kw: Floats
    rise_kw: Floats  # how far it is ahead of the ramp
    fall_kw: Floats
    settling_kw: Floats  # what its lag may still deliver of a jump that was its own


class Delivery:
    """Whatever the sun or an owner's program may have moved is its doing."""

    def __init__(self, plant: Plant, safety: Tally) -> None:
        self._plant, self._safety = plant, safety
        kept = np.exp(-TICK_S / np.maximum(plant.own_lag_s, 1e-9)).astype(np.float32)
        self._paces = _Paces(plant.step_kw + plant.rounding_kw, kept, *np.zeros((5, len(kept)), np.float32))
        # An inverter takes all the steps since its last poll at once.
        polled_kw = plant.step_kw * (plant.beats.period_ticks - 1)
        self._most_kw = polled_kw.astype(np.float32)

    def feed(self, stretch: Stretch, whole_sun_kw: Array) -> None:
        plant, block, ahead_kw = self._plant, stretch.block, np.empty_like(whole_sun_kw)
        rated_kw = plant.kw * np.maximum(block.scale[-1], stretch.earlier.scale[-1])
        most_kw = self._most_kw + np.float32(_SETTLED) * rated_kw
        own_kw = whole_sun_kw + block.job_kw if plant.has_jobs else whole_sun_kw
        if _follow(self._paces, block.p_kw, own_kw, self._jumps(stretch), rated_kw, most_kw, ahead_kw):

            def detail(at: int, row: int) -> str:
                return f"an output of {block.p_kw[at, row]:.4f} kW is {ahead_kw[at, row]:.4f} kW ahead of its ramp"

            self._safety.flag(OUTPUT_PAST_RAMP, ahead_kw > most_kw, plant.scenario, block.first_tick, detail)

    def _jumps(self, stretch: Stretch) -> Array:
        """Where no ramp applies: protection moves it, its panels change, or the grid simulator has begun again."""
        block = stretch.block
        jumps = block.service != Service.IN_SERVICE.value
        for name in ("service", "scale", "enrolled"):
            if name in stretch.changes:
                jumps |= getattr(block, name) != stretch.before(name)
        if (
            "version" in stretch.changes
        ):  # one that was absent is connected by its first record, even if that retires it
            jumps |= ~block.enrolled & (block.version != stretch.before("version"))
        if stretch.oldest_command_ticks == NO_COMMAND_AGE:
            jumps |= stretch.loses_command
        jumps[0] |= stretch.follows_break
        return jumps


@kernel
def _follow(
    paces: _Paces, kw: Reals, sun_kw: Reals, jumps: Truths, rated_kw: Floats, most_kw: Floats, ahead_kw: FloatTable
) -> bool:
    """Whether any is too far ahead."""
    found = False
    for at in range(len(kw)):
        for d in range(len(most_kw)):
            moved_kw, brighter_kw = kw[at, d] - paces.last_kw[d], sun_kw[at, d] - paces.last_sun_kw[d]
            settling_kw = where(jumps[at, d], rated_kw[d], paces.settling_kw[d] * paces.kept[d])
            free_kw = paces.step_kw[d] + paces.settling_kw[d] - settling_kw
            rise_kw = paces.rise_kw[d] + moved_kw - maximum(brighter_kw, single(0)) - free_kw
            fall_kw = paces.fall_kw[d] - moved_kw - maximum(-brighter_kw, single(0)) - free_kw
            paces.rise_kw[d] = where(jumps[at, d], single(0), maximum(rise_kw, single(0)))
            paces.fall_kw[d] = where(jumps[at, d], single(0), maximum(fall_kw, single(0)))
            paces.settling_kw[d] = where(settling_kw > single(1e-9), settling_kw, single(0))
            paces.last_kw[d], paces.last_sun_kw[d] = kw[at, d], sun_kw[at, d]
            ahead_kw[at, d] = maximum(paces.rise_kw[d], paces.fall_kw[d])
            found |= ahead_kw[at, d] > most_kw[d]
    return found
