"""A roof that fills its rating has a standby curve that absorbs less than it injects."""

import pytest
from rigs.boxes.standby_box import MODERN, change, engaged


def test_each_side_of_the_curve_gets_its_own_share(box):
    box = engaged(box, MODERN, told={"curve_kva_share": (0.44, 0.33)})
    change(box, 1)
    assert box.server.curves.in_force.shares == pytest.approx((1, 0, 0, -0.75), abs=0.002)
