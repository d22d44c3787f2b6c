"""A long run cut into parts that can be simulated side by side, and how far they are apart where they meet."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any

import numpy as np

from fairvolt.audit.findings import Findings
from fairvolt.errors import InputError
from fairvolt.grid.lasting import Memory
from fairvolt.scenario.keys import LEVELS
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array

PART_S = 1800
WARM_UP_S = 180  # of which the audit sees the last OVERLAP_S, so that no deadline starts afresh at a seam
OVERLAP_S = 70
_FEWEST_USUAL_PARTS = 4
_CALM_LOSS = 0.001  # of the sun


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
    switches: Array


def cut_into_parts(scenario: Scenario, record: str, count: int | None) -> list[Part]:
    """Without `count`, half hours if the run is long and can be cut. The cut never depends on the cores."""
    others = sorted({event.kind for event in scenario.events} - set(LEVELS))
    seconds = int(scenario.duration_s)
    most = max(seconds // (2 * WARM_UP_S), 1)
    if count is None:
        count = seconds // PART_S
        count = 1 if count < _FEWEST_USUAL_PARTS or others or record != "light" or has_own_switches(scenario) else count
    if not 1 <= count <= most:
        raise InputError(f"parts: must be from 1 to {most:,} for a run of {scenario.duration_s:g} s, not {count}")
    if count > 1 and others:
        raise InputError(f"parts: only charge and taps carry over, so events must be weather, not {', '.join(others)}")
    if count > 1 and record != "light":
        raise InputError("parts: the record must be light, since a full one would not pass `check` at the seams")
    seams = [seconds * number // count * TICKS_PER_S for number in range(count)]
    return [Part(first, stop) for first, stop in pairwise([*seams, scenario.ticks])]


def has_switches(scenario: Scenario) -> bool:
    return scenario.circuit is not None and len(scenario.circuit["switch_name"]) > 0


def has_own_switches(scenario: Scenario) -> bool:
    """Their controls can wind up against the inverters for hours, which no scout follows well enough for a verdict."""
    return has_switches(scenario) and scenario.regulators.control == "own"


def is_calm(found: Findings) -> bool:
    """Far enough from any breach that a few taps more or less at the part's start should not matter."""
    lost_kwh, sun_kwh = found.accounts["curtailed_kwh"].sum(), found.accounts["sun_kwh"].sum()
    breaches = any(tally.counts for tally in found.promises.values())
    return not breaches and not found.spells.longest_s and lost_kwh <= _CALM_LOSS * sun_kwh


def seam_figures(teams: Sequence[Sequence[tuple[Edge, Edge]]]) -> dict[str, Any]:
    """For summary.json. `teams` has the first and last edge of each part."""
    seams = [(before[1], after[0]) for edges in teams for before, after in pairwise(edges)]
    charge = np.concatenate([abs(end.soc - start.soc) for end, start in seams])
    taps = np.concatenate([abs(end.switches - start.switches) for end, start in seams])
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
        "`--parts 1` gives the serial run."
    )
