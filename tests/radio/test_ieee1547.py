"""The standard's curves and response times, by default and adjusted."""

import numpy as np
import pytest
from rigs.runs.lockstep import sunny_feeder

from fairvolt.commissioning.commission import commission
from fairvolt.control.custom.options import with_options
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.ieee1547 import VoltVarWatt
from fairvolt.errors import InputError
from fairvolt.table import reach
from fairvolt.units import SOLAR

FLEET = commission(sunny_feeder(10))
SETTINGS = FLEET.settings
ROOFS = SETTINGS["kind"] == SOLAR


def held_at(v_pu, seconds, sun=1.0, options=""):
    """Curtailed kW as a share of the rating, and kvar as a share of kva, after a step to this voltage."""
    ones = np.ones(len(FLEET), np.float32)
    kind = with_options(VoltVarWatt, "ieee1547", options) if options else VoltVarWatt
    rule = kind(Lanes(SETTINGS, FLEET.neighbors, ones > 0))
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
        (1.08, 0.5, -0.44),
        (1.2, 1.0, -0.44),
    ],
)
def test_the_curves(v_pu, curtailed, kvar):
    got_curtailed, got_kvar = held_at(v_pu, 60)
    assert got_curtailed == pytest.approx(curtailed, abs=1e-4) and got_kvar == pytest.approx(kvar, abs=1e-4)


def test_nine_tenths_of_a_change_takes_the_response_time():
    assert held_at(1.2, 5)[1] == pytest.approx(-0.9 * 0.44, abs=1e-4)
    assert held_at(1.2, 10)[0] == pytest.approx(0.9, abs=1e-4)


def test_volt_watt_caps_the_output_and_takes_nothing_from_weak_sun():
    assert held_at(1.08, 60, sun=0.7)[0] == pytest.approx(0.2, abs=1e-4)
    assert held_at(1.08, 60, sun=0.4)[0] == pytest.approx(0)
    assert held_at(1.2, 60, sun=0.1)[0] == pytest.approx(0.1, abs=1e-4)
    assert held_at(1.2, 60, sun=0.0)[0] == pytest.approx(0)


def test_the_curves_can_be_adjusted():
    curtailed, kvar = held_at(1.03, 60, options="v3=1.01:V4 = 1.05:q4=0.3:watt_v1=1.02:watt_v2=1.04:p2=0.2")
    assert curtailed == pytest.approx(0.4, abs=1e-4) and kvar == pytest.approx(-0.15, abs=1e-4)
    assert held_at(1.2, 1, options="var_response_s=1")[1] == pytest.approx(-0.9 * 0.44, abs=1e-4)
    assert held_at(1.05, 60)[1] == pytest.approx(-0.22, abs=1e-4)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("v5=1", "'v5' is no option; choose from v1"),
        ("v4=126", "v4 is 126, outside the limits of 0.5 to 1.5"),
        ("v4=1.01", "must rise"),
        ("watt_v2=1.05", "must be below watt_v2"),
        ("v4=1,05", "needs a number with a decimal point"),
        ("v4=nan", "needs a number"),
        ("v4", "needs a number"),
        ("v4=1.05:v4=1.06", "given twice"),
    ],
)
def test_bad_options_name_their_cause(options, cause):
    with pytest.raises(InputError, match=cause):
        with_options(VoltVarWatt, "ieee1547", options)
