"""A comparison's files: one HTML page with the table and the plots, and the table as CSV."""

import csv
import math
from pathlib import Path

from fairvolt.audit.results.series import read_series
from fairvolt.control.rules import DEFAULT_RULE, rule_names
from fairvolt.launch.alternatives import folder_name
from fairvolt.launch.compare.central import CENTRAL
from fairvolt.launch.compare.table import (
    Summaries,
    Summary,
    conclusion,
    notes,
    promises_text,
    shown_columns,
    table_rows,
)
from fairvolt.scenario.model import Scenario
from fairvolt.web.events import events_for_page
from fairvolt.web.page import comparison_page
from fairvolt.web.trends import overall_for_page

PAGE, TABLE = "compare.html", "compare.csv"

_RULES = {
    "none": "No control: every inverter stays neutral.",
    "power_factor": "Solar absorbs vars in proportion to its output, whatever the voltage. It needs no radio.",
    "ieee1547": "The standard's volt-var and volt-watt curves. Each inverter goes by its own voltage, with no radio.",
    "local": "A steep curve with no radio: nothing well inside the band, and all the headroom at its edge.",
    "average": "Radios average the need that their devices see.",
    "ratio": "Radios agree on one share of headroom for each zone, by plain consensus.",
    DEFAULT_RULE: "fairvolt's own rule: radios agree on the least share of headroom that holds the band.",
    CENTRAL: "One controller that knows the present exactly and needs no radio. It gives each zone one share of "
    "headroom, through the same ramp limits and inverters.",
}
_REGULATORS = {
    "own": " Regulators keep their own settings.",
    "advised": " The source, regulators and capacitors have the settings that `fairvolt validate` advises.",
    "member": " Regulators and capacitors join by radio.",
}


def write_comparison(scenario: Scenario, out: Path, summaries: Summaries, draft: Path) -> None:
    """Writes into `draft`. Each row's record lies in `out`."""
    rules, columns = [], shown_columns(summaries)
    for name, summary in summaries.items():
        lines = overall_for_page(read_series(out / folder_name(name)))
        if summary["control"] == CENTRAL:
            del lines["messages"]
        values = [column.value(summary) if column.unit != "pu" else None for column in columns]
        rules.append(
            {
                "name": name,
                "rule": summary["control"],
                "regulators": summary["regulators"],
                "meaning": _meaning(summary),
                "values": [None if value == math.inf else value for value in values],
                "texts": [column.text(summary) for column in columns],
                "best": [name in column.best(summaries) for column in columns],
                "promises": promises_text(summary),
                "kept": all(promise["kept"] for promise in summary["promises"].values()),
                "lines": lines,
            }
        )
    data = {
        "name": scenario.name,
        "about": f"{len(scenario.devices):,} devices · {scenario.duration_s:g} s · seed {scenario.seed}",
        "conclusion": conclusion(summaries),
        "notes": notes(summaries),
        "duration_s": scenario.duration_s,
        "starts_at_h": scenario.starts_at_h,
        "band_pu": scenario.band_pu,
        "events": events_for_page([scenario], [scenario.events]),
        "columns": [{"title": column.title, "unit": column.unit, "meaning": column.meaning} for column in columns],
        "rules": rules,
    }
    (draft / PAGE).write_text(comparison_page(scenario.name, data).html, encoding="utf-8")
    rows = table_rows(summaries)
    with (draft / TABLE).open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def _meaning(summary: Summary) -> str:
    rule, _, options = summary["control"].partition(":")
    text = _RULES.get(rule, "Another of fairvolt's rules." if rule in rule_names() else "Your own rule.")
    if options and rule in rule_names():
        text += f" With {options.replace(':', ', ')}."
    return text + _REGULATORS.get(summary["regulators"], "")
