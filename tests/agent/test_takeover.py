"""A set-point expires after 2 s, but its lease may last longer."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled


@pytest.mark.parametrize("frozen_s", [2.6, 2.7, 2.8])
def test_a_box_that_thaws_inside_its_lease_ramps_on_from_the_output(frozen_s):
    street = settled(4, engage=True, loss=0)
    street.run(5)
    box, inverter = street.serving[0], street.inverters[0]
    street.run_until(lambda: abs(inverter.command.kvar) > 2, 60)
    lease, box.frozen, inverter.timer_s = box.driver.lease, True, 4
    street.run(frozen_s)
    held_kvar, box.frozen = inverter.kvar, False
    street.step()
    street.run_until(lambda: box.node.commanding, 1)
    step_kvar = 0.1 * float(box.node.fleet.settings["ramp_kw_s"][0])
    assert box.driver.lease == lease
    assert box.node.terminal.set_point.kvar == pytest.approx(held_kvar, abs=1.01 * step_kvar)
