"""Behind a full transformer, a part of the spill frees barred vars, and so moves the voltage several times as far.

A silent lane has no plan that knows this. So its droop must. The swing overstates those vars, since a plan
credits only `SOLAR_SHARE` of it. It also counts all the zone's vars, which is safe for a pace. But sun is kept
spilled only for those behind its own element.
"""

from fairvolt.compiled import clip, inlined, maximum, where
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import SOLAR_SHARE
from fairvolt.control.sensing.reading import HIGH

_NEAR = 0.03  # of spill, beyond that part: it has to slow down before it gets there


@inlined
def vars_at_stake_pu(voltage: Voltage, push: float) -> float:
    """What the vars do for its bus that would begin to go if it eased this push."""
    return SOLAR_SHARE * voltage.swing.freed_own_share * _freed_pu(voltage, push) * _is_steep(voltage, push)


@inlined
def share_of_slope(voltage: Voltage, push: float) -> float:
    """That the spill itself has in what a change of this push does."""
    swing = voltage.swing
    by_vars_pu = SOLAR_SHARE * swing.freed_per_spill_pu * _is_steep(voltage, push)
    return swing.curtail / (swing.curtail + by_vars_pu)


@inlined
def freeing_push(voltage: Voltage, push: float) -> float:
    """The least push that frees as many vars as this one, if its bus needs them; else 0."""
    swing, freed_pu = voltage.swing, _freed_pu(voltage, push)
    is_needed = (freed_pu > 0) & (voltage.strain_pu[HIGH] + swing.freed_own_share * freed_pu > PRESSED_PU)
    return where(is_needed, 1 + swing.freed_from + freed_pu / maximum(swing.freed_per_spill_pu, 1e-6), 0.0)


@inlined
def _freed_pu(voltage: Voltage, push: float) -> float:
    swing = voltage.swing
    return clip((push - 1 - swing.freed_from) * swing.freed_per_spill_pu, 0, swing.freed_pu)


@inlined
def _is_steep(voltage: Voltage, push: float) -> bool:
    return (_freed_pu(voltage, push) > 0) & (_freed_pu(voltage, push - _NEAR) < voltage.swing.freed_pu)
