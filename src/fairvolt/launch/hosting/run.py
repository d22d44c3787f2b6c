"""The hosting capacity under each rule, with own and member regulators, by voltage alone and with loading."""

from collections.abc import Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase
from functools import cache, partial
from pathlib import Path

import numpy as np

from fairvolt import progress
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, rule_name
from fairvolt.errors import InputError
from fairvolt.launch.hosting.confirm import Confirmation, confirm
from fairvolt.launch.hosting.search import Capacity, search
from fairvolt.launch.hosting.trial import CURTAILMENT, LOADING, LONGEST_SPELL_S, Limit, Trial, resized, try_size
from fairvolt.scenario.model import REGULATOR_CONTROLS, Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.simulation.options import varied
from fairvolt.units import SOLAR, Array
from fairvolt.workers import in_parallel

USUAL_RULES = ("none", "ieee1547", "local", DEFAULT_RULE)
BY_VOLTAGE, WITH_LOADING = "by voltage", "with loading"
OVER_ITS_OWN = 1.1  # equipment that is past the limit without the added solar may carry this much of what it does then

_FEEDERS_OWN = ("pvsystem.", "generator.", "load.")  # how `import` names the solar that is in the feeder's files
_USUAL_TRIALS = 16


@dataclass(frozen=True)
class Limits:
    """Beside these, no customer may stay outside the scenario's band for over 10 s."""

    curtailed: float = 0.02  # share of the sun's energy, trips included
    loading: float = 1.0  # multiple of each line's and transformer's normal rating

    def __post_init__(self) -> None:
        if not 0 <= self.curtailed < 1:
            raise InputError(f"curtailed: {self.curtailed:g} is not a share under 1; for 2%, write 0.02")
        if not 0 < self.loading <= 10:
            raise InputError(f"loading: {self.loading:g} is not a multiple of the rating up to 10; for 120%, write 1.2")


@dataclass(frozen=True)
class Answer:
    rule: str
    regulators: str  # empty if the feeder has none
    basis: str
    capacity: Capacity
    confirmation: Confirmation | None  # None if the feeder is not from OpenDSS, or takes no size at all


@dataclass(frozen=True)
class Hosting:
    scenario: Scenario
    limits: Limits
    growing: int  # devices
    fixed_kw: float  # of the solar that does not grow
    load_kw: float
    answers: list[Answer]


@dataclass(frozen=True)
class _Task:
    scenario: Scenario
    rule: str
    grow: str | None
    limits: Limits
    most_loading: Array | None  # for each element
    master: Path | None


def hosting(
    scenario: Scenario,
    rules: Sequence[str | type[Rule]] = USUAL_RULES,
    limits: Limits | None = None,
    grow: str | None = None,
    regulators: str | None = None,
    jobs: int | None = None,
    master: Path | None = None,
) -> Hosting:
    """`grow` is a pattern for the names of the solar devices that grow. No result depends on `jobs`."""
    names, limits, growing = list(dict.fromkeys(map(rule_name, rules))), limits or Limits(), _growing(scenario, grow)
    if not names:
        raise InputError("rules: name at least one")
    if scenario.duration_s <= LONGEST_SPELL_S + 1:
        raise InputError(f"{scenario.name}: too short to show a customer out of band for over {LONGEST_SPELL_S:g} s")
    if master is not None and not master.is_file():
        raise InputError(f"{master}: there is no such file")
    both = REGULATOR_CONTROLS if _has_switches(scenario) else [scenario.regulators.control]
    worlds = [varied(scenario, regulators=control) for control in ([regulators] if regulators else both)]
    most_loading = _most_loading(scenario, grow, limits)
    tasks = [_Task(world, rule, grow, limits, most_loading, master) for world in worlds for rule in names]
    with progress.Progress("Hosting", len(tasks)):
        rows = list(in_parallel(_answers, tasks[::-1], jobs))[::-1]  # the last rules are the slowest, so they go first
    answers = [answer for row in rows for answer in row]
    fixed_kw = float(scenario.devices.kw[(scenario.devices.kind == SOLAR) & ~growing].sum())
    return Hosting(scenario, limits, int(growing.sum()), fixed_kw, _load_kw(scenario, growing), answers)


def _has_switches(scenario: Scenario) -> bool:
    return scenario.circuit is not None and len(scenario.circuit["switch_name"]) > 0


def _growing(scenario: Scenario, pattern: str | None) -> Array:
    devices = scenario.devices
    solar = (devices.kind == SOLAR) & (devices.kw > 0)
    if not solar.any():
        raise InputError(f"{scenario.name}: has no solar to grow; `fairvolt import --solar N` places some")
    if pattern is None:
        placed = solar & ~np.array([name.startswith(_FEEDERS_OWN) for name in devices.name])
        return placed if placed.any() else solar
    named = solar & np.array([fnmatchcase(name.lower(), pattern.lower()) for name in devices.name])
    if not named.any():
        raise InputError(f"grow: {quoted(pattern)} fits no solar device; the first is {quoted(devices.name[solar][0])}")
    return named


def _load_kw(scenario: Scenario, growing: Array) -> float:
    """The scale of the search. A feeder with next to no load has its solar's."""
    return float(max(scenario.buses.load_kw.clip(min=0).sum(), scenario.devices.kw[growing].sum() / 4))


def _most_loading(scenario: Scenario, grow: str | None, limits: Limits) -> Array | None:
    if scenario.circuit is None:
        return None
    scenario = varied(scenario, regulators="own")
    loads = try_size(scenario, _growing(scenario, grow), 0, "none", to_the_end=True).loads
    if loads is None or loads.losses_kwh is None:
        return None
    return np.where(loads.peak > limits.loading, OVER_ITS_OWN * loads.peak, limits.loading)


def _answers(task: _Task) -> list[Answer]:
    scenario, growing = task.scenario, _growing(task.scenario, task.grow)

    @cache
    def tried(added_kw: float) -> Trial:
        progress.advance(1 / _USUAL_TRIALS * (tried.cache_info().currsize < _USUAL_TRIALS))
        return try_size(scenario, growing, added_kw, task.rule)

    bases = {BY_VOLTAGE: None} | ({} if task.most_loading is None else {WITH_LOADING: task.most_loading})
    answers, regulators = [], scenario.regulators.control * _has_switches(scenario)
    for basis, most_loading in bases.items():
        capacity = search(tried, partial(_passed, task.limits, most_loading), _load_kw(scenario, growing))
        confirmation = None
        if capacity.trial and scenario.circuit is not None:
            confirmation = confirm(resized(scenario, growing, capacity.trial.added_kw), capacity.trial, task.master)
        answers.append(Answer(task.rule, regulators, basis, capacity, confirmation))
    progress.advance(max(1 - tried.cache_info().currsize / _USUAL_TRIALS, 0))
    return answers


def _passed(limits: Limits, most_loading: Array | None, trial: Trial) -> Limit | None:
    if trial.out_of_band:
        return trial.out_of_band
    if trial.curtailed_share > limits.curtailed:
        return Limit(CURTAILMENT, f"{trial.curtailed_share:.1%} of the sun; {trial.most_curtailed}")
    if most_loading is not None and trial.loads is not None and (trial.loads.peak > most_loading).any():
        worst = (trial.loads.peak / most_loading).argmax()
        return Limit(LOADING, f"{quoted(str(trial.loads.name[worst]))} is at {trial.loads.peak[worst]:.0%}")
    return None
