"""A long run cut into parts that can be simulated side by side, and how far they are apart where they meet."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.lasting import Memory
from fairvolt.scenario.keys import LEVELS
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Scenario
from fairvolt.units import TICKS_PER_S, Array

WARM_UP_S = 180  # of which the audit sees the last OVERLAP_S, so that no deadline starts afresh at a seam
OVERLAP_S = 70


@dataclass(frozen=True)
class Part:
    """Its ticks from `first` up to `stop` count."""

    first: int
    stop: int

    @property
    def warms_up_from(self) -> int:
        return max(self.first - WARM_UP_S * TICKS_PER_S, 0)

    @property
    def audited_from(self) -> int:
        return max(self.first - OVERLAP_S * TICKS_PER_S, 0)


@dataclass(frozen=True)
class Start:
    """What a part takes over from the hours before it."""

    soc: Array
    equipment: Memory

    def applied(self, scenario: Scenario) -> Scenario:
        devices = scenario.devices
        target = np.where(np.isnan(devices.soc_target), devices.soc, devices.soc_target)
        return replace(scenario, devices=replace(devices, soc=self.soc, soc_target=target))


@dataclass(frozen=True)
class Edge:
    """The state at a part's first or last tick."""

    soc: Array  # of the batteries
    steppers: Array


def cut_into_parts(scenario: Scenario, record: str, count: int | None) -> list[Part]:
    """Without `count` the run is serial. The cut never depends on the cores."""
    others = sorted({event.kind for event in scenario.events} - {*LEVELS, *SWITCHGEAR_KINDS})
    seconds = int(scenario.duration_s)
    most = max(seconds // (2 * WARM_UP_S), 1)
    count = 1 if count is None else count
    if not 1 <= count <= most:
        raise InputError(f"parts: must be from 1 to {most:,} for a run of {scenario.duration_s:g} s, not {count}")
    if count > 1 and others:
        raise InputError(f"parts: only charge and taps carry over, so events must be weather, not {', '.join(others)}")
    if count > 1 and record != "light":
        raise InputError("parts: the record must be light, since a full one would not pass `check` at the seams")
    seams = [seconds * number // count * TICKS_PER_S for number in range(count)]
    return [Part(first, stop) for first, stop in pairwise([*seams, scenario.ticks])]


def has_steppers(scenario: Scenario) -> bool:
    return scenario.circuit is not None and len(scenario.circuit["switch_name"]) > 0


def seam_figures(teams: Sequence[Sequence[tuple[Edge, Edge]]]) -> dict[str, Any]:
    """For summary.json. `teams` has the first and last edge of each part."""
    seams = [(before[1], after[0]) for edges in teams for before, after in pairwise(edges)]
    charge = np.concatenate([abs(end.soc - start.soc) for end, start in seams])
    taps = np.concatenate([abs(end.steppers - start.steppers) for end, start in seams])
    return {
        "count": len(teams[0]),
        "charge_gap_mean": round(float(charge.sum() / max(len(charge), 1)), 4),
        "charge_gap_most": round(float(charge.max(initial=0)), 4),
        "tap_gap_mean": round(float(taps.sum() / max(len(taps), 1)), 2),
        "tap_gap_most": int(taps.max(initial=0)),
    }


def seam_note(seams: dict[str, Any]) -> str:
    gaps = f"charge differs by {seams['charge_gap_mean']:.1%} on average and {seams['charge_gap_most']:.1%} at most"
    if seams["tap_gap_most"]:
        gaps += f", and taps by {seams['tap_gap_mean']:g} and {seams['tap_gap_most']}"
    return (
        f"Approximate: simulated in {seams['count']} parts side by side. Where they meet, {gaps}. "
        "Only the serial run, without `--parts`, can prove a promise."
    )
