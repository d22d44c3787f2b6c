"""The ratio table against the words of the promises."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fairvolt.table import reach
from fairvolt.units import BATTERY, SOLAR

ratings = st.floats(0.1, 5000)
energies = st.one_of(st.just(0.0), st.floats(-5, 1e4))
devices = st.tuples(st.sampled_from([SOLAR, BATTERY]), ratings, ratings, energies, energies, st.floats(0, 1))
RATIOS = np.linspace(-2, 2, 81)


def table(kind, kva, kw, above_kwh, below_kwh, sun):
    return reach(*(np.array([value]) for value in (kind, kva, kw, above_kwh, below_kwh, sun * kw)))


def promised_kw(u, kind, kva, kw, above_kwh, below_kwh, sun):
    reserve = max(abs(u) - 1, 0)
    if kind == SOLAR:
        return -reserve * sun * kw if u < 0 else 0
    energy_kwh = above_kwh if u > 0 else below_kwh
    if energy_kwh <= 0:
        return 0
    limit = min(kw, kva * math.sqrt(1 - 0.44**2))
    headroom = min(limit, energy_kwh / 2)
    return math.copysign(min(abs(u), 1) * headroom + reserve * (limit - headroom), u)


@given(devices)
def test_the_table_is_the_promised_one(device):
    kw, kvar = table(*device).power(RATIOS)
    assert kw == pytest.approx([promised_kw(u, *device) for u in RATIOS], abs=1e-9)
    assert kvar == pytest.approx(np.clip(RATIOS, -1, 1) * 0.44 * device[1])


@given(devices)
def test_output_rises_with_the_ratio_and_has_its_sign(device):
    for output in table(*device).power(RATIOS):
        assert (np.diff(output) >= -1e-9).all() and (output * RATIOS >= 0).all()


@given(devices)
def test_a_battery_stays_inside_its_ratings(device):
    _, kva, rated_kw, *_ = device
    kw, kvar = table(BATTERY, *device[1:]).power(RATIOS)
    assert (np.hypot(kw, kvar) <= kva * (1 + 1e-12)).all() and (abs(kw) <= rated_kw * (1 + 1e-12)).all()
