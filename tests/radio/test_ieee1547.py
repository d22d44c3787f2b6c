"""The standard's default curves and response times."""

import numpy as np
import pytest
from lockstep import sunny_feeder

from fairvolt.commissioning.commission import commission
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.ieee1547 import VoltVarWatt
from fairvolt.table import reach
from fairvolt.units import SOLAR

FLEET = commission(sunny_feeder(10))
SETTINGS = FLEET.settings
ROOFS = SETTINGS["kind"] == SOLAR


def held_at(v_pu, seconds, sun=1.0):
    """Curtailed kW as a share of the rating, and kvar as a share of kva, after a step to this voltage."""
    ones = np.ones(len(FLEET), np.float32)
    rule = VoltVarWatt(Lanes(SETTINGS, FLEET.neighbors, ones > 0))
    table = reach(SETTINGS["kind"], SETTINGS["kva"], SETTINGS["kw"], ones, ones, sun * SETTINGS["kw"] * ROOFS)
    view = View(ones, v_pu * ones, ones > 0, 99 * ones, np.where(ROOFS, sun, np.nan), 0 * ones, table)
    for _ in range(seconds * 10):
        decision = rule.step(view, Heard(np.empty(0, int), np.empty(0, rule.frame_type())))
    kw, kvar = rule.power(view, decision)
    assert not len(decision.senders) and not kw[~ROOFS].any()
    return -(kw / SETTINGS["kw"])[ROOFS], kvar / SETTINGS["kva"]


@pytest.mark.parametrize(
    ("v_pu", "curtailed", "kvar"),
    [
        (0.9, 0, 0.44),
        (0.95, 0, 0.22),
        (0.98, 0, 0),
        (1.02, 0, 0),
        (1.05, 0, -0.22),
        (1.08, 0.4, -0.44),
        (1.2, 0.8, -0.44),
    ],
)
def test_the_curves(v_pu, curtailed, kvar):
    got_curtailed, got_kvar = held_at(v_pu, 60)
    assert got_curtailed == pytest.approx(curtailed, abs=1e-4) and got_kvar == pytest.approx(kvar, abs=1e-4)


def test_nine_tenths_of_a_change_takes_the_response_time():
    assert held_at(1.2, 5)[1] == pytest.approx(-0.9 * 0.44, abs=1e-4)
    assert held_at(1.2, 10)[0] == pytest.approx(0.9 * 0.8, abs=1e-4)


def test_volt_watt_caps_the_output_and_takes_nothing_from_weak_sun():
    assert held_at(1.08, 60, sun=0.7)[0] == pytest.approx(0.1, abs=1e-4)
    assert held_at(1.08, 60, sun=0.5)[0] == pytest.approx(0)
    assert held_at(1.2, 60, sun=0.0)[0] == pytest.approx(0)
