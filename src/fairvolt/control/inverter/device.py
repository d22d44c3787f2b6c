"""What a controller knows of its device: its ratings, its state this tick, and what it has learned of it."""

from typing import NamedTuple

import numpy as np

from fairvolt.compiled import F32, F64, U8, Doubles, Flag, Flags, Floats, Lane
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.curve_writer import CurveWriter
from fairvolt.control.command.first_command import FirstCommand
from fairvolt.control.command.limits import Limits
from fairvolt.control.command.next_phase import NextPhase
from fairvolt.control.command.resumption import Resumption
from fairvolt.control.command.stopping import Stopping
from fairvolt.control.command.volt_watt import VoltWatt
from fairvolt.control.inverter.curtailment import Curtailment
from fairvolt.control.inverter.jobs import Jobs
from fairvolt.control.inverter.lag_of_vars import LagOfVars
from fairvolt.control.inverter.model import Gain, Hurry, Obedience, is_slow
from fairvolt.control.inverter.sunshine import Sunshine
from fairvolt.control.rule import Rule
from fairvolt.control.sensing.measured import Measured
from fairvolt.units import BATTERY, TICK_S, Array


class Standing(NamedTuple):
    """What each controller's durable record says of it this tick."""

    member: Flags  # enrolled, granted its epoch and caught up; the others aim for neutral
    scale: Floats  # the multiple of its kva and kw that it may use
    soc: Doubles  # an estimate
    inverter_scale: Floats  # the scale that the inverter holds: 0 if it is retired, and NaN if that is not known
    commanding: Flags  # whose commands are sent: the members', and a retired one's


class Device(Lane):
    """Nothing here outlasts a tick but what follows from the settings."""

    kind: U8
    kva: F32
    lent_kw: F32
    most_spill: F32
    kwh: F64
    step: F32  # of its ramp, in a tick
    mid_band_pu: F32
    soc_target: F64
    own_reserve: F64  # with no order
    soc_min: F64  # these six follow its owner too
    bare_soc_min: F64  # with no reserve in the settings
    soc_max: F64
    recharges: Flag
    vars_first: Flag
    job_kw: F32

    seen: Measured
    passed_s: F32
    member: Flag  # by its standing, and on the grid
    seeing: Flag  # and measuring too
    above_kwh: F32  # its floor
    below_kwh: F32  # its ceiling
    floor_kw: F32  # the curtailment that its inverter's own curve would ask for
    kw: F32  # its command, as it takes shape
    kvar: F32
    safe_kw: Limits
    safe_kvar: Limits
    is_new: Flag  # its inverter may have taken no command of this start
    actual_kw: F32  # if so, its output as a command would put it

    def __init__(self, settings: Array) -> None:
        super().__init__(len(settings))
        self.kind, self.kva, self.kwh = settings["kind"], settings["kva"], settings["kwh"]
        self.lent_kw, self.step = settings["kw"] * ~settings["vars_only"], settings["ramp_kw_s"] * np.float32(TICK_S)
        self.mid_band_pu = settings["band_pu"].mean(axis=1)
        self.soc_target = np.where(np.isnan(settings["soc_target"]), settings["soc"], settings["soc_target"])
        self.own_reserve, self.most_spill = settings["soc_reserve"], settings["most_spill"]
        self.follow_owners(settings, False, 0.0, np.inf, False)

    def follow_owners(
        self, settings: Array, has_job: Array | bool, floor: Array | float, ceiling: Array | float, vars_first: bool
    ) -> None:
        reserve = np.minimum(settings["soc_reserve"], settings["soc_max"])
        self.vars_first = sparing = settings["vars_first"] | vars_first
        is_free = ~(has_job | sparing | settings["has_job"] | settings["vars_only"])
        self.recharges = (settings["kind"] == BATTERY) & is_free & (self.soc_target[:] >= reserve)
        self.bare_soc_min = bare = np.maximum(settings["soc_min"], floor)
        self.soc_min = np.maximum(bare, reserve)
        self.soc_max = np.minimum(settings["soc_max"], ceiling)


class Memory(LaneState):
    counted_s: F64  # at its last step
    silent_s: F32
    unmeasured_s: F32
    gain: Gain
    lag_of_vars: LagOfVars
    hurry: Hurry
    obedience: Obedience
    resumption: Resumption
    first_command: FirstCommand
    curtailment: Curtailment
    stopping: Stopping
    jobs: Jobs
    next_phase: NextPhase
    sunshine: Sunshine

    def __init__(self, settings: Array, meter_share: float, rule: type[Rule]) -> None:
        super().__init__(len(settings))
        self.counted_s, self.unmeasured_s = np.nan, np.inf
        for part in (self.hurry, self.first_command, self.curtailment, self.stopping, self.jobs, self.next_phase):
            part.start(settings)
        self.lag_of_vars.start(settings, settings["has_job"] | is_slow(settings))
        self.gain.start(settings, meter_share)
        self.obedience.start(settings, meter_share)
        self.resumption.start(settings)
        self.sunshine.start(settings)
        self.volt_watt = VoltWatt(settings)
        self.curve_writer = CurveWriter(settings, has_curves=bool(rule.payload))  # a rival with no radio has none
