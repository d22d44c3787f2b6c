"""What one bad sensor, or one host whose clock is an hour off, does to a zone.

python benchmarks/control_liars.py [--devices 10 60 300]

Sensor faults strike the device nearest the source and the one at the far end, in a zone that is idle, one that needs a
ratio of -0.5 and one that needs +0.5. A bias exaggerates if it points to the limit that the zone is nearer, and else
it soothes. Each run lasts 90 s and is watched from the fault, or from 10 s if that is later. A host's outage is also
run with a true clock, to show what is the outage's doing.
"""

from collections import defaultdict
from itertools import product

from control_common import broken, command_line, print_table, zones

from fairvolt.workers import in_parallel

NEEDS = (0, -0.5, 0.5)
SENSOR_FAULTS = {
    "spike": [("spike", 0.5), ("spike", 1.07)],
    "stuck": [("stuck", 0.0), ("stuck", 0.94), ("stuck", 1.0), ("stuck", 1.06)],
    "exaggerates by 0.01 to 0.05": [("bias", 0.01), ("bias", 0.03), ("bias", 0.05)],
    "exaggerates by 0.1": [("bias", 0.1)],
    "soothes by 0.01 to 0.05": [("bias", -0.01), ("bias", -0.03), ("bias", -0.05)],
    "soothes by 0.1": [("bias", -0.1)],
}
CLOCK_STORIES = ("from the start", "steps", "restarts", "freezes")


def predicament(devices: int, need: float):
    return zones.needing(need, zones.zone(devices)) if need else zones.zone(devices)


def outcome(run, from_s: float) -> tuple[float, int, dict]:
    late = run[max(from_s, 10) :]
    return abs(late.common).max(), (late.buses_out > 0).sum() // 10, run.summary


def with_sensor(case: tuple) -> tuple:
    _, at_s, devices, need, place, fault, pu = case
    world = predicament(devices, need)
    pu = -pu if fault == "bias" and need >= 0 else pu
    event = {"at_s": at_s, "kind": "sensor", "fault": fault, "pu": pu, "devices": [zones.device_at(world, place)]}
    return outcome(zones.play(world, 90, [event]), at_s)


def with_clock(case: tuple) -> tuple:
    story, by_s, devices, need, hosts = case
    world = predicament(devices, need)
    hit = {"at_s": 0 if story == "from the start" else 45, "devices": zones.host_devices(world, hosts, 1)}
    outage = {"restarts": "crash", "freezes": "pause"}.get(story)
    events = [hit | {"kind": "clock", "by_s": by_s}] + [hit | {"kind": outage, "down_s": 3}] * bool(outage)
    return outcome(zones.play(world, 90, events, hosts=hosts), hit["at_s"])


def report(labels: tuple[str, str], work, cases: list[tuple], jobs: int | None) -> None:
    groups = defaultdict(list)
    for case, result in zip(cases, in_parallel(work, cases, jobs), strict=True):
        groups[case[:2]].append(result)
    rows = []
    for key, results in groups.items():
        ratios, out_s, summaries = zip(*results, strict=True)
        rows.append(
            dict(zip(labels, key, strict=True))
            | {
                "runs": len(results),
                "largest ratio": f"{max(ratios):.2f}",
                "at the limit": sum(ratio > 1.98 for ratio in ratios),
                "out of band": sum(seconds > 0 for seconds in out_s),
                "for at most, s": max(out_s),
                "promises broken": broken(list(summaries)),
            }
        )
    print_table(rows)


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("--devices", type=int, nargs="+", default=[10, 60, 300])
    asked = parser.parse_args()
    for devices in asked.devices:
        print(f"{devices} devices:\n")
        sensors = [
            (name, at_s, devices, need, place, *fault)
            for name, faults in SENSOR_FAULTS.items()
            for at_s, need, place, fault in product((0, 30), NEEDS, (0, 1), faults)
        ]
        report(("sensor", "from, s"), with_sensor, sensors, asked.jobs)
    clocks = list(product(CLOCK_STORIES, (0, 3600, -3600), asked.devices, NEEDS, (3, 10)))
    report(("host", "clock off by, s"), with_clock, clocks, asked.jobs)
