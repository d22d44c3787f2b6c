"""The first half of a controller's tick: from its measurement to the view that the rule is given."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.compiled import (
    Doubles,
    Flags,
    Floats,
    Indices,
    array_of,
    inlined,
    kernel,
    minimum,
    tiles,
    where,
    width,
)
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.command.resumption import held_ratio
from fairvolt.control.inverter.device import Device, Memory, Standing
from fairvolt.control.inverter.exact_lag import Asked
from fairvolt.control.sensing.measured import Measurements
from fairvolt.control.view import LaneView
from fairvolt.signals import OFF_GRID, Why
from fairvolt.table import corners
from fairvolt.units import BATTERY, SENSOR, STEPPER, TICK_S, Array

MEASUREMENT_LIFE_S = 1.0
_LIVE_PU = 0.5
_PAUSED = np.uint8(Why.PAUSED)


class Tick(NamedTuple):
    """Arrays have a value for each row."""

    now_s: Doubles
    counted_s: float  # NaN if it is `now_s`
    fresh: Flags
    hearing: Flags
    idle: Annotated[Array, array_of(np.uint8)]
    blind: Flags


@kernel
def observe(
    devices: Device,
    memories: Memory,
    views: LaneView,
    tick: Tick,
    standing: Standing,
    measured: Measurements,
    asked: Asked,
    finds_jobs: bool,
    slowest_log_decay: Floats,
) -> None:
    """Fills the rows' own lanes of `views`, and the last argument for each battery."""
    for tile in range(tiles(devices)):
        for i in range(width(devices, tile)):
            devices[tile, i].seen.take(measured[devices[tile, i].row])
        if finds_jobs:
            for i in range(width(devices, tile)):
                device, job = devices[tile, i], memories[tile, i].jobs
                if job.has_job:
                    device.seen.p_kw, device.job_kw = job.shown_kw, job.kw
        for i in range(width(devices, tile)):
            _keep_time(devices[tile, i], memories[tile, i], views[tile, i], tick, standing)
        for i in range(width(devices, tile)):
            _fill_view(devices[tile, i], memories[tile, i], views[tile, i], tick, standing)
        few = NONE
        for i in range(width(devices, tile)):
            few |= lane_if(views[tile, i].resuming | (devices[tile, i].kind == BATTERY), i)
        while few:
            i, few = next_of(few)
            device, memory, view = devices[tile, i], memories[tile, i], views[tile, i]
            if view.resuming:
                view.held_ratio = held_ratio(view.reach, device.seen.cmd_kw, device.seen.cmd_kvar)
            if device.kind == BATTERY:
                memory.stopping.watch(device.seen, asked)
                if finds_jobs and memory.jobs.has_job:
                    memory.stopping.allow_for_job(memory.lag_of_vars.lag_s)
                slowest_log_decay[device.row] = memory.stopping.slowest_log_decay()


@inlined
def _keep_time(device: Device, memory: Memory, view: LaneView, tick: Tick, standing: Standing) -> None:
    row = device.row
    view.now_s = now_s = tick.now_s[row]
    counted_s = where(np.isnan(tick.counted_s), now_s, tick.counted_s)
    passed_s = np.float32(counted_s - memory.counted_s)
    device.passed_s, memory.counted_s = where(np.isnan(passed_s), TICK_S, passed_s), counted_s
    view.silent_s = memory.silent_s = where(tick.hearing[row], 0.0, memory.silent_s + device.passed_s)
    memory.unmeasured_s = where(tick.fresh[row], 0.0, memory.unmeasured_s + device.passed_s)

    off_grid, is_stepper = device.seen.position == OFF_GRID, device.kind == STEPPER
    device.member = standing.member[row] & ~off_grid
    measuring = device.member & (memory.unmeasured_s < MEASUREMENT_LIFE_S)
    device.seeing = measuring & ~(is_stepper & (tick.idle[row] != 0))
    view.member = measuring & ~(is_stepper & view.has_sections)  # which has a layer of its own
    view.retired = (standing.inverter_scale[row] == 0) | off_grid
    is_live = ~off_grid & (memory.unmeasured_s < MEASUREMENT_LIFE_S) & (device.seen.v_pu > _LIVE_PU)
    view.still_reads = view.retired & is_live & ~is_stepper
    view.resuming, view.held_ratio = memory.resumption.holding, 0.0


@inlined
def _fill_view(device: Device, memory: Memory, view: LaneView, tick: Tick, standing: Standing) -> None:
    row, sun_kw = device.row, device.seen.sun_kw
    soc, scale, is_free = standing.soc[row], standing.scale[row], tick.idle[row] == 0
    device.above_kwh, device.below_kwh = (soc - device.soc_min) * device.kwh, (device.soc_max - soc) * device.kwh
    rated_kw, kva = device.lent_kw * scale, device.kva * scale
    kvar, inject_kw, inject_limit_kw, absorb_kw, absorb_limit_kw = corners(
        device.kind, kva, rated_kw, device.above_kwh, device.below_kwh, minimum(sun_kw, rated_kw), device.job_kw
    )
    reach, has_headroom = view.reach, is_free & ~device.vars_first
    reach.kvar, reach.inject_kw, reach.absorb_kw = kvar * is_free, inject_kw * has_headroom, absorb_kw * has_headroom
    reach.inject_limit_kw, reach.absorb_limit_kw = inject_limit_kw * is_free, absorb_limit_kw * is_free
    view.v_pu = where(tick.blind[row], device.mid_band_pu, device.seen.v_pu)
    view.sun, view.job_kw = memory.sunshine.share(sun_kw, standing.inverter_scale[row], scale), device.job_kw
    view.p_kw, view.q_kvar = device.seen.read_kw, device.seen.q_kvar
    # What a meter reads is no output of its own, or its first command could never ramp from there.
    seen, is_sensor = device.seen, device.kind == SENSOR
    seen.read_kw, seen.p_kw = where(is_sensor, 0.0, seen.read_kw), where(is_sensor, 0.0, seen.p_kw)
    seen.q_kvar = where(is_sensor, 0.0, seen.q_kvar)
    view.curves_spill, view.curves_share = memory.resumption.curves_spill(seen, reach.absorb_limit_kw)
    view.paused = tick.idle[row] == _PAUSED
    view.scale, view.idle = where(device.member, scale, 1.0), ~is_free | (device.member & (scale == 0))
    view.charge_drift = np.float32(soc - device.soc_target) * (device.recharges & is_free)


@kernel
def show_relays(views: LaneView, relay_rows: Indices) -> None:
    """Their lanes are the last."""
    for relay, row in enumerate(relay_rows):
        views[len(views) - len(relay_rows) + relay].relay_for(views[row])
