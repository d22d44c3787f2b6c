import pytest
from grid_schedules import FAULTS, ChangeLost, Schedule

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection import Recollection


@pytest.mark.parametrize("seed", [*range(len(FAULTS)), 14, 30, 805, 1218])
def test_installations_and_changes_outlast_any_fault_of_one_disk(seed, tmp_path):
    done = Schedule(seed, tmp_path).run()
    assert done[FAULTS[seed % len(FAULTS)]] and done["installed"] and done["acknowledged"] > 10


@pytest.mark.parametrize("fault", ["lost with a host", "old with a host"])
def test_a_host_that_shared_the_disk_waits_for_the_others(fault, tmp_path):
    assert Schedule(FAULTS.index(fault), tmp_path, others_late=True).run(rounds=1)["acknowledged"]


TOO_FRESH = pytest.mark.xfail(strict=True, raises=ChangeLost, reason="it looks like a crash before the commit")


@pytest.mark.parametrize("after_ticks", [30, pytest.param(0, marks=TOO_FRESH)])
def test_a_change_outlasts_a_power_cut_and_a_shared_disk_from_just_before_it(after_ticks, tmp_path):
    Schedule(0, tmp_path).restore_after_one_change(after_ticks)


@pytest.mark.parametrize(
    ("fault", "owner", "name", "stand_in"),
    [
        ("lost", Part, "catch_up", lambda *_: 0),
        ("lost with a host", Recollection, "_take_copies", lambda *_: None),
        ("old", Backing, "_offer", lambda *_: None),
    ],
)
def test_a_schedule_notices_a_missing_safeguard(fault, owner, name, stand_in, tmp_path, monkeypatch):
    monkeypatch.setattr(owner, name, stand_in)
    with pytest.raises(AssertionError):
        Schedule(FAULTS.index(fault), tmp_path).run(rounds=1)
