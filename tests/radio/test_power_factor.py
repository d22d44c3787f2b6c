from dataclasses import replace

import numpy as np
import pytest

import fairvolt


@pytest.mark.parametrize(("control", "pf"), [("power_factor", 0.95), ("power_factor:pf=0.9", 0.9)])
@pytest.mark.parametrize("sun", [0.3, 1.0])
def test_solar_absorbs_at_its_power_factor_and_batteries_stay_idle(control, pf, sun):
    scenario = replace(fairvolt.load("small:24"), duration_s=6, solar=sun, events=())
    scenario = replace(scenario, devices=replace(scenario.devices, kva=scenario.devices.kw))
    run = fairvolt.simulate(scenario, control=control, jobs=1)
    last = run.devices(from_s=5.9).set_index("device").join(run.accounts().kind)
    solar, batteries = last[last.kind == "solar"], last[last.kind == "battery"]
    assert (solar.q_kvar < 0).all()
    assert (solar.p_kw / np.hypot(solar.p_kw, solar.q_kvar)).to_numpy() == pytest.approx(pf, abs=1e-3)
    assert len(batteries) and not batteries.p_kw.any() and not batteries.q_kvar.any()
    assert run.summary["promises"]["safety"]["kept"]


def test_a_power_factor_beyond_the_inverters_vars_is_refused():
    with pytest.raises(fairvolt.InputError, match=r"pf is 0\.8, outside the limits of 0\.9 to 1"):
        fairvolt.simulate("small:24", control="power_factor:pf=0.8")
