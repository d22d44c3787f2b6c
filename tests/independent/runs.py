"""The runs of the whole check, each judged twice: here, and by `fairvolt check`."""

import json
import traceback
from pathlib import Path

from .cluster import fairvolt
from .drills import drills
from .judge import judge
from .perform import perform
from .verdicts import Verdicts

SHARED = Path(__file__).parents[3] / "shared" / "scenarios"
SIMULATED = ["crashes", "short", "cloud", "split", "split-no-churn", "noon", "big-zone"]


def simulate(name, work, seed):
    """The reference scenario if it lies beside the checkout, and otherwise the embedded one."""
    base = name.removesuffix("-no-churn")
    scenario = SHARED / base if SHARED.is_dir() else base
    if base != name:
        fairvolt("new", work / "scenario", "--like", scenario)
        scenario, settings = work / "scenario", work / "scenario" / "scenario.toml"
        settings.write_text(settings.read_text().replace("churn_per_min = 0.02", "churn_per_min = 0.0"))
    fairvolt("simulate", scenario, "--out", work / "record", "--seed", seed, "--jobs", 1, check=False)
    return judge(work / "record")


def examine(name, work, seed):
    """Our verdicts on one run, and the audit's."""
    try:
        verdicts = simulate(name, work, seed) if name in SIMULATED else perform(drills(seed)[name], work, seed)
        return verdicts, audit_of(work / "record")
    except Exception:
        verdicts = Verdicts()
        verdicts.expect("operation", "the run can be made and read", False, traceback.format_exc())
        return verdicts, {}


def audit_of(record):
    if not (record / "summary.json").exists():
        fairvolt("check", record, "--jobs", 1, check=False)
    return json.loads((record / "summary.json").read_text())
