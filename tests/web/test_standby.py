"""The pages tell an inverter on its standby curve from one that has none."""

from dataclasses import replace

import numpy as np
from rigs.grids.tiny_grids import fitted
from rigs.processes.pages import saved, seek

import fairvolt
from fairvolt.scenario.events import with_events


def test_a_dead_controllers_inverter_is_shown_on_its_curve_once_the_command_has_lapsed(visit, stormy, tmp_path):
    takes_curve = np.arange(len(stormy.devices)) % 2.0
    world = with_events(fitted(stormy, {"takes_curve": takes_curve}), [{"at_s": 1, "kind": "crash", "down_s": 60}])
    page = visit(fairvolt.simulate(replace(world, duration_s=6), tmp_path, jobs=1).report())
    seek(page, 2)
    assert {row["why"] for row in saved(page, "devices")} == {"down"}
    seek(page, 5)
    expected = dict(zip(stormy.devices.name, np.where(takes_curve, "standby curve", "down"), strict=True))
    assert {row["device"]: row["why"] for row in saved(page, "devices")} == expected
