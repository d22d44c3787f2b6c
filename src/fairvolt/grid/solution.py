"""What a power flow ends in, on any kind of network."""

from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.units import Array


class NoPowerFlow(InputError):
    """The feeder's voltage collapses at this load and output."""


class Rest(NamedTuple):
    """Where regulators and capacitors come to rest under their own controls."""

    v_pu: Array  # each bus's voltage there
    steppers: Array
    hunts: tuple[int, ...] = ()  # steppers that never rest; all were left where they first repeated themselves
