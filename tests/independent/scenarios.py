"""Scenario folders for the runs, made with `fairvolt new` and `fairvolt import`."""

import json
import tomllib
from pathlib import Path
from typing import NamedTuple

from .cluster import fairvolt

SHARED = Path(__file__).parents[3] / "shared"
MEMBERS = {"regulators": {"control": "member"}}
SLOW_METERS = {"inverters": {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}}
FIELD = SLOW_METERS | {"radio": {"channel": "fsk150"}}


class Feeder(NamedTuple):
    master: Path
    solar: int
    batteries: int


HILL = Feeder(Path(__file__).with_name("hill.dss"), 120, 24)
PUBLIC_FEEDERS = {
    "ieee34": Feeder(SHARED / "feeders/ieee34/ieee34Mod1.dss", 200, 50),
    "ieee123": Feeder(SHARED / "feeders/ieee123/IEEE123Master.dss", 400, 100),
    "j1": Feeder(SHARED / "feeders/epri-j1/Master_withPV.dss", 620, 155),
    "ieee8500": Feeder(SHARED / "feeders/ieee8500/Run.dss", 2400, 600),
}
FEEDERS = {"hill": HILL} | {name: feeder for name, feeder in PUBLIC_FEEDERS.items() if feeder.master.exists()}


def create(folder, like):
    """Copies a scenario or imports a feeder. Gives its settings and its events."""
    if isinstance(like, Feeder):
        fairvolt("import", like.master, "--out", folder, "--solar", like.solar, "--batteries", like.batteries)
    else:
        fairvolt("new", folder, *(["--like", like] if like else []))
    return read_settings(folder)


def read_settings(folder):
    settings = tomllib.loads((folder / "scenario.toml").read_text())
    events = settings.pop("event", [])
    return {key: value for key, value in settings.items() if key != "tables"}, events


def write_settings(folder, settings, events):
    def lines(table, prefix=""):
        return "".join(
            lines(value, f"{key}.")
            if isinstance(value, dict)
            else f"{prefix}{key} = {json.dumps(value).replace('Infinity', 'inf')}\n"
            for key, value in table.items()
        )

    (folder / "scenario.toml").write_text("\n[[event]]\n".join(map(lines, [settings, *events])))


def write_scenario(folder, like, settings, events):
    """The tables of `like` under new settings. A feeder keeps its source's voltage unless they name one."""
    its_own, _ = create(folder, like)
    write_settings(folder, {"source_pu": its_own["source_pu"]} | settings, events)
