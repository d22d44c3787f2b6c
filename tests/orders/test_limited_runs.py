"""Export limits in virtual time, through faults, and the audit's view of them."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.switched_grids import TAIL, transfer, two_feeders
from rigs.runs.ordered_zones import NAMES, NOON, SLOW, Ordered, crash, order, sunny

from fairvolt.errors import InputError
from fairvolt.grid.simulator import Grid
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.regions import take
from fairvolt.units import SOLAR

ROOFS = NOON.devices.kind == SOLAR


def limit(at_s, share, **fields):
    return order(at_s, "limit", share=share, **fields)


def given(run, from_s, to_s, scenario=NOON):
    """By each roof, as a share of its kw."""
    return (run.column("p_kw", from_s, to_s) / scenario.devices.kw)[:, scenario.devices.kind == SOLAR]


@pytest.mark.parametrize(("inverters", "channel"), [(NOON.inverters, None), (SLOW, "wisun150")])
def test_each_is_in_force_within_15_s_and_the_standing_one_when_the_others_lapse(inverters, channel):
    limits = limit(10, 0.4, for_s=60), limit(12, 0.1, standing=True), limit(14, 0.7, in_s=26, for_s=20)
    run = Ordered(with_channel(sunny(120, *limits, inverters=inverters, source_pu=1.045), channel))
    for from_s, to_s, share in ((25, 40, 0.4), (55, 60, 0.7), (85, 120, 0.1)):
        assert given(run, from_s, to_s) == pytest.approx(share, abs=0.01)
    assert [answer["status"] for answer in run.answers] == ["acknowledged"] * 3
    assert run.breaches == []
    assert run.summary["promises"]["durability"]["exercised"] and run.summary["promises"]["fairness"]["exercised"]


def test_the_vars_stay_a_spill_is_a_share_of_what_is_left_and_the_accounts_tell_the_two_apart():
    run = Ordered(sunny(90, limit(2, 0.8), {"at_s": 1, "kind": "source", "to": 1.075}))
    spill_kw, kw = -run.column("cmd_kw", 80, 90)[:, ROOFS], NOON.devices.kw[ROOFS]
    assert spill_kw.min() > 0
    assert np.ptp(spill_kw / (0.8 * kw), axis=1).max() < 0.04
    assert run.column("q_kvar", 80, 90) / NOON.devices.kva == pytest.approx(-0.44, abs=0.01)
    assert run.summary["limited_kwh"] == pytest.approx(0.2 * kw.sum() * 87 / 3600, rel=0.02)
    spilled_kwh = -run.column("cmd_kw", 0, 90)[:, ROOFS].sum() / 36_000
    assert run.summary["curtailed_kwh"] == pytest.approx(spilled_kwh, rel=0.05)


def test_it_counts_from_a_cut_and_holds_through_a_pause_beside_own_curves():
    cut = {"at_s": 5, "kind": "capacity", "devices": NOON.devices.name[ROOFS].tolist()[:1], "scale": 0.5}
    inverters = replace(NOON.inverters, own_curve="ieee1547")
    run = Ordered(sunny(60, cut, order(10, "pause"), limit(20, 0.6), inverters=inverters))
    assert given(run, 35, 60)[:, 0] == pytest.approx(0.3, abs=0.001)
    assert given(run, 35, 60)[:, 1:] == pytest.approx(0.6, abs=0.001)
    assert run.column("q_kvar", 35, 60).min() < 0 and (run.column("command_age_ticks", 35, 60) > 20).all()
    assert run.breaches == []


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_one_that_was_down_takes_the_limit_that_it_missed(disk):
    run = Ordered(sunny(75, limit(5, 0.2), crash(15, NAMES[-15:], 20, disk), limit(20, 0.6)))
    assert given(run, 45, 75) == pytest.approx(0.6, abs=0.001)
    assert run.breaches == []


def cut_off(*events):
    """The last 20 devices have a host to themselves, which hears nobody from 36 s to 60 s."""
    silence = {"at_s": 36, "kind": "silence", "devices": NAMES[-20:]}, {"at_s": 60, "kind": "heal"}
    return Ordered(sunny(75, *silence, *events), apart=NAMES[-20:])


@pytest.mark.parametrize("disk", ["old", "lost"])
@pytest.mark.parametrize("beside", [(), (order(3, "pause"),), (order(12, "reserve", soc=1.0),)])
def test_one_holds_through_a_bad_disk_while_it_hears_nobody_and_then_gives_way_to_the_true_one(disk, beside):
    run = cut_off(*beside, limit(2, 0.8), limit(20, 0.33), crash(37, NAMES[-20:], 1, disk), crash(45, NAMES[-20:], 1))
    assert given(run, 30, 75).max() < 0.331 and given(run, 30, 75).min() > 0.299
    assert given(run, 72, 75) == pytest.approx(0.33, abs=0.001)


@still_broken("it cannot tell a limit on its old disk from one that is later than its inverter's")
def test_a_lower_one_on_an_old_disk_does_not_come_back():
    run = cut_off(limit(2, 0.2), limit(20, 0.6), crash(37, NAMES[-20:], 1, "old"))
    assert given(run, 30, 75).max() < 0.601 and given(run, 70, 75) == pytest.approx(0.6, abs=0.001)
    held_s = np.count_nonzero(given(run, 30, 75).min(axis=1) < 0.59) // 10
    assert held_s < 27
    assert_mended(not held_s, held_s)


def test_one_holds_through_a_lost_disk_though_it_has_yet_to_begin():
    run = cut_off(limit(20, 0.4, in_s=25), crash(37, NAMES[-20:], 1, "lost"))
    assert given(run, 50, 75) == pytest.approx(0.4, abs=0.001)


@pytest.mark.parametrize(("for_s", "disk"), [(20, "lost"), (40, "kept")])
def test_one_that_has_lapsed_is_not_presumed(for_s, disk):
    run = cut_off(limit(5, 0.4, for_s=for_s), crash(37, NAMES[-20:], 1, disk))
    assert given(run, 52, 60).min() > 0.6


def test_a_stream_of_them_leaves_two_on_each_controller():
    run = Ordered(
        sunny(70, *(limit(2 * n, n % 3 / 10 + 0.3, for_s=30) for n in range(1, 30)), limit(1, 0, standing=True))
    )
    core = run.cluster.node.core
    assert {len(orders) for orders in map(core.orders.listed, core.ids.tolist())} == {2}
    assert run.breaches == []


def test_a_switch_puts_a_roof_under_the_limit_of_its_new_zone():
    world = two_feeders()
    limits = [order(5, "limit", zone, share=share) for zone, share in zip(world.zones, (0.2, 0.3), strict=True)]
    world = with_events(replace(world, duration_s=70, solar=1.0), [*limits, *transfer(30)])
    run, moved = Ordered(world), TAIL.start + 1
    shares = 1 - run.column("limit_depth", 20, 70)[:, moved]
    assert (shares[0], shares[-1]) == (pytest.approx(0.2), pytest.approx(0.3))
    assert shares.max() < 0.301


@pytest.mark.parametrize(
    ("done", "claimed", "detail"),
    [
        ([], [limit(5, 0.4)], "under a limit of 40%"),
        ([limit(5, 0.4, for_s=20)], [limit(5, 0.4)], "under a limit of 40%"),
        ([limit(5, 0.4)], [limit(5, 0.4, for_s=10)], "is held to 40%"),
        ([limit(5, 0.4)], [limit(5, 0.4), limit(10, 0.8)], "is held to 40%"),
        ([limit(5, 0.4)], [], "but may give 100%"),
    ],
)
def test_the_audit_finds_a_limit_that_is_passed_or_was_not_ordered(done, claimed, detail):
    breaches = Ordered(sunny(45, *done), claimed=sunny(45, *claimed)).breaches
    assert {rule for rule, *_ in breaches} == {"limit not kept"}
    assert detail in breaches[0][2]


@pytest.mark.parametrize(
    ("event", "problem"),
    [
        (order(1, "limit"), "share"),
        (limit(1, 40), "share"),
        (limit(1, 0.4, standing=True, for_s=9), "a standing limit takes no for_s"),
        (order(1, "pause", in_s=9), "takes no in_s"),
    ],
)
def test_a_mistake_is_named(event, problem):
    with pytest.raises(InputError, match=problem):
        sunny(9, event)


def test_a_grid_that_takes_in_a_new_device_can_save_its_limit_too():
    narrow, blocks = replace(NOON, devices=take(NOON.devices, np.arange(59)), inverters=SLOW), []
    (grid := Grid(replace(narrow, links=NOON.links[(NOON.links < 59).all(axis=1)]), blocks.append)).step()
    grid.grow(replace(NOON, inverters=SLOW))
    assert len(grid.step()) == len(grid.motion()) == 60
