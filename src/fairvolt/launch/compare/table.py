"""The table of a comparison: its columns, and its text."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from fairvolt.launch.compare.central import CENTRAL

Summaries = Mapping[str, Mapping[str, Any]]

NOTE = (
    f"{CENTRAL}: one controller that knows the present exactly and needs no radio. It gives each zone the least common "
    "ratio that holds the band, through the same ramp limits and inverters."
)


@dataclass(frozen=True)
class Column:
    key: str  # in summary.json
    title: str
    unit: str
    form: str

    def value(self, rule: str, summary: Mapping[str, Any]) -> float | None:
        return None if rule == CENTRAL and self.key.startswith("messages") else summary[self.key]

    def text(self, rule: str, summary: Mapping[str, Any]) -> str:
        value = self.value(rule, summary)
        return "-" if value is None else format(value, self.form)


COLUMNS = (
    Column("recovery_s", "longest out", "s", ",.1f"),
    Column("out_of_band_bus_s", "out of band", "bus-s", ",.0f"),
    Column("fair_share", "fair", "of time", ".2%"),
    Column("time_to_fair_s", "time to fair", "s", ",.1f"),
    Column("messages_mean_per_s", "messages", "mean/s", ",.0f"),
    Column("messages_peak_per_s", "messages", "peak/s", ",.0f"),
    Column("kvarh", "reactive", "kvarh", ",.2f"),
    Column("battery_kwh", "battery", "kWh", ",.2f"),
    Column("curtailed_kwh", "curtailed", "kWh", ",.2f"),
)


def broken_promises(summary: Mapping[str, Any]) -> str:
    return ", ".join(name for name, promise in summary["promises"].items() if not promise["kept"])


def table_rows(summaries: Summaries) -> list[dict[str, Any]]:
    return [
        {"rule": rule}
        | {column.key: column.value(rule, summary) for column in COLUMNS}
        | {"promises_broken": broken_promises(summary)}
        for rule, summary in summaries.items()
    ]


def table_text(summaries: Summaries) -> str:
    rows = [
        ["", *(column.title for column in COLUMNS), "promises"],
        ["rule", *(column.unit for column in COLUMNS), "broken"],
        *(
            [rule, *(column.text(rule, summary) for column in COLUMNS), broken_promises(summary) or "-"]
            for rule, summary in summaries.items()
        ),
    ]
    widths = [max(map(len, cells)) for cells in zip(*rows, strict=True)]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:-1], widths[1:-1]), row[-1]]) for row in rows
    )
