"""An inverter restarts with its factory's timers and modes."""

import pytest
from rigs.boxes.driver_box import SOLAR_ROW, TIMER, after, changed, driven
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.agent.commander import Order


def reboot(box, **factory):
    """Between two polls."""
    await_beat = box.driver._pace.await_beat

    def rebooting(*arguments):
        del box.driver._pace.await_beat
        for (model, name), value in box.as_found.items():
            box.server.set(model, name, factory.get(name, value))
        await_beat(*arguments)

    box.driver._pace.await_beat = rebooting
    eventually(lambda: box.driver._pace.await_beat != rebooting)


@pytest.mark.parametrize(
    ("quirks", "restarts", "factory"),
    [(Quirks(), True, {}), (Quirks(legacy=True), False, {"VArPct_RvrtTms": 300, "WMaxLimPct_RvrtTms": 300})],
)
def test_it_is_set_up_again_before_any_command_and_keeps_its_cut(box, quirks, restarts, factory):
    box = driven(box, SOLAR_ROW, quirks)
    probed = {point: value for point, value in changed(box).items() if point[1].endswith(("Tms", "Mod", "Pri"))}
    reboot(box, **factory)
    box.sent.clear()
    if restarts:
        box.restart()
    box.drive(0, 1, box.gives(2.49, 1), scale=0.5)
    assert {name: value for _, name, value in box.sent[: len(probed)]} == {n: v for (_, n), v in probed.items()}
    box.release()
    assert changed(box) == {}


def test_nothing_is_set_until_its_neighbors_have_shown_that_no_replacement_released_it(box):
    """Until then its controller orders nothing under a later lease."""
    box = driven(box, SOLAR_ROW, Quirks())
    box.drive(0, 0, lambda: True)
    lease, _, set_point = box.driver.order
    eventually(lambda: box.driver.lease > lease)
    reboot(box)
    lease, writes, is_over = box.driver.lease, box.server.writes, after(3)
    eventually(lambda: setattr(box.driver, "order", Order(lease, box.driver.read_s, set_point)) or is_over())
    assert (box.server.writes, box.driver.lease) == (writes, lease + 1)


def test_it_outwaits_an_inverter_that_takes_no_write_while_it_boots(box):
    box = driven(box, SOLAR_ROW, Quirks())
    reboot(box)
    box.server.quirks = Quirks(control_off=True)
    box.drive(-1, 1, after(5))
    box.server.quirks = Quirks()
    box.drive(-1, 1, box.gives(3, 1), limit_s=5)


def test_settings_that_never_hold_are_written_ever_more_rarely(box):
    box = driven(box, SOLAR_ROW, Quirks())
    box.sent.clear()
    is_over = after(12)
    box.drive(0, 0, lambda: box.server.set(*TIMER, 0) or is_over())
    assert 2 <= len(box.written(TIMER[1])) <= 4
    assert (box.state.now.engaged, box.driver.commands_lapsed) == (True, True)
    assert "keeps losing its setting WMaxLimPctRvrtTms" in box.driver.problem


def test_a_timer_that_somebody_has_chosen_is_not_fought_over(box):
    box = driven(box, SOLAR_ROW, Quirks())
    box.server.set(*TIMER, 900)
    box.drive(-1, 1, lambda: box.state.now.to_restore is None)
    assert "WMaxLimPctRvrtTms was changed" in box.driver.refusal
