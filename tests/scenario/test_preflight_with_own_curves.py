"""`validate` counts what the inverters with no box do on their own curves."""

from dataclasses import replace

import pytest
from rigs.drills.ramp_trials import roof, street
from rigs.runs.zone_runs import play

from fairvolt.commissioning.preflight.checks import preflight
from fairvolt.commissioning.preflight.concern import CAPACITY

NOON, EVENING = {"source_pu": 1.03}, {"source_pu": 1.0, "solar": 0.1, "load": 9.0}


@pytest.mark.parametrize("weather", [NOON, EVENING], ids=["high", "low"])
@pytest.mark.parametrize(
    ("own_curve", "x_ohm", "is_short"), [("none", 0.4, True), ("ieee1547", 0.4, False), ("ieee1547", 0.01, True)]
)
def test_two_boxes_among_eight_roofs_are_called_too_few_only_if_they_are(weather, own_curve, x_ohm, is_short):
    columns = {"takes_part": [True] * 2 + [False] * 6}
    world = street([roof()] * 8, r_ohm=0.2, duration_s=30, columns=columns, own_curve=own_curve, most_spill=0.1)
    buses = replace(world.buses, x_ohm=0 * world.buses.x_ohm + x_ohm)
    world = replace(world, buses=buses, links=world.links[:1], **weather)
    assert bool(play(world, hosts=1, every_ticks=10).summary["buses_out_at_end"]) == is_short
    assert any(concern.topic == CAPACITY for concern in preflight(world)) == is_short
