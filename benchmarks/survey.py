"""How many records a survey gets right with real meters, and what it does to the promises.

    python benchmarks/survey.py records FOLDER 101 5 --regulators member --hour 12
    python benchmarks/survey.py promises brief 101 100

`records` puts 5% of a feeder's streets on record at the wrong phase, and surveys it for 10 minutes in broken cloud.
Appliances switch in each home, and the source wanders. `promises` runs a family's seeds with and without a survey.
"""

import argparse
from collections import Counter
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np

from fairvolt.commissioning.mistakes import with_wrong_records
from fairvolt.grid.weather import Weather
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.survey.findings import AS_RECORDED, ELSEWHERE
from fairvolt.launch.survey.rehearsal import rehearse, with_survey
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import split
from fairvolt.simulation.options import varied
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.workers import in_parallel

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
APPLIANCES = np.array([(3.0, 600, 1200), (4.5, 300, 3300), (1.8, 30, 240), (0.2, 60, 120)])  # kW, s on, s off


def with_real_meters(world: Scenario) -> Scenario:
    return replace(world, inverters=replace(world.inverters, **REAL_METERS))


def unrest(world: Scenario) -> tuple[Array, Array]:
    """For each second, every bus's multiple of its load, and the source's voltage."""
    rng, loaded, seconds = np.random.default_rng(world.seed), world.buses.load_kw > 0, int(world.duration_s) + 1
    home = np.unique([name.split(".")[0] for name in world.buses.name[loaded]], return_inverse=True)[1]
    peak_kw, (kw, on_s, off_s) = np.bincount(home, world.buses.load_kw[loaded]), APPLIANCES.T[:, :, None]
    is_on, crowd_kw, wander_pu = rng.random((len(kw), len(peak_kw))) < on_s / (on_s + off_s), 0 * peak_kw, 0.0
    load, source_pu = np.zeros((seconds, len(loaded))), np.zeros(seconds)
    for second in range(seconds):
        is_on ^= rng.random(is_on.shape) < 1 / np.where(is_on, on_s, off_s)
        crowd_kw += rng.normal(0, 0.08 * peak_kw**0.5) - crowd_kw / 120
        wander_pu += rng.normal(0, 0.0002) - wander_pu / 300 + rng.choice([-0.006, 0.006]) * (rng.random() < 1 / 600)
        varying_kw = np.where((peak_kw > 40) | (peak_kw < 0.5), crowd_kw + peak_kw / 4, (is_on * kw).sum(axis=0))
        load[second, loaded] = (0.1 + varying_kw / peak_kw).clip(0.01)[home]
        source_pu[second] = world.source_pu + wander_pu
    return load, source_pu


def records(args: argparse.Namespace, seed: int) -> Counter[str]:
    truth = replace(with_real_meters(load_scenario(args.what)), seed=seed, events=())
    world = varied(with_wrong_records(truth, args.wrong, by_street=True), regulators=args.regulators)
    world = with_survey(with_day(world, Day(args.hour, args.hour + (args.seconds + 20) / 3600)), args.seconds)
    (load, source_pu), sky = unrest(world), Weather.at

    def restless(weather: Weather, tick: int) -> tuple[Array, Array, Array]:
        return sky(weather, tick)[0], load[second := tick // TICKS_PER_S], np.full(load.shape[1], source_pu[second])

    with patch.object(Weather, "at", restless):
        findings = rehearse(world).findings
    true_zone = dict(zip(truth.devices.name, np.array(truth.zones)[truth.devices.zone], strict=True))
    counts = Counter(devices=len(findings))
    for each in findings:
        is_right = (each.zone or each.recorded_zone) == true_zone[each.device]
        counts["wrong on record"] += each.recorded_zone != true_zone[each.device]
        counts["wrong afterwards"] += not is_right
        counts[each.verdict + ", wrongly" * (each.verdict in (AS_RECORDED, ELSEWHERE) and not is_right)] += 1
    return counts


def promises(args: argparse.Namespace, seed: int) -> Counter[str]:
    """A run with other luck on the radio shows how many verdicts any small change would turn."""
    broken = {way: set[str]() for way in ("plain", "survey", "other luck")}
    for region in split(with_real_meters(draw_case(seed, args.what).scenario)):
        surveyed = replace(with_survey(region, args.seconds), duration_s=region.duration_s)
        for own, each in zip(broken.values(), (region, surveyed, replace(region, seed=seed + 10**6)), strict=True):
            own.update(rehearse(each).broken)
    counts = Counter({"runs": 1, **{f"broken, {way}": int(bool(own)) for way, own in broken.items()}})
    for way, own in broken.items():
        counts.update(f"{way} breaks {name}" for name in own - broken["plain"])
        counts.update(f"{way} mends {name}" for name in broken["plain"] - own)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=("records", "promises"))
    parser.add_argument("what", help="the folder of one feeder, or a family of the campaign")
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--regulators")
    parser.add_argument("--hour", type=float, default=12)
    parser.add_argument("--wrong", type=float, default=0.05)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--jobs", type=int)
    args, total = parser.parse_args(), Counter[str]()
    seeds, trial = range(args.first_seed, args.first_seed + args.count), globals()[args.trial]
    for seed, counts in zip(seeds, in_parallel(partial(trial, args), seeds, args.jobs), strict=True):
        print(seed, dict(+counts), flush=True)
        total += counts
    print("all", dict(total))


if __name__ == "__main__":
    main()
