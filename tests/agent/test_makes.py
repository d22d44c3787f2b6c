"""Each make's habits, as the pilot's servers have them: what the server does, and what the agent makes of it."""

import time
from contextlib import closing

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, client_of, poller
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually
from rigs.boxes.local_state import LocalState

from fairvolt.agent import commander, probe
from fairvolt.agent.controls import READS_RENEW, needs_edge
from fairvolt.agent.registers import InverterError, Refused, Registers
from fairvolt.launch.pilot.server import InverterServer

FRONIUS, GEN24 = MAKES["Fronius"]._replace(zeros_every_s=1.3), MAKES["Fronius GEN24"]
NO_TIMER = "with a revert timer, so a command could outlive its controller"


@pytest.fixture(autouse=True)
def short_silence(monkeypatch):
    monkeypatch.setattr(probe, "SILENCE_S", 5)
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)


def is_commanded(box):
    return box.server.get(123, "VArPct_Ena")


def test_a_gen24_follows_every_new_limit_and_never_goes_to_standby(box):
    box = box(SOLAR_ROW, GEN24._replace(zeros_every_s=1.3))
    as_found = box.server.settings()
    assert box.engage() == ""
    assert {READS_RENEW, needs_edge("curtailment")} <= set(box.state.now.habits)
    assert needs_edge("vars") not in box.state.now.habits
    box.drive(-3, -1, box.gives(1, -1))
    pulses = len(box.written("WMaxLim_Ena"))
    box.drive(-3, -1, after(1))
    assert len(box.written("WMaxLim_Ena")) == pulses
    box.drive(-4, -1, box.gives(0.5, -1))
    box.drive(0, 0, box.gives(4, 0))
    box.release()
    assert (box.server.settings(), box.server.standbys) == (as_found, 0)


def test_a_gen24_hybrid_is_driven_in_sun_with_its_rates_written_together(box):
    box = box(BATTERY_ROW, GEN24)
    as_found = box.server.settings()
    assert box.engage() == ""
    for kw in (2, -3, 0):
        box.drive(kw, 1, box.gives(kw, 1))
    box.release()
    assert (box.server.settings(), box.driver.failures) == (as_found, 0)


def test_a_fronius_drops_a_command_after_a_stall_a_restart_and_a_lost_disk(box):
    box = box(SOLAR_ROW, FRONIUS)
    box.assume_probed(READS_RENEW)
    for fault in (lambda: None, box.restart):
        box.drive(0, -1, box.gives(4, -1))
        fault()
        eventually(lambda: not is_commanded(box))
    assert box.server.longest_command_s <= box.settings.inverter.revert_s + 2 * box.settings.poll_s + 0.2
    box.drive(0, -1, box.gives(4, -1))
    box.driver.close()
    box.state.save(engaged=False, to_restore=None, habits=[])
    writes = box.server.writes
    box.restart()
    eventually(lambda: not is_commanded(box))
    assert box.server.writes == writes


def twin_of(box, may_write=True):
    state = LocalState()
    state.now, state.may_write = box.state.now, may_write
    return box.start(state)


@pytest.mark.parametrize(("row", "quirks", "kw"), [(SOLAR_ROW, FRONIUS, 4), (BATTERY_ROW, GEN24, 0)])
@pytest.mark.parametrize("caught_up", [True, False])
def test_a_new_start_does_not_prolong_the_last_command_of_its_twin(box, row, quirks, kw, caught_up):
    box = box(row, quirks)
    box.assume_probed(READS_RENEW)
    box.drive(0, -1, box.gives(kw, -1))
    revert_s, power = box.settings.inverter.revert_s, {(123, "WMaxLim_Ena"): 1} if kw else {(124, "StorCtl_Mod"): 3}
    with client_of(box) as first:  # a driver that is late may prolong its own command; test_stalls.py bounds that
        box.driver.close()
        twin = twin_of(box, caught_up)
        eventually(after(revert_s - 0.5))  # so its last command comes a second before the twin's first look
        first.store({(123, "VArPct_Ena"): 1})
        first.store(power)
    box.server.longest_command_s = 0
    eventually(lambda: not is_commanded(box))
    assert box.server.longest_command_s <= revert_s + box.settings.poll_s
    if caught_up:
        box.drive(0, 1, box.gives(kw, 1), [twin])
    else:
        assert (twin.registers.writes, twin.reading) == (0, None)


def test_a_new_start_ends_a_running_twins_command_and_lets_it_see_that(box):
    box = box(SOLAR_ROW, FRONIUS)
    box.assume_probed(READS_RENEW)
    box.drive(0, -1, box.gives(4, -1))
    first, lease, twin = box.driver, box.driver.lease, twin_of(box)

    def first_doubts():  # a new lease sends its controller to the witnesses, who know of the later start
        first.order = commander.Order(lease, time.monotonic(), commander.SetPoint(0, -1, 1, True))
        return first.lease > lease

    box.drive(0, 1, first_doubts, [twin])
    box.state.may_write = False
    assert not box.written("VArMaxPct")[-1] > 0
    box.drive(0, 1, box.gives(4, 1), [twin])


def test_a_new_start_leaves_an_installers_limit_on_a_fronius(box):
    box = box(SOLAR_ROW, FRONIUS)
    box.assume_probed(READS_RENEW)
    with poller(box, 0.5):
        eventually(after(0.6))
        box.server.set(123, "WMaxLim_Ena", 1)
        box.restart()
        box.drive(0, -1, lambda: "another client" in box.driver.problem)
        assert (box.server.get(123, "WMaxLim_Ena"), box.server.writes) == (1, 0)


def test_a_poller_is_found_after_a_start_has_ended_the_command_that_it_kept_alive(box):
    box = box(SOLAR_ROW, FRONIUS)
    box.assume_probed(READS_RENEW)
    box.drive(0, -1, box.gives(4, -1))
    with poller(box, 0.5):
        box.restart()
        eventually(lambda: not is_commanded(box))
        box.drive(0, 0, lambda: "its polls keep an old command alive" in box.driver.problem)


@pytest.mark.parametrize(("every_s", "cause"), [(0.5, "another client's polls"), (4, "another client polls it")])
def test_a_fronius_that_another_client_polls_is_refused(box, every_s, cause):
    box = box(SOLAR_ROW, FRONIUS)
    as_found = box.server.settings()
    with poller(box, every_s):
        refusal = box.engage()
    assert "could outlive its controller" in refusal
    assert cause in refusal or every_s > box.settings.inverter.revert_s  # a slow one may be caught early
    assert box.server.settings() == as_found


def test_a_poller_that_comes_later_is_found_at_the_next_idle_lapse(box, monkeypatch):
    monkeypatch.setattr(commander, "RECHECK_S", 1)
    box = box(SOLAR_ROW, FRONIUS)
    box.assume_probed(READS_RENEW)
    with poller(box, 0.5):
        box.drive(0, 0, lambda: "its polls keep an old command alive" in box.driver.problem)
    box.drive(0, -1, box.gives(4, -1))


def test_the_servers_have_the_habits_that_the_agent_steers_around(box):
    solar, hybrid = box(SOLAR_ROW, GEN24), box(BATTERY_ROW, GEN24)
    solar.driver.close()
    hybrid.driver.close()
    limit, enable = (123, "WMaxLimPct"), (123, "WMaxLim_Ena")
    with client_of(solar) as registers:
        registers.fetch([limit])
        for write in ({limit: 20}, {enable: 1}, {limit: 100}):
            registers.store(write)
        eventually(solar.gives(1, 0))
        assert registers.fetch([limit]) == {limit: 100}
        for write in ({enable: 0}, {limit: 9}, {enable: 1}):
            registers.store(write)
        eventually(solar.gives(0, 0))
    with client_of(hybrid) as registers:
        registers.fetch([(124, "OutWRte")])
        registers.store({(124, "OutWRte"): 20, (124, "InWRte"): -20})
        with pytest.raises(Refused, match="exception 3"):
            registers.store({(124, "OutWRte"): 10})


@pytest.mark.parametrize(
    ("make", "row", "causes"),
    [
        ("SMA", SOLAR_ROW, ["no control of its vars;", NO_TIMER, "a fixed power factor is switched on"]),
        ("SolarEdge", SOLAR_ROW, ["no control of its vars;", "no control of its curtailment"]),
        ("SolarEdge", BATTERY_ROW, ["it does not show its charge"]),
        ("OutBack", SOLAR_ROW, ["no control of its vars;", NO_TIMER]),
        ("Kostal", BATTERY_ROW, ["no control of its battery power"]),
    ],
)
def test_a_make_that_cannot_be_driven_is_watched_and_never_written_to(box, make, row, causes):
    box = box(row, MAKES[make])
    refusal = box.engage()
    assert [cause for cause in causes if cause not in refusal] == []
    assert "another client" not in refusal
    soc = pytest.approx(0.6, abs=0.001) if make == "Kostal" else None
    assert box.driver.reading[1:3] == pytest.approx((1, 4 * (row == SOLAR_ROW)), abs=0.001)
    assert (box.driver.reading.soc, box.server.writes, box.driver.problem) == (soc, 0, "")


def test_an_sma_is_watched_again_when_it_wakes(box):
    def night(bench):
        bench.sun = 0
        eventually(lambda: bench.servers[0].der.sun_w == 0)

    box = box(SOLAR_ROW, MAKES["SMA"], prepare=night)
    eventually(lambda: "sleep at night" in box.driver.problem)
    assert box.driver.reading is None
    box.bench.sun = 0.8
    eventually(lambda: box.driver.reading and not box.driver.problem)


def test_holes_in_a_model_hide_only_themselves(box):
    box = box(SOLAR_ROW, Quirks(legacy=True, unreadable=("OutPFSet_WinTms", "Hz", "WAval"), hidden=("VAr",)))
    assert box.engage() == "it does not show its vars"
    assert box.driver.reading[1:4] == pytest.approx((1, 4, 0), abs=0.001)


@pytest.mark.parametrize("model", [202, 213])
def test_a_meter_is_watched(box, monkeypatch, model):
    monkeypatch.setattr(InverterServer, "_models", lambda _: [1, model])
    box = box(SOLAR_ROW, Quirks(without=(704,)), prepare=lambda bench: bench.servers[0].set(model, "PhV", 246))
    eventually(lambda: box.driver.reading)
    assert box.driver.reading[1:4] == pytest.approx((1.025, 0, 0))


def test_a_hybrid_may_show_its_batterys_power_in_model_802(box, monkeypatch):
    monkeypatch.setattr(InverterServer, "_models", lambda _: [1, 111, 120, 123, 124, 802])
    box = box(BATTERY_ROW, GEN24, prepare=lambda bench: bench.servers[0].set(802, "W", -700))
    eventually(lambda: box.driver.reading)
    assert (box.server.get(111, "W"), box.driver.reading.p_kw) == (4000, -0.7)


def test_a_solaredge_keeps_the_agents_connection_and_turns_a_second_away(box):
    box = box(SOLAR_ROW, MAKES["SolarEdge"])
    eventually(lambda: box.driver.reading)
    with pytest.raises(InverterError, match="no answer"), client_of(box):
        pass
    assert box.driver.failures == 0


def test_an_inverter_that_takes_seconds_to_answer_is_waited_for(box):
    box = box(SOLAR_ROW, Quirks())
    box.driver.close()
    with closing(Registers(box.address, 1, 0.1, lambda: False)) as registers:
        registers.discover()
        box.server.quirks = Quirks(answer_s=3.5)
        assert registers.fetch([(1, "Mn")]) == {(1, "Mn"): "EPRI"}


def test_a_battery_that_may_not_charge_from_the_grid_says_so_and_is_probed_by_discharging(box):
    box = box(BATTERY_ROW, Quirks(legacy=True, no_grid_charging=True), told={"soc_min": 0.5, "soc_max": 1})
    assert box.engage() == ""
    assert box.written("OutWRte")[-1] > 0
    box.drive(-2, 1, box.gives(0, 1))
    assert "may not charge from the grid" in box.driver.problem
