"""Hosts that start with different clocks."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from zone_runs import device_at, needing, play, zone

from fairvolt.scenario.model import RadioSettings

LAGS = still_broken("zone time lags by the radio's least delay for each hop from the host that is ahead")


@pytest.mark.parametrize(("ahead_s", "known"), [(0, []), pytest.param(3600, ["fairness: unfair"], marks=LAGS)])
def test_a_zone_on_a_slow_radio_stays_fair_through_a_ramp(ahead_s, known):
    world = replace(needing(-0.8, zone(300)), solar=0.3, radio=RadioSettings(delay_ms=(400, 400)))
    clock = {"at_s": 0, "kind": "clock", "by_s": ahead_s, "devices": [device_at(world, 0)]}
    run = play(world, 70, [clock, {"at_s": 35, "kind": "solar", "to": 1.0, "over_s": 60}], hosts=300)
    assert_kept(run.summary, *known)
