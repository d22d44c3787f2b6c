"""A metered transformer is let go as soon as it has room, and is overloaded when the output returns."""

from dataclasses import replace

import pytest
from known_faults import assert_mended, still_broken
from rigs.runs.ordered_zones import order
from rigs.runs.village import CAN, loading, village
from rigs.runs.zone_runs import play

LET_GO = still_broken("curtailment ends whenever there is room, and the meter's next claim takes a round")


@pytest.fixture
def overbuilt(tmp_path):
    """Full sun would take its transformer to 146%."""
    return village(tmp_path, [CAN], kva=16, ridge_km=1)


def seconds_overloaded_again(run):
    assert run.summary["promises"]["safety"]["kept"] and run.summary["promises"]["harm"]["kept"]
    assert loading(run, 5) > 1.4 and loading(run, 59) < 1 and loading(run, run.t_s[-1]) < 1
    return sum(loading(run, at_s) > 1.01 for at_s in range(60, round(run.t_s[-1])))


@LET_GO
def test_it_stays_inside_its_rating_when_a_cloud_has_passed(overbuilt):
    cloud = [{"at_s": at_s, "kind": "solar", "to": to} for at_s, to in ((60, 0.5), (90, 1))]
    seconds = seconds_overloaded_again(play(overbuilt, 130, cloud))
    assert seconds <= 20
    assert_mended(seconds <= 5, seconds)


@LET_GO
def test_it_stays_inside_its_rating_when_an_export_limit_ends(overbuilt):
    limit = order(60, "limit", zone=overbuilt.zones[0], share=0.4, for_s=30)
    seconds = seconds_overloaded_again(play(overbuilt, 130, [limit]))
    assert seconds <= 24
    assert_mended(seconds <= 5, seconds)


@LET_GO
def test_it_stays_inside_its_rating_when_a_curtailment_for_voltage_ends(tmp_path):
    world = replace(village(tmp_path, [CAN], kva=16), source_pu=1.045)
    run = play(world, 120, [{"at_s": 70, "kind": "source", "to": 1.0}])
    assert run[65:70].common.max() < -1.3 and loading(run, 69) < 1 and loading(run, 119) < 1
    seconds = sum(loading(run, at_s) > 1.01 for at_s in range(70, 120))
    assert_mended(seconds <= 5, seconds)
