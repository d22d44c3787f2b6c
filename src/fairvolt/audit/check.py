"""Audits a finished record."""

from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.durability.asked import Asked, asked_by_hand, asked_unlogged
from fairvolt.audit.durability.editions import charge_in_same_range, last_edition
from fairvolt.audit.groups.hearing import HostLink, host_links
from fairvolt.audit.groups.roster import loses_disks
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.summary import FILE, Summary, exit_code, summarize, without_proof, write_summary
from fairvolt.audit.rolling.sealing import seal_stopped
from fairvolt.audit.rolling.so_far import Scope, verdict_so_far
from fairvolt.errors import InputError
from fairvolt.record import first_placement, layout
from fairvolt.record.operator_absences import operator_absences
from fairvolt.record.read import Record
from fairvolt.record.starts import grid_starts, restores
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.workers import in_parallel, job_count


def check(folder: Path | str, jobs: int | None = None, must_save: bool = False) -> dict[str, Any]:
    """Returns the summary, and writes it and the series into the record. A read-only one still gets its verdict."""
    record = Record(folder)
    # An earlier verdict must not outlive a record that can no longer be read.
    with suppress(OSError, InputError):
        files.withdraw(record.folder / FILE, "summary")
        if record.rolls:
            files.shorten_list(record.folder)
    if record.rolls:
        seal_stopped(record, jobs)
        record.require_in_place()
        record = Record(folder)
    found = audit_record(record, jobs)
    record.require_in_place()
    return _saved(folder, *found, must_save)


def audit_record(record: Record, jobs: int | None = None) -> tuple[Summary, list[Findings] | None]:
    """Writes nothing. A light record that does not roll has no findings, only the verdict that it kept."""
    if record.rolls:
        return verdict_so_far(record, jobs, Scope())
    if record.light:
        stored = record.stored_summary()
        return without_proof(stored) if "parts" in stored else stored, None
    requests = record.requests()
    asked = asked_by_hand(requests)
    findings = _audit_all(record, asked, jobs)
    summary = summarize(findings, requests, record.info, record.scenario)
    if summary["requests"]["unlogged"] and exit_code(summary) == 1:
        findings = _audit_all(record, asked + asked_unlogged(summary["requests"]["unlogged"]), jobs)
        summary = summarize(findings, requests, record.info, record.scenario)
    return summary, findings


def _saved(folder: Path | str, summary: Summary, findings: list[Findings] | None, must_save: bool) -> Summary:
    try:
        write_summary(folder, summary, findings)
    except InputError as error:
        if must_save:
            raise
        summary["notes"].append(f"This verdict is not saved: {error}")
    return summary


def _audit_all(record: Record, asked: list[Asked], jobs: int | None) -> list[Findings]:
    hosts, ids = _hosts(record), record.scenario.devices.id
    tasks = [(number, each, hosts[ids.searchsorted(each.devices.id)]) for number, each in enumerate(record.regions())]
    return list(in_parallel(partial(_audit, record, host_links(record.hearing()), asked), tasks, job_count(jobs)))


def _hosts(record: Record) -> Array:
    """Each device's host, or -1 where that does not matter or is not known."""
    if (recorded := record.hosts()) is not None:
        return recorded
    hosts, count = np.full(len(record.scenario.devices), -1), record.info.get("hosts")
    if isinstance(count, int) and any(event.kind == "kill" or loses_disks(event) for event in record.scenario.events):
        placed = first_placement.place(load_scenario(record.folder / layout.SCENARIO, any_units=True), count)
        hosts[: len(placed)] = placed
    return hosts


def _audit(record: Record, links: list[HostLink], asked: list[Asked], task: tuple[int, Scenario, Array]) -> Findings:
    number, region, hosts = task
    auditor, rows = Auditor(region, hosts, links), {name: row for row, name in enumerate(region.devices.name)}
    auditor.note_grid_starts(grid_starts(record.info, number))
    if record.info.get("mode") == "pilot":
        auditor.note_pilot()
    auditor.note_restores(restores(record.info, number))
    auditor.note_operator_absences(operator_absences(record))
    for device, *ticks in asked:
        if device in rows:
            auditor.add_request(rows[device], *ticks)
    for place, block in enumerate(record.blocks(region)):
        if not place and record.info.get("edition"):
            earlier = last_edition(record, block.first_tick)
            auditor.note_new_ranges(block.first_tick, charge_in_same_range(earlier, region))
        auditor.feed(block)
    return auditor.findings()
