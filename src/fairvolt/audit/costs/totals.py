"""What a run cost: messages, the least effort and tap operations."""

from dataclasses import dataclass, replace
from typing import Annotated

import numpy as np

from fairvolt.array_types import IndexTable
from fairvolt.audit.costs.air_load import AirLoad
from fairvolt.audit.physics.least import LeastRatio
from fairvolt.audit.physics.plant import Plant, Point
from fairvolt.audit.stream.columns import Bytes, Counts
from fairvolt.audit.stream.real_time import RealTime
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.upstream import Resting, Upstream
from fairvolt.compiled import array_of, kernel, maximum
from fairvolt.units import TICK_S, TICKS_PER_S, Array

NAIVE_PER_DEVICE_S = 80

_TICK_H = TICK_S / 3600
_STEADY_PU, _STEADY_IMPORTED_PU = 1e-5, 1e-3
_LEAST_SOLUTIONS, _LONGEST_BETWEEN_S = 100, 20  # the least effort of a long run is sampled
_STEADY_TICKS = 10 * TICKS_PER_S  # in steady weather only charge moves the least ratio


@dataclass(frozen=True)
class Spent:
    messages: Array  # for each tick; a run with no end has them only in its series
    transmissions: Array  # (2, devices): in all, and in its worst second
    sent_bytes: Array
    air_s: Array  # as `AirLoad.asked_s`
    least_effort: Array  # kvarh, battery kWh and curtailed kWh
    absent_device_ticks: int  # enrolled, but down or waiting for a record
    commands_due: int
    commands_late: int
    late_ticks: int  # with any late command
    tap_operations: int


class Costs:
    lasting = ("_least_soc", "_steppers")

    def __init__(self, plant: Plant) -> None:
        self._plant, self._least = plant, LeastRatio(plant.scenario, plant.network)
        count = len(plant.kind)
        self._messages = np.zeros(0 if plant.scenario.is_endless else plant.scenario.ticks, np.int64)
        self._radio, self._this_second = np.zeros((2, 2, count), np.int64), np.zeros((2, count), np.int64)
        self._air = AirLoad(plant.scenario)
        self._least_effort = np.zeros(3)
        self._least_soc = plant.scenario.devices.soc.astype(float)
        self._least_power = np.zeros(3), np.zeros(count)
        every_s = min(max(plant.scenario.ticks // TICKS_PER_S // _LEAST_SOLUTIONS, 1), _LONGEST_BETWEEN_S)
        self._least_every_ticks = int(every_s) * TICKS_PER_S
        self._solved_until, self._solved_pu = 0, np.zeros(0)
        self._resting, self._upstream, self._steppers = Resting(plant), Upstream(plant), plant.network.steppers.copy()
        self._absent = self._taps = 0

    def note_customers(self) -> None:
        self._least, self._solved_until = LeastRatio(self._plant.scenario, self._plant.network), 0

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        if len(self._messages):
            self._messages[stretch.ticks] = stretch.messages
        if stretch.first_tick % TICKS_PER_S == 0:
            self._this_second[:] = 0
        sent = np.zeros(self._this_second.shape, np.uint32)
        _count_sent(block.transmissions, block.sent_bytes, sent, self._this_second, self._radio)
        self._air.feed(block.first_tick, *sent)

        if stretch.first_tick % self._least_every_ticks == 0:
            self._solve_least(stretch, len(stretch) // 2)
        self._least_effort += self._least_power[0] * len(stretch) * _TICK_H
        self._least_soc -= self._least_power[1] * len(stretch) * _TICK_H

        if stretch.first_tick >= TICKS_PER_S:
            self._absent += int(
                np.count_nonzero(block.enrolled[0] & ~stretch.running & ~plant.is_stepper & ~plant.off_grid)
            ) * len(stretch)
        if block.steppers.size:
            self._taps += int(abs(block.steppers - stretch.before("steppers")).sum())

    def spent(self, ticks: int, real_time: RealTime) -> Spent:
        return Spent(
            self._messages[:ticks].copy(),
            self._radio[0].copy(),
            self._radio[1].copy(),
            self._air.asked_s.copy(),
            self._least_effort.copy(),
            self._absent,
            real_time.commands_due,
            real_time.commands_late,
            real_time.late_ticks,
            self._taps,
        )

    def _solve_least(self, stretch: Stretch, at: int) -> None:
        plant, block, devices = self._plant, stretch.block, self._plant.scenario.devices
        bare_pu, watched = stretch.voltages.weather_pu[at], plant.scenario.buses.watched
        still_pu = _STEADY_PU if plant.scenario.circuit is None else _STEADY_IMPORTED_PU
        if stretch.first_tick < self._solved_until and abs(bare_pu - self._solved_pu).max() < still_pu:
            return
        self._solved_until, self._solved_pu = stretch.first_tick + _STEADY_TICKS, bare_pu
        connected, enrolled = plant.connected(block.enrolled[at]), block.enrolled[at]
        scale, sun_kw = block.scale[at] * connected, stretch.capped(block.sun_kw[at], at) * connected
        job_kw = block.job_kw[at]
        if (out := plant.knocked_out(block.service[at])).any():
            enrolled, sun_kw = enrolled & ~out, np.where(out, block.p_kw[at] * plant.is_solar, sun_kw)
        if plant.scenario.circuit is None:
            watched = watched & (plant.scenario.buses.parent >= 0)  # a source's own bus is held
        else:
            # Taps that the run's own fight wound up would excuse that fight, so these follow the weather alone.
            kw = plant.output_kw(0 * sun_kw, 0 * sun_kw, sun_kw, scale, job_kw)
            neutral = Point(kw, 0 * kw, *stretch.skies[at][1:], self._steppers)
            bare_pu, self._steppers, _ = self._resting.at(neutral)
            if (plant.side_of(bare_pu) * watched).any():
                rested = replace(neutral, steppers=self._steppers)
                held = self._upstream.held(stretch, at, np.flatnonzero(enrolled), rested)
                watched = watched & (held.side == 0)
        if not (plant.side_of(bare_pu) * watched).any():
            self._least_power = np.zeros(3), np.zeros(len(devices))
            return
        soc = np.where(plant.has_job, block.soc[at], self._least_soc.astype(np.float32))
        table = plant.table(scale * enrolled, soc, sun_kw * enrolled, job_kw)
        plant.network.steppers = self._steppers.copy()
        ratio = self._least.solve(table, sun_kw, *stretch.skies[at][1:], scale, watched, job_kw)
        kw, kvar = table.power(ratio[devices.zone])
        battery_kw = kw * plant.is_battery
        given_kw, kvar = plant.output(kw, kvar, sun_kw, scale)
        curtailed_kw = (plant.neutral_kw(sun_kw, scale) - given_kw) * plant.is_solar
        efficiency = np.maximum(devices.efficiency, 1e-9)
        drain = np.where(kw > 0, battery_kw / efficiency, battery_kw * efficiency) / np.maximum(plant.kwh, 1e-9)
        self._least_power = np.array([abs(kvar).sum(), abs(battery_kw).sum(), curtailed_kw.sum()], float), drain


@kernel
def _count_sent(
    frames: Bytes,
    sent_bytes: Counts,
    sent: Annotated[Array, array_of(np.uint32, 2)],
    this_second: IndexTable,
    radio: Annotated[Array, array_of(np.intp, 3)],
) -> None:
    """The first axis of the last three is frames and bytes. `sent` comes as zeros."""
    for at in range(len(frames)):
        for d in range(sent.shape[1]):
            sent[0, d] += frames[at, d]
            sent[1, d] += sent_bytes[at, d]
    for kind in range(len(sent)):
        for d in range(sent.shape[1]):
            this_second[kind, d] += sent[kind, d]
            radio[kind, 0, d] += sent[kind, d]
            radio[kind, 1, d] = maximum(radio[kind, 1, d], this_second[kind, d])
