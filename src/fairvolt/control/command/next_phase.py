"""A large battery on one phase of a service pulls the next phase down, through the neutral that they share."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, compiled, fmax, fmin, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import Measured
from fairvolt.control.settings import TELLING_ROOFS
from fairvolt.units import SOLAR, TICK_S, Array

_HARM_PU = 0.01  # what promise 6 allows for each of the next two
MOST_HARM_PU = 0.007  # against no control
_MOST_OUT_PU = 0.005  # the rest is for a step of the sun or the load that is too small to be a shock
_LEAST_ALLOWED_PU = 1e-4
_SURELY_OUT_PU, _STILL_OUT_PU = 0.006, 0.004  # its estimate of that customer can be off by 0.002 pu
_WARY_TICKS = 20  # a move of its own voltage may be that of a sun that it has yet to hear of
_ARRIVING_PER_S = 0.5  # of ratio: the fleet's help is slower than the news


class NextPhase(LaneState):
    """Holds such a device back as far as it takes to keep that customer near the band, or nearly unharmed.

    One who is out of band anyway may fall as low as the feeder's lowest, since promise 2 then asks for the limit.
    """

    pulls: Flag
    _is_solar: Flag
    _per_kw: F32  # these six are its settings' `next_phase_pu`
    _per_kvar: F32
    _own_rise: F32
    _per_head: F32
    _per_reserve: F32
    _lead_pu: F32
    _per_sun_pu: Annotated[Any, cells(np.float32, TELLING_ROOFS + 1)]
    _by_vars_pu: Annotated[Any, cells(np.float32, TELLING_ROOFS, 2)]
    _more_help_pu: F32  # these two by roofs that have been raised or cut
    _more_lead_pu: F32
    _unloaded_pu: F32
    _gap_share: F32
    _low_pu: F32
    _arrived: F32
    _out_anyway: Flag
    _recent_pu: Annotated[Any, cells(np.float32, 2, _WARY_TICKS, together=True)]  # its least and most estimate

    def start(self, settings: Array) -> None:
        terms = settings["next_phase_pu"].T
        self.pulls, self._is_solar = terms.any(axis=0), settings["kind"] == SOLAR
        self._per_kw, self._per_kvar, self._own_rise, self._per_head, self._per_reserve, self._lead_pu = terms
        self._per_sun_pu, self._recent_pu = settings["next_phase_sun_pu"], np.nan
        self._by_vars_pu = settings["next_phase_vars_pu"]
        self._unloaded_pu, self._gap_share = settings["next_phase_gap"].T
        self.take_limits(slice(None), settings)

    def take_limits(self, rows: Array | slice, settings: Array) -> None:
        self._low_pu[rows] = settings["band_pu"][:, 0]

    @compiled
    def share(self, kw: float, kvar: float, ratio: float, sun: Array, alone: bool, seen: Measured) -> float:
        """What it may give of `kw` and `kvar`. `sun` is its row of `Decision.sun`."""
        self._more_help_pu = self._more_lead_pu = 0.0
        for roof, added in enumerate(sun[TELLING_ROOFS:]):
            if not np.isnan(added):
                self._more_help_pu += added * self._by_vars_pu[roof, 0]
                self._more_lead_pu += added * self._by_vars_pu[roof, 1]
        least_pu, most_pu = self._estimates_pu(sun, seen)
        self._arrived = maximum(minimum(ratio, self._arrived + _ARRIVING_PER_S * TICK_S), 0)
        # Alone, it cannot tell what the others do, and they may pull too.
        worst_pu = self._per_head + self._more_help_pu + minimum(self._per_reserve, 0)
        helped_pu = worst_pu if alone and worst_pu < 0 else self._help_pu(ratio)
        bare_pu = most_pu - minimum(self._help_pu(self._arrived), helped_pu)
        self._out_anyway = self._low_pu - bare_pu > np.float64(_STILL_OUT_PU if self._out_anyway else _SURELY_OUT_PU)
        gap_pu = self._gap_share * (self._unloaded_pu - bare_pu) * self._out_anyway

        allowed_pu = fmax(least_pu - self._low_pu + _MOST_OUT_PU, MOST_HARM_PU + helped_pu + gap_pu)
        # Where others pull too, it keeps a share of what they leave in hand, or it would idle with room to spare.
        allowed_pu = maximum(fmax(allowed_pu, MOST_HARM_PU * (1 + minimum(helped_pu, 0) / _HARM_PU)), _LEAST_ALLOWED_PU)
        return allowed_pu / maximum((self._per_kw * kw + self._per_kvar * kvar) * (ratio > 0), allowed_pu)

    @inlined
    def _help_pu(self, ratio: float) -> float:
        return (self._per_head + self._more_help_pu) * clip(ratio, 0, 1) + self._per_reserve * clip(ratio - 1, 0, 1)

    @inlined
    def _estimates_pu(self, sun: Array, seen: Measured) -> tuple[float, float]:
        """The least and the most that the customer would lately have had without its pull."""
        pull_pu = self._per_kw * (seen.p_kw - seen.sun_kw * self._is_solar) + self._per_kvar * seen.q_kvar
        # The same power is less current at a higher voltage.
        unpulled_pu = (
            seen.v_pu - self._own_rise * pull_pu / maximum(seen.v_pu, 0.5) + self._lead_pu + self._more_lead_pu
        )
        least_sun_pu = most_sun_pu = np.float32(0)  # that the roofs add to the customer's lead in the worst sun
        for roof in range(TELLING_ROOFS + 1):
            per_sun_pu = self._per_sun_pu[roof]
            gain_pu = per_sun_pu * (sun[roof] if roof < len(sun) else np.nan) - minimum(per_sun_pu, 0)
            least_sun_pu += 0.0 if np.isnan(gain_pu) else gain_pu
            most_sun_pu += abs(per_sun_pu) if np.isnan(gain_pu) else gain_pu

        least, most = self._recent_pu[0], self._recent_pu[1]
        least_pu, most_pu = unpulled_pu + least_sun_pu, unpulled_pu + most_sun_pu
        newest_pu = least_pu, most_pu
        for age in range(_WARY_TICKS - 1):
            least[age], most[age] = least[age + 1], most[age + 1]
            least_pu, most_pu = fmin(least_pu, least[age]), fmax(most_pu, most[age])
        least[_WARY_TICKS - 1], most[_WARY_TICKS - 1] = newest_pu
        return least_pu, most_pu
