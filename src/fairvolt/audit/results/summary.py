"""The regions' findings and the operator's requests, as the one dictionary that summary.json holds."""

import json
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.costs.air_load import summarize_air
from fairvolt.audit.costs.baseline import summarize_baselines
from fairvolt.audit.costs.loading import summarize_loads
from fairvolt.audit.costs.totals import NAIVE_PER_DEVICE_S
from fairvolt.audit.durability.requests import Ledger, Request, parse, unsent
from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.results.findings import PROMISES, Findings
from fairvolt.audit.results.series import write_series
from fairvolt.audit.results.table import headline, print_table
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.audit.stream.real_time import fell_behind
from fairvolt.audit.voltage.promise import Extreme
from fairvolt.audit.voltage.rulings import Ruling
from fairvolt.record import layout
from fairvolt.record.accounts import write_accounts
from fairvolt.record.starts import restores
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array

__all__ = ["exit_code", "print_table", "summarize", "write_summary"]

FILE = "summary.json"
FORMAT = 1
SILENT_SHARE_LIMIT = 0.001

_MAX_VERDICTS = 400
_DEADLINE_S = DEADLINE_TICKS / TICKS_PER_S
# For records that do not say. The radios of these rules carry only the registry's mail.
_WITHOUT_RADIO = ("none", "ieee1547", "local", "power_factor")
_SELDOM_DUE, _MOSTLY_FAIR = 0.1, 0.5  # shares of the run
_DURABILITY_DEADLINES = {"record lost", "total stays wrong", "limit not kept"}
_LEAST_LOSS_KWH = 0.0005
_EFFORTS = ("kvarh", "battery_kwh", "curtailed_kwh")
_SUN = ("sun_kwh", "tripped_kwh", "derated_kwh", "limited_kwh")

Summary = dict[str, Any]


def summarize(
    findings: Sequence[Findings],
    requests: Iterable[Mapping[str, Any]],
    info: Mapping[str, Any],
    scenario: Scenario | None = None,
) -> Summary:
    """`info` is run.json, or has `live` true while the run goes on."""
    ticks, asked = min(region.ticks for region in findings), parse(requests)
    ledger = Ledger(info.get("mode") == "simulate" and bool(info.get("complete", True)), ticks)
    states = {name: states for region in findings for name, states in region.states.items()}
    if asked or states:
        kva = {name: kva for region in findings for name, kva in zip(region.devices, region.kva.tolist(), strict=True)}
        of_region = [restores(info, number) for number in range(len(findings))]
        own = {name: each for region, each in zip(findings, of_region, strict=True) if each for name in region.devices}
        ledger.judge(asked, states, kva, lambda device: own.get(device, ()))
    counts = sum((region.shares.counts for region in findings), Counter[str]())
    extra = {"safety": ledger.safety, "durability": ledger.durability, "fairness": _silence(findings, counts)}
    tallies = {name: merged([*(r.promises[name] for r in findings), extra.get(name, Tally())]) for name in PROMISES}
    has_radio = info.get("radio", str(info.get("control")).partition(":")[0] not in _WITHOUT_RADIO)
    if not has_radio:
        tallies |= {"fairness": Tally(), "fallback": Tally()}
    record = _record(findings, info)
    behind = fell_behind(merged([region.real_time for region in findings]), info)
    if behind:
        tallies = {name: without_deadlines(name, tally, behind) for name, tally in tallies.items()}

    summary: Summary = {"format": FORMAT}
    summary |= {name: info.get(name) for name in ("scenario", "mode", "control", "seed", "hosts", "wall_s")}
    summary |= {"devices": sum(len(region.devices) for region in findings), "duration_s": ticks / TICKS_PER_S}
    summary["promises"] = {name: _promise(tally, _in_doubt(name, record)) for name, tally in tallies.items()}
    summary |= _voltage(findings) | _fairness(findings, counts) | _messages(findings, ticks) | _effort(findings)
    _qualify(summary, has_radio)
    summary |= summarize_air([region.spent.air_s for region in findings], ticks)
    summary |= summarize_loads(findings[0].loads)
    summary |= summarize_baselines([region.baseline for region in findings], bool(summary.get("loading")))
    unlogged = [{"device": device, "t_s": tick / TICKS_PER_S} for device, tick in ledger.unlogged]
    summary["requests"] = request_figures(asked, unlogged, unsent(scenario, asked, ticks) if scenario else 0)
    reason = ", and ".join(breach.detail for breach in behind)
    summary["real_time"] = {"kept": not behind, "reason": reason or None}
    summary["restarts"] = sum(region.restarts for region in findings)
    summary["worst_charge_error"] = round(max(region.worst_charge_error for region in findings), 7)
    summary["record"] = {
        "sound": not record.counts,
        "counts": dict(record.counts),
        "problems": _listed(record.breaches),
    }
    summary["notes"] = list(info.get("notes", [])) + _on_restores(info)
    for name, promise in summary["promises"].items():
        promise["detail"] = headline(name, summary)
    return without_proof(summary) if info.get("parts") else summary


def _on_restores(info: Mapping[str, Any]) -> list[str]:
    return [
        f"At {first_tick / TICKS_PER_S:.0f} s the disks of a grid process and all its hosts were those of "
        f"{held_tick / TICKS_PER_S:.0f} s, as after a restore. Changes in between were taken back."
        for held_tick, first_tick in dict.fromkeys(restores(info))
    ]


def request_figures(asked: Sequence[Request], unlogged: list[dict[str, Any]], never_sent: int = 0) -> Summary:
    return {
        "sent": len(asked),
        "unsent": never_sent,
        "acknowledged": sum(request.answer is not None for request in asked),
        "refused": sum(request.refused and request.answer is None for request in asked),
        "unlogged_changes": len(unlogged),
        "unlogged": unlogged,
    }


def without_proof(summary: Summary) -> Summary:
    """A run in parts is approximate: what it breaks is broken, and what it keeps is unproven."""
    for name, promise in summary["promises"].items():
        if promise["state"] not in ("broken", "not promised"):
            promise |= {"kept": False, "state": "unproven"}
            promise["detail"] = headline(name, summary)
    return summary


def write_summary(folder: Path | str, summary: Summary, findings: Sequence[Findings] | None = None) -> None:
    """Writes summary.json, and beside it the series of these findings."""
    if findings is not None:
        write_series(Path(folder), [region.series for region in findings])
        write_accounts(Path(folder), [(region.devices, region.accounts) for region in findings])
    files.write_text(Path(folder) / FILE, json.dumps(summary, indent=2) + "\n", "summary", set_aside=True)
    files.note_sources(Path(folder), FILE, layout.AUDITED)


def exit_code(summary: Mapping[str, Any]) -> int:
    """1 if a promise is broken; else 2 if the record cannot show that all were kept; else 0."""
    states = {promise["state"] for promise in summary["promises"].values()}
    return 1 if "broken" in states else 2 if "unproven" in states else 0


def merged(tallies: list[Tally]) -> Tally:
    merged = Tally(any(tally.exercised for tally in tallies))
    for tally in tallies:
        merged.counts += tally.counts
        merged.out_of_reach += tally.out_of_reach
        for case in tally.undecided:
            merged.doubt(case)
    for breach in sorted((breach for tally in tallies for breach in tally.breaches), key=_in_reach_first):
        merged.show(breach)
    return merged


def _in_reach_first(breach: Breach) -> tuple[bool, float]:
    return breach.out_of_reach is not None, breach.t_s


def _listed(breaches: list[Breach]) -> list[dict[str, Any]]:
    return [
        asdict(breach)
        | {"devices": [*breach.devices], "device_count": breach.device_count or len(breach.devices)}
        | {"buses": [*breach.buses], "bus_count": breach.bus_count or len(breach.buses)}
        for breach in breaches
    ]


def _record(findings: Sequence[Findings], info: Mapping[str, Any]) -> Tally:
    record = merged([region.record for region in findings])
    shortest = min(findings, key=lambda region: region.ticks)
    if not info.get("live") and shortest.ticks < shortest.expected_ticks:
        end_s, expected_s = shortest.ticks / TICKS_PER_S, shortest.expected_ticks / TICKS_PER_S
        record.add(Breach("ends early", end_s, f"the record ends at {end_s} s of the scenario's {expected_s} s"))
    return record


def without_deadlines(promise: str, tally: Tally, behind: list[Breach]) -> Tally:
    """What is left of a promise's findings when the machines did not keep real time."""
    if promise not in ("safety", "durability"):
        return Tally(tally.exercised, undecided=behind)
    timed = _DURABILITY_DEADLINES & tally.counts.keys()
    counts = Counter({rule: count for rule, count in tally.counts.items() if rule not in timed})
    breaches = [breach for breach in tally.breaches if breach.rule not in timed]
    return replace(tally, counts=counts, breaches=breaches, undecided=behind if timed else tally.undecided)


def _in_doubt(promise: str, record: Tally) -> bool:
    return any(promise in ("voltage", "harm") or problem != "voltage disagrees" for problem in record.counts)


def _promise(tally: Tally, in_doubt: bool) -> dict[str, Any]:
    broken, in_doubt = bool(tally.counts), in_doubt or bool(tally.undecided)
    return {
        "kept": not broken and not in_doubt,
        "exercised": tally.exercised or broken,
        "state": "broken" if broken else "unproven" if in_doubt else "kept" if tally.exercised else "not exercised",
        "out_of_reach": broken and not tally.broken_in_reach,
        "counts": dict(tally.counts),
        "out_of_reach_counts": dict(tally.out_of_reach),
        "breaches": _listed(tally.breaches),
        "undecided": _listed(tally.undecided),
    }


def _qualify(summary: Summary, has_radio: bool) -> None:
    """A promise that stands only on excuses is not a plain "kept"."""
    voltage, fairness = summary["promises"]["voltage"], summary["promises"]["fairness"]
    if voltage["state"] == "kept" and (summary["verdict_group_ticks"] or summary["recovery_s"] > _DEADLINE_S):
        voltage["state"] = "excused"
    if not has_radio:
        fairness |= {"state": "not promised", "kept": True, "undecided": []}
    elif fairness["state"] == "kept":
        least_fair = min(zone["fair_share"] for zone in summary["zones"].values())
        if summary["fairness_due_share"] < _SELDOM_DUE:
            fairness["state"] = "seldom due"
        elif summary["excused"]["conflict_group_ticks"] or least_fair < _MOSTLY_FAIR:
            fairness["state"] = "excused"


def _silent_share(counts: Counter[str]) -> float:
    """Silence excuses nothing while fairness is not due, so those ticks are in neither count."""
    return counts["silent_while_due"] / max(counts["acting_while_due"], 1)


def _silence(findings: Sequence[Findings], counts: Counter[str]) -> Tally:
    tally, share = Tally(), _silent_share(counts)
    # It is a share of the whole run, so part of one cannot break it.
    if share >= SILENT_SHARE_LIMIT and all(r.reference_radio and r.ticks == r.expected_ticks for r in findings):
        detail = f"{share:.3%} of the device-ticks with a ratio were excused for hearing nobody; the limit is 0.1%"
        tally.add(Breach("too often silent", findings[0].ticks / TICKS_PER_S, detail))
    return tally


def _voltage(findings: Sequence[Findings]) -> Summary:
    spells = [region.spells for region in findings]
    rulings = sorted((ruling for part in spells for ruling in part.rulings), key=lambda r: (r.right, r.from_s))
    return {
        "recovery_s": max(part.longest_s for part in spells),
        "recovery_with_capacity_s": max(part.longest_with_capacity_s for part in spells),
        "time_to_limit_s": max((part.to_limit_s for part in spells if part.to_limit_s is not None), default=None),
        "out_of_band_bus_s": round(sum(part.out_of_band_bus_s for part in spells), 1),
        "dead_bus_s": sum(region.dead_bus_ticks for region in findings) / TICKS_PER_S,
        **_extreme("v_min", min((part.lowest for part in spells), key=lambda extreme: extreme.v_pu)),
        **_extreme("v_max", max((part.highest for part in spells), key=lambda extreme: extreme.v_pu)),
        "verdict_group_ticks": dict(sum((part.verdicts for part in spells), Counter[str]())),
        "verdicts": [*map(_verdict, rulings[:_MAX_VERDICTS])],
        "verdicts_left_out": len(rulings) > _MAX_VERDICTS or any(part.rulings_left_out for part in spells),
        "buses_out_at_end": sum(part.buses_out_now for part in spells),
    }


def _verdict(ruling: Ruling) -> Summary:
    buses = ruling.worst_first
    return {name: value for name, value in vars(ruling).items() if name not in ("out", "bus_names", "high")} | {
        "enough_with": [*ruling.enough_with],
        "buses": ruling.bus_names[buses["bus"]].tolist(),
        "bus_count": len(buses),
        "worst_pu": round(float(buses["v_pu"][0]), 5),
        "worst_s": float(buses["t_s"][0]),
    }


def _extreme(name: str, extreme: Extreme) -> Summary:
    v_pu = round(extreme.v_pu, 5) if extreme.bus else None
    return {f"{name}_pu": v_pu, f"{name}_bus": extreme.bus, f"{name}_s": extreme.t_s}


def _fairness(findings: Sequence[Findings], counts: Counter[str]) -> Summary:
    shares = [region.shares for region in findings]
    ticks_to_fair = np.max([part.ticks_to_fair for part in shares], axis=0)
    crossing_s = np.max([part.crossing_s for part in shares], axis=0)
    fair, all_ticks = np.sum([(part.fair_group_ticks, part.group_ticks) for part in shares], axis=0)
    unfair_now, overdue_now = np.any([(part.unfair_now, part.overdue_now) for part in shares], axis=0)
    cycles = _account(findings, "battery_cycles")[np.concatenate([region.is_battery for region in findings])]
    spread = np.quantile(cycles, [0, 0.5, 1]) if len(cycles) else np.zeros(3)
    return {
        "time_to_fair_s": int(ticks_to_fair.max(initial=0)) / TICKS_PER_S,
        "never_fair": [findings[0].zones[zone] for zone in np.flatnonzero(unfair_now)],
        "settling": [findings[0].zones[zone] for zone in np.flatnonzero(unfair_now & ~overdue_now)],
        "fairness_due_share": counts["due"] / max(counts["in_a_group"], 1),
        "fair_share": float(np.sum(fair) / np.sum(all_ticks)) if np.any(all_ticks) else 1.0,
        "crossing_s": float(crossing_s.max(initial=0)),
        "zones": {
            findings[0].zones[zone]: {
                "time_to_fair_s": int(ticks_to_fair[zone]) / TICKS_PER_S,
                "fair_share": round(float(fair[zone] / all_ticks[zone]), 6),
                "crossing_s": float(crossing_s[zone]),
            }
            for zone in np.flatnonzero(all_ticks)
        },
        "excused": {
            "conflict_group_ticks": counts["conflict_group_ticks"],
            "device_ticks": counts["excused_device_ticks"],
            "silent_share": _silent_share(counts),
            "silent_share_at_any_time": counts["silent_at_any_time"] / max(counts["acting"], 1),
        },
        "battery_cycles": dict(zip(("least", "median", "most"), spread.round(7).tolist(), strict=True)),
    }


def _messages(findings: Sequence[Findings], ticks: int) -> Summary:
    names = np.concatenate([region.devices for region in findings])
    per_tick = np.sum([region.spent.messages[:ticks] for region in findings], axis=0)
    seconds, naive = max(ticks, 1) / TICKS_PER_S, max(NAIVE_PER_DEVICE_S * len(names), 1)
    mean = float(per_tick.sum() / seconds)
    peak = int(np.convolve(per_tick, np.ones(TICKS_PER_S, int)).max()) if len(per_tick) else 0
    busiest: Summary = {}
    for name, unit in (("transmissions", "transmissions"), ("sent_bytes", "bytes")):
        total, worst = np.concatenate([getattr(region.spent, name) for region in findings], axis=1)
        busiest |= {"device": names[total.argmax()] if len(names) else None}
        busiest |= {f"{unit}_per_s": round(int(total.max(initial=0)) / seconds, 2)}
        busiest |= {f"{unit}_peak_per_s": int(worst.max(initial=0))}
    due, late = (sum(getattr(region.spent, name) for region in findings) for name in ("commands_due", "commands_late"))
    return {
        "messages_mean_per_s": round(mean, 1),
        "messages_peak_per_s": peak,
        "messages_naive_per_s": naive,
        "messages_mean_share": mean / naive,
        "messages_peak_share": peak / naive,
        "busiest_device": busiest,
        "late_ticks": max(region.spent.late_ticks for region in findings),
        "absent_device_s": sum(region.spent.absent_device_ticks for region in findings) / TICKS_PER_S,
        "late_share": late / max(due, 1),
    }


def _account(findings: Sequence[Findings], name: str) -> Array:
    """Rules are compared by all the sun that is curtailed, so that of own curves counts here."""
    column = np.concatenate([region.accounts[name] for region in findings])
    return column + _account(findings, "own_curve_kwh") if name == "curtailed_kwh" else column


def _most_sun_lost(findings: Sequence[Findings]) -> Summary | None:
    """The customer who lost the largest share of their sun, to curtailment and trips together."""
    sun_kwh, tripped_kwh = _account(findings, "sun_kwh"), _account(findings, "tripped_kwh")
    lost_kwh = _account(findings, "curtailed_kwh") + tripped_kwh
    losers = np.flatnonzero(lost_kwh >= _LEAST_LOSS_KWH)
    if not len(losers):
        return None
    row = losers[(lost_kwh[losers] / sun_kwh[losers]).argmax()]
    figures = {"share": lost_kwh[row] / sun_kwh[row], "lost_kwh": lost_kwh[row], "tripped_kwh": tripped_kwh[row]}
    device = np.concatenate([region.devices for region in findings])[row]
    return {"device": device} | {name: round(float(value), 6) for name, value in figures.items()}


def _effort(findings: Sequence[Findings]) -> Summary:
    least = np.sum([region.spent.least_effort for region in findings], axis=0).round(6) + 0
    return {
        **{name: round(float(_account(findings, name).sum()), 6) + 0 for name in (*_EFFORTS, *_SUN)},
        "least": dict(zip(_EFFORTS, least.tolist(), strict=True)),
        "most_sun_lost": _most_sun_lost(findings),
        "tap_operations": sum(region.spent.tap_operations for region in findings),
        **{name: int(_account(findings, name).sum()) for name in ("trips", "trips_by_control")},
        "driven_in_vain_s": round(float(_account(findings, "driven_in_vain_s").max(initial=0)), 1),
    }
