"""How far inside the limits a lane aims. A zone that is slower to answer needs more room."""

import numpy as np

from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.sensing.reading import LOW
from fairvolt.units import Array

RESERVE_GUARD_PU = 0.004  # the first part of a spill keeps less, since spilling for a bus that would be in band is harm
_GUARD_PU_PER_S = 0.0003
_BATTERY_NOTICE_S, _MOST_BATTERY_GUARD_PU = 8.0, 0.01


def headroom_guard_pu(settings: Array, options: Options, terms: Terms) -> Array:
    """(lanes, side)."""
    wanted_pu = (options.guard_pu + _GUARD_PU_PER_S * answer_s(settings))[:, None]
    guard_pu = np.minimum(wanted_pu, options.guard_per_swing * settings["swing_pu"][:, [2, 1]])
    guard_pu = np.maximum(guard_pu, settings["least_guard_pu"][:, None])
    guard_pu[:, LOW] += terms.sag_guard_pu[:]
    return guard_pu


def battery_guard_pu(settings: Array, terms: Terms) -> Array:
    """Batteries spill no sun, so their reserve keeps more of the guard."""
    more_pu = _GUARD_PU_PER_S * (answer_s(settings) + _BATTERY_NOTICE_S) * terms.guards_with_reserve[:]
    return np.minimum(RESERVE_GUARD_PU + more_pu, _MOST_BATTERY_GUARD_PU).astype(np.float32)


def answer_s(settings: Array) -> Array:
    """From a lane's claim to the whole zone's output."""
    return settings["hops"] * settings["hop_s"] + response_s(settings)
