"""Finds the settings under which a feeder's own controls leave its fleet at ease, and change the least.

For each choice of modes a linear program proposes the other settings. The power flow then checks each proposal at
rest, at the corners of a year and in the scenario's own weather. No weather is bought with another.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.advice import aims, clouds, modes
from fairvolt.commissioning.advice.levers import Levers
from fairvolt.commissioning.advice.program import proposal
from fairvolt.commissioning.preflight.held import AtRest, hardest_at_rest
from fairvolt.commissioning.preflight.weather import corners_of_a_year, moments_of
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.overrides import Override, with_overrides

_ROUNDING_PU = 0.002  # half a step of a setting
_MODEL_ERROR_PU = 0.005  # by which the power flow may find that the linear program has passed a bound
_ROUNDS = 3
_COST_OF_MODE = 0.002  # as a change in pu


@dataclass(frozen=True)
class Advice:
    before: AtRest
    after: AtRest
    overrides: list[Override]
    cost_of_change: float = 0.0

    @property
    def spoils_a_weather(self) -> bool:
        """Whether some moment is further out of band than with the feeder's own settings, or needs the fleet more."""
        before_pu, after_pu = self.before.spares_pu, self.after.spares_pu
        (low_pu, high_pu), neutral_pu = aims.allowed_neutral_pu(self.before), self.after.neutral_pu
        leans = (np.maximum(low_pu - neutral_pu, neutral_pu - high_pu) > _MODEL_ERROR_PU).any()
        return bool(leans or (after_pu < np.minimum(before_pu - _ROUNDING_PU, 0)).any())

    @property
    def holds(self) -> bool:
        return self.after.holds and not self.spoils_a_weather

    @cached_property
    def badness(self) -> tuple[bool, bool, bool, float]:
        unease = aims.unease(self.after)
        return self.spoils_a_weather, bool(self.after.hunts), not self.holds, unease + self.cost_of_change


def advised_scenario(scenario: Scenario) -> Scenario | None:
    """The scenario with the settings that `validate` advises; None if it advises none."""
    advice = advice_for(scenario)
    return advice.after.scenario if advice else None


def advice_for(scenario: Scenario) -> Advice | None:
    """None unless the scenario is of an imported feeder whose own settings do worse."""
    if scenario.circuit is None:
        return None
    plant = Plant(scenario)
    own = AtRest(plant, hardest_at_rest(plant) + corners_of_a_year(plant))
    best = min([Advice(own, own, []), *_candidates(own)], key=lambda advice: advice.badness)
    if best.after is own:
        return None
    for calming in (clouds.patient_regulators, clouds.wider_bands) if scenario.regulators.control == "own" else ():
        if more := calming(best.after):
            overrides = _one_for_each_element(best.overrides + more)
            best = replace(best, after=_at_rest(own, best.after.scenario.source_pu, overrides), overrides=overrides)
    return best


def _candidates(own: AtRest) -> Iterator[Advice]:
    if own.scenario.regulators.control != "own":
        yield _with_best_levers(own, [])
        return
    regulators, capacitors = modes.plain_regulators(own), modes.capacitors_by_voltage(own)
    yield (plain := _with_best_levers(own, regulators + capacitors))
    if not plain.holds:
        if regulators or capacitors:
            yield _with_best_levers(own, [])
        for held in modes.held_capacitors(own, plain.after.hunts):
            names = {each["element"] for each in held}
            yield _with_best_levers(own, regulators + [c for c in capacitors if c["element"] not in names] + held)


def _with_best_levers(own: AtRest, chosen: list[Override]) -> Advice:
    of_modes = _COST_OF_MODE * len(chosen)
    tries = [Advice(own, _at_rest(own, own.scenario.source_pu, chosen) if chosen else own, chosen, of_modes)]
    levers = Levers(tries[0].after)
    change_pu = np.zeros(len(levers))
    for _ in range(_ROUNDS):
        proposed_pu = levers.rounded(proposal(levers, own, tries[-1].after, change_pu))
        if np.array_equal(proposed_pu, change_pu):
            break
        change_pu, overrides = proposed_pu, _one_for_each_element(chosen + levers.overrides(proposed_pu))
        after = _at_rest(own, levers.source_pu(change_pu), overrides)
        tries.append(Advice(own, after, overrides, of_modes + levers.cost(change_pu)))
    return min(tries, key=lambda advice: advice.badness)


def _one_for_each_element(overrides: list[Override]) -> list[Override]:
    merged: dict[str, Override] = {}
    for override in overrides:
        merged[override["element"]] = {**merged.get(override["element"], {}), **override}
    return list(merged.values())


def _at_rest(own: AtRest, source_pu: float, overrides: list[Override]) -> AtRest:
    scenario = own.scenario
    plant = Plant(with_overrides(replace(scenario, source_pu=source_pu), [*scenario.overrides, *overrides]))
    ticks = [moment.tick for moment in own.moments if not moment.title]
    return AtRest(plant, moments_of(plant, ticks) + corners_of_a_year(plant))
