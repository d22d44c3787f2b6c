"""What each lane knows in a tick: as arrays for a rule in NumPy, and as lanes for a compiled one."""

from dataclasses import dataclass, fields
from functools import cached_property
from typing import Annotated, Any, Self

import numpy as np

from fairvolt.compiled import F32, F64, Flag, Lane, cells, inlined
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
    curves_spill: F32  # the share of its sun that its inverter's own curves took before it took over,
    curves_share: F32  # and how much of that is still in its command
    retired: Flag
    still_reads: Flag  # it is retired, but its meter shows the grid
    job_kw: F32
    p_kw: F32
    q_kvar: F32
    scale: F32
    idle: Flag
    paused: Flag
    relieves: Flag  # a full line or transformer bars some of its kW, or soon will
    barred_vars: F32  # the share of its vars that such an element keeps it from absorbing
    lost_swing_pu: F32  # what absorbed vars that it bars no longer do for its bus
    freed_pu: F32  # what those do once a spill has made room for them,
    freed_from: F32  # the spill at which they begin to come back,
    freed_per_spill_pu: F32  # and how steeply
    freed_own_share: F32  # of that effect, what the vars behind its own element have
    lent_pu: F32  # how much higher its bus would be without those that it has back for a while
    coming_pu: F32  # and how much higher the bars that are planned will leave it
    has_sections: Flag  # the next two hold
    regulator_is_own: Flag
    section_strain_pu: Annotated[Any, cells(np.float32, 2)]

    def __init__(self, count: int) -> None:
        super().__init__(count)
        self.section_strain_pu, self.scale = _NO_STRAIN_PU, 1

    @inlined
    def relay_for(self, own: "LaneView") -> None:
        """A relay's lane sees what its controller's own does, but is no member and holds no command."""
        self.now_s, self.v_pu, self.silent_s, self.sun = own.now_s, own.v_pu, own.silent_s, own.sun
        self.charge_drift, self.retired, self.regulator_is_own = own.charge_drift, own.retired, own.regulator_is_own
        self.section_strain_pu[0], self.section_strain_pu[1] = own.section_strain_pu[0], own.section_strain_pu[1]
        reach, its = self.reach, own.reach
        reach.kvar, reach.inject_kw, reach.absorb_kw = its.kvar, its.inject_kw, its.absorb_kw
        reach.inject_limit_kw, reach.absorb_limit_kw = its.inject_limit_kw, its.absorb_limit_kw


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
    job_kw: Array | float = 0.0  # what a battery feeds in for its owner's program
    scale: Array | float = 1.0  # the multiple of its commissioned rating that it may use
    idle: Array | bool = False  # an order, or a rating of 0, keeps its inverter neutral whatever the rule asks
    p_kw: Array | float = np.nan  # its output, as it was read with its voltage
    q_kvar: Array | float = np.nan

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


def _copied(name: str) -> Any:
    return cached_property(lambda view: getattr(view.lanes, name)[:])


def _copied_if(flag: str, name: str) -> Any:
    return cached_property(lambda view: getattr(view.lanes, name)[:] if getattr(view.lanes, flag)[:].any() else None)


class LazyView(View):
    """Copies from its lanes only what a rule asks for."""

    now_s, v_pu, member, silent_s = map(_copied, ("now_s", "v_pu", "member", "silent_s"))
    sun, charge_drift, resuming, retired = map(_copied, ("sun", "charge_drift", "resuming", "retired"))
    job_kw, scale, idle, p_kw, q_kvar = map(_copied, ("job_kw", "scale", "idle", "p_kw", "q_kvar"))
    held_ratio = _copied_if("resuming", "held_ratio")
    regulator_is_own = _copied_if("has_sections", "regulator_is_own")
    section_strain_pu = _copied_if("has_sections", "section_strain_pu")

    @classmethod
    def of(cls, lanes: LaneView) -> Self:
        vars(view := object.__new__(cls))["lanes"] = lanes
        return view

    def copy_all(self) -> None:
        for field in fields(self):
            getattr(self, field.name)

    @cached_property
    def reach(self) -> Reach:  # type: ignore[override]
        return Reach(*(getattr(self.lanes.reach, corner.name)[:] for corner in fields(Reach)))
