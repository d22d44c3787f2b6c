import pytest
from audit_attack import FAULTS, verdicts


@pytest.mark.parametrize("name", FAULTS)
def test_a_breach_survives_random_events_and_its_honest_twin_has_none(name):
    dishonest, honest = verdicts(name, seed=0)
    assert dishonest == "broken" and honest in ("kept", "excused", "not exercised")
