"""Whether parts that look calm ever hide a breach: each feeder's noon hours, serially and in parts, at several sizes.

python benchmarks/calm_days.py FEEDER... --sizes 1,1.5,2
"""

import argparse
import itertools
from dataclasses import replace

import fairvolt
from fairvolt.launch.hosting.fleet import as_case, growing_solar
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.load import load_scenario
from fairvolt.workers import in_parallel


def verdict(task: tuple[str, float, int, int]) -> str:
    feeder, size, seed, parts = task
    scenario = load_scenario(f"{feeder}/day")
    scenario = with_day(replace(scenario, seed=seed, events=()), Day(11, 13))
    scenario = as_case(scenario, None, size * scenario.devices.kw[growing_solar(scenario, None)].sum(), 0)
    summary = fairvolt.simulate(scenario, jobs=1, record="light", regulators="member", parts=parts).summary
    broken = ",".join(name for name, promise in summary["promises"].items() if not promise["kept"])
    return f"{summary['recovery_s']:g} s, {summary['curtailed_kwh']:.1f} kWh lost, {broken or 'kept'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("feeders", nargs="+", help="folders that `fairvolt import` wrote")
    parser.add_argument("--sizes", default="1,1.5,2", help="multiples of the placed solar")
    args = parser.parse_args()
    cases = list(itertools.product(args.feeders, map(float, args.sizes.split(",")), (1, 2)))
    verdicts = in_parallel(verdict, [(*case, parts) for case in cases for parts in (1, 4)], None)
    for feeder, size, seed in cases:
        print(f"{feeder} x{size:g} seed {seed}: serial {next(verdicts)} | parts {next(verdicts)}", flush=True)


if __name__ == "__main__":
    main()
