"""A known breach cannot grow unseen."""

from pathlib import Path

import pytest
from known_faults import KNOWN_SIZES, StillBroken, assert_kept


def test_each_known_size_is_of_a_test_that_exists():
    for file, tests in KNOWN_SIZES.items():
        source = (Path(__file__).parents[1] / file).read_text()
        assert not [test for test in tests if f"def {test.partition('[')[0]}(" not in source]


@pytest.mark.parametrize(("count", "failure"), [(100, StillBroken), (130, AssertionError)])
def test_a_breach_that_has_grown_is_a_plain_failure(monkeypatch, request, count, failure):
    monkeypatch.setitem(KNOWN_SIZES, "project/test_known_faults.py", {request.node.name: {"unfair": 100}})
    fairness = {"kept": False, "counts": {"unfair": count}, "breaches": []}
    with pytest.raises(AssertionError) as raised:
        assert_kept({"promises": {"fairness": fairness}}, "fairness: unfair")
    assert raised.type is failure
