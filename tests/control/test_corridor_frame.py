"""What is said is what is heard, and meanings that share a field never pass for each other."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.control.rule import Heard
from fairvolt.control.rules.corridor import RULE
from fairvolt.control.rules.corridor.frame import Speech, decode, encode, name_of
from fairvolt.control.rules.corridor.plan import MARKS, NEVER, SHAPE, cap_key
from fairvolt.control.selection import ALL
from fairvolt.control.settings import NOBODY

YES, WARD = np.ones(1, bool), np.uint32([70_000])
PLAIN = Speech(
    stamp_s=np.array([1000.05]),
    levels=np.arange(np.prod(SHAPE), dtype=np.uint8).reshape(1, *SHAPE),
    marks=None,
    caps=None,
    rating_permille=np.float32([1500]),
    sun=np.float32([0.25]),
    v_pu=np.float32([1.0234]),
    measuring=YES,
    named=np.array([NOBODY]),
    retired=~YES,
    called=np.array([NOBODY]),
    resuming=~YES,
    shocked=YES,
    asks=np.array([1]),
    corrects=~YES,
    stranded=~YES,
    beacon=YES,
)


def heard(**changes):
    return decode(Heard(np.array([0]), encode(replace(PLAIN, **changes), np.zeros(1, RULE.frame_type()))))


def test_a_plain_frame():
    news = heard()
    assert (news.levels(ALL) == PLAIN.levels).all() and news.marks(ALL) is None and news.caps(ALL) is None
    assert [*news.v_pu, *news.sun(ALL), *news.rating_permille(ALL)] == pytest.approx([1.0234, 0.25, 1500])
    assert news.shocked and news.asks and news.beacon and news.stamp_s == PLAIN.stamp_s
    assert not (
        news.resuming or news.retired or news.name or news.called or news.insists or news.corrects or news.stranded
    )


def test_no_sun_is_not_no_panels():
    assert heard(sun=np.float32([0])).sun(ALL) == 0
    assert np.isnan(heard(sun=np.float32([np.nan])).sun(ALL))


def test_marks_keep_their_dates():
    marks = np.array([[9_000, 16_000] + [NEVER] * (MARKS - 2)])
    assert (heard(marks=marks).marks(ALL) == marks).all()


def test_a_cap_displaces_only_what_shares_its_side():
    (key,) = cap_key(np.array([10_030]), np.array([0.4321]))
    low, high = heard(caps=np.array([[key, NEVER]])), heard(caps=np.array([[NEVER, key]]))
    assert low.caps(ALL).tolist() == [[key, NEVER]] and high.caps(ALL).tolist() == [[NEVER, key]]
    assert low.rating_permille(ALL) == 0 and low.sun(ALL) == pytest.approx(0.25)
    assert high.rating_permille(ALL) == 1500 and np.isnan(high.sun(ALL))


def test_neither_a_name_nor_a_retirement_is_a_voltage():
    asking, retired = heard(named=WARD, called=WARD), heard(named=WARD, retired=YES)
    assert (asking.v_pu, asking.name, asking.called) == (0, name_of(WARD), name_of(WARD))
    assert retired.retired and not (retired.v_pu or retired.name or asking.retired)
