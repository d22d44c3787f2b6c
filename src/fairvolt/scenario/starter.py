"""The scenario that `fairvolt new` writes: small enough to read whole, and out of band without control."""

from importlib.resources import files
from pathlib import Path

import numpy as np

from fairvolt.files import writing_to
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.write import write_tables


def write_starter(folder: Path) -> None:
    feeders = [Feeder(14, 6, trunk_km=2.0, weakness=2.2), Feeder(11, 4, trunk_km=1.5, weakness=2.2)]
    with writing_to(folder):
        folder.mkdir(parents=True, exist_ok=True)
        write_tables(lay_out(feeders, np.random.default_rng(1)), folder)
        (folder / "scenario.toml").write_bytes((files("fairvolt.scenario") / "starter.toml").read_bytes())
