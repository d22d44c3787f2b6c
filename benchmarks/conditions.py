"""Scenarios under several conditions and rules, a row for each: the worst of the seeds, or the mean of an energy.

    python benchmarks/conditions.py SCENARIO ... [--given real,fsk150 ...] [--rules NAME ...] [--seeds 10]

A row's conditions are joined by commas:

    ideal, real       the scenario's meters, or 0.1 V steps, a poll a second, 0.5 s dead time, 2 s lag and fading vars
    links, fsk150...  no shared channel, or that one
    own, member       the regulators; or advised
    no-curve=0.3      this share of the inverters takes no standby curve
    mode-change=5.9   `mode_change_s`
    crash=0.9         this share of the controllers takes the place of those in each crash
    down=10/100       so many of the hosts die for 40 s, from 5 s before the first event ends until 2 s after
    dead=10/100       the same for good; 1+24+31/33 names them
    loss=0.6          of the radio
    blackout=50       it loses everything for a minute from then

Another release's Python can run this too, with the conditions that the release knows.
"""

import argparse
import json
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np

import fairvolt
from fairvolt.scenario.events import with_events

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.0, "vars_fade": True}
CHANNELS = ("fsk150", "fsk50", "halow", "wisun150")
# The heading, the summary's key, how seeds are combined, and the format.
COLUMNS = [
    ("longest s", "recovery_s", np.max, ".1f"),
    ("its median", "recovery_s", np.median, ".1f"),
    ("where capacity suffices", "recovery_with_capacity_s", np.max, ".1f"),
    ("to fair, s", "time_to_fair_s", np.max, ".1f"),
    ("fair", "fair_share", np.min, ".2%"),
    ("messages", "messages_mean_share", np.max, ".1%"),
    ("air", "air_load_worst", np.max, ".0%"),
    ("bus-s out", "out_of_band_bus_s", np.mean, ",.0f"),
    ("kvarh", "kvarh", np.mean, ",.1f"),
    ("battery kWh", "battery_kwh", np.mean, ",.1f"),
    ("kWh curtailed", "curtailed_kwh", np.mean, ",.1f"),
    ("operations", "tap_operations", np.mean, ".0f"),
]


def with_more_events(world, *tables):
    added = with_events(world, tables).events
    numbered = (replace(event, number=number) for number, event in enumerate(added, len(world.events)))
    return replace(world, events=tuple(sorted((*world.events, *numbered), key=lambda event: event.at_s)))


def with_hosts_down(world, victims: str, hosts: int, down_s: float):
    rng, weather = np.random.default_rng(world.seed), world.events[0]
    at_s = round(weather.at_s + weather.fields.get("over_s", 0) + rng.uniform(-5, 2), 1)
    chosen = victims.split("+") if "+" in victims else rng.choice(hosts, int(victims), replace=False)
    return with_more_events(world, {"at_s": at_s, "kind": "kill", "hosts": sorted(map(int, chosen)), "down_s": down_s})


def under(world, condition: str, options: dict):
    """The changed scenario. What `simulate` must be told goes into `options`."""
    lacks, dies = np.random.default_rng([world.seed, 1]).random((2, len(world.devices)))
    match condition.replace("/", "=").split("="):
        case ["ideal"]:
            return world
        case ["real"]:
            return replace(world, inverters=replace(world.inverters, **REAL_METERS))
        case [name] if name in ("links", *CHANNELS):
            return replace(world, radio=replace(world.radio, channel="" if name == "links" else name))
        case ["own" | "advised" | "member" as regulators]:
            options["regulators"] = regulators
            return world
        case ["no-curve", share]:
            return replace(world, devices=replace(world.devices, takes_curve=1.0 * (lacks >= float(share))))
        case ["mode-change", seconds]:
            return replace(world, inverters=replace(world.inverters, mode_change_s=float(seconds)))
        case ["crash", share]:
            dead = np.flatnonzero(dies < float(share))
            events = (replace(event, devices=dead) if event.kind == "crash" else event for event in world.events)
            return replace(world, events=tuple(events))
        case ["down" | "dead" as fate, victims, hosts]:
            options["hosts"] = int(hosts)
            return with_hosts_down(world, victims, int(hosts), 40 if fate == "down" else world.duration_s)
        case ["loss", share]:
            return replace(world, radio=replace(world.radio, loss=float(share)))
        case ["blackout", at_s]:
            losses = (float(at_s), 1), (float(at_s) + 60, world.radio.loss)
            return with_more_events(world, *({"at_s": at_s, "kind": "radio", "loss": loss} for at_s, loss in losses))
    raise ValueError(f"no condition {condition!r}; see --help")


def play(name: str, conditions: str, rule: str, seed: int, out: Path) -> dict:
    """The summary. The record is left in `out / rule`."""
    world, options = replace(fairvolt.load(name), seed=seed), {"jobs": 1}
    for condition in conditions.split(","):
        world = under(world, condition, options)
    if rule == "central":
        fairvolt.compare(world, out, rules=[rule], **options)
        return json.loads((out / rule / "summary.json").read_text())
    return fairvolt.simulate(world, out / rule, control=rule, record="light", **options).summary


def measure(case: tuple[str, str, str, int]) -> dict:
    with tempfile.TemporaryDirectory() as out:
        return play(*case, Path(out))


def cells(runs: list[dict]) -> list[str]:
    broken = Counter(name for run in runs for name, promise in run["promises"].items() if not promise["kept"])
    found = [", ".join(f"{name} {count}/{len(runs)}" for name, count in broken.items()) or "none"]
    for _, key, combine, form in COLUMNS:
        values = [run[key] for run in runs if run.get(key) is not None]
        found.append(format(combine(values), form) if values else "")
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", help="folders or embedded names")
    parser.add_argument("--given", nargs="+", default=["real,fsk150"], metavar="CONDITIONS")
    parser.add_argument("--rules", nargs="+", default=["corridor"], help="or central")
    parser.add_argument("--seeds", type=int, default=10, help="how many")
    parser.add_argument("--first-seed", type=int, default=9501)
    parser.add_argument("--jobs", type=int, help="processes (default: one for each core)")
    asked = parser.parse_args()
    rows = list(product(asked.scenarios, asked.given, asked.rules))
    seeds = range(asked.first_seed, asked.first_seed + asked.seeds)
    print("scenario", "given", "rule", "broken", *(column[0] for column in COLUMNS), sep=" | ")
    with ProcessPoolExecutor(asked.jobs) as pool:
        results = pool.map(measure, [(*row, seed) for row in rows for seed in seeds])
        for row in rows:
            print(*row, *cells([next(results) for _ in seeds]), sep=" | ", flush=True)
