"""What an inverter states of itself bounds each write, and is what its percentages count from."""

import math
from functools import partialmethod

import pytest
from pymodbus.constants import ExcCodes
from rigs.boxes.driver_box import BATTERY_ROW, NO_RAMP, SOLAR_ROW, after, stating, vars_in_percent
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually

from fairvolt.agent import commander
from fairvolt.agent.controls import READS_RENEW
from fairvolt.agent.set_points import Allowed
from fairvolt.launch.pilot.server import InverterServer

UNDERSOLD = {"kva": 2.8, "kw": 2.5}  # half of the inverter


@pytest.mark.parametrize(
    ("told", "scale", "kvar", "most_kw"),
    [
        (UNDERSOLD, 1, 0, 2.5),
        (UNDERSOLD, 1.4, 0, 3.5),
        ({"kva": 5}, 1, -2, math.sqrt(5**2 - 2**2)),
    ],
)
def test_a_rating_below_the_nameplate_is_written_whatever_its_scale(box, told, scale, kvar, most_kw):
    box = box(SOLAR_ROW, Quirks(), told=told)
    box.bench.sun, box.driver.allowed = 1, Allowed(scale, True)
    box.assume_probed()
    box.drive(0, kvar, lambda: len(box.written("WMaxLimPct")) > 2, scale=scale)
    assert 0.99 * most_kw < box.written("WMaxLimPct")[-1] / 100 * 5 <= most_kw


def test_a_rating_that_is_the_nameplate_spills_no_sun(box):
    box = box(SOLAR_ROW, Quirks(), told=UNDERSOLD)
    box.driver.allowed = Allowed(2, True)
    box.assume_probed()
    box.drive(0, -2, lambda: len(box.written("VarSet")) > 2, scale=2)
    assert box.written("WMaxLimPctEna") == []


@pytest.mark.parametrize(("row", "scale"), [(SOLAR_ROW, 1), (BATTERY_ROW, 1.4)])
def test_a_command_that_holds_a_cut_is_not_left_to_lapse(box, monkeypatch, row, scale):
    monkeypatch.setattr(commander, "RECHECK_S", 0.5)
    box = box(row, MAKES["Fronius"], told=UNDERSOLD)
    box.driver.allowed = Allowed(scale, True)
    box.assume_probed(READS_RENEW)
    box.drive(0, 0, lambda: box.sent, scale=scale)
    done = after(2)
    box.drive(0, 0, lambda: done() or not box.driver.has_lease, scale=scale)
    assert (box.driver.has_lease, box.driver.lease) == (True, 1)


@pytest.fixture
def refusals(monkeypatch):
    """The Modbus exception for each point that a read touches."""
    codes, serve = {}, InverterServer._serve

    async def refusing(server, function, start, address, count, registers, values):
        touched = [] if values else server.map.within(address - start, count)
        if code := next(filter(None, map(codes.get, touched)), None):
            return ExcCodes(code)
        return await serve(server, function, start, address, count, registers, values)

    monkeypatch.setattr(InverterServer, "_serve", refusing)
    return codes


@pytest.mark.parametrize("code", [4, 6, 11])
def test_nothing_is_written_while_it_is_too_busy_to_show_its_nameplate(refusals, box, code):
    refusals[702, "WDisChaRteMax"] = code
    box = box(BATTERY_ROW, Quirks(), prepare=stating(702, WDisChaRteMax=1500), told=NO_RAMP)
    eventually(lambda: box.driver.reading or box.driver.problem)
    refusals.clear()
    box.assume_probed()
    box.drive(4, 0, lambda: len(box.written("WSet")) > 2)
    assert set(box.written("WSet")) == {1500}


def test_a_map_is_not_cut_short_where_it_is_busy(refusals, box):
    refusals[713, "ID"] = 6
    box = box(BATTERY_ROW, Quirks())
    eventually(lambda: box.driver.reading or box.driver.problem)
    refusals.clear()
    eventually(lambda: box.driver.reading)
    assert box.driver.reading.soc == pytest.approx(0.6, abs=0.001)


def test_a_limit_that_the_probe_saw_is_waited_for_however_it_is_hidden(refusals, box):
    box = box(BATTERY_ROW, Quirks(), prepare=stating(702, WDisChaRteMax=1500))
    assert box.engage() == ""
    box.driver.close()
    refusals[702, "WDisChaRteMax"], box.sent[:] = 2, []
    box.restart()
    box.drive(4, 0, lambda: box.driver.problem or box.sent)
    assert ("no longer shows WDisChaRteMax" in box.driver.problem, box.sent) == (True, [])
    refusals.clear()
    box.drive(4, 0, box.gives(1.5, 0))
    assert max(box.written("WSet")) == 1500


def test_a_limit_that_changes_while_it_drives_binds_down_to_0(box):
    box = box(BATTERY_ROW, Quirks())
    box.assume_probed()
    box.drive(4, 0, box.gives(4, 0))
    for most_w in (1500, 0, 3000):
        box.server.set(702, "WDisChaRteMax", most_w)
        box.drive(4, 0, box.gives(most_w / 1000, 0), limit_s=5)


@pytest.mark.parametrize(
    ("row", "quirks", "whole", "point", "kw"),
    [
        (SOLAR_ROW, Quirks(), (702, "WMax"), "WMaxLimPct", 0),
        (BATTERY_ROW, Quirks(legacy=True), (124, "WChaMax"), "OutWRte", 4),
    ],
)
def test_a_percentage_follows_the_setting_that_it_counts_from(box, row, quirks, whole, point, kw):
    box = box(row, quirks, prepare=lambda bench: bench.servers[0].set(*whole, 2000))
    box.driver.allowed = Allowed(0.2, True)
    box.assume_probed()
    for whole_w in (2000, 5000, 1250):
        box.server.set(*whole, whole_w)
        enough = len(box.written(point)) + 2  # one may be under way
        box.drive(kw, 0, lambda enough=enough: len(box.written(point)) >= enough)
        assert 990 < box.written(point)[-1] / 100 * whole_w <= 1000


@pytest.mark.parametrize("make", ["FIMER", "Fronius GEN24"])
@pytest.mark.parametrize("discharge_w", [2500, 8000])
def test_each_battery_rate_counts_from_its_own_limit(box, make, discharge_w):
    box = box(
        BATTERY_ROW, MAKES[make]._replace(any_message_timers=False), prepare=stating(120, MaxDisChaRte=discharge_w)
    )
    box.assume_probed()
    for kw in (2, -1.5):
        box.drive(kw, 0, box.gives(kw, 0), limit_s=5)


def test_a_battery_whose_charge_limit_falls_to_0_still_gives_vars(box):
    box = box(BATTERY_ROW, Quirks(legacy=True))
    box.assume_probed()
    box.drive(-2, 0, box.gives(-2, 0))
    box.server.set(124, "WChaMax", 0)
    box.drive(-2, 1, box.gives(0, 1), limit_s=5)
    assert box.driver.failures == 0


@pytest.mark.parametrize(
    ("inject", "absorb", "wholes", "reversed_vars"),
    [
        (1600, 2400, (1600, 2400), False),
        (2400, 1300, (2400, 1300), False),
        (2400, 1300, (2400, 2400), False),
        (1600, 2400, (2400, 1600), True),
    ],
)
def test_the_probe_learns_what_a_percentage_of_vars_counts_from(
    box, monkeypatch, inject, absorb, wholes, reversed_vars
):
    monkeypatch.setattr(InverterServer, "_value", partialmethod(vars_in_percent, wholes))
    quirks = Quirks(legacy=True, reversed_vars=reversed_vars)
    box = box(SOLAR_ROW, quirks, prepare=stating(120, VArRtgQ1=inject, VArRtgQ4=-absorb))
    box.driver.allowed = Allowed(0.4, True)
    assert box.engage() == ""
    most_kvar = 0.4 * 0.44 * 5.6
    for kvar in (2, -2):
        box.drive(-1, kvar, box.gives(1, math.copysign(most_kvar, kvar)), limit_s=8)
    assert max(abs(percent) / 100 * wholes[percent < 0] for percent in box.written("VArMaxPct")) <= 1000 * most_kvar


def test_vars_go_before_watts_while_it_is_engaged(box):
    def small_inverter(bench):
        bench.sun, bench.servers[0].der.most_va = 1, 5150

    box = box(SOLAR_ROW, Quirks(), prepare=small_inverter)
    assert box.engage() == ""
    assert box.server.get(704, "VarSetPri") == 1
    box.drive(0, -2, lambda: box.server.der.var < -1900)
    box.release()
    assert box.server.get(704, "VarSetPri") == 0


def test_an_inverter_whose_priority_is_fixed_is_engaged_all_the_same(box):
    def fixed(bench):
        registers = bench.servers[0].map
        del registers.writable[registers.points[704, "VarSetPri"][0]]

    assert box(SOLAR_ROW, Quirks(), prepare=fixed).engage() == ""
