"""A comparison's files: one HTML page with the table and the plots, and the table as CSV."""

import csv
from pathlib import Path

from fairvolt.audit.series import read_series
from fairvolt.launch.compare.central import CENTRAL
from fairvolt.launch.compare.table import COLUMNS, NOTE, Summaries, broken_promises, table_rows
from fairvolt.scenario.model import Scenario
from fairvolt.web.page import comparison_page
from fairvolt.web.trends import overall_for_page
from fairvolt.web.world import World

PAGE, TABLE = "compare.html", "compare.csv"


def record_folder(out: Path, row: str) -> Path:
    return out / row.replace(":", "-")


def write_comparison(scenario: Scenario, out: Path, summaries: Summaries, draft: Path) -> None:
    """Writes into `draft`. Each rule's record lies in `out`."""
    rules = []
    for rule, summary in summaries.items():
        lines = overall_for_page(read_series(record_folder(out, rule)))
        if rule == CENTRAL:
            del lines["messages"]
        values = [column.value(rule, summary) for column in COLUMNS]
        texts = [column.text(rule, summary) for column in COLUMNS]
        rules.append(
            {"name": rule, "values": values, "texts": texts, "broken": broken_promises(summary), "lines": lines}
        )
    seed = next(iter(summaries.values()))["seed"]
    data = {
        "name": scenario.name,
        "about": f"{len(scenario.devices):,} devices · {scenario.duration_s:g} s · seed {seed}",
        "note": NOTE if CENTRAL in summaries else "",
        "duration_s": scenario.duration_s,
        "events": World([scenario]).events_for_page([scenario.events]),
        "columns": [{"title": column.title, "unit": column.unit} for column in COLUMNS],
        "rules": rules,
    }
    (draft / PAGE).write_text(comparison_page(scenario.name, data).html, encoding="utf-8")
    rows = table_rows(summaries)
    with (draft / TABLE).open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
