"""Inverters whose settings are unusual as they are found, or change later."""

from functools import partialmethod
from itertools import chain

import pytest
from rigs.boxes.driver_box import (
    BATTERY_ROW,
    ENABLE,
    LIMIT,
    NO_RAMP,
    SOLAR_ROW,
    changed,
    driven,
    stating,
    vars_in_percent,
)
from rigs.boxes.inverter_bench import Quirks

from fairvolt.agent import points
from fairvolt.agent.set_points import Allowed
from fairvolt.launch.pilot.register_map import RegisterMap
from fairvolt.launch.pilot.server import InverterServer


def written_next(box, point, kw, kvar):
    enough = len(box.written(point)) + 2  # one may be under way
    box.drive(kw, kvar, lambda: len(box.written(point)) >= enough)
    return box.written(point)[-1]


@pytest.mark.parametrize("reversed_vars", [False, True])
def test_vars_keep_to_a_cut_when_the_other_limit_becomes_the_lesser(box, monkeypatch, reversed_vars):
    wholes = (1300, 2400) if reversed_vars else (2400, 1300)
    monkeypatch.setattr(InverterServer, "_value", partialmethod(vars_in_percent, wholes))
    quirks = Quirks(legacy=True, reversed_vars=reversed_vars)
    box = box(SOLAR_ROW, quirks, prepare=stating(120, VArRtgQ1=2400, VArRtgQ4=-1300))
    box.driver.allowed = Allowed(0.4, True)
    assert box.engage() == ""
    box.server.set(120, "VArRtgQ1", 1000)
    assert abs(written_next(box, "VArMaxPct", 0, -2)) / 100 * 1300 <= 0.4 * 0.44 * 5600


def test_the_probe_keeps_to_a_cut_when_a_setting_is_raised_meanwhile(box):
    box = box(SOLAR_ROW, Quirks(), prepare=stating(702, WMax=2500))
    box.driver.allowed, store = Allowed(0.4, True), box.driver.registers.store

    def raise_it_before_the_first_command(adjacent):
        box.server.set(702, "WMax", 5000)
        store(adjacent)

    box.driver.registers.store = raise_it_before_the_first_command
    refusal = box.engage()
    assert (max(box.written("WMaxLimPct")) <= 40, refusal) == (True, "")


def test_the_probe_does_not_charge_a_full_battery_whose_rates_it_finds_enabled(box):
    def full(bench):
        bench.servers[0].set(124, "StorCtl_Mod", 3)  # at 100% each, so they ask for nothing

    box = box(BATTERY_ROW, Quirks(legacy=True), prepare=full, told={"soc_max": 0.6})
    as_found, store, in_force_w = box.server.settings(), box.driver.registers.store, []

    def note(adjacent):
        store(adjacent)
        in_force_w.append(box.server._value("battery") * bool(box.server.get(124, "StorCtl_Mod")))

    box.driver.registers.store = note
    assert (box.engage(), min(in_force_w)) == ("", 0)
    box.release()
    assert box.server.settings() == as_found


@pytest.mark.parametrize(("point", "kvar"), [("VArRtgQ2", 2), ("VArRtgQ3", -2)])
def test_a_battery_keeps_to_the_vars_that_it_is_rated_for_while_it_charges(box, point, kvar):
    box = box(BATTERY_ROW, Quirks(legacy=True), prepare=stating(120, **{point: 600 * kvar}), told=NO_RAMP)
    box.assume_probed()
    assert 1190 < abs(written_next(box, "VArMaxPct", -1, kvar)) / 100 * box.server.der.most_var <= 1200.5


@pytest.mark.parametrize(("point", "kw"), [("WChaRteMax", -4), ("WDisChaRteMax", 4)])
def test_a_battery_keeps_to_the_rates_of_its_bank(box, point, kw):
    box = box(BATTERY_ROW, Quirks(charge_in_802=True), prepare=stating(802, **{point: 1500}), told=NO_RAMP)
    box.assume_probed()
    assert abs(written_next(box, "WSet", kw, 0)) == 1500


def refuse(monkeypatch, point, value):
    monkeypatch.setattr(InverterServer, "_holds_what_it_refuses", lambda server: server.get(*point) == value)


@pytest.mark.parametrize(("legacy", "point"), [(True, (123, "VArPct_Mod")), (False, (704, "VarSetPri"))])
def test_a_release_ends_though_a_setting_is_refused_as_it_was_found(box, monkeypatch, legacy, point):
    box = driven(box, SOLAR_ROW, Quirks(legacy=legacy))
    refuse(monkeypatch, point, 0)
    box.release()
    assert changed(box).keys() == {point}


def test_a_limit_that_cannot_be_put_back_is_not_enabled_again(box, monkeypatch):
    box = driven(box, SOLAR_ROW, Quirks(factory_limit=True))
    refuse(monkeypatch, LIMIT, 100)
    box.release()
    assert (changed(box).keys(), box.server.get(*ENABLE)) == ({LIMIT, ENABLE}, 0)


def test_a_release_never_brings_a_limit_into_force_that_it_found_disabled(box):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=stating(704, WMaxLimPct=0))
    box.driver.close()
    box.server.quirks = Quirks(dead_timers=True)
    for point, value in {(704, "VarSetEna"): 0, LIMIT: 100, ENABLE: 1}.items():
        box.server.set(*point, value)
    box.sent.clear()
    box.restart()
    box.release()
    assert [name for _, name, _ in box.sent if (704, name) in (LIMIT, ENABLE)] == ["WMaxLimPctEna", "WMaxLimPct"]
    assert changed(box) == {}


def test_nothing_is_written_behind_the_end_of_a_short_model(box, monkeypatch):
    add_model = RegisterMap._add_model

    def end_before_the_timer_of_vars(registers, number):
        add_model(registers, number)
        if number == 123:
            first, end = (registers.points[123, name][0] for name in ("ID", "VArPct_RvrtTms"))
            rest = len(registers.words) - end - 2
            registers.words[first + 1], registers.words[end : end + 2] = end - first - 2, (64_999, rest)

    monkeypatch.setattr(RegisterMap, "_add_model", end_before_the_timer_of_vars)
    box = box(SOLAR_ROW, Quirks(legacy=True))
    assert ("no control of its vars" in box.engage(), box.sent) == (True, [])


def test_all_that_an_inverter_can_state_fits_into_its_record(box, monkeypatch):
    monkeypatch.setattr(InverterServer, "_models", lambda _: [1, 701, 702, 704, 713, 120, 121, 124, 802])

    def state_all(bench):
        for point in chain.from_iterable(each for name, each in vars(points).items() if name.startswith("MOST_")):
            bench.servers[0].set(*point, 95 if point in points.MOST_CHARGE else 5600)
        for point in points.LEAST_CHARGE:
            bench.servers[0].set(*point, 10)
        for name in points.IDENTITY:
            bench.servers[0].set(1, name, f"{name}-7qZ04-kW91xB"[:15])

    assert box(BATTERY_ROW, Quirks(), prepare=state_all).engage() == ""


def test_a_scale_factor_that_becomes_finer_under_a_write_costs_no_command(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    registers, write = box.driver.registers, box.driver.registers.write

    def rescale_and_write(address, data):
        registers.write = write
        box.server.rescale()
        write(address, data)

    registers.write = rescale_and_write
    box.drive(0, 1.8924, lambda: box.driver.failures or len(box.written("VarSet")) > 4)
    assert (box.driver.failures, box.driver.lease) == (0, 1)
