"""The cores, memory and latency of one `fairvolt run`, by kind of process. Linux only; it also runs on 3a68a72."""

import argparse
import runpy
import sys
from pathlib import Path

# By its path, since the installed fairvolt may be an earlier one.
measure = runpy.run_path(str(Path(__file__).parents[1] / "src/fairvolt/launch/bench/run_cost.py"))["measure"]


def shown(amounts: dict[str, float]) -> str:
    by_role = ", ".join(f"{role} {amount:.2f}" for role, amount in sorted(amounts.items()))
    return f"{sum(amounts.values()):.2f} ({by_role})"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `fairvolt run`.")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--scenario", default="noon:150000")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--kill", type=int, default=0, metavar="N", help="the first N hosts, at the step, for 10 s")
    args, options = parser.parse_known_args()
    cost = measure(args.out, args.scenario, args.seconds, args.kill, options)
    print(f"exit {cost.exit_code}; {cost.hosts} hosts, {cost.grids} grid processes")
    print(f"start-up {cost.start_up_s:.0f} s; after the end {cost.after_end_s:.0f} s")
    print(f"late: {cost.late_tick_share:.3%} of ticks, {cost.late_command_share:.3%} of commands")
    print(f"cores {shown(cost.cores)}\nGB {shown(cost.memory_gb)}")
    print(f"p50 {cost.p50_ms} ms p99 {cost.p99_ms} ms")
    return 0


if __name__ == "__main__":
    sys.exit(main())
