"""Several control rules on one scenario, with the same weather, faults and seed."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.control.rules import DEFAULT_RULE, rule_names
from fairvolt.errors import InputError
from fairvolt.launch.compare.central import CENTRAL, CentralControl
from fairvolt.launch.compare.page import PAGE, TABLE, write_comparison
from fairvolt.record import layout
from fairvolt.record.write import claim_record
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel, job_count

USUAL_RULES = ("none", "ieee1547", "ratio", DEFAULT_RULE, CENTRAL)


@dataclass(frozen=True)
class _Task:
    scenario: Scenario
    out: Path
    rule: str
    seed: int | None
    jobs: int


def compare(
    scenario: Scenario, out: Path, rules: Sequence[str] = USUAL_RULES, seed: int | None = None, jobs: int | None = None
) -> dict[str, dict[str, Any]]:
    """Each rule's summary. `out` gets the page, the table and, under each rule's name, its light record."""
    known, rules = [*rule_names(), CENTRAL], list(dict.fromkeys(rules))
    if not rules or not set(rules) <= set(known):
        unknown = ", ".join(repr(rule) for rule in rules if rule not in known)
        raise InputError(f"rules: cannot compare {unknown or 'none at all'}; choose from {', '.join(known)}")
    jobs = job_count(jobs)
    jobs_each = math.ceil(jobs / len(rules))  # rounded up, since the cheap rules soon leave their cores to the others
    tasks = [_Task(scenario, out / rule, rule, seed, jobs_each) for rule in rules]
    unlisted = any(not files.is_listed(info.parent, layout.INFO) for info in out.glob(f"*/{layout.INFO}"))
    with files.Claim(out, (PAGE, TABLE), set_aside=(PAGE, TABLE) * unlisted) as claim:
        for task in tasks:  # all are checked before any is replaced
            claim_record(task.out).close()
        summaries = dict(zip(rules, in_parallel(_simulate, tasks, jobs), strict=True))
        with claim.replacing() as draft:
            write_comparison(scenario, out, summaries, draft)
    return summaries


def _simulate(task: _Task) -> dict[str, Any]:
    factory = CentralControl if task.rule == CENTRAL else VirtualCluster
    return simulate(task.scenario, task.out, task.rule, task.seed, jobs=task.jobs, record="light", node_factory=factory)
