"""The audit's results for a record: those stored in it, or fresh ones where they are missing or it has changed."""

import json
import os
from typing import Any, NamedTuple

import numpy as np

from fairvolt import files
from fairvolt.audit.check import audit_record, check
from fairvolt.audit.results import series, summary
from fairvolt.audit.results.table import lines
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.record.accounts import read_accounts
from fairvolt.record.read import Record
from fairvolt.units import Array


class Results(NamedTuple):
    summary: dict[str, Any]
    series: list[series.Series]
    accounts: dict[str, Array] | None  # columns, region after region; an earlier light record has none


def results_of(record: Record, jobs: int | None = None) -> Results:
    if not (found := None if record.rolls else _stored(record)):
        with record.lock(), record.progress("Auditing"):
            if os.access(record.folder, os.W_OK) and not record.rolls:
                found = check(record.folder, jobs, must_save=True)
            else:
                found, findings = audit_record(record, jobs)
                if findings:
                    parts = [region.accounts for region in findings]
                    accounts = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
                    return Results(found, [region.series for region in findings], accounts)
    regions = series.read_series(record.folder)
    if len(regions) != len(record.regions()):
        raise InputError(f"{record.folder / series.FILE}: belongs to another scenario")
    names = np.concatenate([region.devices.name for region in record.regions()])
    has_accounts = (record.folder / layout.ACCOUNT_ARRAYS).exists()
    return Results(found, regions, read_accounts(record.folder, names) if has_accounts else None)


def _stored(record: Record) -> dict[str, Any] | None:
    folder = record.folder
    try:
        stored = json.loads((folder / summary.FILE).read_bytes())
        lines(stored)  # fails on a damaged summary
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        return None
    needed = [series.FILE] if record.light else [series.FILE, layout.ACCOUNT_ARRAYS]
    if not all((folder / name).exists() for name in needed) or files.was_changed(folder / summary.FILE):
        return None
    # An unfinished record may have grown while it was being audited.
    current = record.info.get("complete") and files.has_same_sources(folder, summary.FILE, layout.AUDITED)
    return stored if current and stored.get("format") == summary.FORMAT else None
