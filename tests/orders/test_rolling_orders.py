"""A record that rolls."""

import pytest
from rigs.audits.rolling_runs import TEN_YEARS_S, RollingRun, endless, states
from rigs.runs.ordered_zones import NAMES, SUN, order

from fairvolt.audit.check import check
from fairvolt.record.rolling import PERIOD_TICKS


def test_a_pause_is_known_in_every_period_that_it_lasts(tmp_path):
    end_s = TEN_YEARS_S + PERIOD_TICKS // 10 + 30
    orders = order(TEN_YEARS_S + 10, "pause", id="a"), order(end_s, "resume", ends=["a"])
    run = RollingRun(tmp_path / "out", endless([SUN, *orders], "noon:60"), first_s=TEN_YEARS_S)
    run.run(end_s).roll()
    run.run(end_s + 60).stop()
    summary = check(run.out, jobs=1)
    assert summary["recovery_s"] > PERIOD_TICKS / 10
    assert all(summary["promises"][name]["exercised"] for name in ("fairness", "durability"))
    assert not any(promise["counts"] for promise in summary["promises"].values())


@pytest.mark.parametrize(("resumed", "state"), [(False, "excused"), (True, "broken")])
def test_an_order_outlives_the_device_by_which_it_came(tmp_path, resumed, state):
    orders = [order(3, "pause", id="a", via=NAMES[resumed]), order(15, "resume", ends=["a"], via=NAMES[0])][
        : 1 + resumed
    ]
    events = [SUN | {"to": 0.1}, *orders, {"at_s": 28, "kind": "retire", "devices": NAMES[:1]}, SUN | {"at_s": 165}]
    run = RollingRun(tmp_path, endless(events, "noon:60"), "none").run(160).stop().run(185)
    assert states(check(run.out, jobs=1))["voltage"] == state
