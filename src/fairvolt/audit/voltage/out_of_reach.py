"""Why no design could have met a voltage deadline, if none could. It is missed all the same."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.voltage.overdue import Overdue
from fairvolt.units import TICK_S, Array


def why_not_at_limit(case: Overdue, devices: Array, behind: Array) -> str | None:
    if _unseen(case, devices):
        return "unseen"
    return "crossing" if (_heard_s(case, devices)[behind] > case.judged_s).all() else None


def why_late(case: Overdue, devices: Array, what_if: WhatIf) -> str | None:
    if _unseen(case, devices):
        return "unseen"
    # A slow drift can be seen coming, so only a shock can leave the radio and the inverters too little time.
    warning_s = case.calm_s - case.elapsed_s
    if case.commands_then is None or warning_s > case.stretch.groups.crossing_s[case.group]:
        return None
    places = np.searchsorted(what_if.buses, case.buses)
    for reason, heard_s in (("inverters", 2 * TICK_S), ("crossing", _heard_s(case, devices)[what_if.rows])):
        fastest = (
            _ramped(
                case.stretch.plant,
                then[what_if.rows],
                corners[-1 if case.side > 0 else 0],
                what_if.rows,
                case.judged_s - heard_s,
            )
            for then, corners in zip(case.commands_then, what_if.commands, strict=True)
        )
        if case.is_out(what_if.voltages(*fastest)[places]).any():
            return reason
    return None


def _heard_s(case: Overdue, devices: Array) -> Array:
    """The soonest that each device could have a command in force, after the voltage left the band."""
    groups = case.stretch.groups
    return groups.flood.arrival_s(np.r_[case.witnesses(devices), groups.nearest[case.buses]]) + 2 * TICK_S


def _unseen(case: Overdue, devices: Array) -> bool:
    """No sound sensor of the group is out of band, and the feeder's model could not have told either.

    A dead controller is no such reason: its neighbors can tell that it is gone.
    """
    stretch, nearest = case.stretch, case.stretch.plant.nearest
    if len(case.seeing(devices)):
        return False
    load, watchers = stretch.skies[case.at][1], nearest[case.buses]
    uneven = np.zeros(len(case.stretch.plant.kind), bool)
    uneven[nearest[(load != load[case.stretch.plant.scenario.devices.bus[nearest]]) & (nearest >= 0)]] = True
    return bool((stretch.misled | uneven)[watchers].all())


def _ramped(plant: Plant, start: Array, limit: Array, rows: Array, time_s: Array | float) -> Array:
    """The output after a command has run toward its limit at full ramp, through the inverter's lag."""
    ramp, lag_s = np.maximum(plant.ramp_kw_s[rows], 1e-9), np.maximum(plant.own_lag_s[rows], 1e-6)
    time_s = time_s - plant.delay_ticks[rows] * TICK_S

    def endless(since_s: Array | float) -> Array:
        since_s = np.maximum(since_s, 0)
        return ramp * (since_s + lag_s * np.expm1(-since_s / lag_s))

    return start + np.sign(limit - start) * (endless(time_s) - endless(time_s - abs(limit - start) / ramp))
