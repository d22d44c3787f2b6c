"""What a controller is told about sections and steppers when it is installed.

A section is the devices of one zone that have the same nearest regulators upstream.
"""

import numpy as np

NO_SECTION = 0xFFFF

# A radio's part in one section. Most radios have one; those on the way to a stepper have more.
SECTION_LANE = np.dtype(
    [
        ("section", "<u2"),
        ("inside", "?"),  # its own reading counts
        ("has_regulator", "?"),  # upstream of the section
        ("repeats", "u1"),  # extra copies of its news, where the mesh is thin
        ("beacon", "?"),  # these two are as in a zone's settings, on a shared channel
        ("peers", "<u2"),
        ("crossing_s", "<f4"),  # for news from the section's farthest device to reach its stepper
        # The rest is for a stepper.
        ("heeded", "?"),  # it moves this section, or stands in it
        ("served", "?"),  # it is a nearest regulator of this section
        ("upstream", "?"),  # it stands in this section, and only listens to it
        ("step_pu", "<f4", 2),  # the least and the most that a position up raises the section
        ("shared_step_pu", "<f4"),  # a step of all the section's nearest regulators together
        ("offset_pu", "<f4", 2),  # with no device inside: how far its customers may lie below and above its reading
        ("follows_terminal", "?"),  # whatever moves the stepper's source side moves the section alike
        ("highest_output_pu", "<f4"),  # of its regulator: more puts a customer over the band even at full load
        ("reach_pu", "<f4", 2),  # how far below and above that output the wires let a lone sensor read; else 0
    ]
)


def regulating_type(most_lanes: int) -> np.dtype:
    return np.dtype(
        [
            ("lanes", SECTION_LANE, (most_lanes,)),  # padded with NO_SECTION
            ("allowance_pu", "<f4"),  # how far its voltage can lie beyond those of its section's radios in range
            # The rest is for a stepper.
            ("takes_lease", "?"),  # False if nothing tells it of its customers: its own control then does better
            ("fed_from_behind", "?"),  # as these settings take it to be
            ("is_capacitor", "?"),
            ("range", "<i2", 2),
            ("wait_ticks", "<i4", 2),  # before a step up, and before a step down
            ("terminal_step_pu", "<f4"),  # what a position up does to its own reading
            ("poll_s", "<f4"),  # of that reading
            ("patience_s", "<f4"),
            ("margin_pu", "<f4"),  # how far inside the band it tries to keep its sections
            ("crossing_s", "<f4"),  # for news from its farthest device
            ("turn", "<u2", 2),  # capacitors switch one at a time: its place, and their number
        ]
    )
