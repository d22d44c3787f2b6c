"""A large battery on one phase of a service pulls the next phase down, through the neutral that they share."""

import numpy as np

from fairvolt.units import SOLAR, Array

# Promise 6 allows 0.01 pu for each.
MOST_HARM_PU = 0.007  # against no control
_MOST_OUT_PU = 0.006
_LEAST_ALLOWED_PU = 1e-4


class NextPhase:
    """Holds such a device back as far as it takes to keep that customer near the band, or nearly unharmed."""

    def __init__(self, settings: Array) -> None:
        self._at = np.flatnonzero(settings["next_phase_pu"].any(axis=1))
        self._own = settings[self._at]

    def spare(self, kw: Array, kvar: Array, ratio: Array, measured: Array) -> None:
        if not len(at := self._at):
            return
        own, seen, ratio = self._own, measured[at], ratio[at]
        per_kw, per_kvar, own_rise, per_head, per_reserve, lead_pu = own["next_phase_pu"].T
        pull_pu = per_kw * (seen["p_kw"] - seen["sun_kw"] * (own["kind"] == SOLAR)) + per_kvar * seen["q_kvar"]
        # The same power is less current at a higher voltage.
        unpulled_pu = seen["v_pu"] - own_rise * pull_pu / seen["v_pu"].clip(0.5) + lead_pu
        helped_pu = per_head * ratio.clip(0, 1) + per_reserve * (ratio - 1).clip(0, 1)
        allowed_pu = np.fmax(unpulled_pu - own["band_pu"][:, 0] + _MOST_OUT_PU, MOST_HARM_PU + helped_pu)
        allowed_pu = allowed_pu.clip(_LEAST_ALLOWED_PU)
        share = allowed_pu / np.maximum((per_kw * kw[at] + per_kvar * kvar[at]) * (ratio > 0), allowed_pu)
        kw[at] *= share
        kvar[at] *= share
