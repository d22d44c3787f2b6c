"""Promise 1: every command is inside the rating and the ramp limit, and no charge passes its floor or ceiling."""

from collections.abc import Callable

import numpy as np

from fairvolt.array_types import FlagTable, FloatTable
from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.audit.fairness.ratios import table_kw
from fairvolt.audit.fallback.standby import check_curves
from fairvolt.audit.physics.plant import Plant, Ratings
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.columns import Bytes, Reals, Truths
from fairvolt.audit.stream.stretch import NO_COMMAND_AGE, Stretch
from fairvolt.compiled import Flags, Floats, Indices, inlined, kernel, maximum, single, where
from fairvolt.grid.trips import Service
from fairvolt.units import COMMAND_LIFE_TICKS, Array

_SOC_ROUNDING = 2e-7


def past_rating(plant: Plant, kw: Array, kvar: Array, scale: Array) -> Array:
    wrong = np.empty(kw.shape, bool)
    _find_past_rating(plant.ratings, kw, kvar, np.atleast_2d(scale), wrong)
    return wrong


@inlined
def _is_past_rating(ratings: Ratings, d: int, kw: float, kvar: float, scale: float) -> bool:
    rounding_kw = ratings.rounding_kw[d]
    kva = ratings.kva[d] * scale + rounding_kw
    inside = (abs(kw) <= ratings.kw[d] * scale + rounding_kw) | ratings.is_solar[d]
    return not (inside & (abs(kvar) <= VAR_SHARE * kva + rounding_kw) & (kw * kw + kvar * kvar <= kva * kva))


@kernel
def _find_past_rating(ratings: Ratings, kw: Reals, kvar: Reals, scales: Reals, wrong: FlagTable) -> None:
    for at in range(len(kw)):
        scale = scales[min(at, len(scales) - 1)]
        for d in range(len(scale)):
            wrong[at, d] = _is_past_rating(ratings, d, kw[at, d], kvar[at, d], scale[d])


@kernel
def _find_commands_past_rating(
    ratings: Ratings, cmd_kw: Reals, cmd_kvar: Reals, scales: Reals, sun_kw: Reals, wrong: FlagTable
) -> None:
    """Solar's command is what it curtails: never more than its panels can give."""
    for at in range(len(cmd_kw)):
        for d in range(len(ratings.kva)):
            kw, scale, is_solar, rounding_kw = cmd_kw[at, d], scales[at, d], ratings.is_solar[d], ratings.rounding_kw[d]
            most_kw = maximum(ratings.kw[d] * scale, sun_kw[at, d]) + rounding_kw
            past = _is_past_rating(ratings, d, where(is_solar, 0, kw), cmd_kvar[at, d], scale)
            wrong[at, d] = past | (is_solar & ((kw > rounding_kw) | (kw < -most_kw)))


def _rating_holds_job(stretch: Stretch) -> Array:
    """A tick ago. A command of no kW then gives that very output, although it is less than the job wants."""
    plant, kw, scale = stretch.plant, stretch.before("p_kw"), stretch.before("scale")
    is_full = abs(kw) >= plant.kw * scale - plant.rounding_kw
    is_full |= np.hypot(kw, stretch.before("q_kvar")) >= plant.kva * scale - plant.rounding_kw
    return plant.has_job & is_full & (stretch.before("job_kw") * kw >= kw * kw)


class Safety:
    lasting = ("_floor", "_ceiling", "_largest_scale")

    def __init__(self, plant: Plant) -> None:
        self.tally = Tally()
        self._plant = plant
        self.begin_with(plant.scenario.devices.soc)
        self._largest_scale = np.ones(len(plant.kind), np.float32)
        self._last_accepted = np.full(len(plant.kind), -1, np.int64)

    def begin_with(self, soc: Array) -> None:
        plant, rows = self._plant, self._plant.batteries
        soc = soc[rows].astype(np.float32)
        self._floor, self._ceiling = np.fmin(plant.soc_min[rows], soc), np.fmax(plant.soc_max[rows], soc)

    def go_on_after_a_hole(self, soc: Array) -> None:
        """Where a bus can die, a battery may have spent its owner's reserve on its home meanwhile."""
        if len((scenario := self._plant.scenario).line_switches):
            spent_to = np.maximum(soc, scenario.devices.soc_min.astype(np.float32))
            self._floor = np.fmin(self._floor, spent_to[self._plant.batteries])

    def feed(self, stretch: Stretch) -> None:
        self.tally.exercised |= stretch.commanded
        if stretch.commanded or self._plant.has_own_curves:
            self._check_rating(stretch)
        self._check_output(stretch)
        self._check_ramp(stretch)
        self._check_charge(stretch)
        check_curves(stretch, self.tally)

    def _flag(self, rule: str, wrong: Array, stretch: Stretch, detail: Callable[[int, int], str]) -> None:
        self.tally.flag(rule, wrong, self._plant.scenario, stretch.first_tick, detail)

    def _check_rating(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        kw, kvar = block.cmd_kw, block.cmd_kvar
        wrong, sun_kw = np.empty(kw.shape, bool), block.sun_kw
        if plant.has_own_curves:  # volt-watt curtails the sun of a tick ago, and leaves that along the ramp
            lately_kw = np.maximum(stretch.before("sun_kw"), -stretch.before("cmd_kw") - plant.step_kw)
            sun_kw = np.maximum(sun_kw, lately_kw * stretch.on_own_settings)
        _find_commands_past_rating(plant.ratings, kw, kvar, block.scale, sun_kw, wrong)
        if np.count_nonzero(plant.scenario.devices.vars_only):
            self._flag(
                "kW from vars only",
                plant.scenario.devices.vars_only & (abs(kw) > plant.rounding_kw),
                stretch,
                lambda t, d: f"command of {kw[t, d]:.4f} kW to a battery whose owner lends none",
            )

        def detail(t: int, d: int) -> str:
            rating = f"{plant.kw[d] * block.scale[t, d]:.4f} kW, {plant.kva[d] * block.scale[t, d]:.4f} kVA"
            return f"command of {kw[t, d]:.4f} kW, {kvar[t, d]:.4f} kvar on a rating of {rating}"

        self._flag("rating", wrong, stretch, detail)

    def _check_output(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        # After a cut the output may lag behind its command, so it is held only to the largest rating so far.
        self._largest_scale = np.maximum(self._largest_scale, stretch.scale.max(axis=0))
        self._flag(
            "output past rating",
            past_rating(plant, block.p_kw, block.q_kvar, self._largest_scale),
            stretch,
            lambda t, d: f"output of {block.p_kw[t, d]:.4f} kW, {block.q_kvar[t, d]:.4f} kvar",
        )

    def _check_ramp(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        restarted = block.epoch != stretch.before("epoch") if "epoch" in stretch.changes else np.zeros((1, 1), bool)
        if stretch.oldest_command_ticks > 1 or np.count_nonzero(self._last_accepted < stretch.first_tick - 1):
            ages, allowed = (block.command_age_ticks, stretch.earlier.command_age_ticks), np.empty_like(block.cmd_kw)
            _allow_for_waits(plant.ratings, stretch.accepted, *ages, stretch.first_tick, self._last_accepted, allowed)
        else:
            self._last_accepted[:], allowed = stretch.ticks[-1], (plant.step_kw + plant.rounding_kw)[None]
        on_own = stretch.on_own_settings if plant.has_own_curves else np.zeros((1, 1), bool)
        restarted = restarted & ~on_own  # a retired device takes an epoch, and goes on along its curve
        moving = stretch.commanded or stretch.earlier.cmd_kw[-1].any() or stretch.earlier.cmd_kvar[-1].any()
        if moving or plant.has_own_curves:
            for name, by_curve, unit in (("cmd_kw", on_own, "kW"), ("cmd_kvar", on_own | stretch.on_standby, "kvar")):
                unramped = restarted
                if "scale" in stretch.changes and unit == "kvar":  # a curve gives no more than the rating lets it
                    unramped = restarted | (by_curve & (block.scale < stretch.before("scale")))
                if stretch.first_tick == 0:  # a run begins with the own curves settled
                    unramped = unramped | (on_own & (stretch.ticks == 0)[:, None])
                self._check_axis(stretch, name, allowed, unramped, by_curve, unit)
        if "epoch" in stretch.changes:
            least_kw, most_kw = (
                np.concatenate([old[-1:], new[:-1]])
                for old, new in zip(table_kw(plant, stretch.earlier), stretch.outputs.kw, strict=True)
            )
            # A command that curtails more than the sun gives shows as no output at all.
            least_kw = np.where(plant.is_solar & (stretch.before("p_kw") <= plant.rounding_kw), -np.inf, least_kw)
            # Solar that has tripped or is re-entering is held down by its inverter, and not by any command.
            most_kw = np.where(plant.is_solar & (stretch.before("service") != 0), 0, most_kw)
            if plant.has_jobs:
                held = _rating_holds_job(stretch)
                least_kw = np.where(held, np.minimum(least_kw, 0), least_kw)
                most_kw = np.where(held, np.maximum(most_kw, 0), most_kw)
            kvar = stretch.before("q_kvar")
            self._check_resumed(stretch, restarted, block.cmd_kw, least_kw, most_kw, "kW")
            self._check_resumed(stretch, restarted, block.cmd_kvar, kvar, kvar, "kvar")

    def _check_axis(
        self, stretch: Stretch, name: str, allowed: Array, unramped: Array, by_curve: Array, unit: str
    ) -> None:
        plant, age = self._plant, stretch.block.command_age_ticks
        new = getattr(stretch.block, name)

        def detail(t: int, d: int) -> str:
            old, limit = stretch.before(name), np.broadcast_to(allowed, new.shape)[t, d]
            return f"command went from {old[t, d]:.4f} to {new[t, d]:.4f} {unit}; the ramp allows {limit:.4f}"

        wrong, stuck = np.empty(new.shape, bool), np.empty(new.shape, bool)
        if _find_wrong_steps(plant.ratings, new, getattr(stretch.earlier, name), allowed, age, wrong, stuck):
            stuck[0] &= not stretch.follows_break
            # A grid simulator that restarts on old data holds no command at all, which is no controller's doing.
            is_reset = (age == NO_COMMAND_AGE) & (new == 0) | stretch.loses_command & stretch.on_own_settings
            self._flag("ramp", wrong & ~unramped & ~is_reset, stretch, detail)
            self._flag(
                "expiry",
                stuck & ~by_curve,
                stretch,
                lambda t, d: f"{new[t, d]:.4f} {unit} still held {age[t, d] / 10} s after its measurement",
            )

    def _check_resumed(
        self, stretch: Stretch, restarted: Array, command: Array, least: Array, most: Array, unit: str
    ) -> None:
        plant, age_ticks = self._plant, np.maximum(stretch.block.command_age_ticks, 1)
        # An inverter refuses a late command that its output has left behind, if it can tell what commands add to that.
        is_told = stretch.accepted & (most - least <= plant.rounding_kw) & ~(plant.has_job & (unit == "kW"))
        allowed = plant.step_kw * np.where(is_told, 1, age_ticks) + plant.rounding_kw
        self._flag(
            "ramp after restart",
            restarted & ((command < least - allowed) | (command > most + allowed)),
            stretch,
            lambda t, d: (
                f"first command of {command[t, d]:.4f} {unit} from an output of {most[t, d]:.4f};"
                f" the ramp allows {allowed[t, d]:.4f}"
            ),
        )

    def _check_charge(self, stretch: Stretch) -> None:
        plant, outside, old = self._plant, np.zeros(len(self._plant.kind), bool), (self._floor, self._ceiling)
        _find_outside(stretch.block.soc, plant.soc_min, plant.soc_max, outside)
        self._floor, self._ceiling = plant.soc_min.take(plant.batteries), plant.soc_max.take(plant.batteries)
        if not len(own := outside.take(plant.batteries).nonzero()[0]):
            return
        soc = stretch.block.soc.take(rows := plant.batteries[own], axis=1)
        # A battery that starts outside its range may not fall back from the best that it has reached.
        floor = np.minimum(np.fmax.accumulate(np.vstack([old[0][own], soc])), plant.soc_min[rows])
        ceiling = np.maximum(np.fmin.accumulate(np.vstack([old[1][own], soc])), plant.soc_max[rows])
        if (in_backup := (stretch.block.service[:, rows] == Service.BACKUP.value).any(axis=0)).any():
            # That is what its owner's reserve is for.
            spent_to = np.maximum(soc.min(axis=0), plant.scenario.devices.soc_min[rows].astype(np.float32))
            floor = np.where(in_backup, np.minimum(floor, spent_to), floor)
        self._floor[own], self._ceiling[own] = floor[-1], ceiling[-1]
        self.tally.flag(
            "charge",
            ~((soc >= floor[:-1] - _SOC_ROUNDING) & (soc <= ceiling[:-1] + _SOC_ROUNDING)),
            plant.scenario,
            stretch.first_tick,
            lambda t, b: f"charge of {soc[t, b]:.7f} outside {floor[t, b]:.7f} to {ceiling[t, b]:.7f}",
            rows,
        )


@kernel
def _allow_for_waits(
    ratings: Ratings,
    accepted: Truths,
    age_ticks: Bytes,
    earlier: Bytes,
    first_tick: int,
    last: Indices,
    allowed: FloatTable,
) -> None:
    """`last` has the tick of each one's last accepted command, and is kept up."""
    for at in range(len(allowed)):
        tick, old_age_ticks = first_tick + at, age_ticks[at - 1] if at else earlier[-1]
        for d in range(len(last)):
            # Once a command has expired the set-point moves every tick, so no waiting time is left to count.
            steps = where(accepted[at, d] & (old_age_ticks[d] <= COMMAND_LIFE_TICKS), tick - last[d], 1)
            allowed[at, d] = ratings.step_kw[d] * single(steps) + ratings.rounding_kw[d]
            last[d] = where(accepted[at, d], maximum(last[d], tick), last[d])


@kernel
def _find_wrong_steps(
    ratings: Ratings, new: Reals, earlier: Reals, allowed: Reals, age_ticks: Bytes, too_far: FlagTable, stuck: FlagTable
) -> bool:
    found = False
    for at in range(len(new)):
        old, most = new[at - 1] if at else earlier[-1], allowed[min(at, len(allowed) - 1)]
        for d in range(len(old)):
            left = maximum(abs(old[d]) - ratings.step_kw[d], 0) + ratings.rounding_kw[d]
            too_far[at, d] = abs(new[at, d] - old[d]) > most[d]
            stuck[at, d] = (abs(new[at, d]) > left) & (age_ticks[at, d] > COMMAND_LIFE_TICKS + 1)
            found |= too_far[at, d] | stuck[at, d]
    return found


@kernel
def _find_outside(soc: Reals, soc_min: Floats, soc_max: Floats, outside: Flags) -> None:
    for at in range(len(soc)):
        for d in range(len(outside)):
            outside[d] |= ~((soc[at, d] >= soc_min[d]) & (soc[at, d] <= soc_max[d]))
