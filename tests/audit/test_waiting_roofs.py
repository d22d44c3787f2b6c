from dataclasses import replace

from known_faults import assert_kept
from rigs.runs.zone_runs import needing, play, zone


def test_dark_roofs_that_wait_to_take_over_from_their_curves_are_not_late():
    world = replace(needing(0.1, zone(30, poll_s=1.0, dead_s=0.5, lag_s=2.0, vars_fade=True)), solar=0.0)
    roofs = world.devices.name[world.devices.kwh == 0].tolist()
    summary = play(world, 45, [{"at_s": 10, "kind": "crash", "devices": roofs, "down_s": 20}]).summary
    assert summary["late_share"] < 0.01
    assert_kept(summary)
