"""Seeded fault schedules in virtual time: python benchmarks/fault_schedules.py [--schedules N] [--jobs N] [--agents]"""

import argparse
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from rigs.drills.agent_schedules import AgentSchedule
from rigs.drills.schedules import ClientSchedule, Schedule
from rigs.drills.stored_schedules import OrderSchedule, ShadowDrill
from rigs.drills.witness_schedules import FourBoxSchedule, WitnessSchedule


def in_shadow(schedule_type: type[Schedule], seed: int) -> Counter[str]:
    schedule = type("Shadowed", (schedule_type,), {"drill_type": ShadowDrill})(seed)
    counts = schedule.run()
    for device in schedule.changed:
        schedule.drill.assert_shadow_equals(device)
    return counts + schedule.drill.counts


def outcome(agents: bool, control: str | None, store: str | None, seed: int) -> Counter[str] | str:
    try:
        for_hosts = ClientSchedule if seed % 2 else Schedule
        if store:
            return OrderSchedule(seed).run() if store == "orders" else in_shadow(for_hosts, seed)
        for_agents = FourBoxSchedule if seed % 8 == 7 else WitnessSchedule if seed % 4 > 1 else AgentSchedule
        return (for_agents(seed) if agents else for_hosts(seed, control=control)).run()
    except Exception as error:
        where = error.__traceback__.tb_next.tb_next if error.__traceback__ and error.__traceback__.tb_next else None
        return f"seed {seed}, line {where and where.tb_lineno}: {error!r}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedules", type=int, default=2000)
    parser.add_argument("--first", type=int, default=0, help="seed")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--control", help="for every schedule; otherwise most throw devices between their limits")
    # Picks the other subject: use it after a change to agents. Off because the default is hosts. No gain was measured.
    # journal/decisions/agent-witnesses.md
    parser.add_argument("--agents", action="store_true", help="boxes on inverters that keep no epochs, not hosts")
    parser.add_argument("--store", choices=("orders", "records"), help="orders on hosts, or records in its shadow")
    args = parser.parse_args()
    began_s, failures, totals = time.monotonic(), 0, Counter[str]()
    with ProcessPoolExecutor(args.jobs) as pool:
        for result in pool.map(
            partial(outcome, args.agents, args.control, args.store), range(args.first, args.first + args.schedules)
        ):
            if isinstance(result, str):
                failures += 1
                print(result, flush=True)
            else:
                totals += result
    for name, count in sorted(totals.items()):
        print(f"{count:>10,}  {name}")
    print(f"{failures} of {args.schedules:,} schedules failed, in {time.monotonic() - began_s:.0f} s")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
