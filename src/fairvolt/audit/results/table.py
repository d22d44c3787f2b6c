"""The summary as a short table for the terminal."""

import os
import sys
from collections.abc import Mapping
from typing import Any

from fairvolt.audit.results.tally import counted
from fairvolt.units import TICK_S

_SHOWN_PER_RULE = 3
_VERDICTS_SHOWN = 4
_REASONS = {
    "crossing": "the radio cannot cross the group in time",
    "inverters": "the inverters cannot get there in time",
    "unseen": "no working sensor can see it",
}

Summary = Mapping[str, Any]


def headline(promise: str, summary: Summary) -> str:
    """A promise's main figures."""
    state = summary["promises"][promise]["state"]
    if state == "unproven" and promise in ("fallback", "harm"):
        return "the run cannot show it"
    if promise == "voltage":
        text = f"longest excursion {summary['recovery_s']} s"
        if summary["recovery_with_capacity_s"] != summary["recovery_s"]:
            text += f" ({summary['recovery_with_capacity_s']} s where capacity suffices)"
        text += f", {summary['out_of_band_bus_s']:,} bus-seconds out of band"
        if summary.get("v_min_pu") is not None:
            text += f", {summary['v_min_pu']:.4f} to {summary['v_max_pu']:.4f} pu"
        causes = ", ".join(summary["verdict_group_ticks"]) or "thrown across the band"
        return f"{causes}: {text}" if state == "excused" else text
    if promise == "fairness":
        share = f"in {summary['fair_share']:.2%} of group-seconds"
        if state != "not promised":
            share += f"; due for {summary['fairness_due_share']:.0%} of the run"
        unfair, settling = len(summary["never_fair"]), len(summary["settling"])
        text = f"fair after {summary['time_to_fair_s']} s at worst, and {share}"
        if unfair > settling:
            zones = counted(unfair - settling, "zone", "zones")
            text = f"time to fair: never, in {zones} still unfair at the last tick; fair {share}"
        elif settling:
            text = f"time to fair: settling, in {counted(settling, 'zone', 'zones')}; fair {share}"
        return f"{_excuse_for_unfairness(summary)}: {text}" if state == "excused" else text
    if promise == "durability":
        requests = summary["requests"]
        unsent = requests.get("unsent", 0)  # a light record of an earlier release has no such count
        text = f"{requests['acknowledged']:,} of {requests['sent'] + unsent:,} requests acknowledged"
        text += f", {unsent:,} never sent" * bool(unsent)
        text += f", {counted(summary['restarts'], 'restart', 'restarts')}"
        unlogged = requests["unlogged_changes"]
        return f"{text}, {unlogged:,} changes by requests that were not logged" if unlogged else text
    counts = summary["promises"][promise]["counts"]
    return ", ".join(f"{rule}: {count:,}" for rule, count in counts.items()) or "no breach"


def _excuse_for_unfairness(summary: Summary) -> str:
    if summary["excused"]["conflict_group_ticks"]:
        return "conflict"
    name, zone = min(summary["zones"].items(), key=lambda item: item[1]["fair_share"])
    return (
        f"zone {name} was unfair for {1 - zone['fair_share']:.0%} of the run, but only while fairness was not due, "
        "as in the 30 s after a disturbance or a new band"
    )


def rows(summary: Summary) -> list[tuple[str, str, str]]:
    """Subject, verdict and figures."""
    table = [(name, promise["state"], promise["detail"]) for name, promise in summary["promises"].items()]
    busiest, least, cycles = summary["busiest_device"], summary["least"], summary["battery_cycles"]
    costs = {
        "messages": f"mean {summary['messages_mean_per_s']:,.0f}/s ({summary['messages_mean_share']:.1%} of naive),"
        f" worst second {summary['messages_peak_per_s']:,} ({summary['messages_peak_share']:.1%})",
        "radio": f"busiest device {busiest['transmissions_per_s']} frames/s, {busiest['bytes_per_s']:,.0f} B/s;"
        f" crossing time up to {summary['crossing_s']} s",
        "effort": f"{summary['kvarh']:,.1f} kvarh (least {least['kvarh']:,.1f}), battery {summary['battery_kwh']:,.1f}"
        f" kWh ({least['battery_kwh']:,.1f}),"
        f" curtailed {summary['curtailed_kwh']:,.1f} kWh ({least['curtailed_kwh']:,.1f})"
        + (f" of {summary['sun_kwh']:,.1f}" if summary.get("sun_kwh") else ""),
    }
    if "air_load_worst" in summary:
        costs["airtime"] = (
            f"load {summary['air_load_median']:.1%} at the median radio, {summary['air_load_worst']:.1%} at the worst,"
            f" {summary['air_load_worst_second']:.0%} in the worst second"
        )
    stops = (
        " and ".join(["trips"] * bool(summary.get("trips")) + ["outages"] * bool(summary.get("dead_bus_s"))) or "trips"
    )
    if most := summary.get("most_sun_lost"):
        costs["PV lost"] = f"most by {most['device']}: {most['share']:.1%} of its energy, {most['lost_kwh']:,.3f} kWh"
        costs["PV lost"] += f", {most['tripped_kwh']:,.3f} of them to {stops}" * bool(most["tripped_kwh"])
    if summary.get("derated_kwh"):
        costs["withheld"] = (
            f"{summary['derated_kwh']:,.3f} kWh of PV by deratings and retirements, besides what was curtailed"
        )
    if summary.get("limited_kwh"):
        costs["limited"] = f"{summary['limited_kwh']:,.3f} kWh of PV by export limits, besides what was curtailed"
    if cycles["most"]:
        costs["cycles"] = (
            f"{cycles['least']:.4f} to {cycles['most']:.4f} for each battery, median {cycles['median']:.4f}"
        )
    if summary["tap_operations"]:
        costs["switching"] = f"{summary['tap_operations']:,} tap and capacitor operations"
    if summary.get("dead_bus_s"):
        costs["outages"] = f"{summary['dead_bus_s']:,} bus-seconds without supply, which is not out of band"
    if summary.get("trips"):
        costs["trips"] = (
            f"{summary['trips']:,} on overvoltage, {summary['trips_by_control']:,} of them by control's doing;"
            f" {summary['tripped_kwh']:,.1f} kWh of PV energy lost"
        ) + ", with the outages" * bool(summary.get("dead_bus_s"))
    if summary.get("driven_in_vain_s"):
        costs["disobeyed"] = f"an inverter that disobeys was driven for {summary['driven_in_vain_s']:,} s"
    if summary["absent_device_s"]:
        costs["absent"] = f"{summary['absent_device_s']:,} device-seconds down or waiting for a record, and in no group"
    if summary["late_ticks"]:
        costs["late"] = f"{summary['late_share']:.3%} of commands, in {summary['late_ticks']:,} ticks"
    return table + [(name, "", text) for name, text in costs.items()] + _loading_rows(summary) + _baseline_rows(summary)


def _loading_rows(summary: Summary) -> list[tuple[str, str, str]]:
    if "loading" not in summary:
        return []
    if summary["loading"] is None:
        return [("loading", "", "not known: this feeder was imported without its ratings; import it again")]
    rows = [("losses", "", f"{summary['losses_kwh']:,.1f} kWh")]
    if summary.get("no_control"):  # what an earlier release judged has neither
        peak = f"{summary['substation_peak_kvar']:,.0f} at the peak"
        rows.append(
            ("substation", "", f"the feeder draws {mean_substation_kvar(summary):,.0f} kvar on average, {peak}")
        )
    for kind, found in summary["loading"].items():
        for worst in found["worst"][:1]:
            text = f"{found['overloaded']:,} of {found['count']:,} {kind} over their rating;"
            text += f" the highest, {worst['element']}, at {worst['peak']:.0%}"
            for caused in found.get("worst_by_control", [])[:1]:
                text += f"; control overloaded {found['by_control']:,}, the highest {caused['element']}"
                text += f" at {caused['peak']:.0%}"
            rows.append(("loading", "overloaded" * bool(found["overloaded"]), text))
    return rows


def mean_substation_kvar(summary: Summary) -> float:
    """A record that has rolled through an upgrade has them only for as long as it has its run with no control."""
    audited_s = (summary.get("no_control") or summary)["audited_s"]
    return summary["substation_kvarh"] * 3600 / max(audited_s, TICK_S)


def _baseline_rows(summary: Summary) -> list[tuple[str, str, str]]:
    if not (baseline := summary.get("no_control")):
        return []
    figures = [f"{baseline['out_of_band_bus_s']:,} bus-seconds out of band"]
    if baseline["v_min_pu"] is not None:
        figures.append(f"{baseline['v_min_pu']:.4f} to {baseline['v_max_pu']:.4f} pu")
    if baseline["tap_operations"] or summary["tap_operations"]:
        figures.append(f"{baseline['tap_operations']:,} tap and capacitor operations")
    if baseline["losses_kwh"] is not None:
        figures.append(f"{baseline['losses_kwh']:,.1f} kWh of losses")
        figures.append(f"{mean_substation_kvar(baseline):,.0f} kvar at the substation")
    is_partial = baseline["audited_s"] < summary.get("audited_s", 0)
    return [("no control", "", f"in the last {baseline['audited_s']:,g} s only: " * is_partial + ", ".join(figures))]


def lines(summary: Summary) -> list[str]:
    title = f"{summary['scenario']}: {counted(summary['devices'], 'device', 'devices')}, {summary['duration_s']:.10g} s"
    text = [title + (f", control {summary['control']}" if summary["control"] else "")]
    text += [f"  {name:<11}{state.replace('broken', 'BROKEN'):<15}{figures}" for name, state, figures in rows(summary)]
    right = [verdict for verdict in summary["verdicts"] if verdict["right"]]
    if right:
        text += ["", "Out of band for over 10 s, with a verdict that excuses it:"]
        text += [_verdict(verdict) for verdict in right[:_VERDICTS_SHOWN]]
        if len(right) > _VERDICTS_SHOWN:
            text.append(f"  and {len(right) - _VERDICTS_SHOWN} more, in summary.json")
    behind = summary.get("real_time", {}).get("reason")
    if behind:
        text += ["", f"The machines did not keep real time: {behind}."]
        text += ["So the promises about time are unproven. Use more cores or a smaller fleet, or `fairvolt simulate`."]
    for name, promise in summary["promises"].items():
        if promise["counts"]:
            counts = ", ".join(f"{rule}: {count:,}" for rule, count in promise["counts"].items())
            reach = " Every breach is out of reach." if promise["out_of_reach"] else ""
            text += ["", f"The {name} promise is broken ({counts}).{reach}", *_first_few(promise["breaches"])]
        elif promise.get("undecided") and not behind:
            text += ["", f"The audit cannot decide the {name} promise:", *_first_few(promise["undecided"])]
    if not summary["record"]["sound"]:
        text += ["", "The record cannot show that the promises were kept:", *_first_few(summary["record"]["problems"])]
    remarks = [*summary["notes"], *filter(None, [summary.get("source")])]
    return text + ["", *remarks] * bool(remarks)


def print_table(summary: Summary) -> None:
    """Whatever becomes of the text, the caller goes on to exit with the verdict."""
    # Names come from the user's files, and must not steer the terminal.
    text = "\n".join("".join(letter if letter.isprintable() else "?" for letter in line) for line in lines(summary))
    encoding = sys.stdout.encoding or "utf-8"
    try:
        print(text.encode(encoding, "replace").decode(encoding), flush=True)
    except BrokenPipeError:  # as under `| head`; Python would flush again at exit, and exit with 120
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def verdict_title(verdict: Summary) -> str:
    """With who holds its buses, and who else could have helped."""
    title, zones = verdict["verdict"], verdict.get("enough_with", ())
    if verdict.get("held_by"):
        title += f" by {verdict['held_by']}"
    if verdict.get("cut_off"):
        title += " and cut off from the rest of its zone, which would have had enough"
    if zones:
        title += f", though zone{'s' * (len(zones) > 1)} {', '.join(zones)} would have had enough"
    return title


def _verdict(verdict: Summary) -> str:
    zone = f", zone {verdict['zone']}" if verdict["zone"] else ""
    buses = counted(verdict["bus_count"], "bus", "buses")
    return (
        f"  {verdict['from_s']} to {verdict['to_s']} s{zone}: {verdict_title(verdict)},"
        f" {buses}, worst {verdict['buses'][0]} at {verdict['worst_pu']:.4f} pu"
    )


def _first_few(breaches: list[Summary]) -> list[str]:
    text, seen = [], []
    for breach in breaches:
        seen.append((breach["rule"], breach["out_of_reach"]))
        if seen.count(seen[-1]) > _SHOWN_PER_RULE:
            continue
        where = [f"{breach['t_s']} s", *[f"zone {breach['zone']}"] * bool(breach["zone"])]
        where += [f"bus {name}" for name in breach["buses"][:1]] + breach["devices"][:1]
        line = f"  {', '.join(where)}: {breach['rule']}: {breach['detail']}"
        if breach["crossing_s"] is not None:
            line += f"; crossing time {breach['crossing_s']} s"
        text.append(line + (f"; out of reach: {_REASONS[breach['out_of_reach']]}" if breach["out_of_reach"] else ""))
    return text
