"""A host holds its inverters to what they have shown it."""

import errno
from contextlib import closing

import numpy as np
import pytest
from rigs.drills.hosts import Drill, village
from rigs.processes.real_cluster import until

from fairvolt.control.registry.records import DeviceRecord
from fairvolt.grid import nameplates
from fairvolt.host.inbox import Inbox
from fairvolt.host.shown import Shown
from fairvolt.signals import COMMAND, MEASUREMENT, Action
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.recall import Source

CUT = DeviceRecord(7, 2001, 0.5, True, 0.0)


def see_cut(shown):
    measured, commands = np.zeros(2, MEASUREMENT), np.zeros(2, COMMAND)
    for rows in (measured, commands):
        rows["device"], rows["epoch"], rows["version"] = (3, 7), 2, (0, CUT.version)
    measured["in_kwh"] = measured["out_kwh"] = 1
    commands["action"], commands["scale"], commands["enrolled"] = Action.SET, (1, CUT.scale), True
    shown.note(shown.sound(measured), commands)
    return measured


@pytest.mark.parametrize("name", ["epoch", "version", "in_kwh", "out_kwh"])
def test_a_measurement_that_has_gone_back_is_dropped_even_after_a_restart(tmp_path, name):
    with closing(Shown(tmp_path / "inverters.npz", lambda: None)) as shown:
        measured = see_cut(shown)
    with closing(Shown(tmp_path / "inverters.npz", lambda: None)) as shown:
        assert len(shown.sound(measured)) == 2
        measured[name][1] -= 1
        assert shown.sound(measured)["device"].tolist() == [3]
        assert shown.recalled()[["version", "scale"]][1].item() == (CUT.version, CUT.scale)


def test_a_version_counts_as_noted_only_once_the_disk_has_room(tmp_path, monkeypatch):
    attempts = []

    def full(*given):
        attempts.append(given)
        raise OSError(errno.ENOSPC, "No space left on device")

    with closing(Shown(tmp_path / "inverters.npz", lambda: None)) as shown:
        with monkeypatch.context() as patch:
            patch.setattr(nameplates, "save", full)
            see_cut(shown)
            until(lambda: len(attempts) > 1)
            assert not shown.has_synced(CUT)
        until(lambda: shown.has_synced(CUT))


def test_a_change_is_acknowledged_only_once_its_host_has_noted_it():
    drill = Drill(village(12))
    drill.run(1)
    node = drill.serving[drill.host_of[0]].node
    node.is_noted = lambda record: False
    assert drill.ask(0, "enroll").status == "retry"
    node.is_noted = lambda record: True
    assert drill.ask(0, "enroll").status == "acknowledged"


def test_a_grid_process_that_runs_past_seconds_again_is_noticed():
    inbox = Inbox([7])
    for tick, gone_back in ((300, set()), (295, set()), (130, {7})):
        inbox.put(Datagram(Kind.MEASUREMENTS, 7, 0, 0, tick, 1, 0, bytes(MEASUREMENT.itemsize)), 0)
        assert inbox.gone_back == gone_back


def test_a_host_knows_that_it_has_run_even_if_the_tick_is_the_one_on_its_disk(tmp_path):
    with closing(Shown(tmp_path / "inverters.npz", lambda: None)) as shown:
        measured = see_cut(shown)
    with closing(Shown(tmp_path / "inverters.npz", lambda: None)) as shown:
        shown.sound(measured[1:])
        assert shown.recalled()["source"].tolist() == [Source.STORED, Source.SEEN]
