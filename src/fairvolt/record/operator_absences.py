"""When nobody may have given the scenario's orders: grid process 0 does that, for the zones of the others too."""

import sys
from pathlib import Path

from fairvolt.record import rolling
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record

_REGION, _ABSENCES, _MOST = "operators_region", "operator_absences", 1000
_UNREACHED = "operator_unreached"
_STARTING = "operator_starting"  # in an earlier release, whose orders waited for the recorder after a restart


def note_operator(out: Path, region: int, absence: range) -> None:
    """Grid process 0, which has that region, runs from the end of these ticks."""
    with rolling.locked(out):
        if (info := Record(out).info)["grids"] > 1:
            absences = [*info.get(_ABSENCES, ()), *[(absence.start, absence.stop)] * bool(absence)]
            finish_record(out, complete=False, **{_REGION: region, _ABSENCES: absences[-_MOST:]})


def note_unreached(out: Path, grid: int, first_tick: int | None, end_tick: int | None) -> None:
    """By another grid process. The `end_tick` ends all of its absences that were open."""
    with rolling.locked(out):
        noted = Record(out).info.get(_UNREACHED, [])
        spans = [[who, start, end_tick if who == grid and end is None else end] for who, start, end in noted]
        if first_tick is not None and end_tick is None:
            spans.append([grid, first_tick, None])
        if spans != noted:
            finish_record(out, complete=False, **{_UNREACHED: spans[-_MOST:]})


def operator_absences(record: Record) -> list[range]:
    """Where it writes this record, the last begins where its ticks end. Otherwise others have found it absent."""
    first_tick = min(record.info.get("first_ticks", {}).values(), default=0)
    if (region := record.info.get(_REGION)) is None:
        spans = [(start, sys.maxsize if end is None else end) for _, start, end in record.info.get(_UNREACHED, ())]
    else:
        spans = [*record.info[_ABSENCES], (record.end_tick_of(region), sys.maxsize)]
    return [range(max(start, first_tick), stop) for start, stop in (*spans, *record.info.get(_STARTING, ()))]
