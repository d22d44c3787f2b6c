"""How each inverter behaves, from its own row of devices.csv or else from `[inverters]`."""

from typing import Any

import numpy as np

from fairvolt.compiled import clip, inlined, maximum, minimum, where
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, SENSOR, SOLAR, Array

# IEEE 1547-2018, 5.2: no vars are due under the first share of the rating, and all of them from the second.
_LEAST_POWER_FOR_VARS, _LEAST_POWER_FOR_ALL_VARS = 0.05, 0.2
_LEAST_SCALE = np.float32(1e-30)  # no limit times a scale of 0 is no number


def lag_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "lag_s")


def poll_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "poll_s")


def dead_s(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "dead_s")


def meter_error_pu(scenario: Scenario) -> Array:
    """The most that each meter may be off."""
    return _own_or_common(scenario, "meter_error_pu")


def most_spill(scenario: Scenario) -> Array:
    return _own_or_common(scenario, "most_spill")


def takes_curve(scenario: Scenario) -> Array:
    """One that ignores or reverses the vars asked of it cannot be trusted with a curve."""
    devices = scenario.devices
    return (_own_or_common(scenario, "takes_curve") > 0) & (devices.kind < SENSOR) & (devices.kvar_gain > 0)


def _own_or_common(scenario: Scenario, name: str) -> Array:
    own = getattr(scenario.devices, name)
    return np.where(np.isnan(own), getattr(scenario.inverters, name), own)


@inlined
def var_share(power_share: Any) -> Any:
    """The share of its vars that a fading inverter can give, by the sun's power as a share of its kva."""
    return where(power_share < _LEAST_POWER_FOR_VARS, 0.0, minimum(power_share / _LEAST_POWER_FOR_ALL_VARS, 1.0))


@inlined
def gained_kvar(asked_kvar: Any, gain: Any, kva: Any) -> Any:
    """What an inverter aims for. Its own gain takes it no further than its rating; a command past that still shows."""
    most_kvar = maximum(abs(asked_kvar), KVAR_SHARE * kva)
    return clip(asked_kvar * gain, -most_kvar, most_kvar)


@inlined
def limited_kvar(kvar: Any, inject_kvar: Any, absorb_kvar: Any, scale: Any) -> Any:
    scale = maximum(scale, _LEAST_SCALE)
    return clip(kvar, -absorb_kvar * scale, inject_kvar * scale)


@inlined
def faded_kvar(kvar: Any, sun_kw: Any, kva: Any, scale: Any) -> Any:
    kva = kva * maximum(scale, _LEAST_SCALE)
    most_kvar = var_share(sun_kw / kva) * KVAR_SHARE * kva
    return clip(kvar, -most_kvar, most_kvar)


class KvarLimits:
    """What the hardware lets through, whatever is asked: its own limits, and vars that fade at low sun."""

    def __init__(self, scenario: Scenario) -> None:
        devices = scenario.devices
        self._kva, self.inject_kvar, self.absorb_kvar = (
            column.astype(np.float32) for column in (devices.kva, devices.kvar_inject, devices.kvar_absorb)
        )
        self.fades = (devices.kind == SOLAR) & (devices.kva > 0) & scenario.inverters.vars_fade
        self._binds = bool(self.fades.any() or np.isfinite([self.inject_kvar, self.absorb_kvar]).any())

    def clip(self, kvar: Array, sun_kw: Array, scale: Array) -> Array:
        """Leading axes are batches."""
        if not self._binds:
            return kvar
        kvar, fades = limited_kvar(kvar, self.inject_kvar, self.absorb_kvar, scale), self.fades
        scale = np.broadcast_to(scale, (*scale.shape[:-1], len(fades)))[..., fades]
        kvar[..., fades] = faded_kvar(kvar[..., fades], sun_kw[..., fades], self._kva[fades], scale)
        return kvar
