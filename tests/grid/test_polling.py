import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny

from fairvolt.grid.polling import Beats


def fleet(count=12, *, events=(), noise_pu=0.0, **inverters):
    return fitted(tiny([-1, 0], [{"bus": 1}] * count, events=events, noise_pu=noise_pu), **inverters)


def test_readings_come_in_steps():
    driver = Driver(fleet(noise_pu=0.002, step_pu=0.001))
    driver.step(20)
    steps = driver.column("read_pu") / 0.001
    assert steps == pytest.approx(np.round(steps), abs=1e-3)
    assert len(np.unique(steps)) > 4


def test_a_reading_changes_only_on_the_devices_own_beat():
    scenario = fleet(noise_pu=0.002, poll_s=1.0)
    driver, beats = Driver(scenario), Beats(scenario)
    driver.step(40)
    read_pu = driver.column("read_pu")
    assert ((np.diff(read_pu, axis=0) != 0) == (beats.age_ticks(np.arange(1, len(read_pu))[:, None]) == 0)).all()
    assert len(np.unique(beats.offset_ticks)) > 3


def test_the_output_moves_a_dead_time_after_the_poll_and_shows_at_the_next_poll():
    scenario = fleet(poll_s=1.0, dead_s=0.5)
    driver = Driver(scenario)
    measured = [driver.hold(kvar=0.3) for _ in range(30)]
    taken = 2 + (Beats(scenario).offset_ticks - 2) % 10
    assert (measured[0]["cmd_kvar"] == np.float32(0.3)).all()
    assert ((driver.column("q_kvar") != 0).argmax(axis=0) == taken + 5).all()
    assert (2 + np.array([each["q_kvar"] != 0 for each in measured]).argmax(axis=0) == taken + 10).all()


def test_a_spike_shows_for_one_poll():
    driver = Driver(fleet(poll_s=1.0, events=[event(1.5, "sensor", devices=range(12), fault="spike", pu=1.5)]))
    driver.step(50)
    assert ((driver.column("read_pu") == 1.5).sum(axis=0) == 10).all()


def test_a_command_on_its_way_survives_a_new_device():
    driver = Driver(fleet(3, poll_s=1.0, dead_s=2.0))
    driver.hold(10, kvar=0.3)
    driver.grid.grow(fleet(4, poll_s=1.0, dead_s=2.0))
    assert driver.step()["v_pu"] == pytest.approx(1.0)
    driver.blocks.clear()
    driver.step(19)
    assert driver.column("q_kvar")[-1] == pytest.approx([0.3, 0.3, 0.3, 0])
