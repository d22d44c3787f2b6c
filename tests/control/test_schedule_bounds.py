"""The agreed state: why loss, duplicates, reordering and delay cannot corrupt it, and which ratio it stands for."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fairvolt.control.reading import HIGH, LOW
from fairvolt.control.rules.schedule import bounds as b
from fairvolt.control.rules.schedule.rule import Schedule

LANE = np.array([0])


@st.composite
def levels(draw):
    """Any bytes, from a nearly empty frame to a full one."""
    rng = np.random.default_rng(draw(st.integers(0, 2**32)))
    return (rng.integers(256, size=(1, *b.SHAPE)) * (rng.random(b.SHAPE) < rng.random())).astype(np.uint8)


def holding(*frames, slot=0):
    bounds = b.Bounds(1)
    bounds.advance(np.array([slot]))
    for frame in frames:
        bounds.merge(LANE, frame.copy())
    bounds.settle(LANE)
    return bounds


def frame(*claims):
    """Each claim is a row and the push that it needs at every knot."""
    made = np.zeros((1, *b.SHAPE), np.uint8)
    for row, push in claims:
        made[0, row] = b.level(np.float32(push))
    return made


def rolled(frame, slot, slots):
    frame = frame.copy()
    b.roll(frame, np.array([slot]), np.array([slot + slots]))
    return frame


def test_a_frame_is_under_100_bytes():
    assert Schedule.frame_type().itemsize < 100


@given(levels(), levels())
def test_hearing_a_frame_again_is_no_news(ours, theirs):
    bounds = holding(ours, theirs)
    bounds.changed[:] = False
    bounds.merge(LANE, theirs)
    assert not bounds.changed.any()
    np.testing.assert_array_equal(bounds.levels, holding(ours, theirs).levels)


@given(st.lists(levels(), min_size=2, max_size=5), st.randoms())
def test_order_and_batching_do_not_matter(frames, random):
    at_once = holding()
    at_once.merge(LANE.repeat(len(frames)), np.concatenate(frames))
    np.testing.assert_array_equal(at_once.levels, holding(*random.sample(frames, len(frames))).levels)


@given(levels(), levels(), st.integers(0, 40), st.integers(1, 20))
def test_a_late_frame_counts_as_if_it_had_been_on_time(ours, theirs, slot, slots):
    on_time = holding(ours, theirs, slot=slot)
    on_time.advance(np.array([slot + slots]))
    late = holding(rolled(ours, slot, slots), rolled(theirs, slot, slots), slot=slot + slots)
    np.testing.assert_array_equal(late.levels, on_time.levels)
    np.testing.assert_array_equal(late.plan, on_time.plan)


@given(levels(), levels())
def test_a_sender_is_behind_exactly_if_it_lacks_something(ours, theirs):
    assert len(holding(ours).merge(LANE, theirs)) == (theirs < ours).any()


@given(levels(), st.integers(0, 40))
def test_whatever_nobody_renews_expires(wish, slot):
    bounds = holding(wish, slot=slot)
    bounds.advance(np.array([slot + b.REST_KNOTS * b.REST_SLOTS]))
    assert not bounds.levels.any() and not bounds.plan.any() and not bounds.active.any()


@given(levels())
def test_any_bytes_stand_for_a_ratio_within_the_table(garbage):
    assert (abs(holding(garbage).plan) <= 2).all()


@given(st.floats(-2, 2, width=32))
def test_a_level_is_never_less_than_the_need_and_at_most_a_step_more(push):
    assert push - 1e-3 <= b.VALUE[b.level(np.float32(push))] <= push + 1 / b.LEVELS_PER_RATIO


def test_a_claim_that_is_not_renewed_winds_down_and_pauses_at_the_end_of_the_reserve():
    bounds, pushes = holding(frame((b.HARD + LOW, 2.0))), []
    for slot in range(1, 30):
        bounds.advance(np.array([slot]))
        pushes.append(bounds.plan[0, 0])
    assert (np.diff(pushes) <= 0).all() and pushes[-1] == 0
    assert sum(abs(push - 1) < 0.02 for push in pushes) >= 2


@pytest.mark.parametrize(
    ("claims", "ratio", "split"),
    [
        ([], 0, 0),
        ([(b.SOFT + LOW, 0.4)], 0.4, 0),
        ([(b.SOFT + HIGH, 0.4)], -0.4, 0),
        ([(b.SOFT + LOW, -0.3)], 0, 0),
        ([(b.SOFT + LOW, 1.0), (b.HARD + LOW, 1.5)], 1.5, 0),
        ([(b.SOFT + LOW, 0.6), (b.SOFT + HIGH, 0.2)], 0.2, 0),
        ([(b.SOFT + LOW, 0.6), (b.HARD + HIGH, -0.1)], 0.1, 0),
        ([(b.HARD + LOW, 1.5), (b.DIRE + HIGH, -0.5)], 0.5, 0),
        ([(b.DIRE + LOW, 0.6), (b.DIRE + HIGH, 0.2)], 0.2, 0.4),
    ],
)
def test_the_plan_is_the_ratio_nearest_zero_that_the_higher_ranks_allow(claims, ratio, split):
    bounds = holding(frame(*claims))
    np.testing.assert_allclose(bounds.plan, ratio, atol=1e-6)
    np.testing.assert_allclose(bounds.split, split, atol=1e-6)


def hear(bounds, made, high_reset_tick):
    made = made.copy()
    bounds.merge_resets(LANE, made, np.array([[b.NEVER, high_reset_tick]]))
    bounds.merge(LANE, made)
    bounds.settle(LANE)


@given(st.lists(st.tuples(levels(), st.integers(0, 3)), min_size=2, max_size=5), st.randoms())
def test_order_does_not_matter_with_resets_either(frames, random):
    first, second = holding(), holding()
    for bounds in (first, second):
        for made, reset_tick in random.sample(frames, len(frames)):
            hear(bounds, made, reset_tick)
    np.testing.assert_array_equal(first.levels, second.levels)


def test_a_reset_drops_one_side_and_a_straggler_cannot_bring_it_back():
    before = frame((b.HARD + HIGH, 1.5), (b.SOFT + LOW, -1.8))
    bounds = holding(before)
    hear(bounds, frame((b.SOFT + HIGH, 0.2)), high_reset_tick=70)
    hear(bounds, before, high_reset_tick=b.NEVER)
    np.testing.assert_array_equal(bounds.levels, frame((b.SOFT + HIGH, 0.2), (b.SOFT + LOW, -1.8)))


def drifted(surplus, deficit):
    made = frame()
    made[0, b.REST, : b.REST_KNOTS] = round(surplus / b.DRIFT_PER_LEVEL)
    made[0, b.REST, b.REST_KNOTS :] = round(deficit / b.DRIFT_PER_LEVEL)
    return made


def test_the_zone_rests_at_a_ratio_that_undoes_its_drift_of_charge():
    assert (holding(drifted(surplus=0.0, deficit=0.3)).plan == -0.5).all()
    assert (holding(drifted(surplus=0.3, deficit=0.1)).plan == 0.5).all()


def test_voltage_comes_before_recharging():
    np.testing.assert_allclose(holding(drifted(0, 0.3), frame((b.SOFT + LOW, -0.1))).plan, -0.1, atol=1e-6)


@pytest.mark.parametrize("surplus", np.arange(0, 0.5, 0.02))
def test_a_recharge_ends_at_exactly_zero(surplus):
    # Every recharge ends on the deadband's edge. A rounding error there would keep the beacons calling for good.
    bounds = holding(drifted(surplus, surplus + b.REST_DEADBAND))
    assert not bounds.plan.any() and not bounds.active.any()
