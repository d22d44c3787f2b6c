"""After a release, nothing of an agent's is in force or on its way, and all that is another client's stays."""

import ctypes
import socket
import struct
import threading
import time
from contextlib import contextmanager, suppress

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, ENABLE, LIMIT, SOLAR_ROW, TIMER, after, changed, client_of, driven
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually
from rigs.boxes.local_state import LocalState

from fairvolt.agent import controls
from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW
from fairvolt.agent.registers import InverterError
from fairvolt.launch.pilot.server import InverterServer

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RETURN = 26, 27, 6


@contextmanager
def outage(server):
    """The bench's own sockets drop every packet."""
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    sockets = [each.transport.get_extra_info("socket") for each in server._server.active_connections.values()]
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))
    yield
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@pytest.mark.parametrize("still_waits", [False, True])
def test_a_write_that_an_outage_has_held_up_never_lands(box, still_waits):
    """A box that still waits, as a frozen one does, cannot close its connection."""
    box = box(SOLAR_ROW, Quirks())
    box.driver.close()
    with client_of(box, 0.3) as registers:
        if still_waits:  # it keeps the connection of its most patient try
            box.server.quirks = Quirks(answer_s=0.5)
            registers.fetch([LIMIT])
            box.server.quirks = Quirks()
        eventually(lambda: len(box.server._server.active_connections) == 1)

        def write():
            with suppress(InverterError):
                registers.store({LIMIT: 20})

        with outage(box.server):
            (writer := threading.Thread(target=write)).start()
            eventually(after(1.2))
        writer.join()
        eventually(after(2.5))
    assert (registers.writes, box.server.writes) == (1, 0)


@pytest.mark.parametrize(
    ("row", "quirks", "point", "writes_after"),
    [
        (SOLAR_ROW, Quirks(enable_timers=True), "WMaxLimPctEna", 1),
        (SOLAR_ROW, Quirks(enable_timers=True), "VarSetEna", 1),
        (SOLAR_ROW, Quirks(factory_limit=True), "WMaxLimPct", 1),
        (BATTERY_ROW, Quirks(enable_timers=True), "WSetEna", 1),
        (BATTERY_ROW, Quirks(), "WSet", 0),
    ],
)
def test_a_frozen_boxs_write_that_lands_after_a_release_does_not_last(box, row, quirks, point, writes_after):
    box = driven(box, row, quirks)
    writes = thaw_after_a_release(box, point)
    assert [box.server._in_force(name, 0) for name in ("var", "battery")] == [None, None]
    assert (box.server.get(*LIMIT), writes) == (100, 1 + writes_after)


def thaw_after_a_release(box, point, value=None):
    """How many writes a box lands that was frozen as it wrote this point."""
    old, old_state, write = box.driver.registers, box.state, box.driver.registers.write
    frozen, thaw, landed = threading.Event(), threading.Event(), []

    def freeze_in_mid_write(address, data):
        if address != 40_000 + box.server.map.points[704, point][0] or value not in (None, int.from_bytes(data)):
            return write(address, data)
        frozen.set()
        thaw.wait(30)
        write(address, data)
        landed.append(box.server.writes)
        old_state.may_write = False

    old.write = freeze_in_mid_write
    box.drive(-1, -1, frozen.is_set)
    box.state = LocalState()
    box.state.now = old_state.now
    box.driver = box.start(box.state)
    box.release()
    box.driver.close()
    thaw.set()
    eventually(lambda: landed)
    eventually(after(box.settings.inverter.revert_s))
    return 1 + box.server.writes - landed[0]


def test_a_thawed_box_does_not_keep_a_command_alive_by_looking_again(box, monkeypatch):
    """Where any message restarts the timers, a look after a wait would prolong it by that wait."""
    monkeypatch.setattr(controls, "_LANDING_S", 3)
    box = box(SOLAR_ROW, Quirks(legacy=True, any_message_timers=True))
    box.assume_probed(READS_RENEW)
    box.drive(0, -1, box.gives(4, -1))
    registers, write, thawed_s = box.driver.registers, box.driver.registers.write, []

    def land_late(address, data):
        write(address, data)
        box.state.may_write = False
        thawed_s.append(time.monotonic())

    registers.write = land_late
    box.drive(0, -1, lambda: thawed_s)
    eventually(after(4))
    assert registers.asked_s < thawed_s[0] + 3


@pytest.mark.parametrize(
    ("quirks", "late"), [(Quirks(), {(704, "VarSetEna"): 1}), (Quirks(factory_limit=True), {LIMIT: 30})]
)
def test_a_late_write_that_lands_just_before_its_timer_is_put_back_does_not_last(box, quirks, late):
    box = driven(box, SOLAR_ROW, quirks)
    ((point, value),), store = late.items(), box.driver.registers.store

    def land_before_the_timer(adjacent):
        if (TIMER if point == LIMIT else (704, "VarSetRvrtTms")) in adjacent:
            box.server.set(*point, value)
            box.server._renewed_s = dict.fromkeys(box.server._renewed_s, time.monotonic())
        store(adjacent)

    box.driver.registers.store = land_before_the_timer
    box.release()
    assert changed(box) == {}


class Breach(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=Breach, reason="without the second, the first would never end")
def test_a_frozen_box_lands_one_write_at_most_after_a_release(box):
    if thaw_after_a_release(driven(box, SOLAR_ROW, Quirks(enable_timers=True)), "VarSetEna") > 1:
        raise Breach


def test_a_late_enable_of_a_full_limit_is_put_back_after_a_release(box):
    box = driven(box, SOLAR_ROW, Quirks(enable_timers=True))
    thaw_after_a_release(box, "WMaxLimPctEna")
    assert changed(box) == {}


def test_or_an_inverter_that_needs_an_edge_would_ignore_an_installers_next_limit(box):
    box = driven(box, SOLAR_ROW, Quirks(enable_timers=True, limit_on_edge=True))
    thaw_after_a_release(box, "WMaxLimPctEna", value=1)
    with client_of(box) as installer:
        installer.store({LIMIT: 40})
        installer.store({ENABLE: 1})
    eventually(lambda: abs(box.server.der.w - 2000) < 20, 10)


def test_a_limit_that_was_found_enabled_stays_so_after_a_late_enable(box):
    box = driven(box, SOLAR_ROW, Quirks(enable_timers=True, factory_limit=True))
    assert (thaw_after_a_release(box, "WMaxLimPctEna"), changed(box)) == (1, {})


@pytest.mark.xfail(strict=True, raises=Breach, reason="nobody else can tell that write from an installer's")
def test_a_late_write_does_not_last_if_its_box_dies_at_once(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed()
    box.state.save(to_restore=[[704, "VarSetRvrtTms", 0]])
    with client_of(box) as dying:
        box.release()
        dying.store({(704, "VarSetEna"): 1})
    eventually(after(box.settings.inverter.revert_s + 1))
    if box.server.get(704, "VarSetEna"):
        raise Breach


def release_beside(box, commands):
    """While another client renews these commands under the agent's timers."""
    box.as_found = box.server.settings()
    assert box.engage() == ""
    box.sent.clear()
    with client_of(box) as other:

        def renew():
            other.fetch(commands)
            for point, value in commands.items():
                other.store({point: value})
            eventually(after(0.4))

        renew()
        box.driver.release_wanted = True
        eventually(lambda: renew() or box.state.now.to_restore is None, 40)


OTHERS_VARS = {(704, "VarSet"): 700, (704, "VarSetEna"): 1}
OTHERS_BOTH = OTHERS_VARS | {LIMIT: 45, ENABLE: 1}


def test_a_release_leaves_vars_that_another_client_commands_under_the_agents_timer(box):
    box = box(SOLAR_ROW, Quirks())
    release_beside(box, OTHERS_VARS)
    assert box.written("VarSetEna") == []
    assert changed(box) == OTHERS_VARS | {(704, "VarSetMod"): 4, (704, "VarSetPri"): 1}


def test_a_release_ends_though_another_client_commands_just_as_an_agent_would(box):
    box = box(SOLAR_ROW, Quirks())
    release_beside(box, OTHERS_BOTH)
    assert changed(box) == OTHERS_BOTH | {(704, "VarSetMod"): 4, (704, "VarSetPri"): 1}


@pytest.mark.xfail(strict=True, raises=Breach, reason="it cannot be told from an earlier start whose timers have stuck")
def test_a_release_does_not_interrupt_a_client_that_commands_just_as_an_agent_would(box):
    box = box(SOLAR_ROW, Quirks())
    box.assume_probed(VALUES_RENEW)
    box.server.quirks = Quirks(dead_timers=True)  # as if it renewed them
    for point, value in OTHERS_BOTH.items():
        box.server.set(*point, value)
    box.release()
    if 0 in box.written("VarSetEna"):
        raise Breach


def test_a_release_stops_a_twin_that_never_sees_its_command_end(box):
    """Nothing fences a twin that is cut off. The disable comes just after its look, and its write polls later."""
    box = driven(box, SOLAR_ROW, Quirks(enable_timers=True))
    twin, twin_state, box.state = box.driver, box.state, LocalState()
    box.state.now, fetch, write = twin_state.now, twin.registers.fetch, twin.registers.write
    begun = threading.Event()

    def cut_off(*_, **__):
        raise TimeoutError

    def miss_the_gap(points):
        return {point: 1 if point in ((704, "VarSetEna"), ENABLE) else value for point, value in fetch(points).items()}

    def write_late(address, data):
        if address == 40_000 + box.server.map.points[704, "VarSetEna"][0] and not begun.is_set():
            begun.set()
            eventually(lambda: 0 in box.written("VarSetEna"))
            eventually(after(3 * box.settings.poll_s))
        write(address, data)

    twin_state.save, twin.registers.fetch = cut_off, miss_the_gap
    box.driver = box.start(box.state)
    box.drive(-1, -1, lambda: box.driver.reading, [twin])
    twin.registers.write = write_late
    box.drive(-1, -1, begun.is_set, [twin])
    box.driver.release_wanted = True
    box.drive(-1, -1, lambda: box.state.now.to_restore is None, [twin], limit_s=40)
    box.drive(-1, -1, after(1), [twin])
    assert changed(box) == {}


@pytest.mark.parametrize("has_stalled", [False, True])
def test_a_twin_that_still_probes_commands_nothing_once_its_replacement_has_handed_back(box, has_stalled):
    """It is cut off, so nothing fences it. The replacement acknowledges cuts from then on."""
    box = box(SOLAR_ROW, Quirks())
    box.as_found, twin, twin_state = box.server.settings(), box.driver, box.state
    await_beat, handed_back = twin._pace.await_beat, []

    def cut_off(*_, **__):
        raise TimeoutError

    def be_replaced(*after_s):
        if box.written("VarSetRvrtTms") and bool(box.written("WMaxLimPctEna")) == has_stalled and not handed_back:
            twin_state.save, box.state = cut_off, LocalState()
            box.state.now = twin_state.now
            box.driver = box.start(box.state)
            box.release()
            handed_back.append(box.server.writes)
        await_beat(*after_s)

    twin._pace.await_beat = be_replaced
    twin.ask_for_probe()
    eventually(lambda: handed_back and (box.server.writes > handed_back[0] or not twin.probe_wanted), 40)
    assert (box.server.writes, changed(box)) == (handed_back[0], {})


def test_a_twin_that_cannot_store_that_it_has_handed_back_leaves_its_replacement_alone(box):
    box = driven(box, SOLAR_ROW, Quirks())
    twin, tries = box.driver, []

    def cut_off(*_, **changes):
        tries.append(changes)
        raise TimeoutError

    box.state.save, twin.release_wanted = cut_off, True
    eventually(lambda: tries)
    writes, box.state = twin.registers.writes, LocalState()
    box.driver = box.start(box.state)
    box.assume_probed()
    box.drive(0, 1, lambda: box.gives(4, 1)() or twin.registers.writes > writes)
    box.drive(0, 1, after(1))
    assert twin.registers.writes == writes


def set_limit(box, percent, timer_s=0):
    """All at once, as on the inverter's own display."""
    for point, value in {TIMER: timer_s, LIMIT: percent, ENABLE: 1}.items():
        box.server.set(*point, value)


def stand_still(box):
    """No order, so no write is under way, while its command is still in force."""
    box.driver.order = None
    polls = {box.driver.read_s}
    eventually(lambda: polls.add(box.driver.read_s) or len(polls) > 2)


@pytest.mark.parametrize(("timer_s", "restarts"), [(0, False), (0, True), (900, False)])
def test_a_release_leaves_a_limit_that_was_set_since(box, timer_s, restarts):
    box = driven(box, SOLAR_ROW, Quirks())
    stand_still(box)
    set_limit(box, 45, timer_s)
    if restarts:
        box.restart()
    box.release()
    assert changed(box) == {LIMIT: 45, ENABLE: 1} | ({TIMER: timer_s} if timer_s else {})


def test_a_start_that_finds_only_another_clients_limit_knows_that_no_agent_commands(box):
    box = driven(box, SOLAR_ROW, Quirks())
    stand_still(box)
    set_limit(box, 45, 0)
    box.restart()
    eventually(lambda: box.driver.commands_lapsed)
    assert (box.driver.lease, box.server.get(704, "VarSetEna"), box.server.get(*ENABLE)) == (0, 0, 1)


def test_a_release_leaves_a_limit_that_another_client_renews_under_the_agents_timer(box):
    box = driven(box, SOLAR_ROW, Quirks())
    stand_still(box)
    with client_of(box) as limiter:
        limiter.store({LIMIT: 45})
        box.driver.release_wanted = True
        eventually(lambda: limiter.store({LIMIT: 45}) or box.state.now.to_restore is None)
    assert changed(box) == {LIMIT: 45, ENABLE: 1}


def test_a_limit_that_is_set_during_the_probe_ends_it_and_stays(box):
    box = box(SOLAR_ROW, Quirks())
    box.as_found, store = box.server.settings(), box.driver.registers.store

    def set_limit_after_the_first_command(adjacent):
        store(adjacent)
        if box.written("VarSetEna") == box.written("WMaxLimPctEna") == [1]:
            box.driver.registers.store = store
            box.driver.registers.fetch = set_limit_after_the_read_back

    def set_limit_after_the_read_back(points, fetch=box.driver.registers.fetch):
        box.driver.registers.fetch, values = fetch, fetch(points)
        set_limit(box, 45)
        return values

    box.driver.registers.store = set_limit_after_the_first_command
    assert box.engage() == "another client commands its curtailment"
    assert changed(box) == {LIMIT: 45, ENABLE: 1}


def test_a_new_start_ends_its_twins_vars_and_not_a_lasting_limit_beside_them(box):
    box = box(SOLAR_ROW, MAKES["Fronius"])
    box.assume_probed(READS_RENEW)
    box.driver.close()
    box.server.quirks = box.server.quirks._replace(dead_timers=True)  # as if a poller kept them alive
    for name, value in {"VArPct_Ena": 1, "WMaxLimPct_RvrtTms": 0, "WMaxLimPct": 45, "WMaxLim_Ena": 1}.items():
        box.server.set(123, name, value)
    box.restart()
    eventually(lambda: "another client" in box.driver.problem or "WMaxLim_Ena" in [name for _, name, _ in box.sent])
    assert (box.server.get(123, "VArPct_Ena"), box.server.get(123, "WMaxLim_Ena")) == (0, 1)


def test_its_own_command_is_ended_if_the_inverter_loses_the_timer(box):
    box = driven(box, SOLAR_ROW, Quirks())
    stand_still(box)
    box.server.set(*TIMER, 0)
    eventually(lambda: not (box.server.get(*ENABLE) or box.server.get(704, "VarSetEna")), 10)
    box.drive(-2, 1, box.gives(2, 1))
    assert box.server.get(*TIMER) == box.settings.inverter.revert_s
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize(("point", "is_handed_back"), [("Vr", True), ("SN", False)])
def test_new_firmware_is_handed_back_and_another_inverter_is_not_touched(box, point, is_handed_back):
    box = driven(box, SOLAR_ROW, Quirks())
    box.driver.close()
    box.server.set(1, point, "7.1 beta")
    writes = box.server.writes
    box.restart()
    eventually(lambda: box.state.now.to_restore is None if is_handed_back else box.driver.custody.stranger)
    box.release()
    assert "is not the inverter or firmware that was probed" in box.driver.refusal
    assert (changed(box) == {}, box.server.writes > writes) == (is_handed_back, is_handed_back)


def test_the_old_controls_are_handed_back_when_new_firmware_adds_others(box, monkeypatch):
    monkeypatch.setattr(InverterServer, "_models", lambda _: [1, 101, 120, 123, 704])

    def renumber(server, model):
        server.map.words[server.map.points[704, "ID"][0]] = model

    box = driven(box, SOLAR_ROW, Quirks(legacy=True), prepare=lambda bench: renumber(bench.servers[0], 64_999))
    box.driver.close()
    renumber(box.server, 704)
    box.server.set(1, "Vr", "2")
    box.restart()
    eventually(lambda: box.state.now.to_restore is None)
    assert changed(box) == {}


@pytest.mark.parametrize("reads_renew", [False, True])
@pytest.mark.parametrize("fault", [{"sleeps": True}, {"unreadable": ("VArPct_Ena", "PhVphA")}])
def test_it_knows_when_its_command_has_lapsed_in_an_inverter_that_gives_no_reading(box, reads_renew, fault):
    box = box(SOLAR_ROW, Quirks(legacy=True, any_message_timers=reads_renew))
    box.assume_probed(*[READS_RENEW] * reads_renew)
    box.drive(0, -1, box.gives(4, -1))
    assert not box.driver.commands_lapsed
    box.server.quirks, box.bench.sun = box.server.quirks._replace(**fault), 0
    eventually(lambda: box.driver.commands_lapsed)
    assert not box.server.get(123, "VArPct_Ena")


def test_nothing_is_handed_back_while_the_engagement_may_yet_be_stored(box):
    box = box(SOLAR_ROW, Quirks())
    save, timers_s = box.state.save, []

    def time_out_twice(*_, **changes):
        if changes.get("engaged") and len(timers_s) < 2:
            timers_s.append(box.server.get(*TIMER))
            raise TimeoutError("too few of its neighbors have stored it")
        save(**changes)

    box.state.save = time_out_twice
    assert box.engage() == ""
    assert box.written("WMaxLimPctRvrtTms") == timers_s[1:] == [box.settings.inverter.revert_s]
