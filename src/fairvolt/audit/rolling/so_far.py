"""The verdict on a record that rolls: the periods that were judged for good, and then the ticks since."""

import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from fairvolt.audit.durability.requests import unsent
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.series import Series
from fairvolt.audit.results.series_window import between, messages_by_tick
from fairvolt.audit.results.summary import Summary, merged, summarize
from fairvolt.audit.results.table import headline
from fairvolt.audit.results.tally import NAMES_SHOWN, Breach, Tally
from fairvolt.audit.rolling.judged import Damaged, Judged, joined
from fairvolt.audit.rolling.months import latest, sound_months
from fairvolt.audit.rolling.periods import RollingRegion
from fairvolt.errors import InputError
from fairvolt.record import rolling
from fairvolt.record.read import Record
from fairvolt.units import TICKS_PER_S
from fairvolt.workers import in_parallel, job_count


@dataclass(frozen=True)
class Scope:
    """By default, all the time and every region."""

    month: str | None = None
    hours: float | None = None
    regions: Sequence[int] | None = None


class _Region(NamedTuple):
    judged: Judged
    shown: Series
    unsent: int
    unix_s: int  # where its record ends


def verdict_so_far(record: Record, jobs: int | None, scope: Scope) -> tuple[Summary, list[Findings]]:
    """The findings have the series of the record's `shown_ticks`."""
    numbers = scope.regions or range(len(record.regions()))
    shares = np.array_split(np.array(numbers), min(job_count(jobs), len(numbers)))
    tasks = [(record, share.tolist(), scope) for share in shares]
    regions = [each for share in in_parallel(_judge_share, tasks, job_count(jobs)) for each in share]
    if scope.month and not any(each.judged.audited_ticks for each in regions):
        raise InputError(f"{record.folder}: holds nothing of {scope.month}")
    summary = _summary(record, regions)
    summary["regions"] = [_standing(record, each) for each in regions]
    summary["notes"] += _notes(summary["regions"])
    until = time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(max(each.unix_s for each in regions)))
    covered = f"{summary['audited_s']:,.0f} s" + (f" of {scope.month}" if scope.month else f", up to {until}")
    summary["source"] = f"This record rolls. The verdict is on {covered if summary['audited_s'] else 'no time yet'}."
    return summary, [replace(each.judged.findings, series=each.shown) for each in regions]


def _judge_share(task: tuple[Record, list[int], Scope]) -> list[_Region]:
    record, numbers, scope = task
    return [_judge(RollingRegion(record, number), scope) for number in numbers]


def _judge(own: RollingRegion, scope: Scope) -> _Region:
    record, shown = own.record, own.record.shown_ticks
    since_tick = max(record.last_tick - round(scope.hours * 3600 * TICKS_PER_S), 0) if scope.hours else 0
    with rolling.region_locked(record.folder, own.prefix, writing=False):
        months = sound_months(own)
        parts, before = list(months.items()), latest(own, months)
        sealed_tick, fresh = before.findings.ticks, []
        for period in own.periods(sealed_tick, own.end_tick):
            fresh.append(before := own.judge(period, before))
            parts.append((period.month, before))
        pictured = _sealed(own, shown.start, min(shown.stop, sealed_tick)) + fresh
        chosen = [each for month, each in parts if scope.month in (None, month)]
        if since_tick:
            chosen = _sealed(own, since_tick, sealed_tick) + [
                each for each in fresh if each.findings.ticks > since_tick
            ]
    judged, unix_s = joined(chosen or [Judged(own.blank)]), own.detail[-1].unix_s_at(own.end_tick) if own.detail else 0
    gaps, expected_ticks = Tally(), own.end_tick - max(since_tick, own.first_tick)
    earlier = [each.findings.ticks for month, each in parts if scope.month and month < scope.month]
    reached_tick = judged.findings.ticks if chosen else max(earlier, default=own.first_tick)
    if scope.month and before.findings.ticks > reached_tick:
        _note_hole_after(reached_tick, [each for _, each in parts], gaps)
    else:
        _note_end(own, unix_s, gaps)
    if not scope.month and not judged.findings.record.counts and judged.audited_ticks < expected_ticks:
        gaps.add(Breach("ticks missing", since_tick / TICKS_PER_S, "the record no longer holds all of that time"))
    judged = replace(judged, findings=replace(judged.findings, record=merged([judged.findings.record, gaps])))
    never_sent = 0 if scope.month or since_tick else unsent(own.region, [], own.end_tick) - judged.requests["scripted"]
    series = between(joined(pictured or [Judged(own.blank)]).findings.series, shown)
    return _Region(judged, series, max(never_sent, 0), unix_s)


def _sealed(own: RollingRegion, from_tick: int, until_tick: int) -> list[Judged]:
    found = []
    for piece in rolling.pieces_on(own.record.folder, own.prefix)[own.prefix]:
        if piece.end_tick > from_tick and piece.first_tick < until_tick:
            with suppress(Damaged, FileNotFoundError):  # it may just have rolled out
                found.append(own.read(piece.findings_path))
    return found


def _note_hole_after(tick: int, parts: Sequence[Judged], gaps: Tally) -> None:
    """A hole is booked to the month in which it ends, and counts for every other that it touches too."""
    for part in (part for part in parts if part.findings.ticks > tick):
        for hole in part.findings.record.breaches:
            if hole.rule == "ticks missing" and round(hole.t_s * TICKS_PER_S) == tick:
                gaps.add(hole)


def _note_end(own: RollingRegion, unix_s: int, gaps: Tally) -> None:
    record, end_s = own.record, own.end_tick / TICKS_PER_S
    grid = record.info["region_grids"][own.number]
    if grid in record.info.get("stopped_grids", ()):
        is_early = not own.region.is_endless and own.end_tick < own.region.ticks
        is_early |= own.end_tick < record.info.get("reached_ticks", {}).get(str(grid), 0)
    else:
        is_early = record.opened_unix_s - unix_s > rolling.MOST_BEHIND_S
    if is_early or not own.end_tick or record.last_tick / TICKS_PER_S - end_s > rolling.MOST_BEHIND_S:
        gaps.add(
            Breach("ends early", end_s, f"the record of grid process {grid} ends at {end_s} s", group=f"grid {grid}")
        )


def _summary(record: Record, regions: Sequence[_Region]) -> Summary:
    """`summarize` takes its rates over `ticks`, and judges the share of silence once the expected ones are there."""
    parts = [each.judged for each in regions]
    ticks, has_stopped = (
        max(part.audited_ticks for part in parts),
        len(record.info.get("stopped_grids", ())) == record.info["grids"],
    )
    findings = [
        replace(
            found := each.judged.findings,
            ticks=ticks,
            expected_ticks=ticks if (has_stopped and not found.record.counts) or ticks >= rolling.SHOWN_TICKS else -1,
            real_time=Tally(),
            spent=replace(found.spent, messages=messages_by_tick(each.shown)),
        )
        for each in regions
    ]
    summary = summarize(findings, [], record.info | {"live": True})
    summary |= {
        "duration_s": max(part.findings.ticks for part in parts) / TICKS_PER_S,
        "audited_s": ticks / TICKS_PER_S,
    }
    mean = sum(part.messages * TICKS_PER_S / max(part.audited_ticks, 1) for part in parts)
    by_tick = np.sum([found.spent.messages for found in findings], axis=0)
    peak = int(np.convolve(np.r_[by_tick, 0], np.ones(TICKS_PER_S, int)).max())
    for name, rate in (("mean", round(mean, 1)), ("peak", peak)):
        summary |= {f"messages_{name}_per_s": rate, f"messages_{name}_share": rate / summary["messages_naive_per_s"]}
    counts = sum((part.requests for part in parts), Counter[str]())
    summary["requests"] = {name: counts[name] for name in summary["requests"]} | {
        "unsent": sum(each.unsent for each in regions),
        "unlogged": [change for part in parts for change in part.unlogged],
    }
    behind = merged([part.findings.real_time for part in parts]).breaches
    summary["real_time"] = {"kept": not behind, "reason": ", and ".join(each.detail for each in behind) or None}
    summary["promises"]["durability"]["detail"] = headline("durability", summary)
    return summary


def _standing(record: Record, region: _Region) -> dict[str, Any]:
    own = _summary(record, [region])
    states = {name: promise["state"] for name, promise in own["promises"].items()}
    figures = {name: own[name] for name in ("devices", "duration_s", "audited_s")}
    return {"zones": region.shown.zones.tolist(), **figures, "promises": states}


def _notes(regions: list[dict[str, Any]]) -> list[str]:
    notes = []
    for state in ("broken", "unproven"):
        hit = [each for each in regions if state in each["promises"].values()]
        if 0 < len(hit) < len(regions):
            zones = [zone for each in hit for zone in each["zones"]]
            named = ", ".join(zones[:NAMES_SHOWN]) + ", ..." * (len(zones) > NAMES_SHOWN)
            notes.append(f"Promises are {state} in only {len(hit)} of {len(regions)} regions, with the zones {named}.")
    return notes
