"""What each part of corridor consensus buys: the same runs with one part turned off.

python benchmarks/control_ablation.py [SCENARIO ...] [--campaign 100] [--only NAME ...]

A scenario's cell is: longest spell where capacity suffices, time to fair, fair group-seconds, messages (mean / worst
second, of naive) and kvarh over the least. The campaign's columns count generated scenarios that broke each promise.
"""

from collections import Counter
from itertools import product
from pathlib import Path

from control_common import broken, command_line, print_table
from control_targets import measure

from fairvolt.launch.campaign.run import Outcome, run_seed
from fairvolt.workers import in_parallel

VARIANTS = {  # options of the rule, whose meanings are in control/rules/corridor/tuning.py
    "everything": "",
    "no trend": ":most_forecast_pu=0",
    "no guard": ":guard_pu=0:guard_pu_per_s=0",
    "flat guard": ":guard_pu_per_s=0",
    "release all slack": ":release_share=1:keep_pu=0",
    "no spare": ":spare_ratio=0:urgent_extra=0",
    "no patience": ":patience_s=0",
    "no droop credit": ":droop_share=0",
    "no resets": ":sure_shock_pu=1:reversal_pu=1",
    "no corroboration": ":lead_pu=1:most_lead_pu=1",
    "no turns": ":first_turn=0:turn_per_ratio=0:last_turn=0",
    "no recruiting": ":most_recruit_pu=0",
}


def trial(case: tuple[str, str | int]) -> dict | Outcome:
    variant, scenario = case
    control = f"corridor{VARIANTS[variant]}"
    return run_seed(scenario, control) if isinstance(scenario, int) else measure((scenario, 1, control))


def cell(run: dict) -> str:
    text = f"{run['recovery_with_capacity_s']:.1f} s, {run['time_to_fair_s']:.1f} s, {run['fair_share']:.1%}"
    text += f", {run['messages_mean_share']:.1%} / {run['messages_peak_share']:.0%}"
    text += f", x{run['kvarh'] / max(run['least']['kvarh'], 1e-9):.2f}"
    return text if broken([run]) == "none" else f"{text}, **{broken([run]).replace(' 1', '')}**"


def tally(outcomes: list[Outcome]) -> dict:
    counts = Counter(name for outcome in outcomes for name in outcome.broken)
    failed = sum(bool(outcome.broken) for outcome in outcomes)
    return {f"failed, of {len(outcomes)}": failed} | {
        name: counts[name] for name in ("voltage", "fairness", "fallback", "harm")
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
