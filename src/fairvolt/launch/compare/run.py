"""Several control rules on one scenario, with the same weather, faults and seed."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE, rule_name
from fairvolt.launch.alternatives import CHEAP_RULES, Row, folder_name, rows_of
from fairvolt.launch.compare.central import CENTRAL, CentralControl
from fairvolt.launch.compare.page import PAGE, TABLE, write_comparison
from fairvolt.record import layout
from fairvolt.record.size import require_room
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.options import MEMBER, OWN, varied
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.simulation.simulate import Order, simulate_all

USUAL_RULES = (*CHEAP_RULES, "ratio", DEFAULT_RULE, CENTRAL)


def compare(
    scenario: Scenario,
    out: Path,
    rules: Sequence[str | type[Rule]] = USUAL_RULES,
    seed: int | None = None,
    jobs: int | None = None,
    regulators: str | None = None,
    parts: int | None = None,
) -> dict[str, dict[str, Any]]:
    """Each row's summary. `out` gets the page, the table and each row's light record."""
    scenario.require_end()
    scenario = varied(scenario, seed)
    rows = _rows(scenario, rules, regulators)
    orders = [
        Order(
            row.scenario,
            out / folder_name(row.name),
            row.rule,
            "light",
            node_factory=CentralControl if row.rule == CENTRAL else VirtualCluster,
            part_count=parts,
        )
        for row in rows
    ]
    files.refuse_links(out, (order.out.name for order in orders))
    unlisted = any(not files.is_listed(info.parent, layout.INFO) for info in out.glob(f"*/{layout.INFO}"))
    with files.Claim(out, (PAGE, TABLE), set_aside=(PAGE, TABLE) * unlisted) as claim:
        require_room(out, scenario, "light", len(orders))
        summaries = {
            row.name: summary | {"regulators": row.regulators or None, "most_lost_share": _most_lost_share(summary)}
            for row, summary in zip(rows, simulate_all(orders, jobs), strict=True)
        }
        with claim.replacing() as draft:
            write_comparison(scenario, out, summaries, draft)
    return summaries


def _rows(scenario: Scenario, rules: Sequence[str | type[Rule]], only: str | None) -> list[Row]:
    """`central` has no radio for a regulator to join."""
    rows = rows_of(scenario, [CENTRAL if rule == CENTRAL else rule_name(rule) for rule in rules], only)
    kept = [row for row in rows if (row.rule, row.regulators) != (CENTRAL, MEMBER)]
    if only == MEMBER and len(kept) < len(rows):
        kept.append(Row(CENTRAL, OWN, f"{CENTRAL}+{OWN}", varied(scenario, regulators=OWN)))
    return kept


def _most_lost_share(summary: dict[str, Any]) -> float:
    return summary["most_sun_lost"]["share"] if summary["most_sun_lost"] else 0.0
