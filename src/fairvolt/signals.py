"""What passes between an inverter and its controller every tick, a row for each device."""

from enum import IntEnum

import numpy as np

LONG_STILL_TICKS = 2**16 - 1
DISCONNECTED = 1
OFF_GRID = -(2**15)  # its bus is dead, so its reading says nothing of the grid. No tap has this position

MEASUREMENT = np.dtype(
    [
        ("in_kwh", "<f8"),  # lifetime energy into a battery, at its terminals
        ("out_kwh", "<f8"),
        ("device", "<u4"),
        ("tick", "<u4"),  # names the measurement; controllers do not use it as a clock
        ("v_pu", "<f4"),  # as read: with noise and sensor faults
        ("p_kw", "<f4"),  # actual output, solar included
        ("q_kvar", "<f4"),
        ("sun_kw", "<f4"),  # what the panels could give
        ("cmd_kw", "<f4"),  # the set-point in force, which ramps to neutral once its command has expired
        ("cmd_kvar", "<f4"),
        ("epoch", "<u4"),  # the latest one granted; 0 before any
        ("start", "<u4"),  # the nonce of the start that it was granted to
        ("version", "<u4"),  # of the controller's durable record; 0 while that is still the row of devices.csv
        ("position", "<i2"),  # a switch's tap, or its steps that are closed; an inverter's DISCONNECTED or OFF_GRID
        ("still_ticks", "<u2"),  # since a switch last moved, up to LONG_STILL_TICKS
    ],
    align=True,
)


class Action(IntEnum):
    """What a command asks for.

    START is granted if its epoch is the inverter's plus one. SET is accepted if its epoch and start are the granted
    ones, it cites a later measurement than the last accepted command did, that measurement is under 2 s old, and the
    set-point in force is still the one that measurement echoed. So no ramp is ever counted from an outdated set-point.
    """

    NOTHING = 0
    SET = 1
    START = 2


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
        ("leased", "u1"),  # read only by a switch: its own control is held off while this command lives
        ("position", "i1"),  # where a leased switch is to go
    ],
    align=True,
)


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
    # A member switch shows why it stepped, from when it asks for the step until 10 s later.
    AT_LIMIT = 11  # a customer of its section was at a limit, or soon would be
    RELIEVING = 12  # to take over from the inverters, or to win back its margin
    MAKING_ROOM = 13  # for a step upstream, or for inverters that work for customers upstream
    COVERING = 14  # for the customers of a regulator below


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
