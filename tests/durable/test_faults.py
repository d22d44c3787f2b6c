"""Crashes, lost disks and twins. The drill's judge watches every tick of each."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, story, village
from rigs.drills.schedules import STEPS, ClientSchedule, Schedule

from fairvolt.control.registry import epochs
from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule
from fairvolt.grid.simulator import Grid
from fairvolt.grid.terminals import Terminals
from fairvolt.host.node_faults import Fault, faults
from fairvolt.host.store import VirtualDisk
from fairvolt.signals import Why

WORLD = village()
ONCE_FAILED = (22, 34, 227, 679, 915, 1600)


def with_retired_device(world=WORLD, **options):
    drill = Drill(world, **options)
    drill.run(1)
    assert drill.ask(3, "retire").status == "acknowledged"
    return drill


def come_back_retired(drill):
    drill.run(0.2)
    drill.run_until(lambda: drill.status(3)["state"] == "retired", 10)


def cut_all_power_after_an_acknowledgment(**options):
    drill = with_retired_device(**options)
    for host in range(3):
        drill.kill(host, down_ticks=1)
    come_back_retired(drill)


def lose_the_disk_after_an_acknowledgment(**options):
    drill = with_retired_device(**options)
    drill.kill(drill.host_of[3], "lost", down_ticks=1)
    come_back_retired(drill)


def wake_a_twin():
    drill = with_retired_device()
    twin = drill.freeze(0, 30)
    drill.replace_machine(0)
    drill.run(5)
    assert twin.node.fenced.all()
    assert not drill.serving[0].node.fenced.any()


def deliver_a_twins_last_commands():
    drill = with_retired_device()

    def freeze_before_sending(process):
        drill.after_step = lambda process: ()
        drill.freeze(process.host, 5)
        drill.replace_machine(process.host)
        return ["commands"]

    drill.after_step = freeze_before_sending
    drill.run(2)
    assert drill.grid.refused["fenced"] == len(drill.rows_on(0))


def test_an_acknowledged_change_outlasts_a_power_cut_everywhere():
    cut_all_power_after_an_acknowledgment()


def test_an_acknowledged_change_outlasts_its_disk():
    lose_the_disk_after_an_acknowledgment()


def test_a_twin_that_wakes_falls_silent():
    wake_a_twin()


def test_a_twins_late_commands_are_refused():
    deliver_a_twins_last_commands()


def test_twins_that_split_a_host_between_them_end_as_one():
    drill = with_retired_device()
    twin = drill.freeze(0, 10)
    successor = drill.replace_machine(0)
    twin.node.add(Fault(drill.tick + 5, "crash", drill.rows_on(0)[:2].tolist()))
    drill.run(3)
    assert (twin.node.fenced != successor.node.fenced).all()
    assert successor.node.fenced.sum() == 2
    drill.processes.remove(twin)
    drill.run_until(lambda: not successor.node.fenced.any(), 21)
    drill.run(3)
    assert (drill.judge.block.command_age_ticks == 1).all()


def test_lag_compensation_never_moves_a_retiring_device_off_neutral():
    world = replace(WORLD, inverters=replace(WORLD.inverters, lag_s=1.0), source_pu=1.06)
    drill, kvar = Drill(story(world, (6, "retire", [3], {})), rule=find_rule("corridor")), []
    drill.run(6)
    drill.run_until(lambda: kvar.append(drill.judge.block.cmd_kvar[0, 3]) or not drill.judge.block.enrolled[0, 3], 15)
    assert kvar[0] < 0 == kvar[-1]
    assert max(kvar) == 0


class UnsyncedDisk(VirtualDisk):
    """Reports a write at once, and leaves it in a cache that a power cut empties."""

    def crash(self, tick, holders, state):
        super().crash(tick, holders, "old")


def test_without_the_sync_a_change_is_lost():
    with pytest.raises(AssertionError, match="not reached"):
        cut_all_power_after_an_acknowledgment(disk=UnsyncedDisk)


def test_without_the_copies_a_change_is_lost(monkeypatch):
    monkeypatch.setattr("fairvolt.store.quorums.OTHER_COPIES", 0)
    with pytest.raises(AssertionError, match="not reached"):
        lose_the_disk_after_an_acknowledgment(backups=0)


def test_without_the_controllers_fence_a_device_is_counted_twice(monkeypatch):
    observe = epochs.Epochs.observe
    monkeypatch.setattr(epochs.Epochs, "observe", lambda self, seen, fresh: observe(self, seen, fresh & ~self.held))
    with pytest.raises(AssertionError, match="counted twice"):
        wake_a_twin()


def test_without_the_inverters_fence_a_twin_gets_through(monkeypatch):
    accept = Terminals.accept

    def believing(self, commands, *more):
        commands = commands.copy()
        rows = commands["device"][setting := commands["action"] == 1]
        commands["epoch"][setting], commands["start"][setting] = self.committed.epoch[rows], self.committed.start[rows]
        accept(self, commands, *more)

    monkeypatch.setattr(Terminals, "accept", believing)
    with pytest.raises(AssertionError):
        deliver_a_twins_last_commands()


def test_a_current_disk_goes_on_at_once_even_in_an_island():
    drill = with_retired_device(story(WORLD, (4, "silence", None, {}), (5, "crash", None, {"down_s": 1})))
    drill.run_until(lambda: drill.tick == 63, 9)
    assert drill.status(3)["state"] == "retired"
    assert (drill.judge.block.why != Why.WAITING).all()


@pytest.mark.parametrize("disk", ["old", "lost"])
def test_a_disk_that_is_behind_holds_neutral_until_a_neighbor_is_heard(disk):
    events = (
        (1, "capacity", [3], {"scale": 0.5}),
        (4, "silence", [3], {}),
        (5, "crash", [3], {"down_s": 1, "disk": disk}),
        (15, "heal", None, {}),
    )
    drill = Drill(story(WORLD, *events))
    drill.run(14)
    block = drill.judge.block
    assert drill.status(3)["state"] == "recovering"
    assert (block.cmd_kw[0, 3], block.cmd_kvar[0, 3], block.why[0, 3]) == (0, 0, Why.WAITING)
    assert np.isnan(block.soc_estimate[0, 3])
    drill.run_until(lambda: drill.status(3).get("scale") == 0.5, 4)
    drill.run(0.5)
    assert drill.host_of[3] in drill.copies(3)


def test_copies_are_restored_so_that_every_disk_can_be_lost_in_turn():
    drill = with_retired_device()
    drill.run(200)
    for host in (0, 1, 2, 0, 1, 2):
        drill.kill(host, "lost", down_ticks=5)
        drill.run_until(lambda: len(drill.copies(3)) == 3, 15)
    come_back_retired(drill)


def test_a_record_that_is_lost_everywhere_is_reseeded_only_on_request():
    drill = with_retired_device()
    for host in range(3):
        drill.kill(host, "lost", down_ticks=1)
    drill.run(15)
    assert "lost its record" in drill.ask(3, "enroll", id="again").reason
    assert drill.ask(3, "enroll", id="again", reseed=True).status == "acknowledged"
    assert drill.status(3)["state"] == "enrolled"


def test_a_change_that_was_copied_but_never_committed_does_not_come_back():
    drill = Drill(replace(WORLD, radio=replace(WORLD.radio, loss=0)))
    drill.run(1)
    owner = drill.host_of[3]
    drill.send(Request("abandoned", 3, "capacity", 0.1))
    drill.step()
    drill.kill(owner, "lost", down_ticks=10)
    drill.run(5)
    assert sum(disk.writes for disk in drill.disks.values()) >= 2
    assert drill.status(3)["scale"] == 1
    assert drill.ask(3, "capacity", scale=0.5).record.scale == 0.5


def test_an_inverter_that_forgets_is_told_again_under_a_higher_epoch():
    drill = with_retired_device()
    blocks = []
    drill.grid = Grid(WORLD, blocks.append, block_ticks=1, first_tick=drill.tick + 1)
    drill.judge.see_speakers = lambda speakers: None
    drill.run(1)
    assert not blocks[-1].enrolled[0, 3]
    assert (blocks[-1].epoch == 2).all()


def test_a_host_that_starts_late_does_not_suffer_past_faults_again():
    drill = with_retired_device(story(WORLD, (0, "crash", None, {"down_s": 0.3, "disk": "lost"})))
    for host in range(3):
        drill.kill(host, down_ticks=1)
    come_back_retired(drill)


def test_a_crash_restarts_the_radio_log_and_a_pause_does_not():
    events = (1, "crash", [1], {"down_s": 2}), (1, "pause", [2], {"down_s": 2})
    drill = Drill(story(WORLD, *events), rule=find_rule("none"))
    drill.run(2.5)
    assert drill.judge.block.running[0, :3].tolist() == [True, False, False]
    drill.run(1.5)
    assert drill.judge.block.epoch[0, :3].tolist() == [1, 2, 1]
    assert drill.judge.block.silent_ticks[0, 1] < 11 < 35 < drill.judge.block.silent_ticks[0, 2]


def test_faults_of_whole_hosts_strike_their_rows_only_in_virtual_time():
    world = story(WORLD, (1, "wipe", None, {"hosts": [1], "down_s": 2}))
    (fault,) = faults(world, np.arange(24) % 3)
    assert (fault.kind, fault.disk, fault.ids, fault.end_tick) == ("crash", "lost", list(range(1, 24, 3)), 30)
    assert faults(world) == []


@pytest.mark.parametrize("seed", [*range(2 * len(STEPS)), *ONCE_FAILED])
def test_a_seeded_fault_schedule(seed):
    assert Schedule(seed).run()["acknowledged"] >= 3


@pytest.mark.parametrize("seed", [*range(1, 13, 2), 33221])
def test_a_seeded_fault_schedule_with_reseeds_a_busy_device_and_starts_on_full_disks(seed):
    assert ClientSchedule(seed).run()["busy device: acknowledged"] >= 2
