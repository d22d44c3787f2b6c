"""Sites are chosen on some days of the year. The real controllers then show what they gain on other days."""

from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid import hardware
from fairvolt.launch.sites.breaches import Moments, breaches_in, moments_out
from fairvolt.launch.sites.ranking import Site, ranked_sites
from fairvolt.launch.year.alternatives import FAIRVOLT, IEEE_1547, NO_CONTROL, Alternative, alternatives, settings_notes
from fairvolt.launch.year.days import Sample, sample_of
from fairvolt.launch.year.figures import OUT_OF_BAND, totals
from fairvolt.launch.year.study import USUAL_SPEED, days_without_boxes, hours_out_by_day, tallies_of, whole_days
from fairvolt.launch.year.weather import YearWeather
from fairvolt.progress import Progress
from fairvolt.scenario.boxes import THIN_FLEETS_SPILL, with_boxes, with_boxes_on
from fairvolt.scenario.channels import CHANNELS
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.timestamps import DAY_S
from fairvolt.scenario.year_clock import DAYS
from fairvolt.simulation.checkpoints import Checkpoints
from fairvolt.simulation.options import ADVISED, MEMBER, OWN
from fairvolt.units import SENSOR, SOLAR, Array
from fairvolt.workers import in_parallel

USUAL_DAYS, USUAL_DRAWS = 8, 5
_MOST_DAYS, _MOST_DRAWS = 100, 99
_SCOUTING_SPEED = 3600  # a look at each hour
_SHARES_OF_BOXES = (0.2, 0.5, 1.0)  # at which the gain is measured


@dataclass(frozen=True)
class Question:
    boxes: int
    range_m: float | None = None  # None for the scenario's
    days: int = USUAL_DAYS
    draws: int = USUAL_DRAWS
    homes_only: bool = False

    def __post_init__(self) -> None:
        for name, least, most in (("boxes", 1, np.inf), ("days", 1, _MOST_DAYS), ("draws", 0, _MOST_DRAWS)):
            if not least <= getattr(self, name) <= most:
                limit = f"at least {least}" + f" and at most {most}" * (most < np.inf)
                raise InputError(f"{name}: must be {limit}, not {getattr(self, name)}")
        if self.range_m is not None and not 1 <= self.range_m <= 100_000:
            raise InputError(f"range-m: must be from 1 to 100,000, not {self.range_m:g}")


@dataclass(frozen=True)
class Plan:
    feeder: Scenario
    regulators: tuple[str, ...]  # those that get a box, with the switched capacitors: all or none
    homes: list[Site]

    @property
    def boxes(self) -> int:
        return len(self.regulators) + len(self.homes)

    @property
    def scenario(self) -> Scenario:
        boxed = with_boxes_on(self.feeder, np.array([site.row for site in self.homes], int))
        return with_regulators(boxed, MEMBER) if self.regulators else boxed

    def first(self, boxes: int) -> "Plan":
        """As they are listed. Regulators go by the meters of homes, so the fewest are all of them and one home."""
        return replace(self, homes=self.homes[: max(boxes - len(self.regulators), 1)])


@dataclass(frozen=True)
class Sites:
    """Each array has the year's FIGURES, as the days that did not choose the sites give them."""

    plan: Plan
    weather: YearWeather
    question: Question
    by_count: dict[int, Array]  # from no boxes up to all of the plan's
    at_random: list[Array]
    with_settings: dict[str, Array]  # by the name of an alternative that needs no boxes
    settings_notes: list[str]


def sites(
    scenario: Scenario, weather: YearWeather, question: Question, jobs: int | None = None, out: Path | None = None
) -> Sites:
    feeder = _without_boxes(scenario, question)
    kept = Checkpoints(out, (feeder, question, weather.sun, weather.load), [])
    scouting = [(NO_CONTROL, days_without_boxes(feeder, np.arange(DAYS), _SCOUTING_SPEED))]
    as_it_is = {NO_CONTROL: Alternative(NO_CONTROL, feeder, has_boxes=False)}
    known = hours_out_by_day(tallies_of(as_it_is, weather, scouting, "Finding the hard days", jobs, kept).values())
    choosing = sample_of(weather, question.days, known=known)
    judging = sample_of(weather, question.days, choosing.days.tolist(), known)
    figures_on = partial(_figures, weather, jobs, kept)
    plan = Plan(feeder, (), _homes(feeder, weather, choosing, question, jobs))
    steppers = () if feeder.circuit is None or question.homes_only else tuple(feeder.circuit["switch_name"].tolist())
    if 0 < len(steppers) < question.boxes:
        plans = {"homes": plan, "members": replace(plan, regulators=steppers).first(question.boxes)}
        tried = figures_on(
            "Trying boxes on regulators", choosing, {name: _boxed(plans[name].scenario) for name in plans}
        )
        plan = plans[min(tried, key=lambda name: tried[name][OUT_OF_BAND])]

    firsts = {(few := plan.first(round(share * question.boxes))).boxes: few for share in _SHARES_OF_BOXES}
    counts = {f"first {count}": count for count in firsts}
    draws = {f"draw {number}": number for number in range(question.draws)}
    rows = alternatives(feeder, (NO_CONTROL, IEEE_1547, ADVISED))
    unboxed = {row.name: row for row in rows if not row.same_as}
    worlds = unboxed | {name: _boxed(firsts[count].scenario) for name, count in counts.items()}
    worlds |= {name: _boxed(_at_random(feeder, question.boxes, draw)) for name, draw in draws.items()}
    found = figures_on("Measuring the gain", judging, worlds)
    by_count = {0: found[NO_CONTROL]} | {count: found[name] for name, count in counts.items()}
    with_settings = {name: found[name] for name in unboxed if name != NO_CONTROL}
    return Sites(
        plan, weather, question, by_count, [found[name] for name in draws], with_settings, settings_notes(rows)
    )


def _without_boxes(scenario: Scenario, question: Question) -> Scenario:
    """With the radios' range, and with a limit on what a few roofs give up unless their owners have set one."""
    scenario = with_regulators(scenario, OWN)
    devices, radio = scenario.devices, scenario.radio
    with_boxes(scenario, question.boxes)  # refuses too many
    range_m = question.range_m or radio.range_m or (radio.shared or CHANNELS["fsk150"]).range_m
    is_unset = (devices.kind == SOLAR) & np.isnan(devices.most_spill) & (hardware.most_spill(scenario) == 1)
    devices = replace(devices, most_spill=np.where(is_unset, THIN_FLEETS_SPILL, devices.most_spill))
    scenario = replace(scenario, devices=devices, radio=replace(radio, range_m=range_m))
    return with_boxes_on(scenario, np.flatnonzero(devices.kind >= SENSOR))


def _homes(feeder: Scenario, weather: YearWeather, days: Sample, question: Question, jobs: int | None) -> list[Site]:
    stretches = whole_days(feeder, days.days, USUAL_SPEED)
    with Progress("Finding where the band is left", stretches.cost(has_boxes=False)):
        batches = stretches.in_batches(feeder)
        moments = Moments.joined(list(in_parallel(partial(moments_out, feeder, weather), batches, jobs)))
    breaches = breaches_in(feeder, moments, days.weights[days.days.searchsorted(moments.start_s // DAY_S)])
    return ranked_sites(feeder, breaches, question.boxes, feeder.radio.range_m)


def _at_random(feeder: Scenario, boxes: int, draw: int) -> Scenario:
    inverters = np.flatnonzero(feeder.devices.kind < SENSOR)
    return with_boxes_on(feeder, np.random.default_rng([feeder.seed, draw]).choice(inverters, boxes, replace=False))


def _boxed(scenario: Scenario) -> Alternative:
    return Alternative(FAIRVOLT, replace(scenario, events=()), has_boxes=True)


def _figures(
    weather: YearWeather, jobs: int | None, kept: Checkpoints, label: str, days: Sample, worlds: dict[str, Alternative]
) -> dict[str, Array]:
    wanted = [(name, whole_days(world.scenario, days.days, USUAL_SPEED)) for name, world in worlds.items()]
    tallies = tallies_of(worlds, weather, wanted, label, jobs, kept)
    return {name: days.weights @ totals(tally) for (name, _), tally in tallies.items()}
