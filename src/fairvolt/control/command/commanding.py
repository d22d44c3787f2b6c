"""The second half of a controller's tick: from what the rule wants to a command that has passed the safety guards."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.compiled import (
    Flags,
    Floats,
    array_of,
    compiled,
    fmax,
    fmin,
    inlined,
    kernel,
    maximum,
    minimum,
    tiles,
    where,
    width,
)
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.command import guards
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.inverter.device import Device, Memory, Standing
from fairvolt.control.view import LaneView
from fairvolt.signals import OFF_GRID, ON_STANDBY, ON_STANDBY_SINCE_START, Why
from fairvolt.table import LaneReach
from fairvolt.units import BATTERY, KVAR_SHARE, KW_SHARE, TICK_S, Array

_SOON_ALONE_S = 1.8
_TAIL_MARGIN = 2.5  # for a lag that is longer than recorded, or a job that moves against the tail
_ROUNDED_UP = 1 + 3e-7  # so that a command at the rating is inside it, however each was rounded
_DISOBEYED = np.uint8(Why.DISOBEYED)


class Wanted(NamedTuple):
    """By the rule, for each lane."""

    kw: Floats
    kvar: Floats
    ratio: Floats
    why: Annotated[Array, array_of(np.uint8)]
    sun: Annotated[Array, array_of(np.float32, 2)]  # with no columns if the rule tells of none


class Commanded(NamedTuple):
    kw: Floats
    kvar: Floats
    usable: Flags  # False where no safe command can be given this tick
    ratio: Floats
    why: Annotated[Array, array_of(np.uint8)]

    @classmethod
    def blank(cls, count: int) -> "Commanded":
        floats = np.empty((3, count), np.float32)
        return cls(floats[0], floats[1], np.empty(count, bool), floats[2], np.empty(count, np.uint8))


class Traits(NamedTuple):
    """Of a whole batch."""

    hurries: bool
    spares_next_phase: bool
    finds_jobs: bool


@kernel
def command(
    devices: Device,
    memories: Memory,
    views: LaneView,
    wanted: Wanted,
    floor_kw: Floats,
    standing: Standing,
    fresh: Flags,
    falling: Floats,
    traits: Traits,
    out: Commanded,
) -> None:
    """What few rows do has loops of its own, between those that are vectorized."""
    for tile in range(tiles(devices)):
        lanes, few = range(width(devices, tile)), NONE
        for i in lanes:
            _watch(devices[tile, i], memories[tile, i], wanted, fresh)
            memories[tile, i].resumption.note_own_curves(devices[tile, i].seen, views[tile, i].idle)
            _open_limits(devices[tile, i], standing)
        for i in lanes:
            few |= lane_if(memories[tile, i].next_phase.pulls | memories[tile, i].gain.is_off(devices[tile, i].seen), i)
        while few:
            i, few = next_of(few)
            device, memory = devices[tile, i], memories[tile, i]
            if traits.spares_next_phase & memory.next_phase.pulls:
                _spare_next_phase(device, memory, wanted.ratio[device.row], wanted.sun[device.row])
            if memory.gain.is_off(device.seen):
                memory.gain.learn(device.seen)
        for i in lanes:
            devices[tile, i].kvar = memories[tile, i].gain.made_up(devices[tile, i].kvar)
            _keep_floor(devices[tile, i], floor_kw)
        if traits.hurries:
            for i in lanes:
                if memories[tile, i].lag_of_vars.is_news:
                    _take_lag(memories[tile, i])
            for i in lanes:
                device, memory = devices[tile, i], memories[tile, i]
                may_reverse = (memory.silent_s < _SOON_ALONE_S) & (device.seen.position != OFF_GRID)
                device.kw, device.kvar = memory.hurry.step(device.kw, device.kvar, device.seen, may_reverse)
        for i in lanes:
            few |= lane_if(_is_held_back(devices[tile, i], memories[tile, i]), i)
        starting = few
        while few:
            i, few = next_of(few)
            device, memory = devices[tile, i], memories[tile, i]
            if memory.resumption.may_hold():
                _hold_on(device, memory, wanted.ratio[device.row], wanted.why[device.row])
            if memory.obedience.given_up:
                device.kvar = 0.0
            if not memory.first_command.is_settled(device.seen):
                _begin_from_output(device, memory, standing.inverter_scale[device.row], traits.finds_jobs)
                if device.is_new and _is_only_idled(device, views[tile, i], standing):
                    _drop_what_is_not_given(device, memory, traits.finds_jobs)
        for i in lanes:
            _aim_within_reach(devices[tile, i], views[tile, i].reach)
        few = starting
        while few:
            i, few = next_of(few)
            if devices[tile, i].is_new and _may_begin_out_of_reach(devices[tile, i], views[tile, i], standing):
                _ease(devices[tile, i], memories[tile, i], traits.finds_jobs)
        for i in lanes:
            device = devices[tile, i]
            if device.kind == BATTERY:
                _leave_room_to_stop(device, memories[tile, i], falling[device.row])
        for i in lanes:
            _ramp(devices[tile, i])
        few = starting
        while few:
            i, few = next_of(few)
            if devices[tile, i].is_new:
                _ramp_from_output(devices[tile, i], memories[tile, i], traits.finds_jobs)
        for i in lanes:
            _give(devices[tile, i], memories[tile, i], wanted, fresh, out)
        while starting:
            i, starting = next_of(starting)
            device, row = devices[tile, i], devices[tile, i].row
            if device.is_new:
                sent = out.usable[row] & standing.commanding[row]
                memories[tile, i].first_command.note(device.kw, device.kvar, sent, device.seen, device.actual_kw)


@inlined
def _watch(device: Device, memory: Memory, wanted: Wanted, fresh: Array) -> None:
    kw, kvar = wanted.kw[device.row], wanted.kvar[device.row]
    device.kw = where(device.member & (kw == kw), kw, 0.0)  # NaN is neutral
    device.kvar, device.is_new = where(device.member & (kvar == kvar), kvar, 0.0), False
    memory.gain.watch(device.seen)
    memory.obedience.step(device.seen, fresh[device.row])
    memory.curtailment.watch(device.seen)


@inlined
def _open_limits(device: Device, standing: Standing) -> None:
    """To the inverter's rating. While that is not known, it still covers the set-point and what the record allows."""
    row, is_battery = device.row, device.kind == BATTERY
    unknown = np.isnan(standing.inverter_scale[row])
    scale = where(unknown, standing.scale[row] * standing.member[row], standing.inverter_scale[row]) * _ROUNDED_UP
    rated_kw = where(is_battery, minimum(device.lent_kw, KW_SHARE * device.kva), device.lent_kw)
    # One that is not enrolled may follow its own curves, and an enrollment ramps on from there.
    covers = unknown | ((standing.inverter_scale[row] == 0) & (device.seen.position >= ON_STANDBY))
    most_kw = maximum(rated_kw * scale, abs(device.seen.cmd_kw) * covers)
    most_kvar = maximum(KVAR_SHARE * device.kva * scale, abs(device.seen.cmd_kvar) * covers)
    device.safe_kw.open(-most_kw, most_kw * is_battery)
    device.safe_kvar.open(-most_kvar, most_kvar)


@compiled
def _take_lag(memory: Memory) -> None:
    lag_s = memory.lag_of_vars.lag_s
    if memory.hurry.is_slow and lag_s > TICK_S:
        memory.hurry.take_lag(lag_s)
        memory.gain.take_lag(lag_s)
    memory.lag_of_vars.is_news = False


@inlined
def _spare_next_phase(device: Device, memory: Memory, ratio: float, sun: Array) -> None:
    share = memory.next_phase.share(device.kw, device.kvar, ratio, sun, memory.silent_s > SILENCE_S, device.seen)
    device.kw, device.kvar = device.kw * share, device.kvar * share


@inlined
def _keep_floor(device: Device, floor_kw: Array) -> None:
    device.floor_kw = where(device.member, floor_kw[device.row], 0.0)
    device.kw = where(device.floor_kw < 0, minimum(device.kw, device.floor_kw), device.kw)


@inlined
def _is_held_back(device: Device, memory: Memory) -> bool:
    return memory.resumption.may_hold() | memory.obedience.given_up | (not memory.first_command.is_settled(device.seen))


@inlined
def _hold_on(device: Device, memory: Memory, ratio: float, why: int) -> None:
    alone, seen = memory.silent_s > SILENCE_S, device.seen
    if memory.resumption.holds((device.kw, device.kvar), ratio, why, device.member, alone, seen, device.passed_s):
        device.kw, device.kvar = seen.cmd_kw, seen.cmd_kvar
    if device.member:
        device.kw, device.kvar = memory.resumption.with_own_curves(device.kw, device.kvar, seen, device.passed_s)


@compiled
def _begin_from_output(device: Device, memory: Memory, inverter_scale: float, finds_jobs: bool) -> None:
    seen = device.seen
    device.is_new = memory.first_command.is_awaited(seen)
    if not device.is_new:
        return
    device.actual_kw = memory.curtailment.output_kw(seen, inverter_scale)
    if memory.first_command.is_stranded(seen):
        # The output may never reach a curve's set-point, as in the dark. A start then ramps from the output alone.
        seen.cmd_kvar = device.safe_kvar.nearest(seen.q_kvar)
    _ease(device, memory, finds_jobs)


@inlined
def _is_only_idled(device: Device, view: LaneView, standing: Standing) -> bool:
    """An order has left it no reach, but its rating is as its inverter has it."""
    return view.idle and _keeps_its_rating(device, standing)


@inlined
def _may_begin_out_of_reach(device: Device, view: LaneView, standing: Standing) -> bool:
    """Its own curve may curtail more than control may, and never expires. The ramp leads back from there."""
    is_curtailed_by_curve = device.seen.position >= ON_STANDBY and device.seen.cmd_kw < 0
    return (view.idle or is_curtailed_by_curve) and _keeps_its_rating(device, standing)


@inlined
def _keeps_its_rating(device: Device, standing: Standing) -> bool:
    return device.member and 0 < standing.inverter_scale[device.row] <= standing.scale[device.row]


@compiled
def _drop_what_is_not_given(device: Device, memory: Memory, finds_jobs: bool) -> None:
    """An idled start ramps from the output alone, or its old command would stand against the order until it expired."""
    seen, first = device.seen, memory.first_command
    is_kw_known = device.kind == BATTERY and not _is_estimated(device, memory, finds_jobs)
    if is_kw_known and first.gives_none_of(seen.cmd_kw, device.actual_kw):
        seen.cmd_kw = 0.0
        first.doubt_steadiness()
    if first.gives_none_of(seen.cmd_kvar, seen.q_kvar):
        seen.cmd_kvar = 0.0
        first.doubt_steadiness()


@compiled
def _ease(device: Device, memory: Memory, finds_jobs: bool) -> None:
    seen = device.seen
    # Beside a job the output is an estimate, so half of the step is kept for its error.
    near_kw = device.step / 2 if _is_estimated(device, memory, finds_jobs) else device.step
    # Aiming a whole step down, it would find no command while the output still lags, however slightly.
    device.kw = guards.eased(device.kw, seen.cmd_kw, device.actual_kw, near_kw)
    device.kvar = guards.eased(device.kvar, seen.cmd_kvar, seen.q_kvar, device.step)


@inlined
def _is_estimated(device: Device, memory: Memory, finds_jobs: bool) -> bool:
    return finds_jobs and memory.jobs.has_job and device.seen.epoch > 1


@inlined
def _aim_within_reach(device: Device, reach: LaneReach) -> None:
    least_kw = fmin(-reach.absorb_limit_kw * device.most_spill, fmax(device.floor_kw, -reach.absorb_limit_kw))
    device.kw = fmin(fmax(device.kw, least_kw), reach.inject_limit_kw)
    device.kvar = fmin(fmax(device.kvar, -reach.kvar), reach.kvar)


@inlined
def _leave_room_to_stop(device: Device, memory: Memory, falling: float) -> None:
    memory.stopping.follow(device.seen, falling)
    device.kw, least_kw, most_kw = memory.stopping.bounded(device.kw, device.above_kwh, device.below_kwh)
    # A new reserve may leave no room to stop. To ramp down at once then spends less than to let the command expire.
    ordered_kwh = maximum(device.soc_min - maximum(device.bare_soc_min, device.own_reserve), 0.0) * device.kwh
    next_kw = device.seen.cmd_kw - device.step
    if (ordered_kwh > 0) & (most_kw < next_kw):
        _, _, own_most_kw = memory.stopping.bounded(device.kw, device.above_kwh + ordered_kwh, device.below_kwh)
        most_kw = minimum(own_most_kw, next_kw)
    device.safe_kw.narrow(least_kw, most_kw)


@inlined
def _ramp(device: Device) -> None:
    device.safe_kw.keep_near(device.seen.cmd_kw, device.step)
    device.safe_kvar.keep_near(device.seen.cmd_kvar, device.step)
    device.kw, device.kvar = device.safe_kw.nearest(device.kw), device.safe_kvar.nearest(device.kvar)


@compiled
def _ramp_from_output(device: Device, memory: Memory, finds_jobs: bool) -> None:
    """A start's first command is within a step of wherever the actual output may be."""
    seen, step, actual_kw = device.seen, device.step, device.actual_kw
    device.safe_kw.keep_near(actual_kw, step)
    device.safe_kvar.keep_near(seen.q_kvar, step)
    if _is_estimated(device, memory, finds_jobs):
        # An inverter that holds its output back passes for a job, so the commands may have added nothing at all.
        sure_step = step - _TAIL_MARGIN * memory.jobs.tail_kw
        device.safe_kw.narrow(maximum(actual_kw, 0.0) - sure_step, minimum(actual_kw, 0.0) + sure_step)

    kw, kvar = memory.first_command.marked(device.kw, device.kvar, seen)
    on_curve = seen.position >= ON_STANDBY_SINCE_START
    device.kw, kw_fits = guards.resumed(kw, seen.cmd_kw, actual_kw, step, False)
    device.kvar, kvar_fits = guards.resumed(kvar, seen.cmd_kvar, seen.q_kvar, step, on_curve)
    if not (kw_fits and kvar_fits and memory.first_command.knows_output(seen)):
        device.safe_kw.narrow(np.inf, -np.inf)


@inlined
def _give(device: Device, memory: Memory, wanted: Wanted, fresh: Array, out: Commanded) -> None:
    """The last check. Where no command passes it, the one in force is left to expire, which is safe."""
    row = device.row
    out.kw[row], out.kvar[row] = device.kw, device.kvar
    out.usable[row] = fresh[row] & device.safe_kw.hold(device.kw) & device.safe_kvar.hold(device.kvar)
    out.ratio[row] = wanted.ratio[row] * device.member
    out.why[row] = where(memory.obedience.given_up, _DISOBEYED, wanted.why[row])
