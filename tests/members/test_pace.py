"""A plan must not outrun the taps, and taps must not wait long for news or for a slow regulator below."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.member_feeders import feeder, ganged, run, single_phase
from rigs.runs.zone_runs import play

from fairvolt.compiled import kernel
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, level
from fairvolt.control.rules.corridor.rule import Corridor
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.members import with_regulators

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@kernel
def claim(plan, lanes, side, wanted, last_knot):
    for lane in lanes:
        for rank in (GUARD, LIMIT):
            for knot in range(last_knot + 1):
                plan[lane].claim(side, rank, knot, wanted)


def test_a_need_that_the_other_side_held_back_lands_no_faster_than_taps_can_follow(shared, monkeypatch):
    """Repeated restarts have left such a plan: a stale need to absorb, and an objection to it that lapses sooner."""
    step = Corridor.step

    def step_with_stale_needs(rule, view, heard):
        decision, lanes = step(rule, view, heard), np.flatnonzero(rule._sense._sensed.age_ticks[:] == 50)
        for side, push, last_knot in ((HIGH, 0.26, 5), (LOW, 0.0, 2)):
            claim(rule._agree.draft.plan, lanes, side, level(push), last_knot)
        return decision

    monkeypatch.setattr(Corridor, "step", step_with_stale_needs)
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600, seed=5150))
    summary = run(with_regulators(replace(world.scenario, solar=1.0, load=0.25), "member"), 35).summary
    assert_kept(summary)
    assert summary["v_min_pu"] < 0.965, "the need has landed"


def test_a_regulator_covers_in_time_for_a_slow_one_whose_customers_are_out():
    slow = "\n".join(f"edit regcontrol.line{phase} tapdelay=15" for phase in "123")
    world = feeder(((ganged, "head", 1), (single_phase, "line", 4)), slow + "\nedit line.s5 length=9")
    assert_kept(run(world, 25, [{"at_s": 10, "kind": "load", "to": 2.0}], "none").summary)


@still_broken("unequal legs leave so little room that buses claim the present")
def test_taps_on_a_wide_feeder_with_few_devices_hear_of_a_cloud_in_time(shared):
    """Only fairness is known to break. On old news the taps push customers out of band."""
    order = FleetOrder(solar=600, batteries=150, seed=8)
    world = import_feeder(shared / "feeders/ieee8500/Master-unbal.dss", order).scenario
    world = with_regulators(replace(world, seed=1, solar=1.0, load=1.0), "member")
    cloud = {"at_s": 30, "kind": "solar", "to": 0.3, "over_s": 120}
    assert_kept(play(world, 170, [cloud], every_ticks=50).summary, "fairness: unfair")
