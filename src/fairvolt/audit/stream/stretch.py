"""Up to a second of the record in which no group changes, with the voltages worked out again from the outputs."""

from dataclasses import dataclass, fields
from functools import cached_property
from operator import attrgetter

import numpy as np

from fairvolt.audit.fairness.bottlenecks import Bottlenecks
from fairvolt.audit.fairness.ratios import Outputs
from fairvolt.audit.groups.grouping import Groups
from fairvolt.audit.groups.hearing import Talking
from fairvolt.audit.groups.roster import Standing
from fairvolt.audit.physics.delays import Delayed
from fairvolt.audit.physics.no_control import Unaided
from fairvolt.audit.physics.plant import SILENT_TICKS, Plant, Point, stress_at
from fairvolt.audit.safety.regulating import commanded
from fairvolt.audit.stream.changes import Changes
from fairvolt.audit.stream.columns import Counts, Reals
from fairvolt.compiled import Flags, Floats, Indices, kernel, maximum
from fairvolt.grid.block import Block
from fairvolt.grid.unbalanced.equipment import Stress
from fairvolt.units import COMMAND_LIFE_TICKS, TICKS_PER_S, Array

COLUMNS = [column.name for column in fields(Block) if column.name != "first_tick"]
NO_COMMAND_AGE = 255
LATE_AGE_TICKS = 2
_columns_of = attrgetter(*COLUMNS)

Sky = tuple[Array, Array, Array]  # the sun's share, the load multiplier and source_pu


def cut(block: Block, start: int, stop: int) -> Block:
    if start == 0 and stop == len(block):
        return block
    return Block(block.first_tick + start, *[column[start:stop] for column in _columns_of(block)])


def cut_out(block: Block, start: int, stop: int) -> Block:
    """The same, with no gaps in memory. A copy that is made just before its use is still in the cache."""
    return Block(block.first_tick + start, *[np.ascontiguousarray(each[start:stop]) for each in _columns_of(block)])


def copied(block: Block) -> Block:
    return Block(block.first_tick, *[column.copy() for column in _columns_of(block)])


def on_standby(block: Block) -> Array:
    """Where no command is in force, and the inverter has a curve to follow."""
    lapsed = block.command_age_ticks > COMMAND_LIFE_TICKS
    return lapsed & block.enrolled & (block.curve != 0) if lapsed.any() else lapsed


_RUNNING_OUT_S = 30  # a command, its expiry and its ramp, behind a lag that a new controller has yet to measure
_GROSS_ERROR_PU = 0.01  # such a reading can be uncorroborated, and then its device must go to its limit


@dataclass
class Voltages:
    """(ticks, buses) unless noted."""

    solved_pu: Array  # from the recorded outputs and the weather
    judged_pu: Array  # the same, or the recorded voltage where that differs and is worse
    bare_pu: Array  # with every inverter neutral, and the steppers as recorded
    uncontrolled_pu: Array  # the same, less every step of a stepper that the weather did not ask for
    weather_pu: Array  # less every step of any stepper
    earlier_bare_pu: Array  # (buses,) at the tick before
    lowest_pu: Array  # (buses,) of `judged_pu`; the band's middle where the band does not apply
    highest_pu: Array
    any_out: bool  # of band, among those two


@dataclass
class Stretch:
    plant: Plant
    block: Block
    earlier: Block  # at least the tick before
    changes: Changes
    groups: Groups
    standing: Standing
    skies: list[Sky]
    voltages: Voltages
    delayed: Delayed | None
    talking: Talking
    excuse_ticks: Array  # for each device: how long an excuse lasts once its cause is over
    held: Array | None  # as `NextPhases` gives it
    known_job_kw: Array | None  # as `KnownJobs` gives it
    cap_kw: Array | None  # as `Reentry` gives it
    running: Array  # for each device: in a group, or kept out of one only by an order or an outage
    idled: Array  # for each device: a pause or an opt-out may bind it
    unaided: Unaided | None  # where the audit has a run with no control
    starts_grid: bool  # a grid process has started again at its first tick

    def __len__(self) -> int:
        return len(self.skies)

    @property
    def first_tick(self) -> int:
        return self.block.first_tick

    @cached_property
    def ticks(self) -> Array:
        return np.arange(self.first_tick, self.first_tick + len(self))

    @cached_property
    def scale(self) -> Array:
        return self.changes.rows("scale")

    @cached_property
    def oldest_command_ticks(self) -> int:
        return int(self.block.command_age_ticks.max(initial=0))

    @cached_property
    def messages(self) -> Array:
        """For each tick."""
        _sum_rows(self.block.messages, sums := np.empty(len(self), np.intp))
        return sums

    @cached_property
    def outputs(self) -> Outputs:
        plant, block, bottlenecks = self.plant, self.block, None
        if self.stress and self.unaided and self.unaided.stress:
            loadings = self.stress.loading, self.unaided.stress.loading
            bottlenecks = Bottlenecks(plant, self.groups, block, self.point(-1), *loadings)
        return Outputs(plant, block, self.earlier, self.delayed, self.held, self.known_job_kw, self.cap_kw, bottlenecks)

    def capped(self, kw: Array, at: int | slice = slice(None)) -> Array:
        """What is left of it where an inverter is returning to service."""
        return kw if self.cap_kw is None else np.clip(kw, -self.cap_kw[at], self.cap_kw[at])

    @cached_property
    def spread_pu(self) -> Array:
        """How far each bus moves within these ticks, with control or without."""
        return np.maximum(np.ptp(self.voltages.judged_pu, axis=0), np.ptp(self.voltages.bare_pu, axis=0))

    @cached_property
    def commanded_steppers(self) -> Array:
        return commanded(self.plant, self.block)

    @property
    def able(self) -> Array:
        return self.outputs.able

    @property
    def unaided_pu(self) -> Array:
        """(ticks, buses), with no control at all."""
        return self.unaided.v_pu if self.unaided else self.voltages.bare_pu

    @cached_property
    def stress(self) -> Stress | None:
        """At the last tick, since what a rating guards against is heat."""
        return stress_at(self.plant.network, self.point(-1))

    @property
    def bare_before_pu(self) -> Array:
        """The voltages without control, a tick earlier."""
        return np.concatenate([self.voltages.earlier_bare_pu[None], self.voltages.bare_pu[:-1]])

    @cached_property
    def commanded(self) -> bool:
        """Whether any command is not neutral."""
        commands = self.block.cmd_kvar, self.block.cmd_kw
        if self.plant.has_own_curves:
            commands = self.block.cmd_kvar * ~self.on_own_settings, self.block.cmd_kw * ~self.on_own_settings
        return any(map(_any_but_zero, commands))

    @cached_property
    def active(self) -> Array:
        """For each device, whether it has any command or any output of its own doing in these ticks."""
        block, active = self.block, np.zeros(len(self.plant.kind), bool)
        _find_active(self.plant.rounding_kw, block.cmd_kw, block.cmd_kvar, self.outputs.kw[1], block.q_kvar, active)
        return active

    @cached_property
    def silent(self) -> Array:
        return (self.block.silent_ticks >= SILENT_TICKS) & self.groups.member

    @cached_property
    def any_silent(self) -> bool:
        return bool(np.count_nonzero(self.silent))

    @cached_property
    def any_on_standby(self) -> bool:
        return self.oldest_command_ticks > COMMAND_LIFE_TICKS and bool(np.count_nonzero(self.on_standby))

    @cached_property
    def on_standby(self) -> Array:
        return on_standby(self.block)

    @cached_property
    def on_own_settings(self) -> Array:
        return self.plant.on_own_settings(self.block)

    @property
    def follows_break(self) -> bool:
        """Nothing is known of the tick before."""
        return self.earlier.first_tick == self.first_tick

    @property
    def loses_command(self) -> Array:
        """(ticks, devices): a restarted grid simulator has dropped a command, or how far an own curve had come."""
        had_one = self.before("command_age_ticks") < NO_COMMAND_AGE - 1
        had_one[0] |= self.starts_grid & self.plant.has_own_curve
        return (self.block.command_age_ticks == NO_COMMAND_AGE) & had_one

    @cached_property
    def grid_restarts(self) -> Array:
        """(ticks,): all inverters at once hold no command and no set-point."""
        blank, was_blank = (
            ((each.command_age_ticks == NO_COMMAND_AGE) & ((each.cmd_kvar == 0) | self.plant.has_own_curve)).all(axis=1)
            for each in (self.block, self.earlier)
        )
        return blank & ~np.r_[was_blank[-1], blank[:-1]]

    @cached_property
    def just_stopped(self) -> Array:
        """A controller that has just died still counts as running, and only its next epoch will show the restart.

        That takes longer if its battery is about to run out: no command may then be safe until the last one has
        expired, since any other would prolong it. One with a job must first watch that job, which gets it one excuse.
        """
        age_ticks, kw = self.block.command_age_ticks, self.block.cmd_kw
        if self.oldest_command_ticks <= LATE_AGE_TICKS:
            return np.zeros(kw.shape, bool)
        restarted_at = np.maximum(self.standing.struck_at, self.standing.back_at)
        watching = self.plant.has_job & (self.ticks[:, None] - age_ticks <= restarted_at + TICKS_PER_S)
        patience_ticks = np.where(watching, np.minimum(self.excuse_ticks, NO_COMMAND_AGE - 1), TICKS_PER_S)
        stopped = (age_ticks > LATE_AGE_TICKS) & (age_ticks <= patience_ticks)
        if (lapsing := (age_ticks > TICKS_PER_S) & (kw != 0)).any():
            plant, soc = self.plant, self.block.soc
            room_kwh = np.where(kw > 0, soc - plant.soc_min, plant.soc_max - soc) * plant.kwh
            stopped |= lapsing & plant.is_battery & (room_kwh * 3600 < abs(kw) * _RUNNING_OUT_S)
        return stopped

    @cached_property
    def misled(self) -> Array:
        """For each device, whether a fault takes its reading further from the truth than a sound sensor's strays."""
        plant, faulty = self.plant, self.standing.faulty
        if not np.count_nonzero(faulty):
            return faulty
        error_pu = abs(self.block.read_pu - self.block.v_pu).max(axis=0)
        return faulty & (error_pu > plant.doubt_pu + plant.meter_error_pu + plant.scenario.inverters.step_pu / 2)

    def misled_toward(self, side: int, margin_pu: float = 0.0, unaided_pu: Array | None = None) -> Array:
        """For each device, whether its false reading asks it to move that way, and a true one would ask for less.

        A reading asks if it is out of band, or would be at the voltages `unaided_pu`: by default, without control.
        """
        if not np.count_nonzero(self.misled):
            return self.misled
        plant, block = self.plant, self.block
        unaided_pu = plant.network.at_devices(self.voltages.bare_pu) if unaided_pu is None else unaided_pu
        true_pu, error_pu = np.stack([block.v_pu, unaided_pu]) - side * margin_pu, block.read_pu - block.v_pu
        asks_less = (plant.side_of(true_pu) != side) | (-side * error_pu > _GROSS_ERROR_PU)
        return self.misled & ((plant.side_of(true_pu + error_pu) == side) & asks_less).any(axis=(0, 1))

    @cached_property
    def accepted(self) -> Array:
        """Whether a new command came into force."""
        age = self.block.command_age_ticks
        new = (age <= self.before("command_age_ticks")) & (age < NO_COMMAND_AGE)
        if self.follows_break:  # only its age can show that
            new[0] &= age[0] <= 1
        return new

    def point(self, at: int) -> Point:
        """One tick as recorded. The outputs are copies, for a what-if to change."""
        block = self.block
        return Point(block.p_kw[at].copy(), block.q_kvar[at].copy(), *self.skies[at][1:], block.steppers[at])

    def is_falling(self, axis: str) -> Array:
        """As fast as it safely can. An epoch's first command counts from the output, which may lag behind the last."""
        left_kw = np.maximum(abs(self.before(axis)) - self.plant.step_kw * ~self.changed("epoch"), 0)
        return abs(getattr(self.block, axis)) <= left_kw + self.plant.rounding_kw

    def changed(self, name: str) -> Array:
        """For each device, whether one of the columns of `Changes` differs from the tick before these."""
        if name not in self.changes:
            return np.zeros(len(self.plant.kind), bool)
        return (getattr(self.block, name) != getattr(self.earlier, name)[-1]).any(axis=0)

    def before(self, name: str) -> Array:
        """A column of the record, a tick earlier."""
        return np.concatenate([getattr(self.earlier, name)[-1:], getattr(self.block, name)[:-1]])


@kernel
def _find_active(rounding_kw: Floats, cmd_kw: Reals, cmd_kvar: Reals, kw: Reals, kvar: Reals, active: Flags) -> None:
    for at in range(len(kw)):
        for d in range(len(active)):
            gives = maximum(abs(kw[at, d]), abs(kvar[at, d])) > 10 * rounding_kw[d]
            active[d] |= gives | (cmd_kw[at, d] != 0) | (cmd_kvar[at, d] != 0)


@kernel
def _any_but_zero(column: Reals) -> bool:
    found = False
    for at in range(len(column)):
        for d in range(0 if found else column.shape[1]):
            found |= column[at, d] != 0
    return found


@kernel
def _sum_rows(counts: Counts, sums: Indices) -> None:
    for at in range(len(counts)):
        sums[at] = 0
        for d in range(counts.shape[1]):
            sums[at] += counts[at, d]
