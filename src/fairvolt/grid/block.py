"""Consecutive ticks of one region, as the grid simulator hands them on and as they are read back."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.units import Array

_ZEROS: Any = None


@dataclass(frozen=True)
class Block:
    """Arrays are (ticks, devices) unless noted, in the order of the region's devices. Real numbers are float32."""

    first_tick: int
    v_pu: Array  # true
    cmd_kw: Array  # in force during the tick
    cmd_kvar: Array
    p_kw: Array
    q_kvar: Array
    soc: Array
    epoch: Array  # of the last accepted command
    read_pu: Array  # what the device's sensor showed
    sun_kw: Array
    scale: Array  # as committed to the inverter
    enrolled: Array
    version: Array
    command_age_ticks: Array  # uint8: since the measurement that the last accepted command cited; 1 is on time
    running: Array  # its controller has reported within the last half second
    # From the latest report (see signals.REPORT). Counts are 0 in a tick without one.
    silent_ticks: Array
    messages: Array
    transmissions: Array
    sent_bytes: Array
    soc_estimate: Array
    total_kvar: Array
    ratio: Array  # for display; the audit does not believe it
    why: Array
    steppers: Array  # (ticks, steppers)
    service: Array = _ZEROS  # uint8: trips.Service
    curve: Array = _ZEROS  # uint64: the standby curve that it holds, as signals.CURVE
    job_kw: Array = _ZEROS  # what a battery would give with no command, at its present charge
    lag_s: Array = _ZEROS  # (ticks,): how long after its time on the wall clock the tick began; 0 in virtual time
    limit_depth: Array = _ZEROS  # the share of its kw that an export limit takes off a roof, as far as that has come

    def __post_init__(self) -> None:
        if self.service is _ZEROS:
            object.__setattr__(self, "service", np.zeros(self.v_pu.shape, np.uint8))
        if self.curve is _ZEROS:
            object.__setattr__(self, "curve", np.zeros(self.v_pu.shape, np.uint64))
        for name in ("job_kw", "limit_depth"):
            if getattr(self, name) is _ZEROS:
                object.__setattr__(self, name, np.zeros(self.v_pu.shape, np.float32))
        if self.lag_s is _ZEROS:
            object.__setattr__(self, "lag_s", np.zeros(len(self), np.float32))

    def __len__(self) -> int:
        return len(self.v_pu)
