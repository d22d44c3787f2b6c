"""A quick pass through a long run, to find the charge and the taps with which each of its parts starts.

The real controllers and grid go through a short extract of every few minutes of weather, and the energy that a battery
moves at the end of an extract counts for all those minutes.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from itertools import pairwise

import numpy as np

from fairvolt.grid.lasting import remembered
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.switchgear import switchgear_events
from fairvolt.simulation.lapse import counters_kwh, set_counters, soc_gained, with_more
from fairvolt.simulation.parts import Part, Start
from fairvolt.simulation.region_run import Control, RegionRun
from fairvolt.units import TICKS_PER_S, Array

EVERY_S, EXTRACT_S = 900, 55
COUNTED_S = 20  # the end of an extract, when controllers have got over the blend
BLEND_S = 5  # from one extract's weather to the next


def scouted_starts(
    scenario: Scenario, make_control: Callable[[Scenario], Control], parts: Sequence[Part]
) -> Iterator[Start]:
    """One for each part but the first, as soon as it is known."""
    starts_s = [part.warms_up_from / TICKS_PER_S for part in parts]
    steps = [np.linspace(a, b, max(round((b - a) / EVERY_S), 1) + 1) for a, b in pairwise(starts_s)]
    abridged = _abridged(scenario, np.concatenate([ends_s[1:] for ends_s in steps]))
    run, devices = RegionRun(abridged, make_control(abridged), lambda block: None), scenario.devices
    moved_kwh = np.zeros((2, len(devices)))
    for ends_s in steps:
        for step_s in np.diff(ends_s):
            run.run(run.grid.tick + 1 + (BLEND_S + EXTRACT_S - COUNTED_S) * TICKS_PER_S)
            before_kwh = counters_kwh(run.grid)
            run.run(run.grid.tick + 1 + COUNTED_S * TICKS_PER_S)
            moved_kwh = with_more(devices, moved_kwh, (counters_kwh(run.grid) - before_kwh) * step_s / COUNTED_S)
            set_counters(run.grid, moved_kwh)
        yield Start(devices.soc + soc_gained(devices, moved_kwh), remembered(run.grid))


def _abridged(scenario: Scenario, ends_s: Array) -> Scenario:
    """With the weather of the extracts that end at these times, one after the other."""
    cycle_s = BLEND_S + EXTRACT_S
    real_s = np.r_[0, np.column_stack([ends_s - EXTRACT_S, ends_s]).ravel()]
    short_s = np.r_[0, (cycle_s * np.arange(len(ends_s))[:, None] + [BLEND_S, cycle_s]).ravel()]
    seconds = np.arange(short_s[-1] + 1)
    shown_s = seconds[(seconds % cycle_s >= BLEND_S) | (seconds % cycle_s == 0)]

    def shortened(event: Event) -> Event:
        at_s, end_s = np.interp(event.at_s + np.array([0, event.fields.get("over_s", 0)]), real_s, short_s).tolist()
        if (profile := event.fields.get("profile")) is None:
            return replace(event, at_s=at_s, fields={**event.fields, "over_s": end_s - at_s})
        knots_s = np.r_[at_s, shown_s[shown_s > at_s]]
        values = np.interp(np.interp(knots_s, short_s, real_s) - event.at_s, *np.transpose(profile))
        return replace(event, at_s=at_s, fields={**event.fields, "profile": np.column_stack([knots_s - at_s, values])})

    if switchgear_events(scenario):  # or an outage would keep inverters out for hours of the real run
        own, pace = scenario.inverters, float(short_s[-1] / real_s[-1])
        waits = {name: getattr(own, name) * pace for name in ("boot_s", "reenter_s", "reenter_ramp_s")}
        scenario = replace(scenario, inverters=replace(own, **waits))
    return replace(scenario, duration_s=float(short_s[-1]), events=tuple(map(shortened, scenario.events)))
