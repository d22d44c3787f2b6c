"""A survey is an order like the others, and yields to all else that a controller has to do."""

import numpy as np
import pytest
from rigs.runs.ordered_zones import NAMES, NOON, SLOW, Ordered, crash, order, sunny

from fairvolt.commissioning.commission import commission
from fairvolt.control.orders.order import Order, OrderKind, changes_settings, order_in, packed_codes
from fairvolt.control.orders.signatures import signed
from fairvolt.control.survey.codes import chips
from fairvolt.control.survey.taking_part import Surveys
from fairvolt.errors import InputError
from fairvolt.signals import MEASUREMENT
from fairvolt.units import KVAR_SHARE

SHADE = {"at_s": 1.1, "kind": "solar", "to": 0.2}  # so the zone has nothing to do


def survey(at_s, for_s, **fields):
    return order(at_s, "survey", **{"for_s": for_s, "code": 2, "codes": 2} | fields)


def shares(run, from_s, to_s):
    return run.column("cmd_kvar", from_s, to_s) / (KVAR_SHARE * NOON.devices.kva)


def heard(run, row=0):
    return run.cluster.node.core.status(int(NOON.devices.id[row])).get("survey")


def test_its_fact_has_its_codes_and_changes_no_setting():
    given = Order(3, 7, OrderKind.SURVEY, packed_codes(31, 32), 100, 6000)
    assert order_in(fact := signed(given.fact(), bytes(32))) == given and not changes_settings(fact)
    assert given.described() == {"id": "00000007", "order": "survey", "code": 32, "codes": 32}


def test_an_idle_zone_sends_its_code_in_vars_alone_and_stops_by_itself():
    run = Ordered(sunny(100, SHADE, survey(10, 80)))
    middles = shares(run, 18, 90)[::40]
    assert np.allclose(middles, 0.015 * chips(np.array([1]), 4 + np.arange(18)[:, None]), atol=1e-4)
    assert not run.column("cmd_kw", 5, 100).any() and not run.acting(5, 10).any() and not run.acting(92, 100).any()
    assert run.breaches == []
    other_ppm, own_ppm = heard(run, len(NAMES) - 1)["gains_ppm"]
    assert own_ppm > 5 * max(heard(run)["error_ppm"], abs(other_ppm))


def test_a_zone_at_work_keeps_every_promise_with_real_meters():
    run = Ordered(sunny(100, survey(2, 95), inverters=SLOW))
    assert run.breaches == [] and run.summary["promises"]["fairness"]["exercised"]
    assert shares(run, 60, 90).max() < -0.05 and heard(run, 40)["gains_ppm"][1] > 3 * heard(run, 40)["error_ppm"]


def test_a_zone_in_its_reserve_keeps_all_its_vars():
    run = Ordered(
        sunny(50, {"at_s": 1.1, "kind": "source", "to": 1.049}, {"at_s": 1.1, "kind": "load", "to": 0}, survey(2, 45))
    )
    assert shares(run, 35, 45).max() < -0.999 and run.breaches == []


def test_a_pause_an_opt_out_a_limit_and_a_resume_outrank_it():
    limit, opt_out = order(12, "limit", share=0.1), order(12, "opt_out", member=NAMES[3])
    later = order(25, "resume", ends=["s"]), survey(35, 600), order(45, "pause")
    run = Ordered(sunny(60, SHADE, survey(5, 600, id="s"), limit, opt_out, *later))
    assert np.flatnonzero(~run.acting(17, 25)).tolist() == [3] == np.flatnonzero(~run.acting(37, 45)).tolist()
    assert not run.acting(28, 35).any() and not run.acting(48, 60).any()
    assert run.summary["limited_kwh"] > 0 and run.breaches == []


def test_a_controller_that_hears_nobody_sends_none():
    run = Ordered(sunny(40, SHADE, survey(5, 600), {"at_s": 20, "kind": "silence", "devices": NAMES[:5]}))
    pushes_up = (shares(run, 10, 20) > 0).any(axis=0), (shares(run, 22.5, 40) > 0).any(axis=0)
    assert pushes_up[0].all() and pushes_up[1].tolist() == [False] * 5 + [True] * (len(NAMES) - 5)
    assert run.breaches == []


def test_one_that_restarts_on_an_empty_disk_takes_it_up_and_says_how_long_it_listened():
    run = Ordered(sunny(100, SHADE, survey(5, 90), crash(20, NAMES[:1], 5, "lost"), crash(80, NAMES[1:2], 1)))
    assert run.acting(40, 50).all() and run.breaches == []
    assert heard(run, 0)["listened_s"] < 75 < heard(run, 2)["listened_s"]
    assert ["gains_ppm" in heard(run, row) for row in range(3)] == [True, False, True]


def test_it_listens_by_a_boxs_wall_clock_and_forgets_an_hour_after_the_end():
    fleet, surveys, began_s = commission(NOON).take(np.arange(1)), Surveys(), 1_800_000_001.3
    measured, given = np.zeros(1, MEASUREMENT), Order(0, 7, OrderKind.SURVEY, packed_codes(0, 2), int(began_s), 1200)
    surveys.follow([0], {0: [given]})
    measured["v_pu"] = 1
    for tick in range(1200):
        measured["v_pu"] = 1 + 0.05 * surveys.step(began_s + tick / 10, fleet, measured, np.array([True]), None)
    assert surveys.described(0, began_s + 120) == {}
    surveys.follow([0], {})
    found = surveys.described(0, began_s + 3700)["survey"]
    assert found["listened_s"] == 120 and found["gains_ppm"] == pytest.approx([600, 0], abs=100)
    assert surveys.described(0, began_s + 3730) == {}


def test_the_audit_excuses_nothing_for_it():
    told = sunny(60, survey(2, 600))
    run = Ordered(sunny(60, survey(2, 600), order(2, "opt_out", member=NAMES[3])), claimed=told)
    assert not run.summary["promises"]["fairness"]["kept"]


@pytest.mark.parametrize(
    ("event", "complaint"),
    [
        (order(1, "survey", code=1, codes=2), "for_s"),
        (survey(1, 60, code=3), "one of its 2 codes"),
        (survey(1, 60, codes=33), "codes"),
        (order(1, "pause", code=1), "takes no code"),
    ],
)
def test_a_bad_event_is_named(event, complaint):
    with pytest.raises(InputError, match=complaint):
        sunny(10, event)
