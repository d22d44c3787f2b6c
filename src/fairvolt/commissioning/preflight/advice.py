"""Settings under which a feeder can be held: the least change of source and set-points, and of capacitors if need be.

A linear program proposes them, and the power flow, with the steppers brought to rest again, checks each proposal.
Both look at the two ends of a day as well as at the scenario's own weather, and no weather is bought with another.
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.preflight.held import EASE_PU, RATIOS, AtRest, hardest_at_rest
from fairvolt.commissioning.preflight.weather import ends_of_a_day, moments_of
from fairvolt.grid.unbalanced.circuit import BY_VOLTAGE, Circuit
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.overrides import Override, with_overrides
from fairvolt.units import Array

_LEAST_SPARE_PU = 0.004  # so that rounding the settings leaves some
_NEGLIGIBLE_PU = 0.0005
_ROUNDING_PU = 0.002  # half a step of a setting
_MOST_LEANING_PU = 0.01  # how far a customer may be moved to where it needs the fleet, whose batteries run out
_MODEL_ERROR_PU = 0.005  # by which the power flow may find that the linear program has passed this
_ROUNDS = 3
_LARGEST_CHANGE_PU = 0.06
_USUAL_CHANGE_PU = 0.05  # past this, a capacitor may be the real cause
_COST_OF_OVERRIDE = 0.002  # as a change in pu
_SOURCE_STEP_PU, _TARGET_STEP_V = 0.005, 0.5
# Against changing one setting by 1 pu: missing the least spare and the wanted spare, each by 1 pu, and a ratio of 1.
_COST_OF_MISS, _COST_OF_LESS_SPARE, _COST_OF_RATIO = 1000.0, 30.0, 0.05
_WORST_BUSES = 4  # of each regulator and zone, on each side, that the linear program sees
_CAPACITOR_INSIDE_PU = 0.02, 0.01  # closes this far above the low limit, and opens this far below the high one


@dataclass(frozen=True)
class Advice:
    before: AtRest
    after: AtRest
    overrides: list[Override]

    @property
    def changes_pu(self) -> Array:
        """Of the source, and of each set-point."""
        before_v, after_v = (rest.network.circuit.regulators["target_v"][:, 0] for rest in (self.before, self.after))
        return abs(np.r_[self.after.scenario.source_pu - self.before.scenario.source_pu, after_v / before_v - 1])

    @property
    def spoils_a_weather(self) -> bool:
        """Whether some moment is further out of band than with the feeder's own settings, or needs the fleet more."""
        before_pu, after_pu = self.before.spares_pu, self.after.spares_pu
        (low_pu, high_pu), neutral_pu = _allowed_neutral_pu(self.before), self.after.neutral_pu
        leans = (np.maximum(low_pu - neutral_pu, neutral_pu - high_pu) > _MODEL_ERROR_PU).any()
        return bool(leans or (after_pu < np.minimum(before_pu - _ROUNDING_PU, 0)).any())

    @property
    def holds(self) -> bool:
        return self.after.holds and not self.spoils_a_weather

    def lines(self) -> Iterator[str]:
        """For scenario.toml."""
        if (source_pu := self.after.scenario.source_pu) != self.before.scenario.source_pu:
            yield f"# At the top of the file, in place of source_pu = {self.before.scenario.source_pu:g}:"
            yield f"source_pu = {source_pu:g}"
        if self.overrides:
            yield "# At the end of the file:"
        for override in self.overrides:
            yield "[[override]]"
            yield from (f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in override.items())


def advised_scenario(scenario: Scenario) -> Scenario | None:
    """The scenario with the settings that `validate` advises; None if it advises none."""
    advice = advice_for(scenario)
    return advice.after.scenario if advice else None


def advice_for(scenario: Scenario) -> Advice | None:
    """None unless the scenario is of an imported feeder whose own settings do worse."""
    if scenario.circuit is None or AtRest(plant := Plant(scenario)).holds:
        return None
    return _advise(AtRest(plant, hardest_at_rest(plant) + ends_of_a_day(plant)))


def _advise(now: AtRest) -> Advice | None:
    """The least change found that holds the feeder, or else the best; None if none is better than its own settings."""
    steppers = now.network.circuit.capacitors["switch"]
    hunting = np.isin(steppers, now.hunts)
    # Other set-points would only hide a capacitor's hunting until the load changes.
    found = [] if hunting.any() else [_with_best_voltages(now, [])]
    if not (found and found[0].holds and found[0].changes_pu.max() <= _USUAL_CHANGE_PU):
        hunting = np.isin(steppers, found[0].after.hunts) if found else hunting
        for capacitors in _capacitor_choices(now):
            suspects = list(compress(capacitors, hunting)) or capacitors
            found.append(_without_needless(_with_best_voltages(now, suspects), suspects))
    if holding := [advice for advice in found if advice.holds]:
        return min(holding, key=lambda advice: advice.changes_pu.sum() + _COST_OF_OVERRIDE * len(advice.overrides))
    unchanged = Advice(now, now, [])
    found = [advice for advice in found if not advice.spoils_a_weather]
    best = min([unchanged, *found], key=lambda a: (bool(a.after.hunts), round(_shortfall_pu(a) / _NEGLIGIBLE_PU)))
    return None if best.after is now else best


def _allowed_neutral_pu(now: AtRest) -> tuple[Array, Array]:
    """(moments, buses): the lowest and highest that other settings may give with no help from the fleet."""
    low_pu, high_pu = now.scenario.band_pu
    return np.minimum(now.neutral_pu - _MOST_LEANING_PU, low_pu), np.maximum(now.neutral_pu + _MOST_LEANING_PU, high_pu)


def _shortfall_pu(advice: Advice) -> float:
    """Of all moments together, so that one which is hopeless does not hide what the others gain."""
    return float(np.maximum(_LEAST_SPARE_PU - advice.after.spares_pu, 0).sum())


def _tried(now: AtRest, source_pu: float, overrides: list[Override]) -> Advice:
    changed = with_overrides(replace(now.scenario, source_pu=source_pu), [*now.scenario.overrides, *overrides])
    plant = Plant(changed)
    own = moments_of(plant, [moment.tick for moment in now.moments if not moment.title])
    return Advice(now, AtRest(plant, own + ends_of_a_day(plant)), overrides)


def _capacitor_choices(now: AtRest) -> Iterator[list[Override]]:
    """Switched by voltage; open; closed."""
    circuit, (low_pu, high_pu) = now.network.circuit, now.scenario.band_pu
    if now.scenario.regulators.control != "own" or not len(circuit.capacitors):
        return
    names, ranges = (
        circuit.switch_name[circuit.capacitors["switch"]],
        circuit.switch_range[circuit.capacitors["switch"]],
    )
    volts = np.outer(_capacitor_base_v(circuit), (low_pu + _CAPACITOR_INSIDE_PU[0], high_pu - _CAPACITOR_INSIDE_PU[1]))
    if (volts[:, 0] < volts[:, 1]).all():
        yield [
            {"element": name, "on_v": on_v, "off_v": off_v}
            for name, (on_v, off_v) in zip(names.tolist(), volts.round(1).tolist(), strict=True)
        ]
    for positions in ranges.T.tolist():
        yield [{"element": name, "hold_at": at} for name, at in zip(names.tolist(), positions, strict=True)]


def _capacitor_base_v(circuit: Circuit) -> Array:
    """An override turns any other control into one by voltage, on 120 V."""
    control = circuit.capacitors
    a, b = np.append(circuit.node_pu, 0)[control["volt_nodes"][:, 0]].T
    return np.where(control["by"] == BY_VOLTAGE, control["volt_scale"] * abs(a - b) / np.maximum(abs(a), abs(b)), 120)


def _with_best_voltages(now: AtRest, capacitors: list[Override]) -> Advice:
    before, own = now.scenario, now.network.circuit.regulators
    names = now.network.circuit.switch_name[own["switch"]].tolist()
    tries = [_tried(now, before.source_pu, capacitors) if capacitors else Advice(now, now, [])]
    change = np.zeros(1 + len(own))
    for _ in range(0 if tries[0].holds else _ROUNDS):
        proposed = _proposal(tries[-1], change)
        source_steps, target_steps = round(proposed[0] / _SOURCE_STEP_PU), (proposed[1:] / _TARGET_STEP_V).round()
        proposed = np.r_[source_steps * _SOURCE_STEP_PU, target_steps * _TARGET_STEP_V]
        if np.array_equal(proposed, change):
            break
        change, regulators = proposed, []
        for row in np.flatnonzero(change[1:]):
            forward_v, reverse_v = (own["target_v"][row] + change[1 + row]).round(2).tolist()
            in_reverse = {"reverse_target_v": reverse_v} if np.isfinite(own["reverse_kw"][row]) else {}
            regulators.append({"element": names[row], "target_v": forward_v, **in_reverse})
        tries.append(_tried(now, round(before.source_pu + float(change[0]), 6), regulators + capacitors))
    return max(reversed(tries), key=lambda each: (each.holds, not each.spoils_a_weather, -_shortfall_pu(each)))


def _without_needless(advice: Advice, capacitors: list[Override]) -> Advice:
    spare_pu = min(advice.after.spare_pu, EASE_PU) - _NEGLIGIBLE_PU
    for capacitor in capacitors if advice.holds and len(capacitors) > 1 else ():
        others = [override for override in advice.overrides if override is not capacitor]
        fewer = _tried(advice.before, advice.after.scenario.source_pu, others)
        if fewer.holds and fewer.after.spare_pu >= spare_pu:
            advice = fewer
    return advice


def _proposal(tried: Advice, change: Array) -> Array:
    """The change of source_pu and of each set-point from the user's own, given the `change` that was `tried`.

    Each zone at each moment mixes the voltages of the ratios that were solved.
    """
    rest = tried.after
    network, (low_pu, high_pu) = rest.network, rest.scenario.band_pu
    unit = np.r_[1, network.circuit.regulators["target_v"][:, 0]]  # so that every setting is per unit
    moves_pu = np.column_stack([network.held_source_response(), network.ideal_regulators.pu_per_v])[rest.buses] * unit
    levers, mixes, limits, slack, neutral_room = [], [], [], [], []
    lowest_pu, highest_pu = _allowed_neutral_pu(tried.before)
    for number, (moment, v_pu) in enumerate(zip(rest.moments, rest.v_pu, strict=True)):
        follows = np.r_[(moment.sky[2] == rest.scenario.source_pu).all(), np.ones(len(unit) - 1)]
        for zone in np.unique(rest.zone):
            worst = _worst_buses(rest, v_pu, zone)
            moved_pu, inside_pu = moves_pu[worst] * follows, rest.margin_pu[worst] + EASE_PU
            unmoved_pu = v_pu[:, worst].T - (moved_pu @ (change / unit))[:, None]
            levers += [moved_pu, -moved_pu]
            mixes.append(np.vstack([unmoved_pu, -unmoved_pu]))
            limits += [high_pu - inside_pu, -low_pu - inside_pu]
            neutral_pu = unmoved_pu[:, len(RATIOS) // 2]
            neutral_room += [highest_pu[number, worst] - neutral_pu, neutral_pu - lowest_pu[number, worst]]
            slack += [number * len(unit) + rest.holder[worst] + 1] * 2
    if not mixes:
        return change
    # Unknowns: each setting's rise and fall, each moment's and section's less spare and miss, and each mix's weights.
    sections = len(rest.moments) * len(unit)
    lever, short = np.vstack(levers), -np.eye(sections)[np.concatenate(slack)]
    most_miss_pu = np.maximum(_LEAST_SPARE_PU - tried.before.spares_pu, 0) + _NEGLIGIBLE_PU
    most = np.r_[_room_pu(tried.before), np.full(sections, EASE_PU - _LEAST_SPARE_PU), most_miss_pu.repeat(len(unit))]
    costs = np.r_[np.ones(2 * len(unit)), np.repeat([_COST_OF_LESS_SPARE, _COST_OF_MISS], sections)]
    moves = sparse.coo_array(np.hstack([lever, -lever]))
    weights = sparse.block_diag([np.ones((1, len(RATIOS)))] * len(mixes))
    found = linprog(
        np.r_[costs, np.tile(_COST_OF_RATIO * RATIOS**2, len(mixes))],
        sparse.block_array([[moves, np.hstack([short, short]), sparse.block_diag(mixes)], [moves, None, None]]),
        np.concatenate(limits + neutral_room),
        sparse.hstack([sparse.coo_array((len(mixes), len(costs))), weights]),
        np.ones(len(mixes)),
        [(0, bound) for bound in np.r_[most, np.ones(weights.shape[1])]],
    )
    return (found.x[: len(unit)] - found.x[len(unit) : 2 * len(unit)]) * unit if found.success else change


def _room_pu(now: AtRest) -> Array:
    """How far each setting may rise, and then fall. The source feeds others too, so it is not moved out of band."""
    scenario = now.scenario
    regulators = [_LARGEST_CHANGE_PU * (scenario.regulators.control == "own")] * len(now.network.circuit.regulators)
    room_pu = np.clip((np.array(scenario.band_pu) - scenario.source_pu) * [-1, 1], 0, _LARGEST_CHANGE_PU)
    fall_pu, rise_pu = (room_pu + 1e-9) // _SOURCE_STEP_PU * _SOURCE_STEP_PU
    return np.r_[rise_pu, regulators, fall_pu, regulators]


def _worst_buses(rest: AtRest, v_pu: Array, zone: int) -> Array:
    worst = []
    for holder in np.unique(rest.holder[rest.zone == zone]):
        section = np.flatnonzero((rest.zone == zone) & (rest.holder == holder))
        ranked = section[np.argsort(v_pu[:, section], axis=1)]
        worst += [ranked[:, :_WORST_BUSES].ravel(), ranked[:, -_WORST_BUSES:].ravel()]
    return np.unique(np.concatenate(worst))
