"""What is said is what is heard, and meanings that share a field never pass for each other."""

import numpy as np
import pytest

from fairvolt.control.rule import Heard
from fairvolt.control.rules.corridor import RULE
from fairvolt.control.rules.corridor.frame import Decoder, Speech, name_of
from fairvolt.control.rules.corridor.plan import MARKS, NEVER, SHAPE, cap_key
from fairvolt.control.settings import NOBODY

WARD = np.uint32(70_000)
LEVELS = np.arange(np.prod(SHAPE), dtype=np.uint8).reshape(SHAPE)
PLAIN = {"stamp_s": 1000.05, "rating_permille": 1500, "sun": 0.25, "v_pu": 1.0234, "named": NOBODY, "called": NOBODY}
PLAIN |= {"measuring": True, "shocked": True, "asks": 1, "beacon": True}


def heard(marks=NEVER, caps=NEVER, **changes):
    speech, frames = Speech(1), np.zeros(1, RULE.frame_type())
    speech.plan.levels, speech.plan.marks, speech.plan.caps = LEVELS, marks, caps
    for name, value in (PLAIN | changes).items():
        setattr(speech, name, value)
    speech.encode(frames)
    return Decoder().decode(Heard(np.array([0]), frames), 1).said


def test_a_plain_frame():
    said = heard()
    assert (said.plan.levels[0] == LEVELS).all() and {*said.plan.marks[0], *said.plan.caps[0]} == {NEVER}
    assert [said.v_pu[0], said.sun[0], said.rating_permille[0]] == pytest.approx([1.0234, 0.25, 1500])
    assert said.shocked[0] and said.asks[0] and said.beacon[0] and said.stamp_s[0] == PLAIN["stamp_s"]
    unsaid = said.resuming, said.retired, said.name, said.called, said.insists, said.corrects, said.stranded
    assert not any(field[0] for field in unsaid)


def test_no_sun_is_not_no_panels():
    assert heard(sun=0).sun[0] == 0
    assert np.isnan(heard(sun=np.nan).sun[0])


def test_marks_keep_their_dates():
    marks = [9_000, 16_000] + [NEVER] * (MARKS - 2)
    assert heard(marks=marks).plan.marks[0].tolist() == marks


def test_a_cap_displaces_only_what_shares_its_side():
    key = cap_key(10_030, 0.4321)
    low, high = heard(caps=[key, NEVER]), heard(caps=[NEVER, key])
    assert low.plan.caps[0].tolist() == [key, NEVER] and high.plan.caps[0].tolist() == [NEVER, key]
    assert low.rating_permille[0] == 0 and low.sun[0] == pytest.approx(0.25)
    assert high.rating_permille[0] == 1500 and np.isnan(high.sun[0])


def test_neither_a_name_nor_a_retirement_is_a_voltage():
    asking, retired = heard(named=WARD, called=WARD), heard(named=WARD, retired=True)
    assert (asking.v_pu[0], asking.name[0], asking.called[0]) == (0, name_of(WARD), name_of(WARD))
    assert retired.retired[0] and not (retired.v_pu[0] or retired.name[0] or asking.retired[0])


def test_deliveries_are_sorted_by_lane_and_otherwise_keep_their_order():
    frames = np.zeros(3, RULE.frame_type())
    news = Decoder().decode(Heard(np.array([3, 1, 3, 1]), frames, np.array([2, 1, 0, 2])), 4)
    assert (news.lane.tolist(), news.frame.tolist()) == ([1, 1, 3, 3], [1, 2, 2, 0])
    assert [list(news.of(lane)) for lane in range(4)] == [[], [0, 1], [], [2, 3]]
