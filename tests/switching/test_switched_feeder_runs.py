"""Controllers, regulators and the audit follow the switches of an imported feeder."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids import member_feeders
from rigs.grids.switched_grids import closes, opens
from rigs.grids.tied_feeders import DISABLED_TIE, tied

from fairvolt.audit.check import check
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.map_text import read_map
from fairvolt.grid.lasting import recall, remembered
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.simulator import Grid
from fairvolt.opendss.replay import replay
from fairvolt.simulation.simulate import simulate
from fairvolt.web.report import write_report

TRANSFER = closes(3, "tie"), opens(3, "s1")
MOVED = frozenset({"tie", "s1"})


def taps(grid, seconds):
    return [(grid.step(), int(grid.steppers[0]))[1] for _ in range(10 * seconds)]


def test_a_regulator_that_is_fed_from_behind_holds_neutral_until_it_is_fed_as_usual():
    seen = taps(Grid(tied(*TRANSFER, opens(30, "tie"), closes(30, "s1")), id), 50)
    assert seen[0] > 3 and set(seen[150:340]) == {0} and seen[-1] > 3 and abs(np.diff(seen)).max() == 1


def test_one_with_reverse_settings_regulates_its_other_side():
    script = f"{DISABLED_TIE}\nedit regcontrol.reg reversible=yes revvreg=122 revband=2 revthreshold=10 revdelay=1"
    assert -16 < taps(Grid(tied(*TRANSFER, script=script), id), 40)[-1] < 0


def test_one_with_no_power_stays_where_it_is():
    assert len(set(taps(Grid(tied(opens(1, "s1")), id), 20))) == 1


def test_a_grid_that_restarts_after_a_transfer_keeps_its_taps():
    first, second = Grid(tied(*TRANSFER), id), Grid(tied(*TRANSFER), id, first_tick=60)
    taps(first, 6)
    recall(second, remembered(first))
    assert taps(second, 10) == (rest := taps(first, 10)) and rest[0] > rest[-1]


def test_a_transfer_gives_the_settings_of_a_fleet_that_was_commissioned_for_it():
    fleet, live = commission(scenario := tied(*TRANSFER, regulators="member")), LiveNetwork(scenario)
    live.follow(30)
    wires, fresh = read_map(fleet.maps[0].text()), commission(live.wires.scenario)
    refitted = wires.refitted(fleet, MOVED)
    assert (fresh.settings["zone"] != fleet.settings["zone"]).sum() > 10
    for name in (*wires.of_the_place, *wires.of_the_device):
        np.testing.assert_array_equal(refitted.settings[name], fresh.settings[name])
    regulator = refitted.regulating[-1]
    assert regulator["takes_lease"] and regulator["lanes"]["step_pu"][regulator["lanes"]["served"]].max() < 0


def test_a_member_with_no_settings_for_being_fed_from_behind_lets_go():
    fleet, studied = (commission(tied(*events, regulators="member")) for events in ([opens(3, "s1")], TRANSFER))
    guessed, exact = (each.maps[0].refitted(each, MOVED) for each in (fleet, studied))
    assert fleet.regulating["takes_lease"][-1] and not guessed.regulating["takes_lease"][-1]
    assert not guessed.regulating["lanes"]["inside"][guessed.settings["zone"] != fleet.settings["zone"]].any()
    np.testing.assert_array_equal(guessed.settings["zone"], exact.settings["zone"])
    np.testing.assert_allclose(guessed.settings["zone_swing_pu"], exact.settings["zone_swing_pu"], rtol=0.3)


@pytest.mark.parametrize(("rule", "reported_after_s"), [("corridor", np.inf), ("local", 0)])
def test_a_member_that_is_fed_from_behind_never_steps_the_wrong_way(rule, reported_after_s):
    events = [event | {"reported_after_s": reported_after_s} for event in TRANSFER]
    done = member_feeders.run(replace(tied(*events, regulators="member"), load=1.7), 30, events, rule)
    assert done.steppers.max() == done.steppers[0, 0] > done.steppers[-1, 0] + 3 and not done.broken


def test_a_box_follows_a_feeder_without_scipy(tmp_path):
    (tmp_path / "map").write_text(commission(tied(*TRANSFER)).maps[0].text())
    code = f"""
import sys
from fairvolt.commissioning.map_text import read_map
read_map(open({str(tmp_path / "map")!r}).read()).new_study(frozenset({{"tie", "breaker"}})).settings
assert "scipy.sparse" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("regulators", ["own", "member"])
@pytest.mark.parametrize("events", [TRANSFER, (opens(3, "s1"), closes(9, "tie"))], ids=["transfer", "back-feed"])
def test_a_switching_keeps_every_promise_and_opendss_confirms_it(tmp_path, events, regulators):
    summary = simulate(replace(tied(*events, regulators=regulators), load=1.7), tmp_path, jobs=1)
    assert_kept(summary)
    assert summary["record"]["sound"] and summary["promises"]["voltage"]["exercised"]
    assert summary["dead_bus_s"] == (0 if events is TRANSFER else 72) and check(tmp_path, jobs=1) == summary
    errors = replay(tmp_path, every_ticks=40)
    assert max(errors["device_error"]["pu"], errors["customer_error"]["pu"]) < 1e-4 and not errors["unsolved_instants"]
    assert write_report(tmp_path, None).exists()
