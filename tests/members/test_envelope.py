"""A section's extremes merge the same way however frames arrive, and follow a value down as well as up."""

import numpy as np
import pytest

from fairvolt.compiled import kernel
from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.steppers.envelope import ENTRIES, NOTHING_PU, Envelope, is_known
from fairvolt.control.steppers.frames import FRAME

CROSSING_S = 4.0


def envelope(lanes):
    held = Envelope(lanes)
    held.start(CROSSING_S)
    return held


@kernel
def write(held, lanes, frames):
    for i, lane in enumerate(lanes):
        held[lane].write(frames[i])


@kernel
def offer(held, own_pu):
    for lane, own in enumerate(own_pu):
        held[lane].offer((own, own, own, own, own, own, own, own))


@kernel
def grow_older(held, passed_s):
    for lane in range(len(held)):
        held[lane].grow_older(np.float32(passed_s))


@kernel
def merge(held, lanes, frames, flight_s):
    for i, lane in enumerate(lanes):
        held[lane].merge(frames[i], flight_s)
    for lane in lanes:
        held[lane].settle()


@kernel
def void(held, lane, entry):
    held[lane].void(entry)


def frames_of(held, lanes):
    frames = np.zeros(len(lanes), FRAME)
    write(held, np.array(lanes), frames)
    return frames


def exchange(held, own_pu, seconds):
    """Lanes in a line, each offering its value and telling its two neighbors of any news. Returns the frames sent."""
    lanes, sent = np.arange(len(own_pu)), 0
    for _ in range(round(seconds * 10)):
        offer(held, np.float32(own_pu))
        senders = np.flatnonzero(held.has_news)
        frames, sent = frames_of(held, senders), sent + len(senders)
        grow_older(held, 0.1)
        for hearers in (senders - 1, senders + 1):
            real = (hearers >= 0) & (hearers < len(lanes))
            merge(held, hearers[real], frames[real], 0.1)
    return sent


def test_a_frame_is_small_enough_for_the_radio():
    assert FRAME.itemsize <= FRAME_LIMIT_BYTES


@pytest.mark.parametrize("seed", range(50))
def test_order_and_repeats_do_not_matter(seed):
    rng, frames = np.random.default_rng(seed), np.zeros(12, FRAME)
    for name, most in (("value", 3000), ("age_ticks", 1200), ("generation", 3)):
        frames[name] = rng.integers(0, most, (12, ENTRIES))
    at_once, shuffled = envelope(1), envelope(1)
    at_once.crossing_s = shuffled.crossing_s = 0  # so nothing is young, and kept against a new generation
    merge(at_once, np.zeros(12, int), frames, 0.0)
    for part in np.array_split(rng.permutation(np.r_[np.arange(12), rng.integers(0, 12, 9)]), 7):
        merge(shuffled, np.zeros(3, int), frames[part], 0.0)
    assert frames_of(shuffled, [0]) == frames_of(at_once, [0])


def test_the_far_end_follows_the_highest_value_up_and_down():
    held, own_pu = envelope(10), np.full(10, -0.03)
    for far_pu, middle_pu in ((-0.005, -0.03), (0.01, -0.02), (-0.04, -0.02), (-0.04, -0.03)):
        own_pu[9], own_pu[5] = far_pu, middle_pu
        exchange(held, own_pu, CROSSING_S + 3)
        assert held.value_pu[0] == pytest.approx(own_pu.max(), abs=1e-4)


def test_a_steady_section_stays_known_and_says_little():
    held, own_pu = envelope(10), np.linspace(-0.05, -0.03, 10)
    exchange(held, own_pu, 5)
    assert exchange(held, own_pu, 300) / 10 / 300 < 0.05
    assert held.value_pu[0] == pytest.approx(-0.03, abs=1e-4)


def test_a_value_whose_device_has_gone_lapses():
    held = envelope(1)
    frame = np.zeros(1, FRAME)
    merge(held, np.zeros(1, int), frame, 0.0)
    assert is_known(held.value_pu[:]).all()
    exchange(held, [NOTHING_PU], 101)
    assert not is_known(held.value_pu[:]).any()


def test_a_value_that_falls_as_slowly_as_entries_decay_never_lapses():
    held = envelope(3)
    for second in range(220):
        exchange(held, [-0.2, -0.2, -0.06 - 1.4e-4 * second], 1)
        assert (held.value_pu[0] > -0.1).all()


@pytest.mark.parametrize(("age_s", "kept"), [(1, True), (CROSSING_S + 1, False)])
def test_urgent_news_that_is_still_on_its_way_outlives_a_new_generation(age_s, kept):
    held = envelope(2)
    offer(held, np.float32([0.002]))
    grow_older(held, float(age_s))
    void(held, 1, 0)
    merge(held, np.array([0]), frames_of(held, [1]), 0.1)
    merge(held, np.array([1]), frames_of(held, [0]), 0.1)
    assert is_known(held.value_pu[1][0]) == kept
