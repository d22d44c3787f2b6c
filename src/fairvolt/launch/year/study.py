"""A year's figures for each alternative, from representative days, with a check on days that these did not see."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.accuracy import error_of_sum, has_days_enough, is_slow_enough, negligible
from fairvolt.launch.year.alternatives import Alternative
from fairvolt.launch.year.counts import Counts
from fairvolt.launch.year.days import Sample, sample_of, unseen_stretches
from fairvolt.launch.year.figures import totals
from fairvolt.launch.year.stretches import Stretches, run_stretches
from fairvolt.launch.year.weather import YearWeather
from fairvolt.precompile import precompile
from fairvolt.progress import Progress
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.timestamps import DAY_S
from fairvolt.scenario.year_clock import DAYS, MONTH_OF_DAY, STEP_S
from fairvolt.simulation.checkpoints import Checkpoints
from fairvolt.units import Array
from fairvolt.workers import job_count, on_demand

USUAL_DAYS, USUAL_SPEED, USUAL_CHECKED_DAYS = 24, 60.0, 1
MOST_SPEED = 300
_SLOWER_SPEEDS = (20.0, 6.0, 1.0)
_QUASI_STATIC_GAIN = 16  # with no controllers to wait for, the weather goes that much faster, for that many more days
_HOUR_S = 3600
_CHECK_S = 3 * _HOUR_S
_SETTLING_S = 2 * _HOUR_S
_SINCE_SUNRISE_S = 18 * _HOUR_S  # a battery with a job still holds the sun of the day before
_CHECK_LEAD_IN_S = 9 * _HOUR_S

Task = tuple[str, Stretches]


@dataclass(frozen=True)
class Effort:
    days: int = USUAL_DAYS
    speed: float = USUAL_SPEED
    checked_days: int = USUAL_CHECKED_DAYS
    may_slow: bool = False  # for each row with boxes, until its check agrees
    may_add_days: bool = False  # until days that they have not seen agree with the figures

    def __post_init__(self) -> None:
        if not 1 <= self.days <= DAYS:
            raise InputError(f"days: must be from 1 to {DAYS}, not {self.days}")
        if not 1 <= self.speed <= MOST_SPEED:
            raise InputError(f"speed: must be from 1 to {MOST_SPEED}, not {self.speed:g}")
        if not 0 <= self.checked_days <= DAYS // (DAY_S // _CHECK_S):
            raise InputError(f"check-days: must be from 0 to {DAYS // (DAY_S // _CHECK_S)}, not {self.checked_days}")

    @property
    def days_without_boxes(self) -> int:
        return self.days if self.speed == 1 else min(self.days * _QUASI_STATIC_GAIN, DAYS)

    @property
    def speed_without_boxes(self) -> float:
        """At most a second for each step of the weather, since the counter looks once a second."""
        return 1 if self.speed == 1 else min(self.speed * _QUASI_STATIC_GAIN, STEP_S)


@dataclass(frozen=True)
class Estimate:
    alternative: Alternative
    sample: Sample
    days: Counts  # a row for each of the sample's
    missed: Array | None  # (checked stretches, FIGURES): each one's part of what an exact year would have more
    speed: float

    def yearly(self, of_days: Array) -> Array:
        return self.sample.weights @ of_days

    @property
    def monthly(self) -> Array:
        """(12, FIGURES)"""
        return np.eye(12)[MONTH_OF_DAY].T @ totals(self.days)[self.sample.of_day]

    def total(self, mix: Array) -> tuple[Array, Array]:
        """The year's figures times `mix`, and their error: NaN if it is not known."""
        days = totals(self.days) @ mix
        missed = np.full_like(days, np.nan) if self.missed is None else self.missed @ mix
        return self.yearly(days), np.hypot(self.sample.error(days), error_of_sum(missed))


@dataclass(frozen=True)
class Year:
    scenario: Scenario
    weather: YearWeather
    effort: Effort
    estimates: list[Estimate]


def year(
    scenario: Scenario,
    rows: Sequence[Alternative],
    weather: YearWeather,
    effort: Effort,
    jobs: int | None = None,
    out: Path | None = None,
    on_slowing: Callable[[Alternative, float], object] = lambda row, speed: None,
    on_more_days: Callable[[int], object] = lambda days: None,
) -> Year:
    """`out` keeps what is done, so that the same inputs go on from there."""
    worlds = {row.name: row for row in rows if not row.same_as}
    inputs = [each.scenario for each in worlds.values()], weather.sun, weather.load
    run = partial(tallies_of, worlds, weather, jobs=jobs, kept=Checkpoints(out, inputs, []))

    samples = {False: sample_of(weather, effort.days_without_boxes)}
    unboxed = days_without_boxes(scenario, samples[False].days, effort.speed_without_boxes)
    all_counts = run([(name, unboxed) for name, row in worlds.items() if not row.has_boxes], "days with no boxes")
    is_known = all_counts and len(samples[False].days) == DAYS
    samples[True] = sample_of(weather, effort.days, known=hours_out_by_day(all_counts.values()) if is_known else None)
    days = {
        name: whole_days(scenario, samples[True].days, effort.speed) if row.has_boxes else unboxed
        for name, row in worlds.items()
    }

    # Hours, since a whole exact day would keep one core busy long after the others have ended.
    count = effort.checked_days * DAY_S // _CHECK_S * (effort.speed > 1)
    starts_s, stands_for = unseen_stretches(weather, samples[True], _CHECK_S, count, scenario.seed)
    exact = Stretches(starts_s, _CHECK_S, 1, _CHECK_LEAD_IN_S, effort.speed)

    def checks(name: str) -> list[Task]:
        quick = replace(exact, speed=days[name].speed, is_quasi_static=days[name].is_quasi_static)
        return [(name, exact), (name, quick)] * (count > 0)

    def checked(name: str) -> list[Array]:
        return [totals(all_counts[task]) * stands_for[:, None] for task in checks(name)]

    def run_missing(wanted: Iterable[Task], label: str) -> None:
        if missing := [task for task in dict.fromkeys(wanted) if task not in all_counts]:
            all_counts.update(run(missing, label))

    run_missing([*days.items(), *(task for name in worlds for task in checks(name))], "days with boxes, and checks")
    first = {name: all_counts[name, days[name]] for name, row in worlds.items() if row.has_boxes}

    def agrees(name: str) -> bool:
        yearly = samples[True].weights @ totals(first[name])
        of_exact, of_quick = checked(name)
        return is_slow_enough(yearly, of_exact, of_quick, negligible(scenario, first[name]))

    too_fast = [*first] if effort.may_slow and count else []
    for speed in (each for each in _SLOWER_SPEEDS if each < effort.speed):
        too_fast = [name for name in too_fast if not agrees(name)]
        days |= dict.fromkeys(too_fast, whole_days(scenario, samples[True].days, speed))
        run_missing((task for name in too_fast for task in checks(name)), f"checks at speed {speed:g}")
    for name in (name for name in first if days[name].speed < effort.speed):
        on_slowing(worlds[name], days[name].speed)
    run_missing(days.items(), "days with boxes, more slowly")

    of_days = {name: all_counts[name, days[name]] for name in worlds}

    def counts_of(names: Iterable[str], more: Array) -> dict[str, Counts]:
        tasks = {name: (name, replace(days[name], starts_s=tuple((more * DAY_S).tolist()))) for name in names}
        run_missing(tasks.values(), f"{len(more)} unseen days")
        return {name: all_counts[task] for name, task in tasks.items()}

    for has_boxes in samples if effort.may_add_days else ():
        own = {name: of_days[name] for name, row in worlds.items() if row.has_boxes == has_boxes}
        samples[has_boxes], own = with_days_enough(scenario, samples[has_boxes], own, counts_of, on_more_days)
        of_days |= own

    def estimate(row: Alternative) -> Estimate:
        speed = days[name := row.same_as or row.name].speed
        missed = 0 * totals(of_days[name]) if speed == 1 else np.subtract(*checked(name)) if count else None
        return Estimate(row, samples[row.has_boxes], of_days[name], missed, speed)

    return Year(scenario, weather, effort, list(map(estimate, rows)))


def with_days_enough(
    scenario: Scenario,
    sample: Sample,
    counts: dict[str, Counts],
    counts_of: Callable[[Iterable[str], Array], dict[str, Counts]],
    on_more_days: Callable[[int], object],
) -> tuple[Sample, dict[str, Counts]]:
    """Holds each row's figures against an unseen day of every group, which then joins the sample, until they agree."""
    random, agrees = np.random.default_rng(scenario.seed), not counts
    while not agrees and len(sample.days) < DAYS:
        more, places = sample.drawn_from_the_rest(random)
        on_more_days(len(more))
        unseen, rest = counts_of(counts, more), sample.weights[places, None] - 1
        agrees = all(
            has_days_enough(
                sample.weights @ totals(seen),
                rest * (totals(unseen[name]) - totals(seen)[places]),
                negligible(scenario, seen),
            )
            for name, seen in counts.items()
        )
        in_order = np.r_[sample.days, more].argsort()
        counts = {name: Counts.joined([seen, unseen[name]]).of_rows(in_order) for name, seen in counts.items()}
        sample = sample.with_days(more)
    return sample, counts


def whole_days(scenario: Scenario, days: Array, speed: float) -> Stretches:
    lead_in_s = _SINCE_SUNRISE_S if scenario.devices.program.any() else _SETTLING_S
    return Stretches(tuple((days * DAY_S).tolist()), DAY_S, speed, lead_in_s, max(speed, USUAL_SPEED))


def days_without_boxes(scenario: Scenario, days: Array, speed: float) -> Stretches:
    return replace(whole_days(scenario, days, speed), is_quasi_static=speed > 1)


def hours_out_by_day(all_counts: Iterable[Counts]) -> Array:
    return np.column_stack([counts.customer_hours_out.sum(axis=1) for counts in all_counts])


def tallies_of(
    worlds: Mapping[str, Alternative],
    weather: YearWeather,
    wanted: Sequence[Task],
    label: str,
    jobs: int | None,
    kept: Checkpoints,
) -> dict[Task, Counts]:
    batches = {task: [(task[0], each) for each in task[1].in_batches(worlds[task[0]].scenario)] for task in wanted}
    cost = {task: task[1].cost(worlds[task[0]].has_boxes) for own in batches.values() for task in own}
    kept.discard_others()
    done = kept.load()
    to_do = sorted((task for task in cost if task not in done), key=cost.__getitem__)
    if to_do and job_count(jobs) > 1:
        precompile(job_count(jobs))
    finished = on_demand(partial(_run, worlds, weather), lambda: to_do.pop() if to_do else None, jobs)
    try:
        with Progress(label, sum(map(cost.__getitem__, to_do))), closing(finished):
            for task, counts in finished:
                kept.keep(task, counts)
                done[task] = counts
    except KeyboardInterrupt as interrupt:
        interrupt.add_note("The same command goes on from the days that are done." * bool(len(kept)))
        raise
    return {task: Counts.joined([done[each] for each in own]) for task, own in batches.items()}


def _run(worlds: Mapping[str, Alternative], weather: YearWeather, task: Task) -> Counts:
    return run_stretches(worlds[task[0]].scenario, worlds[task[0]].has_boxes, weather, task[1])
