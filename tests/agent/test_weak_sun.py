"""OpenDER moves its limit at a fixed rate, from where it stands. In virtual time."""

from types import SimpleNamespace

from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, WORLD, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint
from fairvolt.launch.pilot.der import Der
from fairvolt.units import TICK_S, TICKS_PER_S


def seconds_until_a_spill_shows(sun_kw):
    """It has been at the end of its vars for 20 s, and is then told to spill all of its sun."""
    settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1), told={"poll_s": 1, "lag_s": 2.2})
    values, der = ControlValues(settings), Der(WORLD, SOLAR_ROW)
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for tick in range(-20 * TICKS_PER_S, 20 * TICKS_PER_S):
        if tick % TICKS_PER_S == 0:
            reading = values.interpret(Reading(tick * TICK_S, 1.05, der.w / 1000, der.var / 1000, None, None))
            kvar, limit_kw = values.of(SetPoint(-sun_kw * (tick >= 0), -3, 1, True), reading, ratings, False).values()
        der.step(1.05, 1000 * sun_kw, 1000 * kvar, 1000 * limit_kw, None)
        if tick >= 0 and der.w < 900 * sun_kw:
            assert tick > 0
            return tick * TICK_S
    raise AssertionError("it never spills")


def test_a_spill_begins_soon_in_strong_sun():
    assert seconds_until_a_spill_shows(4.5) < 5


@still_broken("its limit must first come down from 100% to the output")
def test_and_in_weak_sun():
    assert_mended((late_s := seconds_until_a_spill_shows(1.5)) < 5, late_s)
