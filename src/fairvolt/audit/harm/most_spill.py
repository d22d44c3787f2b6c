"""A roof gives up no more of its sun than its owner's `most_spill`, and no less than its own volt-watt curve would."""

from collections import deque

import numpy as np

from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array

_UNCAPPED = 0.9999


class MostSpill:
    """A cloud makes any command a larger share of the sun, so it has the time of one excuse to come back."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, self._own = plant, tally, _OwnVoltWatt(plant)
        self._past_ticks, self._short_ticks = np.zeros((2, len(plant.kind)), np.int64)
        known_s = (int(plant.delay_ticks.max(initial=0)) + COMMAND_LIFE_TICKS) // TICKS_PER_S
        self._suns_kw: deque[Array] = deque(maxlen=known_s + 1)  # the brightest of each stretch

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        if not plant.limits_spills:
            return
        least_kw, most_kw = self._own.caps_kw(stretch)
        is_judged = (plant.most_spill < 1) & (block.sun_kw > 0) & stretch.able & ~stretch.on_own_settings
        self._suns_kw.append(block.sun_kw.max(axis=0))
        # A command answers the sun of a moment ago, and an own curve's cap is only estimated here.
        allowed_kw = np.maximum(
            plant.most_spill * np.max(self._suns_kw, axis=0), block.sun_kw * (1 + TOLERANCE) - least_kw
        )
        by_curve = (block.cmd_kw < 0) & (block.sun_kw * (1 + TOLERANCE) + block.cmd_kw >= least_kw)
        plant.follows_volt_watt[:] = (by_curve & is_judged).all(axis=0)
        is_past = is_judged & (-block.cmd_kw > allowed_kw + 10 * plant.rounding_kw)
        is_short = is_judged & (block.sun_kw + block.cmd_kw > most_kw + TOLERANCE * plant.kw * block.scale)
        is_short &= (block.command_age_ticks <= COMMAND_LIFE_TICKS) & block.enrolled & ~stretch.idled

        def past(at: int, row: int) -> str:
            share = min(-block.cmd_kw[at, row] / block.sun_kw[at, row], 1)
            return f"it is told to curtail {share:.0%} of its power, and its owner allows {plant.most_spill[row]:.0%}"

        def short(at: int, row: int) -> str:
            given = f"{block.sun_kw[at, row] + block.cmd_kw[at, row]:.2f} kW at {block.v_pu[at, row]:.4f} pu"
            return f"it is told to give {given}, and its own volt-watt curve allows {most_kw[at, row]:.2f}"

        for rule, holds, ticks, detail in (
            ("curtailed past its limit", is_past, self._past_ticks, past),
            ("curtailed less than by itself", is_short, self._short_ticks, short),
        ):
            ticks[:] = (ticks + len(stretch)) * holds.all(axis=0)
            wrong = holds & (ticks > stretch.excuse_ticks + len(stretch))
            self._tally.flag(rule, wrong, plant.scenario, stretch.first_tick, detail)


class _OwnVoltWatt:
    """The lowest and the highest cap that each one's curve may have reached, by the voltages that it has read."""

    def __init__(self, plant: Plant) -> None:
        self._plant, curves, own = plant, plant.scenario.curves, plant.scenario.own_curve
        used = (number for number in np.unique(own[plant.most_spill < 1]).tolist() if curves[number].volt_watt)
        self._curves = [(curves[number], np.flatnonzero(own == number)) for number in used]
        self._least, self._most = np.ones((2, len(own)))

    def caps_kw(self, stretch: Stretch) -> tuple[Array, Array]:
        """Infinite where it has none."""
        block = stretch.block
        for curve, rows in self._curves:
            shares = np.interp(np.nan_to_num(block.read_pu[:, rows], nan=1), *np.array(curve.volt_watt).T)
            kept = 0.1 ** (len(stretch) * TICK_S / curve.watt_response_s)
            least, most = shares.min(axis=0), shares.max(axis=0)
            self._least[rows] = least + kept * np.minimum(self._least[rows] - least, 0)
            self._most[rows] = most + kept * np.maximum(self._most[rows] - most, 0)
        kw = self._plant.kw * block.scale
        least_kw, most_kw = (np.where(share < _UNCAPPED, share * kw, np.inf) for share in (self._least, self._most))
        return least_kw, most_kw
