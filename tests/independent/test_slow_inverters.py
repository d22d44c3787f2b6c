"""What the checker allows an inverter for its poll and dead time, and no more."""

from types import SimpleNamespace

import numpy as np
import pytest

from independent.fairness import until_back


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
