"""How far a process has come through its cluster's changes, as its data folder notes it."""

import json
from pathlib import Path
from typing import NamedTuple

from fairvolt.wire.ledger import read_ledger, write_ledger

FILE_NAME = "taken-up.jsonl"


class TakenUp(NamedTuple):
    """Each `prepare` makes an edition. One that adds or drains hosts also makes a placement, of the same number."""

    edition: int = 0
    placement: int = 0  # it never again runs under an earlier one
    migrated: int = 0  # the placement for which its files are fit
    finished: int = 0  # the latest whose handover is known to be over
    fetched: tuple[int, ...] = ()  # the hosts that have given it what it needs under `placement`
    edition_id: str = ""
    runs: tuple[int, ...] = ()  # starts of grid processes that had a quorum while this edition's handover was to come
    moved_untold: bool = False  # to `placement`, without the operator's word, so perhaps long after the others

    @classmethod
    def read(cls, data: Path) -> "TakenUp":
        lines = read_ledger(data / FILE_NAME) if data.is_dir() else []
        found = json.loads(lines[0]) if lines else {}
        return cls(**found | {name: tuple(found.get(name, ())) for name in ("fetched", "runs")})

    def runs_in(self, edition: int) -> tuple[int, ...]:
        return self.runs if edition == self.edition else ()

    def write(self, data: Path) -> None:
        write_ledger(data / FILE_NAME, [json.dumps(self._asdict()).encode()])
