"""An answer is held up on its way, as on an overloaded box, just as a command begins or a scale factor changes."""

import time
from types import SimpleNamespace

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled
from rigs.boxes.driver_box import LIMIT, NO_RAMP, SOLAR_ROW, after, client_of
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.agent.controls import VALUES_RENEW
from fairvolt.agent.process import AgentProcess
from fairvolt.agent.registers import Unanswered
from fairvolt.signals import COMMAND

VARS = 704, "VarSet"


def test_a_reading_that_was_held_up_does_not_pass_for_a_fresh_one(box):
    """The controller takes over only from a reading whose `read_s` is of the last wake."""
    driver, held_up = box(SOLAR_ROW, Quirks()).driver, []
    eventually(lambda: driver.reading)
    inverter, await_beat = driver._unit.inverter, driver._await_beat
    read, shown = inverter.read, []

    def late():
        held_up.append(read())
        time.sleep(1.5)
        return held_up[-1]

    def noting():
        if held_up:
            shown.append((driver.reading.at_s, time.monotonic() - driver.read_s))
        await_beat()

    inverter.read, driver._await_beat = late, noting
    eventually(lambda: shown)
    at_s, age_s = shown[0]
    assert (at_s, age_s > 0.75) == (held_up[0].at_s, True)


def test_that_of_an_inverter_that_is_always_slow_does(box):
    driver = box(SOLAR_ROW, Quirks(answer_s=0.2)).driver
    eventually(lambda: driver.reading and driver.read_s - driver.reading.at_s >= 0.2, 60)
    eventually(lambda: time.monotonic() - driver.read_s < 0.1)


def test_a_trace_gives_a_command_the_lease_that_it_was_made_under():
    """The driver's thread may take another between the step and the trace, and the audit would see a new ramp."""
    street, sent = settled(2, engage=True), []
    box, process = street.serving[0], AgentProcess.__new__(AgentProcess)
    output, lease = box.node.tick(street.tick + 1, (street.tick + 1) / 10), box.driver.lease
    box.driver.lease += 1
    tracer = SimpleNamespace(sendto=lambda data, _: sent.append(data))
    vars(process).update(_node=box.node, _driver=box.driver, _trace_port=1, _tracer=tracer)
    process._trace(street.tick + 1, output)
    assert sent[0][-COMMAND.itemsize :] == output.commands.tobytes()
    assert output.commands["epoch"][0] % 1000 == lease


def test_one_slow_spell_does_not_make_each_lost_request_cost_ten_seconds(box):
    box = box(SOLAR_ROW, Quirks())
    box.driver.close()
    server = box.server
    with client_of(box, timeout_s=0.5) as registers:
        server.quirks = Quirks(answer_s=0.7)
        registers.fetch([LIMIT])
        registers.store({LIMIT: 90})  # a write is tried once, so it needs the patience that the read has found
        server.quirks = Quirks()
        for _ in range(100):
            registers.fetch([LIMIT])
        server.quirks, began_s = Quirks(answer_s=30), time.monotonic()
        with pytest.raises(Unanswered):
            registers.store({LIMIT: 80})
        assert time.monotonic() < began_s + 5


def magnify(box, point, stall_s):
    """The scale factor grows just before a write of that point, and the read-back stalls. Returns what is seen."""
    box = box(SOLAR_ROW, Quirks(), told=NO_RAMP)
    server, registers = box.server, box.driver.registers
    if point == VARS:
        server.rescale()
    box.assume_probed(VALUES_RENEW)
    box.drive(-1, -1, box.gives(3, -1))
    store, fetch, seen = registers.store, registers.fetch, SimpleNamespace(value=None, stalled=False, most_kvar=0)

    def rescaling(step):
        if is_due := point in step and seen.value is None:
            server.rescale()
        store(step)
        if is_due:
            seen.value, box.driver.order = server.get(*point) / step[point], None

    def stalling(points):
        if seen.value and not seen.stalled:
            is_over = after(stall_s)
            while not is_over():
                seen.most_kvar = max(seen.most_kvar, abs(server.der.var) / 1000)
                time.sleep(0.02)
            seen.stalled = True
        return fetch(points)

    registers.store, registers.fetch = rescaling, stalling
    box.drive(-1, -1, lambda: seen.value)
    eventually(lambda: seen.stalled)
    return box, seen


@pytest.mark.parametrize("stall_s", [1.1, 3])
@pytest.mark.parametrize(("point", "wanted"), [(LIMIT, 60), (VARS, 1000)])
def test_a_magnified_value_is_corrected_however_late_it_is_read_back(box, point, wanted, stall_s):
    box, seen = magnify(box, point, stall_s)
    assert seen.value == pytest.approx(10)
    eventually(lambda: abs(box.server.get(*point)) <= wanted, 5)
    eventually(lambda: not box.server.get(704, "VarSetEna"))


class Magnified(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Magnified, reason="Modbus cannot write a value only if its scale factor holds")
def test_nor_is_it_in_force_until_then(box):
    _, seen = magnify(box, VARS, 1.1)
    if seen.most_kvar > 1.1:
        raise Magnified
