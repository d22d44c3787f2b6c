"""Several control rules on one scenario, with the same weather, faults and seed."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, rule_name
from fairvolt.errors import InputError
from fairvolt.launch.compare.central import CENTRAL, CentralControl
from fairvolt.launch.compare.page import PAGE, TABLE, record_folder, write_comparison
from fairvolt.progress import Progress
from fairvolt.record import layout
from fairvolt.record.size import require_room
from fairvolt.record.write import claim_record
from fairvolt.scenario.model import REGULATOR_CONTROLS, Scenario
from fairvolt.simulation.options import varied
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel, job_count

USUAL_RULES = ("none", "ieee1547", "local", "ratio", DEFAULT_RULE, CENTRAL)


@dataclass(frozen=True)
class _Task:
    scenario: Scenario
    out: Path
    rule: str
    jobs: int


def compare(
    scenario: Scenario,
    out: Path,
    rules: Sequence[str | type[Rule]] = USUAL_RULES,
    seed: int | None = None,
    jobs: int | None = None,
    regulators: str | None = None,
) -> dict[str, dict[str, Any]]:
    """Each row's summary. `out` gets the page, the table and each row's light record."""
    scenario, jobs = varied(scenario, seed, regulators), job_count(jobs)
    rows = _rows(scenario, rules, both_ways=regulators is None and _has_switches(scenario))
    jobs_each = math.ceil(jobs / len(rows))  # rounded up, since the cheap rules soon leave their cores to the others
    tasks = [
        _Task(varied(scenario, regulators=control), record_folder(out, name), rule, jobs_each)
        for name, (rule, control) in rows.items()
    ]
    unlisted = any(not files.is_listed(info.parent, layout.INFO) for info in out.glob(f"*/{layout.INFO}"))
    with files.Claim(out, (PAGE, TABLE), set_aside=(PAGE, TABLE) * unlisted) as claim:
        for task in tasks:  # all are checked before any is replaced
            claim_record(task.out).close()
        require_room(out, scenario, "light", len(tasks))
        with Progress("Comparing", len(tasks), of_parts=True):
            found = zip(rows, in_parallel(_simulate, tasks, jobs), tasks, strict=True)
            summaries = {
                name: summary | {"regulators": task.scenario.regulators.control if _has_switches(scenario) else None}
                for name, summary, task in found
            }
        with claim.replacing() as draft:
            write_comparison(scenario, out, summaries, draft)
    return summaries


def _rows(scenario: Scenario, rules: Sequence[str | type[Rule]], both_ways: bool) -> dict[str, tuple[str, str]]:
    """Each row's rule and regulators. Its name tells the regulators where they are not the scenario's."""
    if not rules:
        raise InputError("rules: cannot compare none at all")
    names, usual = [CENTRAL if rule == CENTRAL else rule_name(rule) for rule in rules], scenario.regulators.control
    rows = {}
    for control in REGULATOR_CONTROLS if both_ways else [usual]:
        for rule in names:
            own = "own" if rule == CENTRAL and _has_switches(scenario) else control  # it has no radio to join
            rows[rule if own == usual else f"{rule}+{own}"] = rule, own
    return rows


def _has_switches(scenario: Scenario) -> bool:
    return scenario.circuit is not None and any(len(scenario.circuit[name]) for name in ("regulators", "capacitors"))


def _simulate(task: _Task) -> dict[str, Any]:
    factory = CentralControl if task.rule == CENTRAL else VirtualCluster
    return simulate(task.scenario, task.out, task.rule, jobs=task.jobs, record="light", node_factory=factory)
