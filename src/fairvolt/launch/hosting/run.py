"""The hosting capacity under each rule and setup of the regulators, with loading and by voltage alone."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np

from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, find_rule, rule_name
from fairvolt.errors import InputError
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.launch.alternatives import CHEAP_RULES, Row, rows_of
from fairvolt.launch.hosting.confirm import Confirmation, confirm
from fairvolt.launch.hosting.fleet import MOST_CASES, USUAL_CASES, as_case, growing_solar, lasting_solar_kw
from fairvolt.launch.hosting.limits import VOLTAGE, Limit, Limits
from fairvolt.launch.hosting.search import Capacity, Search, Trial
from fairvolt.launch.hosting.settling import with_weather_held
from fairvolt.launch.hosting.trial import Figures, try_fleet, uncontrolled_loads
from fairvolt.progress import Progress
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.switchgear import switchgear_events
from fairvolt.simulation.checkpoints import Checkpoints
from fairvolt.simulation.options import varied
from fairvolt.units import Array
from fairvolt.workers import in_parallel, job_count, on_demand

USUAL_RULES = (*CHEAP_RULES, DEFAULT_RULE)
WITH_LOADING, BY_VOLTAGE = "with loading", "by voltage"
OVER_ITS_OWN = 1.1  # equipment that is past the limit without the added solar may carry this much of what it does then

_USUAL_TRIALS = 20  # for one row and case
_MOST_GUESSES = 5


@dataclass(frozen=True)
class Answer:
    row: Row
    basis: str
    capacity: Capacity  # in every case
    up_to_kw: float  # in the kindest case
    figures: list[Figures]  # of each case at `capacity`; none if no size is within the limits
    confirmation: Confirmation | None = None  # None if the feeder is not from OpenDSS, or takes no size at all

    @property
    def kw(self) -> float:
        return self.capacity.kw or 0.0


@dataclass(frozen=True)
class Hosting:
    scenario: Scenario
    limits: Limits
    grow: str | None
    cases: int
    answers: list[Answer]  # those with loading first
    already_over: dict[str, float] = field(default_factory=dict)  # each one's loading, with no solar added

    @property
    def growing(self) -> Array:
        return growing_solar(self.scenario, self.grow)

    @property
    def today_kw(self) -> float:
        """Of the solar that grows."""
        return float(lasting_solar_kw(self.scenario)[self.growing].sum())

    @property
    def fixed_kw(self) -> float:
        return float(lasting_solar_kw(self.scenario)[~self.growing].sum())

    @property
    def load_kw(self) -> float:
        """The scale of the search. A feeder with next to no load has its solar's."""
        return max(float(self.scenario.buses.load_kw.clip(min=0).sum()), self.today_kw / 4)

    def scenario_at(self, answer: Answer) -> Scenario:
        """The first case, as it was simulated."""
        fleet = as_case(answer.row.scenario, self.grow, answer.kw, 0)
        return with_weather_held(fleet, answer.figures[0].settled_s)


def hosting(
    scenario: Scenario,
    rules: Sequence[str | type[Rule]] = USUAL_RULES,
    limits: Limits | None = None,
    grow: str | None = None,
    regulators: str | None = None,
    jobs: int | None = None,
    master: Path | None = None,
    cases: int = USUAL_CASES,
    out: Path | None = None,
) -> Hosting:
    """`grow` is a pattern for the names of the solar devices that grow. No result depends on `jobs`.

    With `out`, a claimed folder, each trial is kept there, and those that an earlier call kept are not run again.
    """
    scenario.require_end()
    study, jobs = Hosting(scenario, limits or Limits(), grow, cases, []), job_count(jobs)
    names, load_kw = list(map(rule_name, rules)), study.load_kw
    if not 1 <= cases <= MOST_CASES:
        raise InputError(f"cases: must be from 1 to {MOST_CASES}, not {cases}")
    if switchgear_events(scenario):
        raise InputError(
            f"{scenario.name}: hosting capacity is found with no switching; leave out its open and close events"
        )
    if not scenario.buses.watched.any():
        raise InputError(f"{scenario.name}: has no customer to keep in band; see the column `customer` of buses.csv")
    if study.limits.highest_pu(scenario.band_pu) < scenario.band_pu[1]:
        raise InputError(f"peak_pu: must not be under the band's upper limit, {scenario.band_pu[1]:g} pu")
    if master is not None and not master.is_file():
        raise InputError(f"{master}: there is no such file")
    rows, (most_loading, already_over) = rows_of(scenario, names, regulators), _most_loading(study)
    study.already_over.update(already_over)
    bases = [BY_VOLTAGE] if most_loading is None else [WITH_LOADING, BY_VOLTAGE]
    ranges = {
        (basis, row): [Search(row, cases, load_kw, basis == WITH_LOADING, in_every) for in_every in (True, False)]
        for basis in bases
        for row in range(len(rows))
    }
    checkpoints = Checkpoints(out, (scenario, names, study.limits, grow, regulators), map(find_rule, names))
    try:
        searches = [search for _, pair in sorted(ranges.items(), key=lambda each: -each[0][1]) for search in pair]
        known = _run_trials(searches, partial(_try, study, rows, most_loading), checkpoints, jobs)
        answers = [_answer(rows[row], basis, pair, known) for (basis, row), pair in ranges.items()]
        study.answers.extend(in_parallel(partial(_confirmed, study, master), answers, jobs))
    except KeyboardInterrupt as interrupt:
        if kept := len(checkpoints):
            interrupt.add_note(f"{out} keeps the {kept:,} finished trials; the same command goes on from them.")
        raise
    return study


def _most_loading(study: Hosting) -> tuple[Array | None, dict[str, float]]:
    """For each line and transformer, and the loading of those that are past the limit already."""
    if study.scenario.circuit is None:
        return None, {}
    loads = uncontrolled_loads(as_case(varied(study.scenario, regulators="own"), study.grow, 0, 0))
    if loads is None or loads.losses_kwh is None:
        return None, {}
    over = loads.peak > study.limits.loading
    already_over = dict(zip(loads.name[over].tolist(), loads.peak[over].tolist(), strict=True))
    return np.where(over, OVER_ITS_OWN * loads.peak, study.limits.loading), already_over


def _try(study: Hosting, rows: list[Row], most_loading: Array | None, trial: Trial) -> Figures | Limit:
    row = rows[trial.row]
    try:
        fleet = as_case(row.scenario, study.grow, trial.added_kw, trial.case)
        return try_fleet(fleet, row.rule, study.limits, most_loading if trial.heeds_loading else None)
    except NoPowerFlow:
        return Limit(VOLTAGE, "the power flow has no solution")


def _run_trials(
    searches: list[Search], work: Callable[[Trial], Figures | Limit], checkpoints: Checkpoints, jobs: int
) -> dict[Trial, Figures | Limit]:
    """Until every search has its answer. Cores that no search needs try the sizes that one may need next."""
    known = {Trial(*trial): outcome for trial, outcome in checkpoints.load().items()}
    begun = set(known)

    def next_trial() -> Trial | None:
        wanted = (trial for ahead in range(_MOST_GUESSES) for each in searches for trial in each.wanted(known, ahead))
        if trial := next((trial for trial in wanted if trial not in begun), None):
            begun.add(trial)
        return trial

    def still_expected() -> int:
        """A row that is not finished always has a few trials to go."""
        tried, cases = Counter(trial.row for trial in known), searches[0].cases if searches else 0
        return sum(max(_USUAL_TRIALS * cases - tried[row], 2 * cases) for row in {search.row for search in searches})

    label, expected = "Hosting" + f", after {len(known):,} kept trials" * bool(known), still_expected()
    with Progress(label, expected) as progress, closing(on_demand(work, next_trial, jobs)) as done:
        while searches := [search for search in searches if any(search.wanted(known, 0))]:
            trial, known[trial] = next(done)
            checkpoints.keep(tuple(trial), known[trial])
            progress.advance(expected - (expected := still_expected()))
    return known


def _answer(row: Row, basis: str, searches: list[Search], known: dict[Trial, Figures | Limit]) -> Answer:
    in_every, in_any = searches
    capacity = in_every.capacity(known)
    up_to_kw = max(capacity.kw or 0, in_any.capacity(known).kw or 0)
    cases = range(0 if capacity.kw is None else in_every.cases)
    return Answer(row, basis, capacity, up_to_kw, [in_every.outcome(known, case, capacity.kw or 0) for case in cases])


def _confirmed(study: Hosting, master: Path | None, answer: Answer) -> Answer:
    if not answer.figures or study.scenario.circuit is None:
        return answer
    return replace(answer, confirmation=confirm(study.scenario_at(answer), answer.figures[0], master))
