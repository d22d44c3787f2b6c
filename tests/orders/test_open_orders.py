"""Where an order still falls short. Each test also passes with its trigger left out."""

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.ordered_zones import NAMES, NOON, Ordered, crash, order, sunny

from fairvolt.units import SOLAR


@pytest.mark.parametrize(
    "dies", [False, pytest.param(True, marks=still_broken("a limit is a command, and lapses with its controller"))]
)
def test_an_export_limit_outlasts_the_controller(dies):
    row = np.argmax(NOON.devices.kind == SOLAR)
    run = Ordered(sunny(40, order(5, "limit", share=0.4), *[crash(20, [NAMES[row]], 60)] * dies))
    assert_kept(run.summary)
    share = run.column("p_kw", 15, 40)[:, row] / NOON.devices.kw[row]
    assert share[:50] == pytest.approx(0.4, abs=0.01)
    assert_mended(share.max() < 0.41, share.max())
