"""The corridor's agreed state: why loss, repeats and reordering cannot corrupt it, and which ratio it stands for."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fairvolt.compiled import kernel
from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.rules import find_rule, rule_names
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.agree.merge import Merger
from fairvolt.control.rules.corridor.frame import News, Said
from fairvolt.control.rules.corridor.plan import (
    GUARD,
    MARKS,
    NEVER,
    SHAPE,
    VALUE,
    Plan,
    choose_ratio,
    level,
    ramp,
    roll,
)
from fairvolt.control.sensing.reading import HIGH, LOW

LANE = np.array([0])


@st.composite
def frames(draw):
    """Any levels, from nearly empty to full, and marks that often tie."""
    rng = np.random.default_rng(draw(st.integers(0, 2**32)))
    levels = (rng.integers(256, size=(1, *SHAPE)) * (rng.random(SHAPE) < rng.random())).astype(np.uint8)
    return levels, rng.choice([NEVER, NEVER, 5, 9], (1, MARKS))


@kernel
def merge_all(drafts: Draft, news: News, merger: Merger) -> None:
    merger.merge(drafts, news, 0)


def merged(*ticks):
    """Each tick is one frame, or a list of them."""
    draft = Draft(1)
    draft.plan.start()
    draft.plan.slot, draft.timetable.period_s = 0, 5
    for tick in ticks:
        heard = tick if isinstance(tick, list) else [tick]
        said = Said(count := len(heard))
        said.plan.levels, said.plan.marks = map(np.concatenate, zip(*heard, strict=True))
        said.marked = (said.plan.marks[:] != NEVER) @ (1 << np.arange(MARKS))
        deliveries = LANE.repeat(count), np.arange(count), [0, count]
        merge_all(draft, News(*map(np.uint32, deliveries), said), Merger())
    return draft.plan.levels[:], draft.plan.marks[:]


def rolled(frame, slots):
    levels = frame[0].copy()
    roll(levels[0], slots)
    return levels, frame[1]


@kernel
def claim_now(plans: Plan, wanted: int) -> None:
    plans[0].claim(LOW, GUARD, 0, wanted)


def assert_same(one, other):
    np.testing.assert_array_equal(one[0], other[0])
    np.testing.assert_array_equal(one[1], other[1])


@given(frames(), frames(), frames())
def test_the_merge_ignores_order_grouping_and_repeats(a, b, c):
    assert_same(merged(a), a)
    assert_same(merged(a, b, c), merged(c, b, a, b, c))
    assert_same(merged(merged(a, b), c), merged(a, merged(b, c)))


@given(frames(), frames(), frames())
def test_frames_that_come_in_one_tick_merge_as_if_one_by_one(a, b, c):
    assert_same(merged([a, b, c]), merged(a, b, c))


@given(frames(), frames(), st.integers(0, 30))
def test_fading_commutes_with_the_merge(a, b, slots):
    assert_same(rolled(merged(a, b), slots), merged(rolled(a, slots), rolled(b, slots)))


@given(st.floats(-2, 2, width=32))
def test_a_level_is_the_least_that_meets_a_push(push):
    (found,) = level(np.float32([push]))
    assert VALUE[found - 1] < push <= VALUE[found] + 2e-5


@given(st.integers(0, 2**32))
def test_the_ratio_keeps_guards_then_limits_and_pushes_no_side_out_for_the_other(seed):
    limit, guard = np.sort(VALUE[np.random.default_rng(seed).integers(256, size=(2, 2, 500))], axis=0)
    ratio, slack = np.array([choose_ratio(*needs, 0, 0) for needs in zip(guard.T, limit.T, strict=True)]), 1e-5
    roomy, bearable = guard.sum(axis=0) <= 0, limit.sum(axis=0) <= 0
    np.testing.assert_allclose(ratio[roomy], np.clip(0, guard[LOW], -guard[HIGH])[roomy], atol=slack)
    assert ((ratio >= limit[LOW] - slack) & (-ratio >= limit[HIGH] - slack))[bearable].all()
    # A side that would be in band at 0 stays in band, and one that would not is made no worse.
    assert (ratio >= np.minimum(limit[LOW], 0) - slack)[~bearable].all()
    assert (-ratio >= np.minimum(limit[HIGH], 0) - slack)[~bearable].all()
    assert roomy.any() and (bearable & ~roomy).any() and not bearable.all()


@pytest.mark.parametrize("rule", rule_names())
def test_a_frame_fits_the_radio(rule):
    assert find_rule(rule).frame_type().itemsize <= FRAME_LIMIT_BYTES < 100


def test_a_fading_need_dwells_at_the_end_of_the_headroom():
    """A slow battery near its floor takes that long to leave its reserve."""
    claim_now(plan := Plan(1), int(level(2)))
    faded = VALUE[plan.levels[0][LOW, GUARD]]
    assert np.count_nonzero((faded <= 1) & (faded > 0.98)) == 2 and faded[-1] < 0.2


@pytest.mark.parametrize(("start", "end"), [(0.5, 2), (2, 0.4), (1, 2), (-1, -0.2), (0.3, -1.6)])
def test_a_steep_ramp_rests_where_the_reserve_begins(start, end):
    share = np.linspace(0, 1, 101)
    ratio = ramp(*(np.full_like(share, knot) for knot in (start, end)), share, share >= 0)
    assert ratio[[0, -1]] == pytest.approx([start, end])
    assert (np.diff(ratio) * (end - start) > -1e-9).all()
    assert np.isclose(abs(ratio), 1).sum() in (20, 21)
