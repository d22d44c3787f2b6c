"""Short spells add up: from 30 s after its last shock, a bus is out for at most 10 s in any minute."""

import pytest
from rigs.audits.runs import audit, broken, feeder, first_breach, load, state, steps
from rigs.grids.tiny_grids import tiny

SAG = feeder(load(0, 2.4), duration_s=100, lag_s=0, ramp_kw_s=50)


def lapses(*starts_s, for_s):
    return lambda t_s: 0.5 * all(not start_s <= round(t_s, 1) < start_s + for_s for start_s in starts_s)


def test_a_rule_that_blinks_breaks_the_promise_though_no_spell_is_long():
    summary = audit(SAG, ratio=lambda t_s: 0.5 * (t_s % 12 < 3))
    assert (broken(summary, "voltage"), summary["recovery_s"]) == ({"out too often"}, 9)
    assert "over 10 s in one minute" in first_breach(summary, "voltage")["detail"]


@pytest.mark.parametrize(
    ("starts_s", "for_s", "verdict"),
    [((10, 30), 4.9, "kept"), ((10, 30), 5.1, "broken"), ((10, 64), 6, "broken"), ((10, 67), 6, "kept")],
)
def test_ten_seconds_are_allowed_in_any_minute(starts_s, for_s, verdict):
    assert state(audit(SAG, ratio=lapses(*starts_s, for_s=for_s)), "voltage") == verdict


@pytest.mark.parametrize(("starts_s", "verdict"), [((20, 40), "kept"), ((36, 50), "broken")])
def test_the_thirty_seconds_after_a_shock_do_not_count(starts_s, verdict):
    line = feeder(load(5, 2.4), duration_s=60, lag_s=0, ramp_kw_s=50)
    assert state(audit(line, ratio=lapses(*starts_s, for_s=8)), "voltage") == verdict


def test_buses_that_come_back_from_a_conflict_must_stay():
    fork = tiny([-1, 0, 0], [{"bus": 1}, {"bus": 2}], links=[(0, 1)], duration_s=60, load_kw=[0, 55, -55])
    apart = [1, -1]
    assert state(audit(fork, ratio=steps((14, apart), (30, 0), (33, apart))), "voltage") == "excused"
    blinking = audit(fork, ratio=lambda t_s: apart if t_s % 12 > 7 else 0)
    assert "did not stay" in first_breach(blinking, "voltage")["detail"]
