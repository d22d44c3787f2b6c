"""What claiming hands on, beside the claims that it has put into the draft."""

from dataclasses import dataclass

from fairvolt.units import Array


@dataclass(frozen=True)
class Claimed:
    led_tick: Array  # (lanes, side): when it last made a claim of its own
    in_conflict: Array  # its zone's plan may then never take over what its droop pushes
    traded: Array  # the ratio of vars that the high side gives up for a spill
