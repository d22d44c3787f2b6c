"""What the checker allows an inverter for its poll and dead time, and no more."""

from types import SimpleNamespace

import numpy as np
import pytest

from independent.fairness import until_back
from independent.ratio import Ratios


@pytest.mark.parametrize(
    ("waiting_ticks", "dip", "excused_until"),
    [(14, (34, 60), 60), (14, (44, 60), 0), (0, (31, 60), 0), (14, (34, 200), 84)],
    ids=["commanded in the silence", "commanded after it", "a quick inverter", "never back"],
)
def test_a_dip_that_shows_after_a_silence_is_excused_only_if_it_can_stem_from_it(waiting_ticks, dip, excused_until):
    rows = np.arange(200)[:, None]
    silent, dipping = (rows >= 20) & (rows < 30), (rows >= dip[0]) & (rows < dip[1])
    ratio = np.where(dipping, 0.4, 0.5)
    s = SimpleNamespace(step_kw=1, waiting_ticks=waiting_ticks, settling_ticks=23)
    ratios = SimpleNamespace(actual=(ratio, ratio), point=ratio, most_kvar=1, limit_kw=1)
    assert (until_back(s, ratios, 0.5, silent) == silent | dipping & (rows < excused_until)).all()


@pytest.mark.parametrize(
    ("kw_command", "low"),
    [([1.0, 1.0], 0.9), ([1.0, 0.6], 0.6), ([1.4, 1.0], 0.9)],
    ids=["steady", "falling too", "still above"],
)
def test_a_falling_kvar_command_does_not_excuse_a_batterys_kw(kw_command, low):
    """Both outputs are at 0.9 of a headroom of 1, and the kvar's command has just fallen to 0.5."""
    columns = {"soc_min": 0, "soc_max": 1, "kwh": 4, "kvar_gain": 1}
    world = SimpleNamespace(column=columns.get, inverters={"lag_s": 0}.get)
    s = SimpleNamespace(world=world, kva=1 / 0.44, kw=2, soc=0.5, battery=True, solar=False, sun_kw=0, step_kw=0.1)
    s.waiting_ticks, s.rounding_kw, s.useful_kvar, s.in_service = 14, 0, {-1: np.inf, 1: np.inf}, True
    s.cmd_kw, s.cmd_kvar, s.p_kw, s.q_kvar = np.array([kw_command, [0.9, 0.5], [0.9, 0.9], [0.9, 0.9]])
    s.lagged_kw, s.lagged_kvar = s.p_kw, s.q_kvar
    assert Ratios(s).low[1] == pytest.approx(low)


def one_device(solar, soc, cmd_kw, p_kw, kvar):
    world = SimpleNamespace(
        column={"soc_min": 0, "soc_max": 1, "kwh": 10, "kvar_gain": 1}.get, inverters={"lag_s": 0}.get
    )
    s = SimpleNamespace(
        world=world, kva=10, kw=8, soc=soc, battery=not solar, solar=solar, sun_kw=8 * solar, step_kw=0.01
    )
    s.waiting_ticks, s.rounding_kw, s.useful_kvar, s.in_service = 0, 0, {-1: np.inf, 1: np.inf}, True
    s.cmd_kw, s.p_kw, s.cmd_kvar, s.q_kvar = np.array([[cmd_kw], [p_kw], [kvar], [kvar]])
    return Ratios(s)


@pytest.mark.parametrize(("cmd_kw", "p_kw", "high"), [(0, 7.99, -0.5), (0, 7.6, -1.05), (-0.01, 7.99, -1.00125)])
def test_the_last_of_a_spill_that_is_over_fits_the_headroom(cmd_kw, p_kw, high):
    assert one_device(True, 0, cmd_kw, p_kw, -2.2).high == pytest.approx([high])


@pytest.mark.parametrize(("soc", "held"), [(0.0009, True), (0.002, False)])
def test_a_battery_may_keep_what_its_estimate_can_be_off_by(soc, held):
    assert (one_device(False, soc, 0.02, 0.02, 4.5).high == 2).all() == held
