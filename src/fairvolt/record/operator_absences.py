"""When nobody may have given the scenario's orders: grid process 0 does that, for the zones of the others too."""

import sys
from pathlib import Path

from fairvolt.record import rolling
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record

_REGION, _ABSENCES, _MOST = "operators_region", "operator_absences", 1000


def note_operator(out: Path, region: int, absence: range) -> None:
    """Grid process 0, which has that region, runs from the end of these ticks."""
    with rolling.locked(out):
        if (info := Record(out).info)["grids"] > 1:
            absences = [*info.get(_ABSENCES, ()), *[(absence.start, absence.stop)] * bool(absence)]
            finish_record(out, complete=False, **{_REGION: region, _ABSENCES: absences[-_MOST:]})


def operator_absences(record: Record) -> list[range]:
    """The last begins where its ticks end. Nothing is known of one that writes elsewhere."""
    if (region := record.info.get(_REGION)) is None:
        return []
    first_tick = min(record.info.get("first_ticks", {}).values(), default=0)
    spans = [*record.info[_ABSENCES], (record.end_tick(record.regions()[region]), sys.maxsize)]
    return [range(max(start, first_tick), stop) for start, stop in spans]
