"""What passes between an inverter and its controller every tick, a row for each device."""

from enum import IntEnum
from typing import Any

import numpy as np

from fairvolt.units import Array

LONG_STILL_TICKS = 2**16 - 1
DISCONNECTED = 1
OFF_GRID = -(2**15)  # its bus is dead, so its reading says nothing of the grid. No tap has this position
ON_STANDBY = 256  # no command is in force, and the inverter follows its curve. No tap has this one either
ON_STANDBY_SINCE_START = 257  # the same, and it has taken no command of the latest epoch
BETWEEN_POLLS = 2  # added to that, or to 0, until it takes one: its readings are those of an earlier tick
TAKES_NO_CURVE = 0  # in place of a digest
NO_CURVE = 1  # the digest of none
CURVE_STEP_PU = 0.001
# In place of a store's digest, which is never so small.
NO_DIGEST = 0  # an inverter has been told none, or has forgotten it; a command leaves it what it has
NO_RESTRAINTS = 1  # so no store needs to bear them out
RESTRAINED_IN_DOUBT = 2  # by a controller that had not caught up

MEASUREMENT = np.dtype(
    [
        ("in_kwh", "<f8"),  # lifetime energy into a battery, at its terminals
        ("out_kwh", "<f8"),
        ("device", "<u4"),
        ("tick", "<u4"),  # names the measurement; controllers do not use it as a clock
        ("v_pu", "<f4"),  # as read: with noise and sensor faults
        ("p_kw", "<f4"),  # actual output, solar included
        ("q_kvar", "<f4"),
        ("sun_kw", "<f4"),  # what the panels could give, within an export limit
        ("cmd_kw", "<f4"),  # the set-point in force, which ramps to the standby curve or to neutral at expiry
        ("cmd_kvar", "<f4"),
        ("epoch", "<u4"),  # the latest one granted; 0 before any
        ("start", "<u4"),  # the nonce of the start that it was granted to
        ("version", "<u4"),  # of the controller's durable record; 0 while that is still the row of devices.csv
        ("position", "<i2"),  # a stepper's tap, or its steps that are closed; an inverter's state, as named above
        ("still_ticks", "<u2"),  # since a stepper last moved, up to LONG_STILL_TICKS; see also `shown_curves`
        ("orders_digest", "<u4"),  # these two as a command last gave them
        ("restraints", "<u2"),
        ("rating", "<u2"),  # the `rating_code` of that version, or 0 if the inverter shows none
    ],
    align=True,
)


class Action(IntEnum):
    """What a command asks for.

    START is granted if its epoch is the inverter's plus one. SET is accepted if its epoch and start are the granted
    ones, it cites a later measurement than the last accepted command did, that measurement is under 2 s old, and the
    set-point in force is still the one that measurement echoed. So no ramp is ever counted from an outdated set-point.
    The first of an epoch counts from the output, and is refused if that has since moved over a step away from it.
    A standby curve may never rest, so there such a command ramps on from where the vars now are. A command that was
    past the ramp when it was made is taken as it comes, so that the audit sees it.
    A SET whose `position` is STAY leaves an inverter on its own settings, and commits only its version.

    CURVE stores a standby curve, on the terms of a SET and from a record that is no older than the inverter's. It
    has the curve in place of `kw` and `kvar`, and prolongs no command.
    """

    NOTHING = 0
    SET = 1
    START = 2
    CURVE = 3
    CURVE_AND_NEUTRAL = 4  # also a SET of no kW and no kvar
    NOTE = 5  # only the restraints and the export limit, which all of these but START carry
    LET_GO = 6  # ends the command in force at once, so that the inverter's own curves go on from its set-point


# The wires that a lease is meant for. A regulator ignores one for the others, whose steps would go the wrong way.
FED_AS_USUAL, FED_FROM_BEHIND = 1, 2
STAY = -128  # the `position` of a SET that needs no set-point: see `Action`. No tap has it

COMMAND = np.dtype(
    [
        ("device", "<u4"),
        ("tick", "<u4"),  # the measurement that it answers
        ("epoch", "<u4"),
        ("start", "<u4"),
        ("kw", "<f4"),
        ("kvar", "<f4"),
        ("version", "<u4"),  # an accepted SET with a higher version commits it, with `scale` and `enrolled`
        ("scale", "<f4"),  # kva and kw as a multiple of the device's row in devices.csv
        ("enrolled", "u1"),  # a device that is not enrolled is disconnected and gives no power
        ("action", "u1"),
        ("leased", "u1"),  # read only by a stepper: its own control is held off while this command lives
        ("position", "i1"),  # where a leased stepper is to go
        ("limit_depth", "<f4"),  # the share of its kw that an export limit takes off a roof. It lives as a SET does
        ("orders_digest", "<u4"),  # these two are kept for a controller that loses its disk: see `orders.host_doubts`
        ("restraints", "<u2"),
    ],
    align=True,
)

# A volt-var curve. Pairs are for under [0] and over [1] 1.0 pu. It is kept as one uint64, which is 0 for no curve.
CURVE = np.dtype(
    [
        ("dead_band", "u1", 2),  # from 1.0 pu to where it begins to act, in CURVE_STEP_PU
        ("percent", "u1", 2),  # of the rating in force, so that it agrees with any cut: the most that it gives
        ("slope", "u1", 2),  # from the dead band to where it gives that, in CURVE_STEP_PU
        ("response_ticks", "<u2"),  # in which the output makes 90% of a change
    ]
)
_CARRYING = np.dtype({"names": ["curve"], "formats": ["<u8"], "offsets": [16], "itemsize": COMMAND.itemsize})


def carried_curves(commands: Array) -> Array:
    """A view of the bytes of `kw` and `kvar`."""
    return commands.view(_CARRYING)["curve"]


def shown_curves(measured: Array) -> Array:
    """The `curve_digest` that each inverter shows. It takes the bytes of `still_ticks`, which only a stepper needs."""
    return measured["still_ticks"]


def curve_digest(curves: Any) -> Any:
    """16 bits by which an inverter shows which curve it holds, or that it holds none. Never TAKES_NO_CURVE."""
    return np.uint16((curves * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(48)) | np.uint16(1)


def rating_code(scale: Any, enrolled: Any) -> Any:
    """16 bits by which an inverter shows what it has committed, to a 1,600th of its rating. Never 0."""
    return np.uint16(min(np.float64(scale) * 1600, 32766.0) + 1 + 32768 * enrolled)


class Why(IntEnum):
    """Why a controller acts as it does."""

    IDLE = 0
    FOLLOWING = 1  # the group's ratio
    LEADING = 2  # its own bus sets the group's ratio
    DROOP = 3  # near a limit, it does more than the group
    FALLBACK = 4  # it has heard nothing for 2 s
    CONFLICT = 5  # the group has high and low buses
    DOUBTED = 6  # its neighbors do not bear out its voltage
    RECHARGING = 7  # the group returns its batteries to their starting charge
    WAITING = 8  # for its epoch or its record
    RETIRED = 9  # not enrolled
    DISOBEYED = 10  # its inverter gave no vars, or the opposite ones, so it is asked for kW alone
    # A member stepper shows why it stepped, from when it asks for the step until 10 s later.
    AT_LIMIT = 11  # a customer of its section was at a limit, or soon would be
    RELIEVING = 12  # to take over from the inverters, or to win back its margin
    MAKING_ROOM = 13  # for a step upstream, or for inverters that work for customers upstream
    COVERING = 14  # for the customers of a regulator below
    PAUSED = 15  # by an order to its zone
    OPTED_OUT = 16  # it only reports its voltage


# For the record only: nothing in a report reaches the physics or another controller.
REPORT = np.dtype(
    [
        ("device", "<u4"),
        ("ratio", "<f4"),  # what the controller aims for
        ("soc_estimate", "<f4"),  # NaN while it has none
        ("total_kvar", "<f4"),  # its share of the group's reactive headroom; NaN under a rule that keeps no total
        ("silent_ticks", "<u2"),  # from the radio's log: since a frame last reached it, or since it started
        ("messages", "<u2"),  # this tick, one for each link that a frame was sent over
        ("sent_bytes", "<u2"),
        ("transmissions", "u1"),
        ("why", "u1"),
    ],
    align=True,
)
