"""What inverters are doing at one tick: their commands in force, and how far their outputs have followed those.

Unlike what is `lasting`, it is of use only to a simulator that goes on from that very tick.
"""

from collections.abc import Mapping

import numpy as np

from fairvolt.grid import hardware
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

Motion = Mapping[str, Array]  # the arrays themselves, each with a device on its last axis

_FNV_PRIME = np.uint64(0x100000001B3)
_PAIRS = ("set_point", "taken", "waiting")  # of kW and kvar, on the last axis but one


def limits_digest(scenario: Scenario) -> Array:
    """For each device, of what makes a command safe. New tables may change any of that."""
    devices, digest = scenario.devices, np.zeros(len(scenario.devices), np.uint64)
    limits = devices.ramp_kw_s, devices.soc_floor, devices.soc_max, devices.vars_only, devices.program
    for column in (*limits, hardware.lag_s(scenario), hardware.poll_s(scenario), hardware.dead_s(scenario)):
        digest = (digest ^ column.astype(np.float32).view(np.uint32)) * _FNV_PRIME
    return digest


def is_inside(motion: Motion, rows: Array, most_kw: Array, most_kvar: Array) -> Array:
    """Their commands, those that still wait out a dead time, and how far their outputs have followed."""
    inside = np.ones(len(rows), bool)
    for unit, most in (("kw", most_kw), ("kvar", most_kvar)):
        followed = motion[f"target_{unit}"][rows] + motion[f"gap_{unit}"][rows]
        for values in (followed, *(each[..., rows] for each in _powers(motion, unit))):
            inside &= (abs(values) <= most).all(axis=tuple(range(values.ndim - 1)))
    return inside


def shrink(motion: Motion, rows: Array, share: Array) -> Array:
    """Returns the rows whose set-points have jumped. A standby curve holds its vars to the rating by itself."""
    before = motion["set_point"][:, rows]
    for unit, own_share in (("kw", share), ("kvar", np.where(motion["on_standby"][rows], 1, share))):
        for values in _powers(motion, unit):
            values[..., rows] *= own_share
    return rows[(motion["set_point"][:, rows] != before).any(axis=0)]


def end_commands(motion: Motion, keeps_kvar: Array) -> None:
    """They have lapsed. A standby curve takes the vars on from where they were."""
    for values in _powers(motion, "kw"):
        values[:] = 0
    for values in _powers(motion, "kvar"):
        values[..., ~keeps_kvar] = 0


def _powers(motion: Motion, unit: str) -> list[Array]:
    halves = [motion[name][..., int(unit == "kvar"), :] for name in _PAIRS]
    return halves + [values for name, values in motion.items() if name.endswith(f"_{unit}")]


def as_table(motion: Motion) -> Array:
    """One of the columns is `device`."""
    columns = {name: values.T for name, values in motion.items()}
    table = np.empty(
        len(motion["device"]), [(name, column.dtype, column.shape[1:]) for name, column in columns.items()]
    )
    for name, column in columns.items():
        table[name] = column
    return table


def set_from(table: Array, motion: Motion, rows: Array) -> None:
    """New tables may have changed the dead time, and so a shape."""
    for name, values in motion.items():
        if name in (table.dtype.names or ()) and table[name].shape[1:] == values.T.shape[1:]:
            values.T[rows] = table[name]
