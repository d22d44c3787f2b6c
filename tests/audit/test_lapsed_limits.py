"""A limit that is ordered, eased or ended is a shock. One that lapses with its controller is none."""

import numpy as np
import pytest
from rigs.runs.ordered_zones import NAMES, SLOW, Ordered, crash, order, sunny

from fairvolt.audit.physics.shocks import Shocks


@pytest.mark.parametrize("changes", [{}, {"inverters": SLOW}])
@pytest.mark.parametrize("down_s", [3, 12])
def test_only_orders_move_the_voltage_without_control(monkeypatch, changes, down_s):
    shocks_s, feed = set(), Shocks.feed

    def noted(*arguments):
        shocks_s.update(np.unique(latest := feed(*arguments)) / 10)
        return latest

    monkeypatch.setattr(Shocks, "feed", noted)
    run = Ordered(sunny(75, order(2, "limit", share=0.2, for_s=60), crash(30, NAMES, down_s), **changes))
    assert np.ptp(run.column("limit_depth", 29, 50), axis=0).max() > 0.2
    assert not [at_s for at_s in shocks_s if 25 < at_s < 62] and max(shocks_s) > 62
