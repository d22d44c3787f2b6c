"""Performs one drill: starts its cluster and clients, follows its timetable, and judges what was seen."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from .errands import Errands
from .history import clock_of
from .judge import judge
from .operators import Operators
from .scenarios import write_scenario
from .service import judge_service, judge_steady_rate
from .verdicts import Verdicts
from .world import TICK_S, read_table

START_TIMEOUT_S = 120


def perform(drill, work, seed, options=()):
    """Runs a drill in the folder `work`, leaves what it saw in the record, and judges that."""
    work.mkdir(parents=True)
    write_scenario(work / "scenario", drill.like, drill.settings | {"seed": seed}, drill.events)
    cluster, verdicts = drill.cluster(work, work / "scenario", drill.hosts, options), Verdicts()
    if drill.edit:
        drill.edit(work / "scenario")
    devices = read_table(work / "scenario" / "devices.csv")
    operators = Operators(cluster, devices.sample(drill.contested, random_state=seed), seed)
    try:
        cluster.start()
        operators.start(drill.clients)
        follow_timetable(drill, cluster, Errands(operators, devices))
        names = [name for name in operators.changed() if not operators.is_gone(name)]
        with ThreadPoolExecutor(16) as pool:
            looks = list(pool.map(operators.call, [{"device": name} for name in names]))
        for code, answer in looks:
            verdicts.expect(
                "operation", "every device has its record in the end", "version" in answer, f"{code} {answer}"
            )
        cluster.finish(verdicts, timeout_s=60)
    finally:
        operators.stop()
        cluster.close()
    save(cluster, operators)
    judge_service(cluster, operators.calls, verdicts)
    for code in operators.slips:
        verdicts.expect("safety", "watts are not taken for kW", code in (400, 409), f"the answer was {code}")
    if drill.steady_between_s:
        judge_steady_rate(operators.calls, drill.steady_between_s, verdicts)
    verdicts.sums.update(calls=len(operators.calls), outages=len(cluster.outages), installed=len(operators.installed))
    return verdicts.add(judge(cluster.record))


def follow_timetable(drill, cluster, errands):
    operators = errands.operators
    last = [(drill.work_until_s, "rest"), (drill.settings["duration_s"] - 8, "end")]
    for at_s, action, *arguments in sorted(drill.faults + last, key=lambda fault: fault[0]):
        wait_until(at_s, cluster, operators)
        if action == "rest":
            operators.no_new_work.set()
        elif hasattr(errands, action):
            getattr(errands, action)(*arguments)
        elif action != "end":  # a device's name stands for its host
            getattr(cluster, action)(*(cluster.placement.get(argument, argument) for argument in arguments))


def wait_until(at_s, cluster, operators):
    """Follows the grid's clock, or this machine's while the grid or every host is down."""
    deadline_s = time.monotonic() + at_s + START_TIMEOUT_S
    seen, seen_s = operators.tick, time.monotonic()
    while seen is None or seen * TICK_S + (time.monotonic() - seen_s) * cluster.is_blind() < at_s:
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"the cluster in {cluster.work} never reached {at_s} s")
        time.sleep(0.01)
        if operators.tick != seen:
            seen, seen_s = operators.tick, time.monotonic()


def save(cluster, operators):
    clock = clock_of(operators.calls, cluster.outages)
    files = {
        "checker-calls": operators.calls,
        "checker-outages": cluster.outages,
        "checker-installations": operators.installed,
        "checker-cuts": [{"at_s": clock.tick_at(at_s) / 10} | event for at_s, event in cluster.cuts],
    }
    save_lines(cluster.record, files)


def save_lines(folder, files):
    for name, lines in files.items():
        with (folder / f"{name}.jsonl").open("a") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
