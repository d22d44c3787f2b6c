"""Scenarios, imports and records that earlier releases wrote."""

import json
from functools import partial

import pandas as pd

from ..cluster import fairvolt
from ..drills import NOON, SUN
from ..releases import RELEASES, environment_of
from ..scenarios import HILL, write_settings
from .commands import TABLES

OPENS = "what an earlier release wrote opens whole"
EVENTS = [SUN, {"at_s": 12, "kind": "crash", "down_s": 1}, {"at_s": 18, "kind": "capacity", "scale": 0.8}]
FIGURES = {"v_min_pu", "v_max_pu", "kvarh", "battery_kwh", "restarts", "requests", "recovery_s"}


def opens(desk, *words):
    """Today's audit is stricter, so it may find a promise broken."""
    done = fairvolt(*words, check=False, **desk.options)
    desk.expect(OPENS, done.returncode in (0, 1) and "Traceback" not in done.stderr, f"{words}: {done.stderr[-300:]}")


def written_by(release, desk):
    then = partial(fairvolt, cwd=desk.work, env=environment_of(release, desk.work / release))
    then("new", street := f"{release}/street")
    write_settings(desk.work / street, NOON | {"duration_s": 40}, EVENTS)
    then("import", HILL.master, "--out", hill := f"{release}/hill", "--solar", 30, "--batteries", 6)
    runs = [("simulate", street), ("simulate", street, "--record", "light"), ("run", street, "--no-dashboard")]
    for number, words in enumerate([*runs, ("simulate", hill, "--jobs", 1)]):
        then(*words, "--out", out := f"{release}/record-{number}", check=False)
        tables, before = desk.contents(out, TABLES), json.loads((desk.work / out / "summary.json").read_text())
        opens(desk, "check", out)
        desk.gives(0, OPENS, "report", out)
        after = json.loads((desk.work / out / "summary.json").read_text())
        for name in FIGURES & before.keys():
            same = before[name] == after[name] or abs(before[name] - after[name]) < 1e-4 * abs(before[name])
            desk.expect(OPENS, same, f"{out}: {name} was {before[name]}, and is {after[name]}")
        desk.expect(OPENS, desk.contents(out, TABLES) == tables, f"{out} was changed")
    for scenario, record in (street, "record-0"), (hill, "record-3"):
        old, new = desk.work / release / record, desk.work / release / f"{record}-again"
        opens(desk, "simulate", scenario, "--out", new, "--jobs", 1)
        names = ({*pd.read_parquet(out / "devices.parquet", columns=["device"]).device} for out in (old, new))
        desk.expect(OPENS, next(names) == next(names), f"{scenario} has other devices")


AT_THE_DESK = {"earlier-files": [partial(written_by, release) for release in RELEASES]}
