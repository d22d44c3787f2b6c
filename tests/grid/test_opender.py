"""The simulated hardware and the `ieee1547` rule against EPRI's OpenDER, tick by tick."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny

import fairvolt

opender = pytest.importorskip("opender", reason="EPRI's OpenDER is not installed")

ROOF = {"bus": 0, "kind": "solar", "kva": 100, "kw": 100, "ramp_kw_s": 100}


def theirs(v_pu, sun=1.0, **settings):
    """kW and kvar of OpenDER's own 100 kVA solar inverter at each tick."""
    opender.DER.t_s = 0.1
    inverter, powers = opender.DER_PV(opender.DERCommonFileFormat(**settings)), []
    for each_pu in v_pu:
        inverter.update_der_input(v_pu=float(each_pu), f=60, p_dc_pu=sun)
        inverter.run()
        powers.append((inverter.p_out_kw, inverter.q_out_kvar))
    return np.array(powers).T


def roof(*sources, **hardware):
    steps = [event(at_s, "source", buses=[0], to=to) for at_s, to in sources]
    return fitted(tiny([-1], [ROOF], events=steps, duration_s=40), **hardware)


def assert_alike(our, their, within, late_ticks=2):
    """Each of our values is one that OpenDER gives within a tick or two of it."""
    near = np.lib.stride_tricks.sliding_window_view(np.pad(their, late_ticks, "edge"), 2 * late_ticks + 1)
    assert np.maximum(our - near.max(axis=1), near.min(axis=1) - our).max() <= within


@pytest.mark.parametrize(("category", "ours"), [("CAT_II", {"trip_s": 2}), ("CAT_III", {"trip_s": 13, "cease": True})])
@pytest.mark.parametrize(("v_pu", "for_s"), [(1.09, 20), (1.11, 1.5), (1.11, 5), (1.11, 20), (1.21, 0.5)])
def test_trips_and_reentry(category, ours, v_pu, for_s):
    sources = (1, v_pu), (1 + for_s, 1.06), (25, 1.0)
    driver = Driver(roof(*sources, trip_pu=1.1, reenter_s=10, reenter_ramp_s=20, **ours))
    driver.step(600)
    settings = {"NP_ABNORMAL_OP_CAT": category, "OV1_TRIP_T": ours["trip_s"], "ES_DELAY": 10, "ES_RAMP_RATE": 20}
    assert_alike(driver.column("p_kw")[:, 0], theirs(driver.column("v_pu")[:, 0], **settings)[0], within=1)


@pytest.mark.parametrize("sun", [0.03, 0.06, 0.1, 0.15, 0.2, 0.5])
@pytest.mark.parametrize("share", [-0.44, 0.15])
def test_vars_at_low_sun(sun, share):
    kvar = Driver(replace(roof(vars_fade=True), solar=sun)).hold(kvar=100 * share)["q_kvar"][0]
    assert kvar == pytest.approx(theirs([1.0] * 5, sun, CONST_Q_MODE_ENABLE=True, CONST_Q=share)[1, -1], abs=0.1)


@pytest.mark.parametrize("v_pu", [0.93, 1.05, 1.08, 1.095])
@pytest.mark.parametrize(("control", "own_curve"), [("ieee1547", "none"), ("none", "ieee1547")])
def test_volt_var_and_volt_watt(v_pu, control, own_curve):
    world = replace(roof((5, v_pu), own_curve=own_curve), solar=0.85)
    record = fairvolt.simulate(world, control=control, jobs=1).devices()
    kw, kvar = theirs(record.v_pu, 0.85, QV_MODE_ENABLE=True, PV_MODE_ENABLE=True)
    assert_alike(record.p_kw.to_numpy(), kw, within=0.5)
    # OpenDER's vars also fade while volt-watt holds its output low; ours fade with the sun alone.
    assert_alike(record.q_kvar.to_numpy()[kw > 20], kvar[kw > 20], within=0.5)
