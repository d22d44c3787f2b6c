"""A large battery on one phase of a service pulls the next phase down, through the neutral that they share."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.selection import which
from fairvolt.units import SOLAR, TICK_S, Array

_HARM_PU = 0.01  # what promise 6 allows for each of the next two
MOST_HARM_PU = 0.007  # against no control
_MOST_OUT_PU = 0.005  # the rest is for a step of the sun or the load that is too small to be a shock
_LEAST_ALLOWED_PU = 1e-4
_SURELY_OUT_PU, _STILL_OUT_PU = 0.006, 0.004  # its estimate of that customer can be off by 0.002 pu
_WARY_TICKS = 20  # a move of its own voltage may be that of a sun that it has yet to hear of
_ARRIVING_PER_S = 0.5  # of ratio: the fleet's help is slower than the news


class NextPhase(RowState):
    """Holds such a device back as far as it takes to keep that customer near the band, or nearly unharmed.

    One who is out of band anyway may fall as low as the feeder's lowest, since promise 2 then asks for the limit.
    """

    def __init__(self, settings: Array) -> None:
        self._settings, self._pulls = settings.copy(), np.count_nonzero(settings["next_phase_pu"], axis=1)
        self._arrived, self._out_anyway = np.zeros(len(settings), np.float32), np.zeros(len(settings), bool)
        self._recent_pu = np.full((len(settings), 2, _WARY_TICKS), np.nan, np.float32)  # its least and most estimate

    def spare(self, kw: Array, kvar: Array, ratio: Array, sun: Array | None, alone: Array, measured: Array) -> None:
        """`sun` is NaN where it is not known."""
        if not len(at := which(self._pulls)):
            return
        own, seen, ratio = self._settings[at], measured[at], ratio[at]
        per_kw, per_kvar, own_rise, per_head, per_reserve, lead_pu = own["next_phase_pu"].T
        pull_pu = per_kw * (seen["p_kw"] - seen["sun_kw"] * (own["kind"] == SOLAR)) + per_kvar * seen["q_kvar"]
        # The same power is less current at a higher voltage.
        unpulled_pu = seen["v_pu"] - own_rise * pull_pu / seen["v_pu"].clip(0.5) + lead_pu
        suns = np.full_like(own["next_phase_sun_pu"], np.nan)
        if sun is not None:
            suns[:, :-1] = sun[at]
        now_pu = unpulled_pu + _by_sun_pu(own["next_phase_sun_pu"], suns).sum(axis=-1)
        recent_pu = self._recent_pu[at] = np.dstack([self._recent_pu[at, :, 1:], now_pu.T])
        least_pu, most_pu = np.fmin.reduce(recent_pu[:, 0], axis=1), np.fmax.reduce(recent_pu[:, 1], axis=1)

        arrived = self._arrived[at] = np.minimum(ratio, self._arrived[at] + _ARRIVING_PER_S * TICK_S).clip(0)
        helped_pu, arrived_pu = (per_head * u.clip(0, 1) + per_reserve * (u - 1).clip(0, 1) for u in (ratio, arrived))
        # Alone, it cannot tell what the others do, and they may pull too.
        worst_pu = per_head + np.minimum(per_reserve, 0)
        helped_pu = np.where(alone[at] & (worst_pu < 0), worst_pu, helped_pu)
        low_pu, bare_pu = own["band_pu"][:, 0], most_pu - np.minimum(arrived_pu, helped_pu)
        self._out_anyway[at] = low_pu - bare_pu > np.where(self._out_anyway[at], _STILL_OUT_PU, _SURELY_OUT_PU)
        unloaded_pu, gap_share = own["next_phase_gap"].T
        gap_pu = gap_share * (unloaded_pu - bare_pu) * self._out_anyway[at]

        allowed_pu = np.fmax(least_pu - low_pu + _MOST_OUT_PU, MOST_HARM_PU + helped_pu + gap_pu)
        # Where others pull too, it keeps a share of what they leave in hand, or it would idle with room to spare.
        allowed_pu = np.fmax(allowed_pu, MOST_HARM_PU * (1 + np.minimum(helped_pu, 0) / _HARM_PU))
        allowed_pu = allowed_pu.clip(_LEAST_ALLOWED_PU)
        share = allowed_pu / np.maximum((per_kw * kw[at] + per_kvar * kvar[at]) * (ratio > 0), allowed_pu)
        kw[at] *= share
        kvar[at] *= share


def _by_sun_pu(per_sun_pu: Array, sun: Array) -> Array:
    """The least and the most that each roof's sun adds to the customer's lead in the worst one."""
    gain_pu = per_sun_pu * sun - np.minimum(per_sun_pu, 0)
    return np.where(np.isnan(gain_pu), [0 * per_sun_pu, abs(per_sun_pu)], gain_pu)
