"""How each inverter behaves, from its own row of devices.csv or else from `[inverters]`."""

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, SENSOR, SOLAR, Array

# IEEE 1547-2018, 5.2: no vars are due under the first share of the rating, and all of them from the second.
_LEAST_POWER_FOR_VARS, _LEAST_POWER_FOR_ALL_VARS = 0.05, 0.2


def lag_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "lag_s")


def poll_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "poll_s")


def dead_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "dead_s")


def takes_curve(scenario: Scenario) -> Array:
    """One that ignores or reverses the vars asked of it cannot be trusted with a curve."""
    devices = scenario.devices
    return (_own_or_common(scenario, "takes_curve") > 0) & (devices.kind < SENSOR) & (devices.kvar_gain > 0)


def _own_or_common(scenario: Scenario, name: str) -> Array:
    own = getattr(scenario.devices, name)
    return np.where(np.isnan(own), getattr(scenario.inverters, name), own)


def var_share(power_share: Array) -> Array:
    """The share of its vars that a fading inverter can give, by the sun's power as a share of its kva."""
    return np.minimum(power_share / _LEAST_POWER_FOR_ALL_VARS, 1) * (power_share >= _LEAST_POWER_FOR_VARS)


def gained_kvar(asked_kvar: Array, gain: Array, kva: Array) -> Array:
    """What an inverter aims for. Its own gain takes it no further than its rating; a command past that still shows."""
    most_kvar = np.maximum(abs(asked_kvar), KVAR_SHARE * kva)
    return np.clip(asked_kvar * gain, -most_kvar, most_kvar)


class KvarLimits:
    """What the hardware lets through, whatever is asked: its own limits, and vars that fade at low sun."""

    def __init__(self, scenario: Scenario) -> None:
        devices = scenario.devices
        self._kva, self._inject, self._absorb = (
            column.astype(np.float32) for column in (devices.kva, devices.kvar_inject, devices.kvar_absorb)
        )
        self._fading = np.flatnonzero((devices.kind == SOLAR) & (devices.kva > 0) & scenario.inverters.vars_fade)
        self._binds = bool(len(self._fading) or np.isfinite([self._inject, self._absorb]).any())

    def clip(self, kvar: Array, sun_kw: Array, scale: Array) -> Array:
        """Leading axes are batches."""
        if not self._binds:
            return kvar
        scale = np.maximum(scale, np.float32(1e-30))  # no limit times a scale of 0 is no number
        kvar = np.clip(kvar, -self._absorb * scale, self._inject * scale)
        kva = (self._kva * scale)[..., self._fading]
        most = var_share(sun_kw[..., self._fading] / kva) * KVAR_SHARE * kva
        kvar[..., self._fading] = np.clip(kvar[..., self._fading], -most, most)
        return kvar
