"""The runs of the whole check, each judged twice: here, and by `fairvolt check`."""

import json
import threading
import traceback

from .agents.drills import agent_drills, perform_on_agents
from .agents.guards import try_the_guards
from .aimed.drills import AIMED
from .aimed.stage import Aimed, perform_aimed
from .cluster import fairvolt
from .drills import drills
from .judge import judge
from .perform import perform
from .scenarios import FEEDERS, MEMBERS, SHARED, SLOW_METERS, create, read_settings, write_settings
from .season.drills import SEASONS
from .season.stage import perform_season
from .territory.drills import TERRITORIES
from .territory.stage import perform_territory
from .usage import commands, earlier, long_runs, reading
from .usage.api import try_the_api
from .usage.desk import try_at_the_desk
from .usage.merging import try_merging
from .verdicts import Verdicts

REFERENCE = ["crashes", "short", "cloud", "split", "noon", "big-zone"]
ON_FEEDERS = [f"{feeder}-{weather}" for feeder in FEEDERS for weather in ("cloud", "noon")]
SIMULATED = [
    *REFERENCE,
    "split+no-churn",
    *ON_FEEDERS,
    *(f"{name}+members" for name in ON_FEEDERS),
    *(f"{name}+slow" for name in REFERENCE),
    *(f"{name}+members+slow" for name in ON_FEEDERS if name.startswith(("j1", "ieee8500"))),
]
AT_THE_DESK = commands.AT_THE_DESK | long_runs.AT_THE_DESK | earlier.AT_THE_DESK | reading.AT_THE_DESK
USAGE = ["api", "guards", "merged", *AT_THE_DESK]
PILOTS = ["pilot-noon-faults", "pilot-cloud-faults"]
CHANGES = {"no-churn": {"radio": {"churn_per_min": 0.0}}, "members": MEMBERS, "slow": SLOW_METERS}


def simulate(name, work, seed, options):
    """A reference scenario is the one beside the checkout if it is there, and otherwise the embedded one."""
    (base, *changes), folder = name.split("+"), work / "scenario"
    if base in REFERENCE:
        settings, events = create(folder, SHARED / "scenarios" / base if SHARED.is_dir() else base)
    else:
        feeder, weather = base.split("-")
        create(folder, FEEDERS[feeder])
        settings, events = read_settings(folder / "noon" if weather == "noon" else folder)
    for change in changes:
        settings |= {table: settings.get(table, {}) | values for table, values in CHANGES[change].items()}
    write_settings(folder, settings, events)
    fairvolt("simulate", folder, "--out", work / "record", "--seed", seed, "--jobs", 1, *options, check=False)
    return judge(work / "record")


def pilot(name, work, options):
    case = name.removeprefix("pilot-")
    fairvolt("pilot", case, "--out", work / "pilot", "--homes", 12, *options, check=False)
    (work / "record").symlink_to(work.resolve() / "pilot" / case)
    return judge(work / "record")


def examine(name, work, seed, options):
    """Our verdicts on one run, and the audit's. It has its process to itself."""
    crashes = []
    threading.excepthook = lambda crash: crashes.append("".join(traceback.format_exception(crash.exc_value)))
    verdicts, audit = make_and_judge(name, work, seed, options)
    verdicts.expect("operation", "every client can read its answers", not crashes, "".join(crashes[:1]))
    return verdicts, audit


def make_and_judge(name, work, seed, options):
    try:
        if name.startswith("agents-"):
            return perform_on_agents(agent_drills(seed)[name], work, seed, options), {}
        if name in AIMED:
            return perform_aimed(AIMED[name], work, seed, options), {}
        if name in SEASONS:
            return perform_season(SEASONS[name], work, seed, options), {}
        if name in TERRITORIES:
            return perform_territory(TERRITORIES[name], work, seed, options), {}
        if name == "api":
            return perform_aimed(Aimed(try_the_api, 3, clients=0), work, seed, options), {}
        if name == "guards":
            return try_the_guards(work, seed), {}
        if name == "merged":
            return try_merging(work, seed), {}
        if name in AT_THE_DESK:
            return try_at_the_desk(AT_THE_DESK[name], work), {}
        if name in SIMULATED:
            verdicts = simulate(name, work, seed, options)
        elif name in PILOTS:
            verdicts = pilot(name, work, options)
        else:
            verdicts = perform(drills(seed)[name], work, seed, options)
        return verdicts, audit_of(work / "record")
    except Exception:
        verdicts = Verdicts()
        verdicts.expect("operation", "the run can be made and read", False, traceback.format_exc())
        return verdicts, {}


def audit_of(record):
    if not (record / "summary.json").exists():
        fairvolt("check", record, "--jobs", 1, check=False)
    return json.loads((record / "summary.json").read_text())
