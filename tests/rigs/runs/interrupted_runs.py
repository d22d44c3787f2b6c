"""A simulation that is interrupted as often as it can be, beside one that is left alone."""

import json
from contextlib import suppress

from fairvolt.simulation import simulate, team
from fairvolt.simulation.checkpoints import Checkpoints


def contents(out):
    """Of a finished record, but for the time that it took."""
    tables = [*out.rglob("region*"), out / "accounts.csv", out / "requests.jsonl"]
    found = {str(path.relative_to(out)): path.read_bytes() for path in tables}
    return found | {"summary.json": json.loads((out / "summary.json").read_text()) | {"wall_s": 0}}


def stopped_at_every_piece(monkeypatch, folder, scenario, **options):
    """Both records, and the number of interrupts. A piece is 10 s of a full record."""
    monkeypatch.setattr(simulate, "_LONGEST_BLOCK_S", 1)
    simulate.simulate(scenario, folder / "whole", jobs=1, **options)
    keep = Checkpoints.keep

    def keep_and_stop(self, key, piece):
        keep(self, key, piece)
        if isinstance(piece, team.Reached):
            raise KeyboardInterrupt

    monkeypatch.setattr(team, "KEEP_EVERY_S", 0)
    monkeypatch.setattr(Checkpoints, "keep", keep_and_stop)
    for stops in range(100):
        with suppress(KeyboardInterrupt):
            simulate.simulate(scenario, folder / "stopped", jobs=1, **options)
            return contents(folder / "whole"), contents(folder / "stopped"), stops
    raise AssertionError("it starts again each time")
