"""A box, its inverter or the rig's plant stalls. That may cost time, and nothing else."""

import threading
import time
from contextlib import closing, nullcontext
from itertools import pairwise
from types import SimpleNamespace

import pytest
from pymodbus.transport import ModbusProtocol
from rigs.boxes.driver_box import BATTERY_ROW, LIMIT, SOLAR_ROW, after, changed, settings_of
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.agent import silence
from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW
from fairvolt.agent.probe import Probe
from fairvolt.agent.registers import Fenced, Registers
from fairvolt.units import TICK_S

RENEWED_BY_READS = Quirks(legacy=True, any_message_timers=True)
WRITE_REGISTERS = 16


def stall_once(owner, name, seconds, when=lambda *arguments: True):
    """Before that method runs. Returns a list that gets the time at which it ends."""
    method, ended_s = getattr(owner, name), []

    def stalling(*arguments):
        if not ended_s and when(*arguments):
            time.sleep(seconds)
            ended_s.append(time.monotonic())
        return method(*arguments)

    setattr(owner, name, stalling)
    return ended_s


def landings(server, point, control):
    """A list that gets the time and the kW or kvar of each write of that point, as the inverter takes it."""
    note, landed = server._note_write, []

    def noting(points):
        if point in points:
            landed.append((time.monotonic(), server._value(control) / 1000))
        note(points)

    server._note_write = noting
    return landed


@pytest.mark.parametrize("before", ["the next poll", "the second write", "the read-back"])
@pytest.mark.parametrize("is_fenced", [False, True])
def test_a_stalled_box_does_not_keep_its_command_alive_by_reading(box, before, is_fenced):
    box = box(SOLAR_ROW, RENEWED_BY_READS)
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    box.drive(-1, -1, box.gives(3, -1))
    driver, settings = box.driver, box.settings
    owner, name, is_there = {
        "the next poll": (driver, "_read_nameplate", lambda _: True),
        "the second write": (driver.registers, "store", lambda step: (123, "WMaxLimPct") in step),
        "the read-back": (driver.registers, "fetch", lambda _: driver._unconfirmed),
    }[before]

    def stalls(argument):
        if is_there(argument):
            driver.order, box.state.may_write = None, not is_fenced
            stalled.set()
        return stalled.is_set()

    stalled = threading.Event()
    stall_once(owner, name, 1.2, stalls)
    box.drive(-1, -1, stalled.is_set)
    eventually(lambda: not box.server.get(123, "VArPct_Ena"))
    assert box.server.longest_command_s <= settings.inverter.revert_s + 1  # the test below has the exact bound
    box.state.may_write = True
    box.drive(0, 1, box.gives(4, 1))


@pytest.mark.parametrize(("poll_s", "most_s"), [(0.3, 0.5), (1, 1.2), (4, 4.8)])
def test_nothing_is_sent_from_when_a_write_is_overdue_until_its_command_has_lapsed(monkeypatch, poll_s, most_s):
    clock, registers = (
        SimpleNamespace(monotonic=lambda: 100),
        SimpleNamespace(sent_s=100, stored_s={"a": 100, "b": 101}),
    )
    monkeypatch.setattr(silence, "time", clock)
    settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1), told={"poll_s": poll_s}, revert_s=8)
    guarded = silence.Silence(settings, registers, lambda: True)
    guarded.guard(["a", "b"])
    for after_s, is_hushed in [(most_s - 0.01, False), (most_s + 0.01, True), (8.49, True), (8.51, False)]:
        clock.monotonic = lambda now_s=100 + after_s: now_s
        with pytest.raises(silence.Hushed) if is_hushed else nullcontext():
            guarded.check()


@pytest.mark.parametrize(("point", "control"), [("VarSet", "var"), ("WSet", "battery"), ("WMaxLimPct", "limit")])
def test_a_write_that_lands_late_leaves_the_next_less_of_the_ramp(box, point, control):
    ramp, is_limit = 0.3, control == "limit"
    box = box(SOLAR_ROW if is_limit else BATTERY_ROW, Quirks(), told={"ramp_kw_s": ramp})
    box.assume_probed(VALUES_RENEW)
    landed, began_s = landings(box.server, point, control), time.monotonic()
    stall_once(box.driver.registers, "store", 1, lambda step: (704, point) in step and len(landed) == 4)
    while len(landed) < 10:
        kw = -ramp * (time.monotonic() - began_s)
        box.drive(kw, kw, after(0.02))
        assert time.monotonic() < began_s + 30
    assert landed[-1][1] < landed[0][1] - ramp
    assert all(abs(b - a) <= ramp * (b_s - a_s) + 0.006 for (a_s, a), (b_s, b) in pairwise(landed))


def test_a_first_command_ramps_from_the_output_as_it_is_after_a_stall(box):
    box = box(BATTERY_ROW, Quirks(), told={"ramp_kw_s": 1})
    box.bench.source_pu = 1.07  # so its own curve absorbs
    eventually(lambda: box.driver.reading and box.driver.reading.q_kvar < -1.5)
    box.assume_probed()
    landed = landings(box.server, "VarSet", "var")
    eventually(lambda: box.driver.has_lease)

    def output_moves(_):
        if box.driver.order:
            box.bench.source_pu = 1
            eventually(box.gives(0, 0))
        return False

    stall_once(box.driver, "_read_nameplate", 0, output_moves)
    box.drive(0, -1.5, lambda: landed)
    assert abs(landed[0][1]) <= box.settings.poll_s + 0.02


@pytest.mark.parametrize(
    ("quirks", "phase", "habit"),
    [
        (Quirks(), "_hold", VALUES_RENEW),
        (RENEWED_BY_READS, "_await_lapse", READS_RENEW),
    ],
)
def test_a_probe_that_stalls_begins_again_and_learns_what_is_true(box, monkeypatch, quirks, phase, habit):
    box = box(SOLAR_ROW, quirks)
    box.as_found, step, stalls = box.server.settings(), getattr(Probe, phase), []

    def stalling(probe, *arguments):
        if box.written("WMaxLimPct") and not stalls:
            stalls.append(time.sleep(box.settings.inverter.revert_s + 1))
        return step(probe, *arguments)

    monkeypatch.setattr(Probe, phase, stalling)
    monkeypatch.setattr(Probe, "_show_only_client", lambda _: None)
    assert box.engage() == ""
    assert stalls
    assert {VALUES_RENEW, habit} == {VALUES_RENEW, READS_RENEW} & set(box.state.now.habits)
    assert len(box.written("WMaxLimPctRvrtTms") + box.written("WMaxLimPct_RvrtTms")) == 1
    box.release()
    assert changed(box) == {}


def test_a_probe_outlasts_an_inverter_that_stalls(box):
    box = box(SOLAR_ROW, Quirks())
    ended_s = stall_once(box.server, "_note_write", 4, lambda _: len(box.written("VarSet")) == 3)
    assert (box.engage(), bool(ended_s)) == ("", True)


def test_a_box_that_freezes_between_its_check_and_its_send_lands_nothing(box, monkeypatch):
    box, leave, send = box(SOLAR_ROW, Quirks()), SimpleNamespace(holds=True), ModbusProtocol.send
    box.driver.close()

    def thaw_and_send(link, request, addr=None):
        leave.holds &= link.is_server or request[7] != WRITE_REGISTERS
        send(link, request, addr)

    monkeypatch.setattr(ModbusProtocol, "send", thaw_and_send)
    with closing(Registers(box.address, 1, 1, lambda: leave.holds)) as registers:
        registers.discover()
        registers.fetch([LIMIT])
        with pytest.raises(Fenced):
            registers.store({LIMIT: 20})
        eventually(after(0.5))
        assert (registers.fetch([LIMIT]), box.server.writes) == ({LIMIT: 100}, 0)


def test_a_plant_that_is_late_shows_nobody_its_past_and_keeps_its_timers_in_its_own_time(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    box.drive(0, -1, box.gives(4, -1))
    step, clock = box.server.step, SimpleNamespace(stopped_s=time.monotonic())
    box.server.step = lambda v_pu, sun_w: step(v_pu, sun_w, clock.stopped_s or time.monotonic())
    eventually(after(box.settings.inverter.revert_s + 1))
    assert box.server.get(704, "VarSetEna")
    assert box.driver.reading.at_s < clock.stopped_s + 10 * TICK_S
    clock.stopped_s, resumed_s = None, time.monotonic()
    eventually(lambda: box.driver.read_s > resumed_s and not box.server.get(704, "VarSetEna"))


def test_no_reading_from_before_a_lapse_vouches_for_a_cut(box):
    """The controller believes only a reading that is later than `first_written`, of the present lease."""
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    box.drive(0, -1, lambda: box.driver.first_written[0], scale=0.5)
    driver, store, shown = box.driver, box.driver.registers.store, []

    def stalling(step):
        if not shown:
            eventually(lambda: not box.server.get(704, "VarSetEna"))
            shown.append((driver.first_written, time.monotonic()))
        store(step)

    driver.registers.store = stalling
    box.drive(0, -1, lambda: shown and driver.first_written[0] == driver.lease and not driver._unconfirmed, scale=0.5)
    (lease, *_), lapsed_s = shown[0]
    assert (lease, driver.first_written[2] > lapsed_s) == (0, True)
