"""Right runs that a tighter rule must not fail, and failing runs that a wider excuse must not pass."""

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, steps
from rigs.grids.tiny_grids import event, fitted, tiny
from rigs.runs.zone_runs import play


def test_a_tripped_roof_that_waits_with_its_first_command_has_lost_no_record():
    events = [event(at_s, "source", buses=[0, 1], to=to) for at_s, to in ((1, 1.15), (4, 1.0))]
    events += [event(6, "capacity", devices=[0], scale=0.5), event(10, "crash", devices=[0], down_s=3, disk="lost")]
    roofs = [{"bus": 1, "kind": "solar"}] * 3
    world = tiny([-1, 0], roofs, events=events, links=[(0, 1), (1, 2), (0, 2)], lag_s=0.2)
    run = play(fitted(world, trip_pu=1.1), 45)
    assert not run[6:].p_kw.any() and not broken(run.summary, "durability")


@pytest.mark.parametrize(("drift", "rules"), [(0, set()), (0.1, {"oscillates"})])
def test_a_reserve_that_the_charge_widens_hides_no_drift_within_the_headroom(drift, rules):
    line = tiny([-1, 0], [{"bus": 1, "kw": 8, "kwh": 40, "soc": 0.495}], duration_s=150, load_kw=[0, 40])
    summary = audit(line, ratio=lambda t_s: 0.8 + drift * np.clip((t_s - 30) / 100, 0, 1), silent=steps((0, 1)))
    assert broken(summary, "fallback") == rules
