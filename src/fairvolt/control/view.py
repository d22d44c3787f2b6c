"""What each lane knows in a tick: as arrays for a rule in NumPy, and as lanes for a compiled one."""

from dataclasses import dataclass, fields
from functools import cached_property
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, F64, Flag, Lane, cells
from fairvolt.table import LaneReach, Reach
from fairvolt.units import Array

_NO_STRAIN_PU = -0.3


class LaneView(Lane):
    """`View` says what each field means."""

    now_s: F64
    v_pu: F32
    member: Flag
    silent_s: F32
    sun: F32
    charge_drift: F32
    reach: LaneReach
    resuming: Flag
    held_ratio: F32
    retired: Flag
    has_sections: Flag  # the next two hold
    regulator_is_own: Flag
    section_strain_pu: Annotated[Any, cells(np.float32, 2)]

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self.section_strain_pu = _NO_STRAIN_PU


@dataclass(frozen=True)
class View:
    """What each lane knows this tick. Real numbers are float32 but for the clock."""

    now_s: Array  # its host's clock, which may be wrong, without that clock's leaps
    v_pu: Array
    member: Array  # it is enrolled, caught up and measuring; others only pass frames on
    silent_s: Array  # since it last heard any frame, or since it started
    sun: Array  # share of its panels' full output; NaN without panels
    charge_drift: Array  # a battery's charge less its starting charge, as a share of its capacity
    reach: Reach
    resuming: Array | bool = False  # it has restarted, and holds its last command until the rule gives it a ratio
    held_ratio: Array | None = None  # what that command stands for, and 0 in other lanes; None while none resumes
    regulator_is_own: Array | None = None  # with members: its nearest regulator has gone back to its own settings
    section_strain_pu: Array | None = None  # with members, (lanes, side): the worst that it has heard of its section
    retired: Array | bool = False  # its inverter gives nothing at all

    @cached_property
    def lanes(self) -> LaneView:
        lanes = LaneView(len(self.v_pu))
        lanes.has_sections = self.section_strain_pu is not None
        for name in (field.name for field in fields(self)):
            if isinstance(value := getattr(self, name), Reach):
                for corner in fields(Reach):
                    setattr(lanes.reach, corner.name, getattr(value, corner.name))
            elif value is not None:
                setattr(lanes, name, value)
        return lanes
