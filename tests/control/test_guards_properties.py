"""Properties of the guards, over the whole range of devices."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fairvolt.control.command import guards
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S

power = st.floats(-5000, 5000, width=32)
steps = st.floats(2**-10, 512, width=32)
ramps = st.floats(0.01, 1000)
rooms = st.one_of(st.floats(-0.01, 0.05), st.floats(0, 1e4))
lags = st.one_of(st.just(0.0), st.floats(0.01, 5))


def single(*values):
    return [np.array([value], np.float32) for value in values]


def delivered_kwh(command_kw, flowing_kw, ramp_kw_s, lag_s):
    """The most that the battery is ever down by, if this command is the last: held, then ramped, all through a lag."""
    ticks = np.arange(COMMAND_LIFE_TICKS + 600 + int(command_kw / ramp_kw_s / TICK_S))
    set_point = np.maximum(command_kw - ramp_kw_s * TICK_S * np.maximum(ticks - COMMAND_LIFE_TICKS, 0), 0)
    decay, kws, most_kws = np.exp(-TICK_S / lag_s) if lag_s else 0, 0, 0
    for target_kw in set_point.tolist():
        flowing_kw = target_kw + (flowing_kw - target_kw) * decay
        kws += flowing_kw * TICK_S
        most_kws = max(most_kws, kws)
    return most_kws / 3600


@settings(max_examples=300)
@given(st.floats(0, 0.3), st.floats(-50, 50), st.floats(0.05, 1000), lags)
def test_the_last_command_stops_inside_the_room(room_kwh, flowing_kw, ramp_kw_s, lag_s):
    command_kw = float(guards.stoppable_kw(*single(room_kwh, flowing_kw, ramp_kw_s, lag_s))[0])
    unavoidable_kwh = delivered_kwh(0, flowing_kw, ramp_kw_s, lag_s)
    assert delivered_kwh(command_kw, flowing_kw, ramp_kw_s, lag_s) <= max(room_kwh, unavoidable_kwh) + 1e-7


@given(rooms, rooms, power, ramps, lags)
def test_more_room_never_allows_less_and_no_room_allows_nothing(room_kwh, other_kwh, flowing_kw, ramp_kw_s, lag_s):
    less, more, none = (
        guards.stoppable_kw(*single(room, flowing_kw, ramp_kw_s, lag_s))[0]
        for room in (*sorted([room_kwh, other_kwh]), min(room_kwh, 0))
    )
    assert none == 0 <= less <= more < np.inf


@given(power, power, steps)
def test_a_ramped_command_moves_toward_the_wish_by_at_most_a_step(wanted, in_force, step):
    got = float(guards.ramped(*single(wanted, in_force, step))[0])
    rounding = 1e-6 * (abs(in_force) + step)
    assert min(wanted, in_force) <= got <= max(wanted, in_force)
    assert abs(abs(got - in_force) - min(step, abs(wanted - in_force))) <= rounding


@given(power, power, st.floats(-4, 4), steps)
def test_a_first_command_is_within_a_step_of_set_point_and_output_and_no_bolder_than_expiry_or_the_wish(
    wanted, in_force, steps_apart, step
):
    actual = float(np.float32(in_force + steps_apart * step))
    got, fits = guards.resumed(*single(wanted, in_force, actual, step))
    rounding = 1e-6 * (abs(in_force) + 4 * step)
    expired = np.sign(in_force) * max(abs(in_force) - step, 0)
    lows, highs = (
        (in_force - step, actual - step, min(wanted, expired)),
        (in_force + step, actual + step, max(wanted, expired)),
    )
    if fits[0]:
        assert max(lows) - rounding <= float(got[0]) <= min(highs) + rounding
    else:
        assert max(lows) >= min(highs) - rounding


@given(power, power, steps)
def test_a_settled_inverter_can_always_be_resumed(wanted, in_force, step):
    assert guards.resumed(*single(wanted, in_force, in_force, step))[1][0]


@given(power, power, ramps, st.floats(guards.QUICK_LAG_S + 0.001, 5))
def test_hurrying_only_adds_in_the_direction_of_the_shortfall(wanted, actual, ramp_kw_s, lag_s):
    got = float(guards.hurried(*single(wanted, actual, ramp_kw_s, lag_s))[0])
    assert (got - wanted) * (wanted - actual) >= 0
    assert guards.hurried(*single(wanted, wanted, ramp_kw_s, lag_s))[0] == wanted
