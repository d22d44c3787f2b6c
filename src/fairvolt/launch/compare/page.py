"""A comparison's files: one HTML page with the table and the plots, and the table as CSV."""

import csv
import io
from pathlib import Path

from fairvolt.audit.series import read_series
from fairvolt.launch.compare.central import CENTRAL
from fairvolt.launch.compare.table import COLUMNS, NOTE, Summaries, broken_promises, table_rows
from fairvolt.scenario.model import Scenario
from fairvolt.web.page import comparison_page, write_text
from fairvolt.web.trends import overall_for_page
from fairvolt.web.world import World


def write_comparison(scenario: Scenario, out: Path, summaries: Summaries) -> tuple[Path, Path]:
    """`out` and `summaries` are those of `launch.compare.compare`."""
    rules = []
    for rule, summary in summaries.items():
        lines = overall_for_page(read_series(out / rule))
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
    page, table = out / "compare.html", out / "compare.csv"
    write_text(page, comparison_page(scenario.name, data).html)

    rows, text = table_rows(summaries), io.StringIO()
    writer = csv.DictWriter(text, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    write_text(table, text.getvalue())
    return page, table
