"""The table of a comparison: its columns, which row is best in each, and its text."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from fairvolt.launch.compare.central import CENTRAL

Summary = Mapping[str, Any]
Summaries = Mapping[str, Summary]

_EFFORTS = ("kvarh", "battery_kwh", "curtailed_kwh")
_LAST_VERDICT_S = 1.5  # a verdict that stands this close to the end was never over


@dataclass(frozen=True)
class Column:
    key: str  # in summary.json
    title: str
    unit: str
    form: str
    meaning: str
    needs_band: bool = True
    most_is_best: bool = False

    def value(self, summary: Summary) -> float | None:
        """None where the figure would say nothing; infinite for never."""
        if self.key.startswith("messages") and summary["control"] == CENTRAL:
            return None
        if "fair" in self.key and _did_nothing(summary):
            return None
        return math.inf if self.key == "time_to_fair_s" and summary["never_fair"] else summary[self.key]

    def text(self, summary: Summary) -> str:
        value = self.value(summary)
        if value is None or value == math.inf:
            return "-" if value is None else "never"
        return format(value, self.form) + "+" * (self.key == "recovery_s" and ends_out_of_band(summary))

    def best(self, summaries: Summaries) -> list[str]:
        """Doing nothing costs nothing, so most figures count only among the rows that keep the voltage promise."""
        rivals = {
            name: summary
            for name, summary in summaries.items()
            if summary["control"] != CENTRAL
            and self.text(summary) not in ("-", "never")
            and (not self.needs_band or summary["promises"]["voltage"]["kept"])
        }
        ranked = sorted(rivals.values(), key=lambda summary: summary[self.key], reverse=self.most_is_best)
        best = [name for name, summary in rivals.items() if self.text(summary) == self.text(ranked[0])]
        return best if len({self.text(summary) for summary in summaries.values()} - {"-"}) > 1 else []


COLUMNS = (
    Column("recovery_s", "longest out", "s", ",.1f", "The longest that any bus stayed out of band.", False),
    Column("out_of_band_bus_s", "out of band", "bus-s", ",.1f", "Time out of band, summed over the buses.", False),
    Column("v_min_pu", "lowest", "pu", ".3f", "The lowest voltage of any bus.", most_is_best=True),
    Column("v_max_pu", "highest", "pu", ".3f", "The highest voltage of any bus."),
    Column(
        "fair_share",
        "fair",
        "of time",
        ".2%",
        "How often a group's devices used one share of their headroom.",
        most_is_best=True,
    ),
    Column("time_to_fair_s", "to fair", "s", ",.1f", "The longest that a group took to share the work evenly."),
    Column("messages_mean_per_s", "messages", "mean/s", ",.0f", "Radio messages, one for each link sent over."),
    Column("messages_peak_per_s", "messages", "peak/s", ",.0f", "The same in the busiest second."),
    Column("kvarh", "reactive", "kvarh", ",.2f", "Reactive energy that the inverters gave or took."),
    Column("battery_kwh", "battery", "kWh", ",.2f", "Energy moved in and out of members' batteries."),
    Column("curtailed_kwh", "curtailed", "kWh", ",.2f", "Sun that members' panels gave up."),
    Column("tap_operations", "taps", "moves", ",d", "Operations of regulators and switched capacitors."),
)


def shown_columns(summaries: Summaries) -> list[Column]:
    has_switches = any(summary["regulators"] for summary in summaries.values())
    return [column for column in COLUMNS if has_switches or column.key != "tap_operations"]


def _did_nothing(summary: Summary) -> bool:
    return not any(summary[effort] for effort in _EFFORTS)


def ends_out_of_band(summary: Summary) -> bool:
    return any(verdict["to_s"] >= summary["duration_s"] - _LAST_VERDICT_S for verdict in summary["verdicts"])


def promises_in(summary: Summary, *states: str) -> str:
    return ", ".join(name for name, promise in summary["promises"].items() if promise["state"] in states)


def promises_text(summary: Summary) -> str:
    states = [state for state in ("broken", "unproven", "excused") if promises_in(summary, state)]
    return "; ".join(f"{promises_in(summary, state)} {state}" for state in states) or "none broken"


def notes(summaries: Summaries) -> list[str]:
    told = ["*: the best rule. After the first two columns, only rules that keep the voltage promise are ranked."]
    if any(map(ends_out_of_band, summaries.values())):
        told.append("+: buses that had been out of band for over 10 s were still out when the run ended.")
    if any(map(_did_nothing, summaries.values())):
        told.append("A rule that did nothing had no work to share, so it has no figure for fairness.")
    for name, summary in summaries.items():
        if summary["control"] == CENTRAL:
            held = summary["promises"]["voltage"]["state"] == "kept"
            outcome = "It holds the band here." if held else "Even it does not hold the band here."
            told.append(f"{name} is a yardstick that cannot be built, and is not ranked. {outcome}")
    return told


def table_rows(summaries: Summaries) -> list[dict[str, Any]]:
    return [
        {"rule": name}
        | {column.key: column.value(summary) for column in COLUMNS}
        | {"ends_out_of_band": ends_out_of_band(summary), "regulators": summary["regulators"] or ""}
        | {"promises_excused": promises_in(summary, "excused")}
        | {"promises_broken": promises_in(summary, "broken", "unproven")}
        for name, summary in summaries.items()
    ]


def table_text(summaries: Summaries) -> str:
    best = {column: column.best(summaries) for column in shown_columns(summaries)}
    rows = [
        ["", *(f"{column.title} " for column in best), ""],
        ["rule", *(f"{column.unit} " for column in best), "promises"],
        *(
            [name, *(c.text(summary) + ("*" if name in best[c] else " ") for c in best), promises_text(summary)]
            for name, summary in summaries.items()
        ),
    ]
    widths = [max(map(len, cells)) for cells in zip(*rows, strict=True)]
    lines = [" ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:-1], widths[1:-1]), row[-1]]) for row in rows]
    return "\n".join([*map(str.rstrip, lines), "", *notes(summaries)])
