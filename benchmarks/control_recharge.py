"""Batteries over hours of virtual time: a hard spell, then mild weather in which they may recover.

python benchmarks/control_recharge.py [STORY ...] [--devices 30] [--no-recharge]

Drift is a battery's charge less its starting charge, in points of its capacity. Room is the share of its starting
distance from the floor (or, at noon, the ceiling) that it has left when the spell ends.
"""

from dataclasses import dataclass, replace

import numpy as np
from control_common import broken, command_line, print_table, zones

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.workers import in_parallel

HOUR_S = 3600


@dataclass(frozen=True)
class Story:
    need: float
    hard_h: float
    mild_h: float
    soc: float | None = None  # of every battery, in place of the generated mix


STORIES = {
    "evening": Story(0.5, 0.5, 4),
    "noon": Story(-0.5, 0.5, 4),
    "long-evening": Story(0.8, 3, 3.5),
    "overload": Story(3.0, 2, 4.5),
    "noon-reserve": Story(-1.4, 1.5, 3.5),
    "full-batteries": Story(0.5, 0.5, 2, soc=0.95),
}


def measure(case: tuple[str, int, bool]) -> dict:
    name, devices, recharge = case
    story = STORIES[name]
    world = zones.zone(devices, battery_share=0.4)
    if story.soc is not None:
        world = replace(world, devices=replace(world.devices, soc=story.soc * (world.devices.kwh > 0)))
    world = zones.needing(min(story.need, 2), world)
    world = replace(world, load=world.load * max(story.need / 2, 1))
    hard_s, end_s = story.hard_h * HOUR_S, (story.hard_h + story.mild_h) * HOUR_S
    rule = DEFAULT_RULE if recharge else f"{DEFAULT_RULE}:most_recharge=0"
    run = zones.play(world, end_s, zones.turning_mild(hard_s, 120), rule, every_ticks=10)

    fleet, hard, mild = world.devices, run[:hard_s], run[hard_s + 120 :]
    soc, kwh = fleet.soc[run.batteries], fleet.kwh[run.batteries]
    edge = (fleet.soc_min if story.need > 0 else fleet.soc_max)[run.batteries]
    spent, ended = hard.soc[-1, run.batteries], run.soc[-1, run.batteries]
    room, last_s = (spent - edge) / (soc - edge), run.t_s[np.flatnonzero(run.common)[-1]]

    def drift(now: np.ndarray) -> str:
        points = 100 * (now - soc)
        return f"{np.average(points, weights=kwh):+.1f} ({points.min():+.0f} to {points.max():+.0f})"

    return {
        "story": name,
        "hours, hard + mild": f"{story.hard_h:g} + {story.mild_h:g}",
        "room left": f"{room.min():.1%} to {room.max():.1%}",
        "drift after the spell": drift(spent),
        "at the end": drift(ended),
        "range of charge, start and end": f"{100 * np.ptp(soc):.0f}, {100 * np.ptp(ended):.0f}",
        "recharge ends after, min": "not yet" if run.common[-1] else f"{(last_s - hard_s) / 60:.0f}",
        "messages, last 10 min": f"{run[end_s - 600 :].message_share:.2%}",
        "exchanged, kWh": f"{run.exchanged_kw.sum() / HOUR_S:.4f}",
        "seconds out of band, mild": np.count_nonzero(mild.buses_out),
        "fair": f"{run.summary['fair_share']:.2%}",
        "broken": broken([run.summary]),
    }


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("stories", nargs="*", default=list(STORIES), help=", ".join(STORIES))
    parser.add_argument("--devices", type=int, default=30)
    # Gives the baseline that shows what recharging buys, and is for that alone. Off because the product recharges. It
    # has no gain of its own. journal/decisions/recharge.md
    parser.add_argument("--no-recharge", action="store_true")
    asked = parser.parse_args()
    cases = [(name, asked.devices, not asked.no_recharge) for name in asked.stories]
    print_table(list(in_parallel(measure, cases, asked.jobs)))
