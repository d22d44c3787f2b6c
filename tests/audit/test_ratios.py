"""The table read backward, held against a plain search through the table itself."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import feeder, play

from fairvolt.audit.fairness.ratios import Outputs
from fairvolt.audit.physics.plant import Plant


@pytest.mark.parametrize("seed", range(3))
def test_a_span_is_fair_exactly_where_a_search_finds_one_ratio(seed):
    rng, line = np.random.default_rng(seed), feeder(duration_s=40)
    plant, block, shape = Plant(line), play(line), (400, 4)
    soc = rng.choice([0.1, 0.12, 0.5, 0.88, 0.9], shape).astype(np.float32)
    sun_kw = (rng.choice([0, 3, 8], shape) * plant.is_solar).astype(np.float32)
    table = plant.table(block.scale, soc, sun_kw)
    common = rng.uniform(-2, 2, (400, 1))
    kw, _ = table.power(np.clip(common + rng.normal(0, 0.015, shape), -2, 2))
    _, kvar = table.power(np.clip(common + rng.normal(0, 0.015, shape), -2, 2))
    block = replace(block, soc=soc, sun_kw=sun_kw, p_kw=kw + sun_kw, q_kvar=kvar)
    span = Outputs(plant, block, block).exact

    ratios = np.linspace(-2, 2, 4001)[:, None, None]
    (least_kw, least_kvar), (most_kw, most_kvar) = (table.power(np.clip(ratios + by, -2, 2)) for by in (-0.02, 0.02))
    fits = (least_kw - 1e-6 <= kw) & (kw <= most_kw + 1e-6) & (least_kvar - 1e-6 <= kvar) & (kvar <= most_kvar + 1e-6)
    found, width = fits.all(axis=2).any(axis=0), span.low.max(axis=1) - span.high.min(axis=1)
    assert 50 < found.sum() < 350
    assert (width[found] <= 0.04).all()
    # The audit allows a watt of rounding, which for a nearly empty battery is a hundredth of its headroom.
    assert (width[~found] > 0.04 - 0.021).all()
    assert np.mean(width[~found] > 0.038) > 0.8
