"""The facts about a region that every rule needs, in single precision like the record. Only its wires change."""

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any, NamedTuple, cast

import numpy as np

from fairvolt.audit.fairness.ratio_table import VAR_SHARE, Charge, Table
from fairvolt.audit.physics.territory import Territory
from fairvolt.compiled import Doubles, Flags, Floats, inlined, minimum, single
from fairvolt.grid import hardware
from fairvolt.grid.block import Block
from fairvolt.grid.customers import Enrollment
from fairvolt.grid.live_wires import LiveWires
from fairvolt.grid.network import Network, build_network
from fairvolt.grid.polling import Beats
from fairvolt.grid.programs import taper_s
from fairvolt.grid.trips import Service
from fairvolt.grid.unbalanced.equipment import Equipment, Stress
from fairvolt.scenario.members import stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, COMMAND_LIFE_TICKS, SOLAR, STEPPER, TICK_S, TICKS_PER_S, Array

if TYPE_CHECKING:
    from fairvolt.grid.unbalanced.network import UnbalancedNetwork

ROUNDING_PU = 1e-6
TWO_SOLUTIONS_PU = 2e-4  # how far apart two solvers of an imported feeder may end in one case
WELL_INSIDE_PU = 0.01  # a bus that is this far in band asks for no more
CHARGE_ERROR = 0.001  # of capacity: how far a controller's estimate may be off
SILENT_TICKS = 2 * TICKS_PER_S
EXCUSE_TICKS = 3 * TICKS_PER_S  # and the time that a device's ramp and lag need

LAGS_TO_SETTLE = 4  # to within 2%
_NOISE_MULTIPLE = 5


@dataclass(frozen=True)
class Point:
    """All that the buses' voltages depend on."""

    kw: Array
    kvar: Array
    load: Array
    source_pu: Array
    steppers: Array


class Ratings(NamedTuple):
    """For compiled code, which takes them from `Plant`."""

    kva: Floats
    kw: Floats
    rounding_kw: Floats
    is_solar: Flags
    always_connected: Flags
    is_battery: Flags
    has_job: Flags
    step_kw: Floats


class Vars(NamedTuple):
    """As in `KvarLimits`."""

    gain: Floats
    inject_kvar: Floats
    absorb_kvar: Floats
    fades: Flags


class Pace(NamedTuple):
    span_kw: Doubles  # from one limit to the other
    ramp_kw_s: Floats
    lag_s: Floats
    delay_s: Doubles

    @inlined
    def settle_s(self, rows: Any, scale: Any, way_kw: Any, lags: int) -> Any:
        ramp_s = minimum(self.span_kw[rows] * scale, way_kw) / self.ramp_kw_s[rows]
        return ramp_s + single(lags) * self.lag_s[rows] + self.delay_s[rows]


def is_able(service: Array) -> Array:
    """Whether an inverter follows commands."""
    return (service == Service.IN_SERVICE.value) | (service == Service.REENTERING.value)


def _equipment(network: Network) -> Equipment | None:
    return getattr(network, "equipment", None)


def stress_at(network: Network, point: Point) -> Stress | None:
    """None unless it is an imported feeder with ratings. The steppers stay where they are."""
    if not _equipment(network):
        return None
    steppers, network.steppers = network.steppers, point.steppers.copy()
    stress = cast("UnbalancedNetwork", network).stress(point.kw, point.kvar, point.load, point.source_pu)
    network.steppers = steppers
    return stress


class Plant:
    def __init__(self, scenario: Scenario, network: Network | None = None) -> None:
        self.scenario, self.network = scenario, network or build_network(scenario)
        devices, self.territory = scenario.devices, Territory(scenario)
        self.kind, self.enrollment = devices.kind, Enrollment(scenario)
        self.is_solar, self.is_battery = devices.kind == SOLAR, devices.kind == BATTERY
        self.is_stepper, self.stepper_rows = devices.kind == STEPPER, stepper_rows(scenario)
        self.batteries = np.flatnonzero(self.is_battery)
        self.kva, self.kw, self.kwh, self.ramp_kw_s = (
            (column * (self.is_solar | self.is_battery)).astype(np.float32)
            for column in (devices.kva, devices.kw, devices.kwh, devices.ramp_kw_s)
        )
        self.soc_min, self.soc_max = devices.soc_floor.astype(np.float32), devices.soc_max.astype(np.float32)
        self.soc_kept = self.soc_min.copy()  # with any reserve that is ordered
        self.soc_maybe_kept = self.soc_min.copy()  # and any that may have reached it
        self.narrowed_pu = np.zeros(len(scenario.buses))  # how far orders have lately lowered each bus's upper limit
        self.ordered_band_pu: dict[int, tuple[float, float]] = {}  # the narrowest, for each zone that has one
        self.has_new_band = np.zeros(len(devices), bool)  # an order of one is beginning or ending for it
        self.spill_is_futile = np.zeros(len(scenario.zones), bool)  # as each zone has lately shown
        self.has_job, self.has_jobs = scenario.has_job, bool(scenario.has_job.any())
        self.taper_s = taper_s(scenario).astype(np.float32)
        self._kw_in_headroom = ~devices.vars_first if devices.vars_first.any() else None
        self._lent_kw = self.kw * (self.is_battery & ~devices.vars_only)
        self.step_kw = self.ramp_kw_s * np.float32(TICK_S)
        self.rounding_kw = np.maximum(self.kva, self.kw) * np.float32(1e-5) + np.float32(1e-6)
        self.low_pu, self.high_pu = scenario.band_pu[0] - ROUNDING_PU, scenario.band_pu[1] + ROUNDING_PU
        self.middle_pu = sum(scenario.band_pu) / 2
        self.lag_s, self.noise_pu = scenario.inverters.lag_s, scenario.inverters.noise_pu
        self.doubt_pu = _NOISE_MULTIPLE * self.noise_pu + ROUNDING_PU  # how far a sound sensor's noise reaches
        self.own_lag_s, self.beats = hardware.lag_s(scenario).astype(np.float32), Beats(scenario)
        self.delay_ticks = self.beats.period_ticks - 1 + self.beats.dead_ticks  # that polling and dead time can add
        self.kvar_gain, self.kvar_limits = devices.kvar_gain.astype(np.float32), hardware.KvarLimits(scenario)
        limits = self.kvar_limits
        self.vars = Vars(self.kvar_gain, limits.inject_kvar, limits.absorb_kvar, limits.fades)
        self.useful_kvar = np.clip(self.kvar_gain, 0, 1)  # the share of the table's vars that it can give
        own_limits = np.isfinite([devices.kvar_inject, devices.kvar_absorb]).any()
        self.limits_kvar = bool(own_limits or scenario.inverters.vars_fade)
        self.has_own_curve, self.has_own_curves = scenario.own_curve > 0, bool(scenario.own_curve.any())
        self.meter_error_pu = hardware.meter_error_pu(scenario)
        self.most_spill = np.where(self.is_solar, hardware.most_spill(scenario), 1).astype(np.float32)
        self.follows_volt_watt = np.zeros(len(devices), bool)  # its command curtails just what its own curve would
        self.limits_spills = bool((self.most_spill < 1).any())
        self._always_connected = ~devices.takes_part
        kinds = self.is_solar, self._always_connected, self.is_battery, self.has_job
        self.ratings = Ratings(self.kva, self.kw, self.rounding_kw, *kinds, self.step_kw)
        span_kw = np.maximum(2 * VAR_SHARE * self.kva, self.kw * (1 + self.is_battery))
        self.pace = Pace(span_kw, np.maximum(self.ramp_kw_s, 1e-6), self.own_lag_s, self.delay_ticks * TICK_S)
        self.dead = np.zeros(len(scenario.buses), bool)
        self.off_grid = self._had_outage = np.zeros(len(devices), bool)

    def rewire(self, wires: LiveWires, network: Network, restored: Array) -> None:
        """`restored` has the buses that have come back from an outage."""
        self.scenario, self.network, self.territory = wires.scenario, network, Territory(wires.scenario)
        self.dead, self.off_grid = wires.dead, wires.off_grid
        self._had_outage = (wires.dead | restored)[self.scenario.devices.bus]

    def note_enrollments(self, block: Block, at: int = 0) -> None:
        """An inverter with curves of its own goes back to them when it is retired, and so stays on the grid."""
        if self.has_own_curves:
            stays = self.has_own_curve & (block.enrolled[at] | (block.version[at] > 0))
            self._always_connected[:] = ~self.scenario.devices.takes_part | stays

    def on_own_settings(self, block: Block) -> Array:
        """(ticks, devices): its set-points are those of its own curves, and nobody's commands."""
        if not self.has_own_curves:
            return np.zeros(block.enrolled.shape, bool)
        has_lapsed = (block.command_age_ticks > COMMAND_LIFE_TICKS) & (block.curve == 0)
        return self.has_own_curve & self.connected(block.enrolled) & (~block.enrolled | has_lapsed)

    def knocked_out(self, service: Array) -> Array:
        """For each inverter, whether it is out of service after an outage, which no control could have spared it."""
        return self._had_outage & ~is_able(service)

    def connected(self, enrolled: Array) -> Array:
        """The roof of a customer who takes no part produces all the same."""
        return enrolled | self._always_connected

    def voltages(self, point: Point) -> Array:
        self.network.steppers = point.steppers.copy()
        return self.network.voltages(point.kw, point.kvar, point.load, point.source_pu)

    def side_of(self, v_pu: Array) -> Array:
        """The way that each voltage must go to be in band."""
        return (v_pu < self.low_pu).view(np.int8) - (v_pu > self.high_pu).view(np.int8)

    def excess_pu(self, v_pu: Array) -> float:
        """How far the worst of these lies outside the band; negative if all are inside."""
        return float(max(self.low_pu - v_pu.min(), v_pu.max() - self.high_pu))

    def table(self, scale: Array, soc: Array, sun_kw: Array, job_kw: Array | None = None) -> Table:
        job_kw = job_kw if self.has_jobs else None
        kva, battery_kw, charge = self.kva * scale, self._lent_kw * scale, Charge(self.soc_kept, self.soc_max, self.kwh)
        table = Table.of(kva, battery_kw, charge, soc, sun_kw * self.is_solar, job_kw)
        if (early := self._kw_in_headroom) is None:
            return table
        return replace(table, inject_kw=table.inject_kw * early, absorb_kw=table.absorb_kw * early)

    def output(
        self, kw: Array, kvar: Array, sun_kw: Array, scale: Array | float, job_kw: Array | float = 0.0
    ) -> tuple[Array, Array]:
        """The kW and kvar that flow once a command has settled, within what the hardware can give."""
        kvar = self.kvar_limits.clip(kvar * self.useful_kvar, sun_kw, np.asarray(scale, np.float32))
        return self.output_kw(kw, kvar, sun_kw, scale, job_kw), kvar

    def output_kw(
        self, kw: Array, kvar: Array, sun_kw: Array, scale: Array | float, job_kw: Array | float = 0.0
    ) -> Array:
        """The power that flows once a command has settled. Sun and job give up what the rating needs for the kvar."""
        room_kw = np.sqrt(np.maximum((self.kva * scale) ** 2 - kvar**2, 0))
        if self.has_jobs:
            most_kw = np.minimum(room_kw, self.kw * scale)
            kw = np.where(self.has_job, np.clip(kw + job_kw, -most_kw, most_kw), kw)
        return np.where(self.is_solar, np.minimum(np.maximum(sun_kw + kw, sun_kw * (1 - self.most_spill)), room_kw), kw)

    def neutral_kw(self, sun_kw: Array, scale: Array) -> Array:
        """What solar gives without control: an inverter clips panels that are larger than it."""
        return np.minimum(sun_kw, self.kva * scale)

    def derated_kw(self, sun: Array, scale: Array, enrolled: Array) -> Array:
        """What a roof would give in this share of full sun, but for being cut or off the grid."""
        whole_kw = np.minimum(self.scenario.devices.sun_kw(sun), self.kva)
        return whole_kw * np.maximum(1 - scale * self.connected(enrolled), 0)

    def settle_s(self, scale: Array, way_kw: Array | float = np.inf, lags: int = LAGS_TO_SETTLE) -> Array:
        """The time that each inverter needs to go this far, or else from one limit to the other."""
        return self.pace.settle_s(slice(None), scale, way_kw, lags)

    @property
    def spill_from_pu(self) -> Array:
        """For each bus, the voltage above which it may need a spill, as far as a meter can tell."""
        return self.high_pu - self.narrowed_pu - self.territory.meter_error_pu

    @property
    def elements(self) -> Array:
        """The names of the lines and transformers that have ratings."""
        return self.equipment.name if self.equipment else np.empty(0, str)

    @property
    def equipment(self) -> Equipment | None:
        return _equipment(self.network)

    @property
    def nearest(self) -> Array:
        """Each bus's nearest device, running or not; -1 if its tree has none."""
        return self.territory.owner

    @property
    def zone_of_bus(self) -> Array:
        return self.territory.zone_of_bus
