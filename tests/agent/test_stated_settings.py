"""What an inverter states binds as SunSpec defines it, and orders bind the probe."""

from contextlib import nullcontext
from dataclasses import replace

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, client_of, stating
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import LEGACY, MODERN

from fairvolt.agent.grid_tie import OffGrid, check_tie
from fairvolt.agent.registers import InverterError
from fairvolt.agent.set_points import Allowed


@pytest.mark.parametrize(("kw", "scale"), [(1, 1), (0, 0.9)], ids=["a sag", "a cut"])
def test_a_battery_that_may_not_charge_goes_on_with_its_discharge(box, kw, scale):
    box = box(BATTERY_ROW, LEGACY, prepare=stating(120, MaxDisChaRte=5000))
    box.assume_probed()
    box.server.job_w = 3000
    box.server.set(124, "WChaMax", 0)
    box.drive(0, 0, after(2))
    box.drive(kw, 1, after(3), scale=scale)
    assert box.gives(3, 1)()


def test_a_cut_only_holds_back_one_that_may_not_charge_and_states_no_discharge_rate(box):
    box = box(BATTERY_ROW, LEGACY)
    box.assume_probed()
    box.server.job_w = 3000
    box.server.set(124, "WChaMax", 0)
    box.drive(0, 0, box.gives(2, 0), scale=0.4)
    box.drive(0, 0, after(1), scale=0.4)
    assert box.gives(2, 0)()


@still_broken("nothing tells what its percentage counts from, so only 0 is sure to hold the cut")
def test_so_it_does_a_hybrid(box):
    box = box(BATTERY_ROW, LEGACY._replace(hybrid=True))
    box.assume_probed()
    box.server.job_w = 3000
    box.server.set(124, "WChaMax", 0)
    box.drive(0, 0, lambda: len(box.written("OutWRte")) > 3, scale=0.4)
    assert box.server.der.w < 2010
    assert_mended(box.gives(2, 0)(), box.server.der.w)


def test_a_rate_of_nothing_binds_from_the_first_look(box):
    box = box(BATTERY_ROW, MODERN, prepare=stating(702, WChaRteMax=0))
    box.assume_probed()
    box.drive(-2, 1, after(2))
    assert box.gives(0, 1)()


def test_no_probe_begins_under_a_pause(box):
    box = box(SOLAR_ROW, MODERN)
    box.driver.allowed = Allowed(1, True, idle=True)
    assert "an order keeps it idle" in box.engage()
    assert box.server.writes == 0


def test_the_probe_spends_no_ordered_reserve(box):
    box = box(BATTERY_ROW, MODERN)
    box.driver.allowed = Allowed(1, True, reserve_soc=0.8)
    assert box.engage() == ""
    assert max(box.written("WSet")) <= 0


@pytest.mark.parametrize(
    ("quirks", "stated", "middle"),
    [
        (MODERN, stating(702, VNom=400), 103.9),
        (MODERN, stating(702, VNom=115), 104.3),
        (MODERN, stating(702, VNom=330), None),
        (LEGACY, stating(121, VRef=240, VRefOfs=3), 98.75),
    ],
)
def test_the_standby_curve_is_in_the_inverters_own_volts(box, quirks, stated, middle):
    box = box(BATTERY_ROW, quirks._replace(curve_off=True), prepare=stated)
    eventually(lambda: box.driver.reading)
    curve = box.driver._unit.curve
    if middle:
        volts = curve.volt_var.volts(curve.for_rating(curve.volt_var.read(), 1, False))
        assert sum(volts) / 4 == pytest.approx(middle, abs=0.1)
    else:
        assert box.engage() == ""
        assert "nominal voltage" in box.driver.standby.describe() and not box.server.curves.in_force


def test_only_the_lowest_bit_of_ecpconn_says_that_it_is_connected():
    with pytest.raises(OffGrid):
        check_tie({(122, "ECPConn"): 0b110}, has_battery=True, gives_power=True)


def test_a_roof_that_always_shows_no_available_sun_still_spills(box):
    box = box(SOLAR_ROW, MODERN)
    box.server._measure = lambda measure=box.server._measure: (measure(), box.server.set(122, "WAval", 0))
    box.assume_probed()
    box.drive(0, 0, after(3))
    box.drive(-1, 0, box.gives(3, 0), limit_s=5)


@pytest.mark.parametrize("no_backup", [False, True, "another serial"])
def test_a_battery_that_could_island_unseen_is_not_commanded(box, no_backup):
    box = box(BATTERY_ROW, LEGACY._replace(without=(122,)), no_backup=no_backup)
    box.assume_probed()
    box.drive(-1, 1, after(2))
    assert box.gives(-1, 1)() if no_backup is True else box.server.writes == 0 and "no_backup" in box.driver.problem


def test_nor_is_its_power_forced_once_it_is_cut(box):
    box = box(BATTERY_ROW, LEGACY._replace(without=(122,)))
    box.driver.allowed = Allowed(0.5, True)
    box.assume_probed()
    box.drive(-1, 0, lambda: len(box.written("OutWRte")) > 6, scale=0.5)
    assert box.driver.writing and box.gives(0, 0)() and "no_backup" in box.driver.problem


@pytest.mark.parametrize("frames", [1, 2])
def test_zeros_behind_a_sound_head_are_no_empty_battery(box, frames):
    with client_of(box(BATTERY_ROW, MODERN)) as registers:
        charge, read, blanks = registers.fetch([(713, "SoC")]), registers._read, iter([4] * frames)
        registers._read = lambda address, count: read(address, count)[: next(blanks, None)].ljust(2 * count, b"\0")
        with pytest.raises(InverterError, match="all zeros") if frames > 1 else nullcontext():
            assert registers.fetch(charge) == charge


@pytest.mark.parametrize("key", ["only_client", "no_backup"])
def test_a_replaced_battery_inherits_neither_what_was_vouched_nor_spent_writes(box, key):
    box = box(BATTERY_ROW, LEGACY._replace(without=(122,) * (key == "no_backup")), **{"only_client": False, key: True})
    box.state.save(identity="EPRI OpenDER EARLIER", spent_writes=24)
    assert f"`inverter.{key}` stands for 'EPRI OpenDER EARLIER'" in box.engage()
    assert box.server.writes == 0
    box.settings = replace(box.settings, inverter=replace(box.settings.inverter, **{key: box.server.serial}))
    box.restart()
    assert box.driver.standby._spent_writes == 24
    assert box.engage() == ""
    assert box.driver.standby._spent_writes == 0


@pytest.mark.parametrize(
    ("earlier", "serial"), [("Other Six 17", ""), ("EPRI OpenDER 17", ""), ("EPRI Six 000", "000")]
)
@pytest.mark.parametrize(("row", "key"), [(BATTERY_ROW, "no_backup"), (SOLAR_ROW, "no_export_limit")])
def test_nor_does_a_replacement_that_has_no_serial_number(box, row, key, earlier, serial):
    box = box(row, LEGACY, prepare=stating(1, SN=serial or " "), **{"only_client": False, key: True})
    box.state.save(identity=earlier)
    name = f"EPRI OpenDER {serial}".strip()
    assert f'`inverter.{key}` stands for {earlier!r}: remove it, or set it to "{name}"' in box.engage()
    assert box.server.writes == 0
    assert box.driver._unit.inverter.identity.is_vouched_by(name)
