"""A short drill on real processes. A starved machine may miss deadlines, so only promises without one are asserted."""

from independent.drills import NOON, SUN, Drill, outage, pause
from independent.perform import perform

TIMELESS = ["safety", "durability", "idempotence", "epochs", "physics"]


def test_changes_survive_a_kill_a_wipe_and_a_freeze(tmp_path):
    faults = [*outage(9, 0, 1, "lost"), *pause(14, 1, 2.5), *outage(18, 2, 0.2)]
    drill = Drill("small", 4, NOON | {"duration_s": 36}, [SUN], faults, work_until_s=22, clients=4, contested=12)
    verdicts = perform(drill, tmp_path / "drill", seed=1)
    assert [verdicts.state(promise) for promise in TIMELESS] == ["kept"] * len(TIMELESS), verdicts.breach_lines()
    assert verdicts.sums["acknowledged"] > 0
