"""A cut that lies several steps of the ramp below the output comes into force, whatever holds that output."""

from itertools import pairwise, product
from types import SimpleNamespace

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, settings_of
from rigs.boxes.standby_box import LEGACY

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint

POLL_S, RAMP_KW_S = 0.3, 1


def test_a_batterys_job_follows_a_second_cut_to_0(box):
    box = box(BATTERY_ROW, LEGACY)
    box.server.job_w = 5000
    box.assume_probed()
    box.drive(0, 0, after(2))
    for scale in 0.6, 0, 0.4:
        box.drive(0, 0, box.gives(5 * scale, 0), scale=scale, limit_s=5)
    assert box.driver.lease == 1


def outputs_kw(settings, takes_span, own_kw, set_points):
    """Of an inverter that obeys at once. By the end its commands must count as inside the last scale."""
    inverter = SimpleNamespace(make="", nameplate=Nameplate(5.6, 5, None, None, None, None))
    values, ratings, kws, kvar = ControlValues(settings), Ratings(settings, inverter), [own_kw], 0
    for poll, wanted in enumerate(set_points):
        reading = values.interpret(Reading(poll * POLL_S, 1, kws[-1], kvar, None, 0.6))
        commands = values.of(wanted, reading, ratings, quick_battery=False, takes_span=takes_span)
        kw, kvar = commands.get(BATTERY_CONTROL, UNUSED), commands[VAR_CONTROL]
        free_kw = min(own_kw, commands.get(LIMIT_CONTROL, UNUSED))
        kws.append(values.span.nearest(own_kw) if values.span else free_kw if kw == UNUSED else kw)
    assert values.scale == set_points[-1].scale
    return kws


@pytest.mark.parametrize(("row", "takes_span"), [(BATTERY_ROW, True), (BATTERY_ROW, False), (SOLAR_ROW, False)])
@pytest.mark.parametrize(("first", "then"), [(1, 0), (1, 0.3), (0.6, 0), (0.6, 0.1), (0.8, 0.5)])
def test_it_does_beside_any_job_and_any_set_point(row, takes_span, first, then):
    settings = settings_of(row, ("127.0.0.1", 0), {"ramp_kw_s": RAMP_KW_S})
    own_kws = (5, 3, 0, -3, -5) if row == BATTERY_ROW else (5, 3)
    for own_kw, kw, kvar in product(own_kws, (0, 2, -2), (0, 2.4)):
        idle, before, cut = (SetPoint(kw * each, kvar * each, each, True) for each in (0, first, then))
        kws = outputs_kw(settings, takes_span, own_kw, [idle._replace(scale=1)] * 20 + [before] * 40 + [cut] * 40)
        assert max(map(abs, kws[-20:])) <= 5 * then + 1e-6, (own_kw, kw, kvar)
        steps = [abs(a) - abs(b) for a, b in pairwise(kws[-41:])]
        assert max(steps) <= RAMP_KW_S * POLL_S + 1e-3, (own_kw, kw, kvar)
