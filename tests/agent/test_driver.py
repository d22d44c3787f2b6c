"""An agent's driver against OpenDER inverters with the faults of real ones."""

import time

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after
from rigs.boxes.inverter_bench import Quirks, eventually
from rigs.boxes.local_state import LocalState


@pytest.mark.parametrize(
    ("row", "quirks"),
    [
        (SOLAR_ROW, Quirks(reversed_vars=True, hidden=("WAval",), factory_limit=True, enable_in_flash=True)),
        (SOLAR_ROW, Quirks(legacy=True, rescales=True, drops_every_s=0.9)),
        (BATTERY_ROW, Quirks(rescales=True, answer_s=0.04)),
        (BATTERY_ROW, Quirks(legacy=True, reversed_vars=True, enable_timers=True)),
    ],
)
def test_an_inverter_is_watched_then_probed_then_driven_then_handed_back(box, row, quirks):
    box = box(row, quirks)
    as_found = box.server.settings()
    own_kw = 4 * (row == SOLAR_ROW)
    eventually(lambda: box.driver.reading)
    box.drive(-1, 1, until=after(1))
    assert box.driver.reading[1:3] == pytest.approx((1, own_kw), abs=0.001)
    assert box.server.writes == 0
    assert box.engage() == ""
    assert box.state.now.var_sign == (-1 if quirks.reversed_vars else 1)
    setting_writes = box.server.setting_writes + 2 * quirks.enable_in_flash  # each control is enabled once
    box.drive(-1.5, -2, until=box.gives(own_kw - 1.5, -2))
    lease = box.driver.lease
    box.drive(-1.5, -2, until=after(6 if quirks.rescales else 1))
    box.drive(-1.5, -2, until=box.gives(own_kw - 1.5, -2))  # a scale factor may just have changed under a write
    assert (box.driver.lease, box.server.setting_writes) == (lease, setting_writes)
    assert quirks.rescales or not box.server.writes_past_rating
    box.release()
    assert box.server.settings() == pytest.approx(as_found)
    eventually(box.gives(own_kw, 0))


@pytest.mark.parametrize(
    ("quirks", "access", "cause"),
    [
        (Quirks(dead_timers=True), {}, "the revert timer of its vars did not fire"),
        (Quirks(legacy=True, hidden=("WMaxLimPct_RvrtTms",)), {}, "no control of its curtailment with a revert timer"),
        (Quirks(), {"meter_var_sign": -1}, "`meter_var_sign`"),
        (Quirks(answer_s=0.3), {}, "raise `poll_s`"),
    ],
)
def test_an_unfit_inverter_is_refused_and_left_to_its_own_settings(box, quirks, access, cause):
    box = box(SOLAR_ROW, quirks, **access)
    assert cause in box.engage()
    assert box.state.now.to_restore is None
    eventually(box.gives(4, 0))


def test_beside_other_probes_the_voltage_is_no_witness(box):
    box = box(SOLAR_ROW, Quirks())
    box.bench.pu_per_kvar = -0.003  # as if its neighbors pulled the other way
    assert box.engage(alone=False) == ""


def test_no_sun_and_an_installers_limit_are_refused(box):
    box = box(SOLAR_ROW, Quirks())
    box.bench.sun = 0.1
    eventually(box.gives(0.5, 0))
    assert "the probe needs 20%" in box.engage()
    box.server.set(704, "WMaxLimPct", 70)
    box.server.set(704, "WMaxLimPctEna", 1)
    writes = box.server.writes
    assert "another client commands its curtailment" in box.engage()
    assert (box.server.writes, box.server.get(704, "WMaxLimPctEna")) == (writes, 1)


def test_a_twin_waits_until_the_first_stalls_and_the_first_then_stays_out(box):
    box = box(SOLAR_ROW, Quirks())
    assert box.engage() == ""
    first = box.driver
    box.drive(0, -1, until=box.gives(4, -1))
    twin = box.start(box.state)
    box.drive(0, -1, after(3), [first, twin])
    assert twin.registers.writes == 0
    assert "another client" in twin.problem
    box.drive(0, 1, box.gives(4, 1), [twin])
    writes = first.registers.writes
    box.drive(0, 1, after(3), [first, twin])
    assert first.registers.writes == writes
    assert box.server.longest_command_s <= 2


@pytest.mark.parametrize("row", [SOLAR_ROW, BATTERY_ROW])
@pytest.mark.parametrize("watches", [False, True])
def test_a_box_sees_the_commands_of_its_replacement_and_takes_none_of_an_earlier_start_for_them(box, row, watches):
    box, kw = box(row, Quirks()), 3 if row == SOLAR_ROW else -1
    box.assume_probed()
    first, state = box.driver, LocalState()
    box.drive(0, -1, lambda: first.first_written[0])
    state.now = box.state.now
    later = box.start(state)
    box.drive(0, -1, lambda: "another client" in later.problem, [first, later])
    assert not (first.sees_twin or later.sees_twin)
    if watches:
        box.state.save(engaged=False, to_restore=None)
    box.drive(-1, 1, lambda: first.sees_twin and box.gives(kw, 1)(), [later])
    assert not later.sees_twin
    later.close()
    eventually(lambda: not first.sees_twin)


def test_a_scale_factor_that_changes_under_a_write_is_mended_before_the_next_poll(box):
    box = box(SOLAR_ROW, Quirks(legacy=True))
    assert box.engage() == ""
    box.drive(0, -1, until=box.gives(4, -1))
    registers, lease, write = box.driver.registers, box.driver.lease, box.driver.registers.write

    def rescale_and_write(address, data):
        registers.write = write
        box.server.rescale()
        write(address, data)

    registers.write = rescale_and_write
    box.drive(0, -1, until=lambda: box.server.writes_past_rating)
    box.drive(0, -1, until=after(1))
    assert box.server.longest_past_rating_s < box.settings.poll_s
    assert box.driver.lease == lease
    box.drive(0, -1, until=box.gives(4, -1))


def test_a_reading_that_turns_not_implemented_is_no_reading(box):
    box = box(SOLAR_ROW, Quirks())
    eventually(lambda: box.driver.reading)
    box.server.quirks = Quirks(hidden=("LLV",))
    box.server.blank(701, "LLV")
    eventually(lambda: "no voltage near `nominal_v` of 240 V, but LNV 120 V" in box.driver.problem)
    assert box.driver.reading.v_pu == pytest.approx(1, abs=0.001)


def test_a_frozen_driver_lands_only_the_write_in_flight(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    box.drive(0, -1, until=box.gives(4, -1))
    registers, write, frozen_at = box.driver.registers, box.driver.registers.write, []

    def freeze_and_write(address, data):
        registers.write = write
        frozen_at.append(box.server.writes)
        time.sleep(box.settings.inverter.revert_s + 0.5)
        write(address, data)
        frozen_at.append(box.server.writes)

    registers.write = freeze_and_write
    box.drive(0, -1, until=lambda: frozen_at)
    eventually(lambda: len(frozen_at) == 2)
    eventually(after(1))
    assert box.server.writes == frozen_at[0] + 1
