"""The sun that an inverter does not tell."""

from types import SimpleNamespace

import pytest
from driver_box import SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint


def outputs(shares, suns_kw):
    """Of a 5 kW inverter that takes 25 polls to rise from nothing to full, told each poll what share to curtail."""
    settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1))
    values, kw = ControlValues(settings), suns_kw[0]
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for share, sun_kw in zip(shares, suns_kw, strict=True):
        reading = values.with_sun(Reading(0, 1, kw, 0, None, None))
        limit_kw = values.of(SetPoint(-share * reading.sun_kw, 0, 1, True), reading, ratings, False)["curtailment"]
        yield (kw := min(limit_kw, sun_kw, kw + 0.2))


def test_less_curtailment_never_gives_less_output():
    kw = [*outputs([0.9] * 10 + [0.3] * 30, [4] * 40)]
    assert (kw[10:], kw[-1]) == (sorted(kw[10:]), pytest.approx(0.7 * 4))


def test_a_cloud_under_a_limit_is_seen():
    assert [*outputs([0.5] * 30, [4] * 10 + [1] * 20)][-1] == pytest.approx(0.5)
