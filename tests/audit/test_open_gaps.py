"""What the audit still gets wrong. Most tests first show that it is right without the trigger."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.audits.runs import audit, broken, doctored, feeder, judge, load, play, steps
from rigs.grids.tiny_grids import event, tiny

from fairvolt.audit.auditor import Auditor
from fairvolt.scenario.events import with_events
from fairvolt.signals import Why


@still_broken("only its own report shows that a controller waits for its record")
def test_saying_that_it_waits_keeps_no_first_command_from_being_late():
    world = feeder(duration_s=20)
    block = play(world, down=steps((5, 1), (16, 0)), epoch=steps((16, 1)))
    block = doctored(doctored(block, "running", 10, 16, ..., True), "curve", 0, 20, ..., 0x0032_1414_2C2C_1414)
    silent, saying = (
        judge(world, doctored(block, "why", 10, 13, ..., why), mode="run")["late_ticks"]
        for why in (Why.IDLE, Why.WAITING)
    )
    assert 0 <= saying <= silent <= 36 and silent
    assert_mended(saying == silent, silent - saying)


def assert_found(rules, rule):
    assert rules <= {rule}
    assert_mended(rule in rules, 1)


@still_broken("a total may be 1% off for good, and any amount for 30 s after a change")
@pytest.mark.parametrize(("last_kvar", "until_s"), [(4.5, 45), (8.8, 25)])
def test_a_total_that_is_wrong_for_25_s_is_a_breach(last_kvar, until_s):
    total = steps((0, [4.4, 4.4, 4.4, last_kvar]), (until_s, [4.4] * 4))
    assert_found(broken(audit(feeder(duration_s=45), total=total), "durability"), "total stays wrong")


@still_broken("a slow inverter has as long as an excuse, even if it is given no command")
def test_slow_inverters_that_ignore_an_ordered_band_for_20_s_are_a_breach():
    band = {"at_s": 2, "kind": "order", "order": "band", "zone": "z0", "band_pu": [0.98, 1.04]}
    sag = {"at_s": 0, "kind": "load", "to": 1.6}
    quick, slow = (audit(with_events(feeder(duration_s=25, lag_s=lag_s), [sag, band])) for lag_s in (0.2, 5))
    assert broken(quick, "durability") == {"order not obeyed"}
    assert_found(broken(slow, "durability"), "order not obeyed")


@still_broken("controllers that have all restarted have a later deadline")
def test_a_bus_that_a_new_group_leaves_out_for_12_s_is_late():
    world = feeder(load(0, 2.4), event(8, "crash", devices=range(4), down_s=1.0), duration_s=20)
    summary = audit(world, down=steps((8, 1), (9, 0)), epoch=steps((9, 1)), ratio=steps((12, 0.5)))
    assert summary["recovery_s"] > 12
    assert_found(broken(summary, "voltage"), "late")


@still_broken("each throw begins a new deadline")
def test_a_bus_that_is_thrown_across_the_band_and_out_for_16_s_is_late():
    summary = audit(feeder(load(0, 4.5), load(8, -6), duration_s=16), ratio=steps((0, 2), (8, -2)))
    assert summary["recovery_s"] == 16
    assert_found(broken(summary, "voltage"), "late")


@still_broken("only a zone's planned relays join its parts")
def test_two_devices_that_only_other_zones_radios_join_must_share_the_work():
    def unequal(*detour):
        """The device between the two is dead, and these radios of another zone lead around it."""
        devices = [{"bus": 1, "zone": zone} for zone in (0, 0, 0, *[1] * len(detour))]
        links = [(0, 1), (1, 2), *zip((0, *detour[:-1]), detour, strict=True), (2, detour[-1])]
        world = tiny([-1, 0], devices, links=links, duration_s=40, events=[event(0, "crash", devices=[1], down_s=99.0)])
        ratio, is_down = np.zeros((2, len(devices)))
        ratio[[0, 2]], is_down[1] = (0.1, 0.5), 1
        return broken(audit(world, ratio=lambda _: ratio, down=lambda _: is_down), "fairness")

    assert unequal(3, 4) == {"unfair"}
    assert_found(unequal(3, 4, 5), "unfair")


def breaches_of_a_jump(world, is_pilot=False):
    """The first battery's output leaps by 4 kW with no command, and its owner's program asks for nothing new."""
    block, auditor = play(world), Auditor(world)
    if is_pilot:
        auditor.note_pilot()
    auditor.feed(doctored(block, "p_kw", 2, 4, 0, block.p_kw[20, 0] - 4))
    return set(auditor.findings().promises["safety"].counts)


@still_broken("a pilot's record does not show when an inverter moves at its own pace")
def test_an_output_that_leaps_in_a_pilot_is_past_its_ramp():
    assert breaches_of_a_jump(feeder(duration_s=4)) == {"output past ramp"}
    assert_found(breaches_of_a_jump(feeder(duration_s=4), is_pilot=True), "output past ramp")


@still_broken("the undoing looks like a second change by the same client")
def test_a_derating_that_nobody_logged_must_outlast_a_restart():
    world, commits = feeder(duration_s=12), steps((3, (0, 1001, 0.5, True)), (9, (0, 2001, 1.0, True)))
    summary = judge(world, play(world, commit=commits, epoch=steps((8, [1, 0, 0, 0]))), mode="run")
    assert [change["device"] for change in summary["requests"]["unlogged"]][:1] == ["d0"]
    assert_found(broken(summary, "durability"), "change undone")


@still_broken("only orders from before the grid process took the new tables are marked as inherited")
def test_a_device_that_obeys_a_pause_which_reached_it_during_its_move_is_not_unfair():
    line = feeder(duration_s=40)
    line = replace(line, zones=(*line.zones, "former"))
    pause = {"at_s": 1, "kind": "order", "order": "pause", "zone": "former", "held_by": ["d3"]}
    block = doctored(play(line, ratio=steps((0, [0.3, 0.3, 0.3, 0]))), "why", 1, 40, 3, Why.PAUSED)
    marked, unmarked = (judge(with_events(line, [pause | more]), block) for more in ({"inherited_by": ["d3"]}, {}))
    assert not broken(marked, "fairness") and broken(unmarked, "fairness") <= {"unfair"}
    assert_mended(not broken(unmarked, "fairness"), 1)
