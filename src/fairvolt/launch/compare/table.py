"""The table of a comparison: its columns, which row is best in each, and its text."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.results.table import mean_substation_kvar
from fairvolt.launch.alternatives import is_cheap, listed
from fairvolt.launch.compare.central import CENTRAL
from fairvolt.simulation.options import ADVISED
from fairvolt.simulation.parts import seam_note
from fairvolt.units import TICKS_PER_S

Summary = Mapping[str, Any]
Summaries = Mapping[str, Summary]

_EFFORTS = ("kvarh", "battery_kwh", "curtailed_kwh")
_DEADLINE_S = DEADLINE_TICKS / TICKS_PER_S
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
        if self.key == "time_to_fair_s" and (word := unfair_at_end(summary)):
            return math.inf if word == "never" else None
        if self.key == "substation_kvar":
            return mean_substation_kvar(summary) if summary.get("loading") and summary.get("no_control") else None
        return summary.get(self.key) if self in _OF_THE_WIRES else summary[self.key]

    def text(self, summary: Summary) -> str:
        value = self.value(summary)
        if self.key == "time_to_fair_s" and not _did_nothing(summary) and (word := unfair_at_end(summary)):
            return word
        if value is None:
            return "-"
        return format(value, self.form) + "+" * (self.key == "recovery_s" and ends_out_of_band(summary))

    def best(self, summaries: Summaries) -> list[str]:
        """Doing nothing costs nothing, so most figures count only among the rows that hold the band."""
        rivals = {name: summary for name, summary in summaries.items() if summary["control"] != CENTRAL}
        rivals = {name: summary for name, summary in rivals.items() if self.text(summary) != "-"}
        eligible = {
            name: summary
            for name, summary in rivals.items()
            if self.value(summary) not in (None, math.inf)
            and (holds_the_band(summary) if self.needs_band else not ends_out_of_band(summary))
        }
        ranked = sorted(eligible.values(), key=lambda summary: abs(self.value(summary) or 0), reverse=self.most_is_best)
        best = [name for name, summary in eligible.items() if self.text(summary) == self.text(ranked[0])]
        return best if len(set(map(self.text, rivals.values()))) > 1 else []


_OF_THE_WIRES = (
    Column("losses_kwh", "losses", "kWh", ",.2f", "Energy lost in the feeder's lines and transformers."),
    Column(
        "overloaded_by_control",
        "overloads",
        "caused",
        ",d",
        "Lines and transformers that the rule took over their rating, at any time.",
    ),
    Column("substation_kvar", "substation", "kvar", ",.0f", "The vars that the feeder draws, on average."),
)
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
    Column("battery_kwh", "battery", "kWh", ",.2f", "Energy moved in and out of customers' batteries."),
    Column("curtailed_kwh", "curtailed", "kWh", ",.2f", "PV energy that customers gave up."),
    Column("most_lost_share", "worst loss", "of PV", ".1%", "The largest share that anyone lost, trips included."),
    Column("tap_operations", "taps", "moves", ",d", "Operations of regulators and switched capacitors."),
    *_OF_THE_WIRES,
)


def shown_columns(summaries: Summaries) -> list[Column]:
    has_steppers = any(summary["regulators"] for summary in summaries.values())
    has_ratings = any(summary.get("loading") for summary in summaries.values())
    shown = [column for column in COLUMNS if has_ratings or column not in _OF_THE_WIRES]
    return [column for column in shown if has_steppers or column.key != "tap_operations"]


def _did_nothing(summary: Summary) -> bool:
    return not any(summary[effort] for effort in _EFFORTS)


def unfair_at_end(summary: Summary) -> str:
    """The word for a time to fair that the run does not show, or nothing."""
    return "never" if set(summary["never_fair"]) - set(summary["settling"]) else "settling" * bool(summary["settling"])


def ends_out_of_band(summary: Summary) -> bool:
    last_s = summary["duration_s"] - _LAST_VERDICT_S
    return bool(summary["buses_out_at_end"]) or any(verdict["to_s"] >= last_s for verdict in summary["verdicts"])


def holds_the_band(summary: Summary) -> bool:
    return _is_never_overdue(summary) and not ends_out_of_band(summary)


def _ends_too_soon(summary: Summary) -> bool:
    return _is_never_overdue(summary) and ends_out_of_band(summary)


def _is_never_overdue(summary: Summary) -> bool:
    """An excuse breaks no promise, but it leaves the customers out of band all the same."""
    return summary["promises"]["voltage"]["kept"] and summary["recovery_s"] <= _DEADLINE_S and not summary["verdicts"]


def promises_in(summary: Summary, state: str) -> str:
    return ", ".join(name for name, promise in summary["promises"].items() if promise["state"] == state)


def promises_text(summary: Summary) -> str:
    states = [state for state in ("broken", "unproven", "excused") if promises_in(summary, state)]
    return "; ".join(f"{promises_in(summary, state)} {state}" for state in states) or "none broken"


def conclusion(summaries: Summaries) -> str:
    """Whether a fix that takes only settings does what the rows with radios do. Empty unless there are both."""
    rows = {name: summary for name, summary in summaries.items() if summary["control"] != CENTRAL}
    cheap = [name for name, summary in rows.items() if is_cheap(summary["control"], summary["regulators"])]
    if len(cheap) in (0, len(rows)):
        return ""
    if any("parts" in summary for summary in rows.values()):
        return "A run in parts cannot show which rows hold the band."
    if undecided := [name for name, summary in rows.items() if _ends_too_soon(summary)]:
        others = {name: summary for name, summary in rows.items() if name not in undecided}
        holding = [name for name, summary in others.items() if holds_the_band(summary)]
        told = f"The run ends with buses just out of band, too soon to tell for {listed(undecided)}."
        return f"{told} The band holds under {listed(holding)}." if holding else told
    holding = [name for name, summary in rows.items() if holds_the_band(summary)]
    holding.sort(key=lambda name: (round(_lost_kwh(rows[name]), 2), rows[name]["out_of_band_bus_s"]))
    cheap, dear = [name for name in holding if name in cheap], [name for name in holding if name not in cheap]
    if not cheap:
        return f"No cheap fix holds the band here. It holds under {listed(dear)}." if dear else "No row holds the band."
    if not dear:
        return f"A cheap fix wins: the band holds under {listed(cheap)}, and under no row that needs radios."
    if winners := [name for name in cheap if round(_lost_kwh(rows[name]) - _lost_kwh(rows[dear[0]]), 2) <= 0]:
        return (
            f"A cheap fix wins: with no radio, and no more PV energy lost, the band also holds under {listed(winners)}."
        )
    lost = f"{_lost_kwh(rows[cheap[0]]):,.2f} kWh of PV is lost, against {_lost_kwh(rows[dear[0]]):,.2f}"
    return f"A cheap fix holds the band too, with no radio: under {cheap[0]}, {lost} under {dear[0]}."


def _lost_kwh(summary: Summary) -> float:
    return summary["curtailed_kwh"] + summary["tripped_kwh"]


def notes(summaries: Summaries) -> list[str]:
    told = [
        "*: the best rule. After the first two columns, only rules that hold the band are ranked: "
        f"no bus is out for over {_DEADLINE_S:g} s."
    ]
    if any(map(ends_out_of_band, summaries.values())):
        told.append("+: buses were still out of band when the run ended. Not ranked.")
    if any(map(_did_nothing, summaries.values())):
        told.append("A rule that did nothing had no work to share, so it has no figure for fairness.")
    if any(summary["regulators"] == ADVISED for summary in summaries.values()):
        told.append("advised: the source, regulators and capacitors have the settings that `fairvolt validate` prints.")
    if seams := [summary["parts"] for summary in summaries.values() if "parts" in summary]:
        told.append(seam_note({key: max(each[key] for each in seams) for key in seams[0]}))
    for name, summary in summaries.items():
        if summary["control"] == CENTRAL:
            outcome = "It holds the band here." if holds_the_band(summary) else "Even it does not hold the band here."
            outcome = "The run ends too soon to tell." if _ends_too_soon(summary) else outcome
            outcome = "A run in parts cannot show whether it holds the band." if "parts" in summary else outcome
            told.append(f"{name} is a yardstick that cannot be built, and is not ranked. {outcome}")
    return told


def table_rows(summaries: Summaries) -> list[dict[str, Any]]:
    return [
        {"rule": name}
        | {column.key: column.value(summary) for column in COLUMNS if column not in _OF_THE_WIRES}
        | {"ends_out_of_band": ends_out_of_band(summary), "regulators": summary["regulators"] or ""}
        | {f"promises_{state}": promises_in(summary, state) for state in ("excused", "broken", "unproven")}
        | {column.key: column.value(summary) for column in shown_columns(summaries) if column in _OF_THE_WIRES}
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
    return "\n".join([*map(str.rstrip, lines), "", *filter(None, [conclusion(summaries)]), *notes(summaries)])
