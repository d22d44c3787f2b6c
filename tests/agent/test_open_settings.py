"""Settings of an inverter that an agent passes over, or does not put back. Each is in docs/known-issues.md."""

from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, after, changed
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import MODERN, engaged

from fairvolt.agent.pace import Closed
from fairvolt.agent.set_points import Allowed


@still_broken("the next start takes a timer that it would not have written for an installer's")
def test_a_lengthened_timer_goes_back_though_the_box_dies_before_the_refusal(box):
    box = box(SOLAR_ROW, MODERN)
    box.as_found, registers, store = box.server.settings(), box.driver.registers, box.driver.registers.store

    def die():
        raise Closed

    def lengthen_and_die(given):
        timers = {at: 10 for at, value in given.items() if value and at[1].endswith("RvrtTms")}
        store(given | timers)
        if timers:
            registers.check = die

    registers.store = lengthen_and_die
    box.driver.ask_for_probe(True)
    eventually(lambda: not box.driver.alive, 90)
    box.restart()
    box.release()
    assert all(name.endswith("RvrtTms") and value == 10 for (_, name), value in changed(box).items())
    assert_mended(changed(box) == {}, changed(box))


@still_broken("a retirement waits only for a curve or a cap")
def test_a_locked_inverters_retirement_is_acknowledged_only_once_its_timers_are_back(box):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.server._take_write, box.driver.allowed = lambda *_: None, Allowed(1, False)
    standby, has_waited = box.driver.standby, after(10)

    def is_acknowledged():
        return not standby.delay(box.driver.allowed, True)

    box.drive(0, 0, lambda: is_acknowledged() or has_waited())
    is_early = is_acknowledged() and changed(box)
    assert all(name.endswith(("RvrtTms", "Mod", "Pri", "LimPct", "VarSet")) for _, name in changed(box))
    assert_mended(not is_early, changed(box))
