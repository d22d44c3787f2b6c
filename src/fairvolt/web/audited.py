"""The audit's results for a record: those stored in it, or fresh ones where they are missing or older than it."""

import json
from typing import Any

from fairvolt import files
from fairvolt.audit import series, summary
from fairvolt.audit.check import check
from fairvolt.audit.table import lines
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.record.read import Record


def audited(record: Record, jobs: int | None = None) -> tuple[dict[str, Any], list[series.Series]]:
    if not (found := _stored(record)):
        with record.lock(), record.progress("Auditing"):
            found = check(record.folder, jobs, must_save=True)
    regions = series.read_series(record.folder)
    if len(regions) != len(record.regions()):
        raise InputError(f"{record.folder / series.FILE}: belongs to another scenario")
    return found, regions


def _stored(record: Record) -> dict[str, Any] | None:
    evidence = [record.folder / name for name in layout.EVIDENCE]
    evidence += [inner for path in evidence if path.is_dir() for inner in path.iterdir()]
    try:
        audited_ns = min((record.folder / name).stat().st_mtime_ns for name in (summary.FILE, series.FILE))
        stored = json.loads((record.folder / summary.FILE).read_bytes())
        lines(stored)  # fails on a damaged summary
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        return None
    if not record.light and not (record.folder / layout.ACCOUNT_ARRAYS).exists():  # audited by an earlier fairvolt
        return None
    if files.was_changed(record.folder / summary.FILE):
        return None
    current = all(path.stat().st_mtime_ns <= audited_ns for path in evidence if path.exists())
    return stored if current and stored.get("format") == summary.FORMAT else None
