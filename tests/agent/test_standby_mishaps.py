"""Curves and caps where writes are cut short or not kept, and beside other curves."""

import time

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, client_of
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.local_state import LocalState
from rigs.boxes.standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent import standby
from fairvolt.agent.registers import InverterError, Unanswered
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.volt_var import VoltVar

THEIR_VOLTS, AGENTS_VOLTS = [93, 97, 103, 107], [96, 98, 102, 104]
each_kind = pytest.mark.parametrize("quirks", [MODERN, LEGACY, OVERRIDING], ids=["705", "126", "705 by reversion"])


def set_curve(box, volts=THEIR_VOLTS):
    """As an installer would, in the stored curve that an agent uses too."""
    with client_of(box) as registers:
        volt_var = VoltVar.find(registers)
        volt_var.write(volt_var.with_curve(volt_var.read(), volts, [60, 0, 0, -60], 4, 0))
    return box.server.curves.in_force


def engaged_over(box, quirks, volts):
    box = box(BATTERY_ROW, quirks)
    set_curve(box, volts)
    box.as_found, box.driver.standby.may_replace_curve = box.server.settings(), True
    assert box.engage() == ""
    return box


def lose_answers_to_writes(box, error):
    def store(adjacent, store=box.driver.registers.store):
        store(adjacent)
        raise error("cut short")

    box.driver.registers.store = store


def show_serial(box, serial):
    box.server.set(1, "SN", serial)


def ignore_writes(box, models):
    store = box.driver.registers.store
    box.driver.registers.store = lambda adjacent: next(iter(adjacent))[0] in models or store(adjacent)


@each_kind
@pytest.mark.parametrize("error", [Unanswered, InverterError])
def test_a_release_that_is_cut_short_after_each_write_puts_the_installers_curve_back(box, quirks, error):
    box = engaged_over(box, quirks, THEIR_VOLTS)
    lose_answers_to_writes(box, error)
    box.driver.release_wanted = True
    eventually(lambda: box.state.now.to_restore is None, 90)
    assert changed(box) == {}


def test_a_retirement_ends_although_the_installers_curve_has_the_same_voltages(box):
    box = engaged_over(box, MODERN, AGENTS_VOLTS)
    change(box, 1, enrolled=False)
    assert changed(box) == {}


@pytest.mark.parametrize("model", [702, 705], ids=["caps", "curve"])
def test_a_release_waits_while_the_inverter_keeps_an_agents_setting(box, model):
    box = engaged(box, MODERN)
    change(box, 0.5)
    ignore_writes(box, locked := {model})
    box.driver.release_wanted = True
    time.sleep(15)
    assert box.state.now.to_restore is not None
    assert "still holds an agent's" in box.driver.problem
    locked.clear()
    eventually(lambda: box.state.now.to_restore is None, 60)
    assert changed(box) == {}


def test_a_release_asks_for_no_adoption_of_a_curve_whose_points_were_ignored(box):
    box = engaged_over(box, MODERN, THEIR_VOLTS)
    store, box.sent = box.driver.registers.store, []
    box.driver.registers.store = lambda adjacent: next(iter(adjacent))[1][-1].isdigit() or store(adjacent)
    box.release()
    assert not [value for _, name, value in box.sent if name == "AdptCrvReq" and value]


def test_a_cap_that_is_rounded_to_nothing_is_taken_back(box):
    box = engaged(box, MODERN, replace_curve=False)
    store = box.driver.registers.store
    box.driver.registers.store = lambda given: store(
        {at: w // 10 * 10 if at[0] == 702 else w for at, w in given.items()}
    )
    change(box, 0)
    box.drive(0, 0, box.gives(0, 0), scale=0)
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("quirks", [LEGACY, OVERRIDING], ids=["126", "705 by reversion"])
def test_a_pause_keeps_a_cut_that_the_installers_curve_would_pass(box, quirks):
    box = engaged(box, quirks, BATTERY_ROW)
    change(box, 0.1)
    pause(box, 0.1)
    box.drive(0, 0, after(4), scale=0.1)
    assert abs(box.server.der.var) < 20
    time.sleep(4)  # its command lapses
    assert abs(box.server.der.var) < 20
    change(box, 0.1)
    eventually(box.gives(0, -ALL_KVAR / 10))
    pause(box, 0.1)
    box.release()
    assert changed(box) == {}


def test_commands_do_not_wipe_out_a_curve_that_an_installer_has_just_set(box):
    box = engaged(box, OVERRIDING, BATTERY_ROW)
    box.drive(0, 1, box.gives(0, 1))
    theirs = set_curve(box)
    box.drive(0, 1, after(2))
    box.release()
    assert box.server.curves.in_force == theirs


def test_status_says_when_curve_and_caps_wait_for_a_spare_write(box, monkeypatch):
    monkeypatch.setattr(standby, "SPARE_WRITES", 1)
    box = engaged(box, MODERN)
    pause(box)
    assert box.driver.standby.describe().startswith("no standby curve (an order")
    change(box, 0.5)
    assert (box.server.curves.clients, box.server.get(702, "WMax")) == (None, 5000)
    assert box.driver.standby.describe() == "no standby curve (it has no write to spare), and no cut of its power"


def test_a_roof_that_is_cut_further_under_a_stand_in_serial_gets_all_back(box):
    box = engaged(box, MODERN, SOLAR_ROW + 1)  # a serial of 0 stands for none
    change(box, 0.5)
    show_serial(box, "STARTING")
    eventually(lambda: box.driver.custody.stranger)
    box.release()
    box.bench.source_pu = 1.0
    assert box.engage() == ""
    change(box, 0.3)
    show_serial(box, box.server.serial)
    eventually(lambda: box.driver.custody.stranger)
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("model", [702, 705])
def test_a_frozen_boxs_setting_that_lands_after_a_release_is_taken_back(box, model):
    box = engaged(box, MODERN)
    registers, state, write = box.driver.registers, LocalState(), box.driver.registers._write
    first, length = registers.models[model][0].model_addr, registers.models[model][0].model_len

    def frozen(address, data, may_write):
        if box.state.may_write and 0 < address - first <= length + 1:
            state.now, box.state.may_write, may_write = box.state.now, False, lambda: True
            eventually(lambda: state.now.to_restore is None)
        write(address, data, may_write)

    registers._write, box.driver.allowed = frozen, Allowed(0.5, True)
    eventually(lambda: not box.state.may_write)
    box.start(state).release_wanted = True
    eventually(lambda: state.now.to_restore is None)
    time.sleep(2)
    assert changed(box) == {}


def test_an_ordered_reserve_is_noted_in_the_record_and_costs_no_write(box):
    box = engaged(box, LEGACY, BATTERY_ROW)
    change(box, 1)
    writes = box.server.setting_writes
    for soc in (0.8, 0):
        box.driver.allowed = Allowed(1, True, reserve_soc=soc, order_mark=round(100 * soc))
        box.drive(0, 0, lambda soc=soc: box.state.now.order_mark == round(100 * soc))
    assert box.server.setting_writes == writes
