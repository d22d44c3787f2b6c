"""A host's tick does not grow with the number of its devices that have been changed. Work is counted, not timed."""

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, story, village

from fairvolt.control.registry.owner import RecordOwner
from fairvolt.control.registry.placement import backup_holder
from fairvolt.control.registry.timers import BackgroundTimers
from fairvolt.control.rules import find_rule

DEVICES = 600
SCALES = [0.25, 0.5, 0.0]  # the last is retired


@pytest.fixture
def drill():
    """All but two devices are on host 0, so hardly any finds a holder on another host by radio."""
    changes = [(1, "capacity", range(at, DEVICES, 3), {"scale": scale}) for at, scale in enumerate(SCALES[:2])]
    world = story(village(DEVICES), *changes, (1, "retire", range(2, DEVICES, 3), {}))
    drill = Drill(world, placed=[*[0] * (DEVICES - 2), 1, 2], rule=find_rule("none"))
    drill.run(8)
    return drill


def test_checks_that_find_no_holder_by_radio_keep_to_a_budget(drill):
    drill.run(10)
    before = drill.mail_sent
    drill.run(10)
    assert drill.mail_sent - before < 2 * DEVICES


def test_a_backup_host_gets_its_lost_copies_though_the_radio_has_no_room_for_checks(drill):
    replicas = drill.serving[1].node.core._registry.replicas
    for device in range(DEVICES - 2):
        replicas.versions(backup_holder(1), device).clear()
    drill.run(20)
    assert all(max(replicas.versions(backup_holder(1), device), default=0) for device in range(DEVICES - 2))


def test_a_host_that_returns_has_all_records_in_force_at_once_and_steps_few_owners_in_any_tick(drill, monkeypatch):
    before = [drill.status(device) for device in range(DEVICES)]
    drill.kill(0, down_ticks=5)
    steps, step = [], RecordOwner.step
    monkeypatch.setattr(RecordOwner, "step", lambda self, tick, *rest: (steps.append(tick), step(self, tick, *rest)))
    drill.run(1)
    for name in ("state", "version", "scale"):
        assert [drill.status(device)[name] for device in range(DEVICES)] == [each[name] for each in before]
    assert drill.serving[0].node.core.scale.tolist() == (SCALES * DEVICES)[: DEVICES - 2]
    assert settle(drill, "later", device=DEVICES - 3, scale=0.5).status == "acknowledged"
    drill.run(8)
    assert np.bincount(steps).max() < DEVICES / 3


def test_a_record_that_rests_is_copied_to_a_backup_host_that_has_lost_its_disk(drill):
    drill.kill(0, down_ticks=5)
    drill.kill(1, "lost", down_ticks=8)
    drill.run(2)
    assert {entry.device for entry in drill.disks[1].load([backup_holder(1)])} >= {*range(DEVICES - 2)}


@pytest.mark.parametrize("count", [10, 7500, 30_000])
def test_checks_that_fall_due_together_are_spread_out_and_none_is_put_off(count):
    timers, due = BackgroundTimers(1), {}
    for tick in range(900):
        for device in range(count if tick in (0, 200) else 0):
            timers.check_soon(tick, device, count)
        checked = timers.checks(tick, lambda device: 0)
        assert len(checked) < max(60, count / 250)
        due |= dict.fromkeys(checked)
    assert len(due) == count
