"""Running controllers take other settings and zones, and keep what those do not void."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.compiled import Column, Lane
from fairvolt.control.batch.rows import RowState
from fairvolt.control.controllers import Controllers
from fairvolt.control.node import Node
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.control.settings import LIMITS, NOBODY
from fairvolt.launch.campaign.draw import draw_case

TEN = np.arange(10)


def play_with_change(world, seconds, at_s, new_fleet, **options):
    step = Node.step

    def changing_step(node, inputs):
        if inputs.tick == 10 * at_s:
            node.take_settings(new_fleet)
        return step(node, inputs)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Node, "step", changing_step)
        return play(world, seconds, **options)


def told(world, rows=slice(None), **settings):
    fleet = commission(world)
    for name, value in settings.items():
        fleet.settings[name][rows] = value
    return fleet


def near_half(world):
    swing_pu = commission(world).settings["swing_pu"][:, 2]
    return swing_pu < np.median(swing_pu)


@pytest.mark.parametrize("rule", [DEFAULT_RULE, "ratio"])
def test_the_same_settings_again_change_no_command(rule):
    world = needing(0.5, zone(30))
    again = play_with_change(world, 12, 6, commission(world), rule=rule)
    assert again.q_kvar.any()
    np.testing.assert_array_equal(again.q_kvar, play(world, 12, rule=rule).q_kvar)


def test_nor_do_they_beside_member_regulators():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world, events = draw_case(5, "feeders", "member").scenario, [{"at_s": 5, "kind": "source", "to": 0.93}]
    again = play_with_change(world, 15, 9, commission(world), events=events)  # steppers decide in every third tick
    assert again.q_kvar.any()
    np.testing.assert_array_equal(again.v_pu, play(world, 15, events).v_pu)


@pytest.mark.parametrize("change", [{"zone": 1}, {"band_pu": (0.97, 1.05), "hops": 25}, {"round_s": 0.3, "peers": 30}])
def test_rows_that_are_refitted_in_place_go_on_as_in_a_new_batch(change, monkeypatch):
    """Another row is polled more slowly, so the batch's tables are wider than those rows need."""
    world = needing(0.5, zone(80))
    before, after = told(world), told(world, slice(50, 75), **change)
    before.settings["poll_s"][0] = after.settings["poll_s"][0] = 1
    options = {"fleet": before, "events": [{"at_s": 7, "kind": "source", "to": 0.96}]}
    in_place = play_with_change(world, 12, 6, after, **options).q_kvar
    monkeypatch.setattr(find_rule(DEFAULT_RULE), "refits_in_place", False)
    np.testing.assert_array_equal(in_place, play_with_change(world, 12, 6, after, **options).q_kvar)
    assert (in_place != play(world, 12, **options).q_kvar).any()


@pytest.mark.parametrize("seed", range(3))
def test_any_history_of_zones_and_relays_goes_on_in_place_as_in_new_batches(seed, monkeypatch):
    world, rng, step = needing(0.5, zone(70)), np.random.default_rng(seed), Node.step
    fleets = [replace(commission(world), relays=np.full((70, 2), NOBODY))]
    for count in rng.choice([1, 5, 70], 12):
        fleet = replace(fleets[-1], settings=fleets[-1].settings.copy(), relays=fleets[-1].relays.copy())
        rows = rng.choice(70, count, replace=False)
        fleet.settings["zone"][rows] = zones = rng.choice(3, count, p=[0.8, 0.1, 0.1])
        fleet.settings["regulated"][rows] = rng.random(count) < 0.2
        others = np.where(rng.random((count, 2)) < rng.random(), (zones[:, None] + [1, 2]) % 3, NOBODY)
        fleet.relays[rows] = np.sort(others)
        fleets.append(fleet)

    def changing_step(node, inputs):
        if inputs.tick % 10 == 0 and inputs.tick >= 30:
            node.take_settings(fleets[inputs.tick // 10 - 2])
        output = step(node, inputs)
        sent[-1].append((output.commands["kvar"].tolist(), output.frames.tobytes()))
        return output

    monkeypatch.setattr(Node, "step", changing_step)
    sent = []
    for in_place in (True, False):
        monkeypatch.setattr(find_rule(DEFAULT_RULE), "refits_in_place", in_place)
        sent.append([])
        assert play(world, 14).q_kvar.any()
    assert sent[0] == sent[1]


def test_one_rows_new_zone_and_relay_build_and_copy_no_other_row(monkeypatch):
    controllers, rows = Controllers(commission(zone(200)), rule := find_rule(DEFAULT_RULE)), np.array([7])
    part = replace(controllers.fleet.take(rows), relays=np.zeros((1, 1), np.uint32))
    built, build, settings = [], rule.__init__, []
    monkeypatch.setattr(rule, "__init__", lambda self, lanes: (built.append(len(lanes.own)), build(self, lanes))[1])
    for part.settings["zone"] in (1, 2):
        assert controllers.with_settings(rows, part) is controllers
        settings.append(controllers.fleet.settings)
    assert built == [3, 4] and settings[0] is settings[1]
    assert controllers._rule.lanes.settings["zone"][[6, 7, 200]].tolist() == [0, 2, 0]


@pytest.mark.parametrize(("before", "after"), [([], [3]), ([3], []), ([2, 5], [5, 7])])
def test_controllers_go_on_with_new_links_that_give_them_other_relays(before, after):
    def relaying(rows):
        (relays := np.full((10, 1), NOBODY))[rows] = 1
        return Controllers(replace(commission(zone(10)), relays=relays), find_rule(DEFAULT_RULE))

    old, new = relaying(before), relaying(after)
    old._rule._agree.draft.caps.quiet_s[:] = 1 + old._lane_row[:, None]
    old.hand_over(new, TEN, np.ones(10, bool))
    relays = [
        1 + row if row in before else np.asarray(relaying(after)._rule._agree.draft.caps.quiet_s)[-1, 0]
        for row in after
    ]
    assert np.asarray(new._rule._agree.draft.caps.quiet_s)[:, 0].tolist() == [*(1 + TEN), *relays]


def test_the_settings_that_it_was_given_are_never_written_to():
    world = zone(10)
    controllers = Controllers(fleet := commission(world), find_rule(DEFAULT_RULE))
    controllers.with_settings(TEN, first := told(world, zone=1)).with_settings(TEN, told(world, zone=2))
    assert [set(each.settings["zone"]) for each in (fleet, first, controllers.fleet)] == [{0}, {1}, {2}]


def cells_of(state):
    for name, part in vars(state).items():
        if isinstance(part, RowState | Lane):
            yield from ((f"{name}.{inner}", values) for inner, values in cells_of(part))
        elif isinstance(part, Column | np.ndarray):
            yield name, repr(np.asarray(part).tolist())


@pytest.mark.parametrize("family", ["balanced", "feeders"])
def test_a_band_and_a_reserve_are_taken_in_place_as_a_new_batch_would_have_them(family):
    """It fails for any part that reads one of the `LIMITS` outside its `take_limits`."""
    if family == "feeders":
        pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = draw_case(5, family, *["member"] * (family == "feeders")).scenario
    before, rows, rule = commission(world), np.arange(1, len(world.devices), 2), find_rule(DEFAULT_RULE)
    after = replace(before, settings=before.settings.copy())
    for name, value in zip(LIMITS, [(0.97, 1.03), 0.6, 0.7], strict=True):
        after.settings[name][rows] = value
    in_place, anew = Controllers(before, rule), Controllers(after, rule)
    assert in_place.with_limits(rows, after.take(rows)) is in_place
    for part in ("_rule", "_memory", "_devices"):
        ours, theirs = (dict(cells_of(getattr(each, part))) for each in (in_place, anew))
        assert [name for name in theirs if ours[name] != theirs[name]] == []
        assert theirs != dict(cells_of(getattr(Controllers(before, rule), part)))


def test_a_users_kind_of_corridor_may_read_its_band_as_it_is_built():
    class Own(find_rule(DEFAULT_RULE)):
        def __init__(self, lanes):
            super().__init__(lanes)
            self.low_pu = lanes.settings["band_pu"][:, 0].copy()

    world = zone(10)
    controllers = Controllers(commission(world), Own).with_limits(TEN, told(world, band_pu=(0.97, 1.03)))
    assert controllers._rule.low_pu == pytest.approx(0.97)


def test_a_batch_is_built_anew_only_for_what_concerns_all_its_rows():
    world = zone(10)
    controllers = Controllers(commission(world), find_rule(DEFAULT_RULE))
    assert controllers.with_settings(TEN, told(world, slice(4), zone=1)) is controllers
    assert controllers.with_settings(TEN, told(world, slice(4), regulated=True)) is controllers
    assert controllers.with_settings(TEN, told(world, slice(4), poll_s=2)) is not controllers  # a wider table


def test_a_narrower_band_is_held_from_then_on():
    world = needing(0.2, zone(30))
    run = play_with_change(world, 35, 15, told(world, band_pu=(0.975, 1.05)))
    assert run[14:15].v_pu.min() < 0.975 < run[25:].v_pu.min()


def test_a_zone_that_grows_wider_keeps_its_plan():
    """Its knots are then further apart, so its slots are counted anew."""
    world = needing(0.5, zone(30))
    for before, after in ((3, 30), (30, 3)):
        run = play_with_change(world, 45, 30, told(world, hops=after), fleet=told(world, hops=before))[29:]
        assert run.in_band and run.ratio.min() > 0.5


def test_devices_that_move_to_another_zone_leave_the_old_plan_and_the_rest_keep_it():
    world = needing(0.2, zone(40))
    near = near_half(world)
    fleet = replace(told(world, near, zone=1), relays=np.where(near, 0, NOBODY).astype(np.uint32)[:, None])
    run = play_with_change(world, 45, 15, fleet)
    assert run[14:15].ratio.min() > 0.2
    assert not run[15.3:16].ratio[:, near].any()
    assert run[14:].ratio[:, ~near].min() > 0.2 and run[20:].in_band


def test_devices_that_join_a_zone_take_up_its_ratio():
    world = needing(0.2, zone(40))
    near = near_half(world)
    run = play_with_change(world, 25, 15, commission(world), fleet=told(world, near, zone=1))
    assert np.ptp(run[14:15].ratio, axis=1).min() > 0.1
    assert np.ptp(run[20:].ratio, axis=1).max() < 0.04 and run[14:].in_band


def test_a_lane_that_leaves_its_regulator_forgets_that_its_zone_gave_up():
    world = zone(10)
    controllers = Controllers(told(world, regulated=True, behind_regulator=True), find_rule(DEFAULT_RULE))
    controllers._rule._regulators._own_taps.given_up[:] = True
    moved = controllers.with_settings(TEN, told(world, slice(4), regulated=True, behind_regulator=True))
    assert moved._rule._regulators._own_taps.given_up[:].tolist() == [True] * 4 + [False] * 6


def test_ratings_and_links_do_not_change_this_way():
    world = zone(10)
    controllers = Controllers(fleet := commission(world), find_rule(DEFAULT_RULE))
    with pytest.raises(ValueError, match="kva"):
        controllers.with_settings(TEN, told(world, kva=99))
    with pytest.raises(ValueError, match="same devices"):
        controllers.with_settings(TEN, fleet.take(np.arange(9)))
