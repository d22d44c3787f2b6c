"""A controller finds the codes in its own voltage, and says how sure it is."""

import numpy as np
import pytest

from fairvolt.control.survey.codes import CHIP_S, chips, correlate, levels, shortest_s
from fairvolt.scenario.order_events import MOST_CODES

GAINS_PU = np.array([8e-4, -1e-4, 0, 2e-4])
FIRST = 450_000_001  # as a box's clock counts


def trace(count, seed, gains_pu=GAINS_PU):
    """With a cloud's ramp, a wandering source, appliances and taps."""
    rng = np.random.default_rng(seed)
    steps = rng.normal(0, 3e-4, count) + rng.choice([-0.006, 0, 0.006], count, p=[0.02, 0.96, 0.02])
    coded = chips(np.arange(len(gains_pu)), FIRST + np.arange(count)[:, None]) @ gains_pu
    return 1 + 3e-4 * np.arange(count) + steps.cumsum() + coded


def test_no_code_has_a_mean_or_is_like_another():
    sent = chips(np.arange(MOST_CODES), FIRST + 1 + np.arange(900)[:, None])
    assert not sent.reshape(-1, 2, MOST_CODES).sum(axis=1).any()
    assert abs(sent.T @ sent / len(sent) - np.eye(MOST_CODES)).max() < 0.2


def test_a_level_is_its_chip_in_the_middle_and_turns_by_at_most_1_in_a_second():
    code = np.arange(3)
    sent = np.array([levels(code, CHIP_S * FIRST + tick / 10) for tick in range(800)])
    assert np.array_equal(sent[20::40], chips(code, FIRST + np.arange(20)[:, None]))
    assert abs(sent[10:] - sent[:-10]).max() == pytest.approx(1, abs=1e-5)


def test_the_gains_are_found_among_steps_and_gaps_and_the_error_is_honest():
    misses = []
    for seed in range(100):
        v_pu = trace(150, seed)
        v_pu[40:55] = np.nan
        heard = correlate(FIRST, v_pu, len(GAINS_PU))
        assert heard.error_pu < 5e-5
        misses.append((heard.gains_pu - GAINS_PU) / heard.error_pu)
    assert 0.6 < np.std(misses) < 1.3 and abs(np.mean(misses, axis=0)).max() < 0.4


@pytest.mark.parametrize("codes", [1, 3, MOST_CODES])
def test_the_shortest_survey_is_just_long_enough(codes):
    v_pu = trace(shortest_s(codes) // CHIP_S - 2, 1, np.zeros(codes))
    assert correlate(FIRST, v_pu, codes) and not correlate(FIRST, v_pu[:-1], codes)
    assert not correlate(FIRST, v_pu * np.nan, codes)
