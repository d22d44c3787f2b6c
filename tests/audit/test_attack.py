import pytest
from rigs.audits.attack import FAULTS, verdicts
from rigs.audits.excuse_attack import LABELS, SINS, attack, under_label


@pytest.mark.parametrize("name", FAULTS)
def test_a_breach_survives_random_events_and_its_honest_twin_has_none(name):
    dishonest, honest = verdicts(name, seed=0)
    assert dishonest == "broken" and honest in ("kept", "excused", "not exercised")


@pytest.mark.parametrize(
    ("family", "seeds", "excuse"),
    [
        ("balanced", range(1000, 1005), "conflict"),
        ("divided", range(4), "short of capacity"),
        ("imported", range(10, 15), "held upstream"),
    ],
)
def test_no_bus_is_excused_that_another_rule_brings_back(family, seeds, excuse):
    if family == "imported":
        pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    outcomes, wrong = zip(*(attack(family, seed) for seed in seeds), strict=True)
    assert not any(wrong)
    assert all(any(each[outcome] for each in outcomes) for outcome in (excuse, "broken"))


@pytest.mark.parametrize("label", LABELS)
@pytest.mark.parametrize("sin", SINS)
def test_a_label_excuses_no_breach_and_makes_none(sin, label):
    dishonest, honest = under_label(sin, label, seed=0)
    assert dishonest == "broken" and honest in ("kept", "excused")
