"""Several control rules on one scenario, with the same weather, faults and seed."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, rule_name
from fairvolt.errors import InputError
from fairvolt.launch.compare.central import CENTRAL, CentralControl
from fairvolt.launch.compare.page import PAGE, TABLE, record_folder, write_comparison
from fairvolt.record import layout
from fairvolt.record.size import require_room
from fairvolt.scenario.model import REGULATOR_CONTROLS, Scenario
from fairvolt.simulation.options import varied
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.simulation.simulate import Order, simulate_all

USUAL_RULES = ("none", "ieee1547", "local", "ratio", DEFAULT_RULE, CENTRAL)


def compare(
    scenario: Scenario,
    out: Path,
    rules: Sequence[str | type[Rule]] = USUAL_RULES,
    seed: int | None = None,
    jobs: int | None = None,
    regulators: str | None = None,
) -> dict[str, dict[str, Any]]:
    """Each row's summary. `out` gets the page, the table and each row's light record."""
    scenario = varied(scenario, seed, regulators)
    rows = _rows(scenario, rules, both_ways=regulators is None and _has_switches(scenario))
    variants = {control: varied(scenario, regulators=control) for control in {control for _, control in rows.values()}}
    orders = [
        Order(
            variants[control],
            record_folder(out, name),
            rule,
            "light",
            node_factory=CentralControl if rule == CENTRAL else VirtualCluster,
        )
        for name, (rule, control) in rows.items()
    ]
    unlisted = any(not files.is_listed(info.parent, layout.INFO) for info in out.glob(f"*/{layout.INFO}"))
    with files.Claim(out, (PAGE, TABLE), set_aside=(PAGE, TABLE) * unlisted) as claim:
        require_room(out, scenario, "light", len(orders))
        summaries = {
            name: summary | {"regulators": control if _has_switches(scenario) else None}
            for (name, (_, control)), summary in zip(rows.items(), simulate_all(orders, jobs), strict=True)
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
