"""Simulating and auditing generated scenarios, several at a time."""

import tempfile
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.results.summary import exit_code
from fairvolt.control.rules import find_rule
from fairvolt.launch.campaign import FAMILIES
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.faults import HOSTS
from fairvolt.launch.campaign.traits import AS_DRAWN, Wishes
from fairvolt.scenario.earshot import with_channel
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel


@dataclass(frozen=True)
class Outcome:
    seed: int
    traits: tuple[str, ...]
    largest_zone: int
    broken: tuple[str, ...]  # promises; "error" if the run raised one, "record" if the audit could not trust it
    out_of_reach: tuple[str, ...] = ()  # promises that the audit shows no design could have kept; not in `broken`
    summary: dict[str, Any] = field(default_factory=dict)
    error: str = ""


def run_seed(
    seed: int,
    control: str,
    family: str = FAMILIES[0],
    regulators: str | None = None,
    scratch: str | None = None,
    wishes: Wishes = AS_DRAWN,
    channel: str | None = None,
) -> Outcome:
    """Simulate one generated scenario. Its record is removed."""
    case = draw_case(seed, family, regulators, wishes)
    size = int(np.bincount(case.scenario.devices.zone).max())
    with tempfile.TemporaryDirectory(prefix="fairvolt-", dir=scratch) as folder:
        try:
            scenario = with_channel(case.scenario, channel)
            summary = simulate(scenario, Path(folder) / "run", control, hosts=HOSTS, jobs=1, record="light")
        except Exception:  # a campaign is there to find these, and the other seeds still count
            return Outcome(seed, case.traits, size, ("error",), error=traceback.format_exc())
    missed = {name: promise["out_of_reach"] for name, promise in summary["promises"].items() if not promise["kept"]}
    broken = tuple(name for name in missed if not missed[name])
    if exit_code(summary) == 2:
        broken += ("record",)
    return Outcome(seed, case.traits, size, broken, tuple(name for name in missed if missed[name]), summary)


def run_campaign(
    seeds: Sequence[int],
    control: str,
    jobs: int | None = None,
    family: str = FAMILIES[0],
    regulators: str | None = None,
    wishes: Wishes = AS_DRAWN,
    channel: str | None = None,
) -> Iterator[Outcome]:
    """Outcomes in the order of the seeds."""
    find_rule(control)
    # Workers that are interrupted leave their folders behind, so those lie inside one of the parent's.
    with tempfile.TemporaryDirectory(prefix="fairvolt-campaign-", ignore_cleanup_errors=True) as scratch:
        run = partial(run_seed, control=control, family=family, regulators=regulators, scratch=scratch, wishes=wishes)
        yield from in_parallel(partial(run, channel=channel), seeds, jobs)
