"""What each part of schedule consensus buys: the same runs with one part turned off.

python benchmarks/control_ablation.py [SCENARIO ...] [--campaign 100] [--only NAME ...]

A scenario's cell is: longest spell where capacity suffices, time to fair, fair group-seconds, messages (mean / worst
second, of naive) and kvarh over the least. The campaign's columns count generated scenarios that broke each promise.
"""

from collections import Counter
from itertools import product
from pathlib import Path
from unittest import mock

from control_common import broken, command_line, print_table, zones
from control_targets import measure

from fairvolt.control.rules.schedule.rule import Schedule
from fairvolt.launch.campaign.run import Outcome, run_seed
from fairvolt.workers import in_parallel

NEVER_S = 1e6
VARIANTS = {
    "everything": {},
    "no trend": {"trend_share": 0},
    "no guard": {"guard_pu": 0, "guard_pu_per_s": 0},
    "flat guard": {"guard_pu_per_s": 0},
    "release all slack": {"release_share": 1, "hold_pu": 0},
    "no spare": {"spare_ratio": 0, "urgent_extra": 0},
    "no rescue": {"rescue": False},
    "no patience": {"patience_s": 0},
    "no droop credit": {"droop_share": 0},
    "no resets": {"resets": False},
    "no corroboration": {"corroborate": False},
    "no turns": {"rank_s_per_ratio": 0},
    "no gaps": {"urgent_gap_s": 0, "planned_gap_s": 0},
    "no beacons": {"beacon_s": NEVER_S},
    "no asking": {"ask_after_s": NEVER_S},
    "no repeats": {"repeats": 0, "echo_share": 0},
}


def trial(case: tuple[str, str | int]) -> dict | Outcome:
    variant, scenario = case
    with mock.patch.object(Schedule, "tuning", zones.tuned(**VARIANTS[variant]).tuning):
        return run_seed(scenario, "schedule") if isinstance(scenario, int) else measure((scenario, 1, "schedule"))


def cell(run: dict) -> str:
    text = f"{run['recovery_with_capacity_s']:.1f} s, {run['time_to_fair_s']:.1f} s, {run['fair_share']:.1%}"
    text += f", {run['messages_mean_share']:.1%} / {run['messages_peak_share']:.0%}"
    text += f", x{run['kvarh'] / max(run['least']['kvarh'], 1e-9):.2f}"
    return text if broken([run]) == "none" else f"{text}, **{broken([run]).replace(' 1', '')}**"


def tally(outcomes: list[Outcome]) -> dict:
    counts = Counter(name for outcome in outcomes for name in outcome.broken)
    failed = sum(bool(outcome.broken) for outcome in outcomes)
    return {f"failed, of {len(outcomes)}": failed} | {
        name: counts[name] for name in ("voltage", "fairness", "fallback")
    }


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("scenarios", nargs="*", default=["cloud", "noon", "big-zone"])
    parser.add_argument("--campaign", type=int, default=100, help="generated scenarios, from seed 0")
    parser.add_argument("--only", nargs="+", choices=VARIANTS, default=list(VARIANTS), metavar="NAME")
    asked = parser.parse_args()
    results = in_parallel(trial, list(product(asked.only, [*asked.scenarios, *range(asked.campaign)])), asked.jobs)
    rows = []
    for variant in asked.only:
        rows.append({"": variant} | {Path(name).name: cell(next(results)) for name in asked.scenarios})
        if asked.campaign:
            rows[-1] |= tally([next(results) for _ in range(asked.campaign)])
    print_table(rows)
