"""What a grid process's start leaves of its inverters' outputs and charge, in virtual time."""

import numpy as np
import pytest
from rigs.drills.grid_schedules import GRID, Schedule

from fairvolt.cluster.grid_process.inverter_state import InverterState
from fairvolt.grid import nameplates
from fairvolt.grid.motion import as_table
from fairvolt.units import BATTERY, TICKS_PER_S


def counted_kwh(world):
    plates = world.machines[GRID].part.state(0).nameplates
    return plates["in_kwh"] + plates["out_kwh"]


@pytest.mark.parametrize("others_restart", [False, True])
def test_batteries_keep_their_charge_when_their_host_shares_the_lost_disk(tmp_path, others_restart):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        before = counted_kwh(world)
        host = int(world.placed[before.argmax()])
        world._wait(8 * TICKS_PER_S)
        for number in list(world.machines) if others_restart else (GRID, host):
            world._crash(number, 1)
        for number in (GRID, host):
            world._back_up(number)
            world._spoil(number, "lost", [])
        world.forgetting = True
        world._step()
        while world.machines[GRID].recollection.silent:
            world._step()
        assert before.max() > 0 and (counted_kwh(world) >= before).all()
        world._settle()


def set_points(world):
    return np.abs(world.machines[GRID].part.motion()["motion0.set_point"]).sum()


@pytest.mark.parametrize(("ahead_s", "is_kept"), [(0, True), (1, True), (3, False)])
def test_outputs_outlast_a_kill_that_leaves_the_record_ahead_of_the_data(tmp_path, monkeypatch, ahead_s, is_kept):
    begin = InverterState.begin
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        assert set_points(world) > 0
        world._crash(GRID, 1)
        monkeypatch.setattr(
            InverterState, "begin", lambda state, *given: begin(state, *given, state.first_tick + ahead_s * TICKS_PER_S)
        )
        world._step()
        assert (set_points(world) > 0) == is_kept


def test_a_start_on_an_old_disk_shows_no_command_and_no_power(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        world.loss = 0
        world._crash(GRID, 1)
        old = nameplates.load(path := tmp_path / str(GRID) / nameplates.FILE_NAME)
        old.memory["0.terminals.curve"][:] = 1
        assert old.memory["motion0.set_point"].any()
        world._wait(10 * TICKS_PER_S)
        world._crash(GRID, 1)
        nameplates.save(path, old)
        world._step()
        while (grid := world.machines[GRID]).recollection.silent:
            world._step()
        assert not grid.part.state(0).memory["0.terminals.curve"].any()
        measured = grid.part.step()
        assert not (set_points(world) or measured["cmd_kw"].any() or measured["cmd_kvar"].any())
        assert not grid.part._grids[0].true_powers[0][world.scenario.devices.kind == BATTERY].any()


def test_curves_outlast_a_skip_to_the_beat_of_other_grid_processes(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        world._crash(GRID, 1)
        world._step()
        grid = world.machines[GRID]
        (saved := grid.part.state(0)).memory["0.terminals.curve"][:] = 1
        grid.part.restore(saved)
        grid.state.skip_to(grid.state.tick + 60 * TICKS_PER_S)
        assert grid.part.state(0).memory["0.terminals.curve"].all()


def test_a_handover_may_begin_as_soon_as_a_start_has_caught_up(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        world._crash(GRID, 1)
        world._wait(4 * TICKS_PER_S)
        assert world.machines[GRID].recollection.handover_wait() == ""


def test_a_controller_begins_from_the_output_again_if_its_first_command_went_unsaved(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        world.loss = 0
        world._crash(GRID, 1)
        saved = nameplates.load(path := tmp_path / str(GRID) / nameplates.FILE_NAME)
        saved.memory["motion0.epoch"][0] -= 1
        nameplates.save(path, saved)
        world._settle()
        has_risen = world.machines[GRID].part.state(0).nameplates["epoch"] > saved.nameplates["epoch"]
        assert np.flatnonzero(has_risen).tolist() == [0]


def test_motion_that_an_earlier_release_saved_as_a_table_is_gone_on_from(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        world._crash(GRID, 1)
        saved = nameplates.load(path := tmp_path / str(GRID) / nameplates.FILE_NAME)
        columns = {key[8:]: saved.memory.pop(key) for key in [*saved.memory] if key.startswith("motion0.")}
        saved.memory["motion0"] = as_table(columns)
        nameplates.save(path, saved)
        world._step()
        assert set_points(world) > 0
