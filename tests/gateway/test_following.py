"""What gateways make of a utility's schedule, beside a person and each other, in virtual time."""

import math
import os

import pytest
from known_faults import StillBroken, still_broken
from rigs.drills.gateway_histories import PERSON, START_S, STEP_S, Gateway, World

from fairvolt.gateway.ieee2030_5 import steering
from fairvolt.gateway.ieee2030_5.responses import Response
from fairvolt.gateway.ieee2030_5.schedule import Standing
from fairvolt.scenario.order_events import LONGEST_S, order_id
from fairvolt.units import TICKS_PER_S

RECEIVED, STARTED, COMPLETED, CANCELLED = Response.RECEIVED, Response.STARTED, Response.COMPLETED, Response.CANCELLED
MODES, SHARES = ("max", "gen", "exp"), (0, 0.1, 0.3, 0.6, 0.9, 1)
SETTLED_S, EDGE_S = 20, 4
SEEDS = sorted({*range(int(os.environ.get("FAIRVOLT_GATEWAY_HISTORIES", "30"))), 41, 257, 266, 521})


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(steering, "time", world := World(lead_s=500))
    world.at_each_step = lambda: [gateway.respond() for gateway in world.gateways]
    return world


def shares_over(world, length_s):
    """Each in turn."""
    seen, before = [], world.at_each_step
    world.at_each_step = lambda: (before(), seen[-1:] == [world.share] or seen.append(world.share))
    world.run(length_s)
    world.at_each_step = before
    return seen


def asked_for(programs, at_s):
    """By the standard: the share, the controls that win a mode, and when the last of those began."""
    shares, winners = [], []
    for mode in MODES:
        running = [
            (program.primacy, -each.created_s, dict(each.shares)[mode], each.mrid, each)
            for program in programs
            for each in program.controls
            if mode in dict(each.shares) and each.standing == Standing.SCHEDULED and each.start_s <= at_s < each.end_s
        ]
        defaults = [dict(each.default_shares)[mode] for each in programs if mode in dict(each.default_shares)]
        shares += [min(running)[2]] if running else defaults[:1]
        winners += [min(running)[-1]] if running else []
    since_s = max((max(each.start_s, each.created_s) for each in winners), default=-math.inf)
    return min(shares, default=None), {each.mrid for each in winners}, since_s


class History:
    """Draws what befalls a world, and holds that to the rules."""

    def __init__(self, world):
        self.world, self.dice, self.count, self.judged, self.changed_s = world, world.dice, 0, 0, 0
        self.cancelled, self.in_force_s, self.wrong_s = set(), {}, 0
        for name in ("first", "second"):
            self._start(name)
        world.at_each_step, world.on_order = self._step, self._judge_order
        self.is_calm = False

    def _start(self, name):
        Gateway(self.world, name, self.dice.choice([2, 20, 300])).losses = self.dice.choice([0, 0, 0.1])

    def _step(self):
        if not self.is_calm and self.dice.random() < 0.015:
            self.changed_s = self.world.now_s
            for _ in range(self.dice.choice([1, 1, 2, 6])):
                self.count += 1
                self.dice.choice([self._add] * 3 + [self._cancel, self._default, self._person, self._fault])()
        self._judge_share()
        self._judge_responses()

    def _shares(self):
        return {mode: self.dice.choice(SHARES) for mode in self.dice.sample(MODES, self.dice.choice([1, 1, 2]))}

    def _add(self):
        times = self.dice.choice([-30, 0, 0, 3, 40, 100]), self.dice.choice([10, 60, 200, 2**32 - 1])
        self.world.add(f"c{self.count}", self._shares(), *times, primacy=self.dice.choice([1, 2, 2]))

    def _cancel(self):
        for own in self.world.controls.values():
            for mrid in [mrid for mrid in own if self.dice.random() < 0.5]:
                self.cancelled.add(mrid)
                self.world.cancel(mrid) if self.dice.random() < 0.5 else own.pop(mrid)

    def _default(self):
        self.world.defaults[self.dice.choice([1, 2])] = (*self._shares().items(),) * self.dice.choice([0, 1])

    def _person(self):
        world, dice = self.world, self.dice
        if world.now_s <= world.dark_until_s:
            return
        if dice.random() < 0.4:
            world.resume(PERSON, [each.id for each in world.listing().orders if each.author == PERSON])
            return
        terms = dice.choice([(0, 0), (0, 50), (0, 300), (25, 80), (0, 0, True)])
        seal = next((each.reason for each in world.listing().orders), "")
        world.limit(PERSON, f"gateway:sep-{self.count:08x}", dice.choice([0.05, 0.05, 0.95]), *terms, reason=seal)

    def _fault(self):
        gateway, until_s = self.dice.choice(self.world.gateways), self.world.now_s + self.dice.choice([4, 20, 200])
        match self.dice.randrange(4):
            case 0:
                gateway.kill()
                self._start(gateway.name)
            case 1:
                gateway.frozen_until_s = until_s
            case 2:
                gateway.cut_off_until_s = until_s
            case 3:
                self.world.dark_until_s = min(until_s, self.world.now_s + 20)

    def _judge_order(self, author, order):
        world = self.world
        if author == PERSON:
            return
        assert world.authors[f"{order.id:08x}"][0] != PERSON, "it has ended a person's order"
        listing = world.listing()
        persons = [each for each in listing.orders if each.author == PERSON and listing.stands(each)]
        for theirs in (each for each in persons if not order.ended and each.share < order.share):
            assert not (theirs.is_standing and order.is_standing), "it has replaced a stricter standing limit"
            if theirs.binds and not (theirs.is_standing or order.is_standing or order.delay_ticks):
                programs = next(each for each in world.gateways if each.name == author).schedule.programs
                since_s = max(asked_for(programs, world.now_s + world.lead_s + each)[2] for each in (-1, 0, 2))
                is_over = theirs.until_s < world.now_s + 1
                assert is_over or theirs.begins_s < since_s - world.lead_s, "it has lifted a person's later limit"

    def _possible(self, at_s):
        """Either, where a person's limit and a control have begun at nearly the same time."""
        world = self.world
        share, _, since_s = asked_for(world.programs(), at_s + world.lead_s)
        persons = [e for e in world.listing().orders if e.author == PERSON and not e.is_ended and at_s < e.until_s]
        possible = set()
        for field, slack_s in ((name, s) for name in ("begins_s", "signed_begins_s") for s in (-EDGE_S, EDGE_S)):
            later = [each for each in persons if getattr(each, field) + slack_s > since_s - world.lead_s]
            possible |= {each.share for each in later if not each.is_standing and each.begins_s <= at_s}
            if not any(not each.is_standing and each.begins_s <= at_s for each in later):
                standing = [each.share for each in persons if each.is_standing and since_s == -math.inf]
                possible.add(min([*standing, *[share] * (share is not None)], default=None))
        return possible

    def _judge_share(self):
        """One gateway that is well and has the present schedule is enough, whatever the other believes."""
        world = self.world
        is_followed = any(
            each.schedule.programs == world.programs()
            and max(each.frozen_until_s, each.cut_off_until_s, world.dark_until_s) < world.now_s
            for each in world.gateways
        )
        if world.gateways and not is_followed:
            self.changed_s = world.now_s
        if world.now_s > self.changed_s + SETTLED_S:
            self.judged += 1
            is_right = any(world.share in self._possible(world.now_s + s) for s in (0, -2, 2, -EDGE_S, EDGE_S))
            self.wrong_s = 0 if is_right else self.wrong_s + STEP_S
            assert self.wrong_s < EDGE_S, f"at {world.now_s - START_S} s the zone keeps to {world.share}"

    def _judge_responses(self):
        world = self.world
        binding = next((each for each in world.listing().orders if each.binds), None)
        if binding and binding.author != PERSON:
            self.in_force_s[binding.share] = world.now_s
        for gateway in (each for each in world.gateways if each.frozen_until_s <= world.now_s):
            for mrid, response in gateway.respond():
                if response == STARTED:
                    share, winners, _ = asked_for(gateway.schedule.programs, world.now_s + world.lead_s)
                    seen_s = max(self.in_force_s.get(share, 0), gateway.frozen_until_s)
                    assert mrid in winners and seen_s > world.now_s - EDGE_S, "it is not in force"
                assert response != CANCELLED or mrid in self.cancelled
                assert response != Response.SUPERSEDED or any(
                    mrid == each.mrid for program in gateway.schedule.programs for each in program.controls
                )
                assert response != COMPLETED or STARTED in gateway.told(mrid)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_zone_keeps_to_the_standard_s_limit_and_to_a_person_s_later_one(world, seed):
    world.dice.seed(seed)
    history = History(world)
    world.run(600)
    history.is_calm = True
    world.run(330)
    given = len(world.given)
    world.run(30)
    assert len(world.given) <= given + 2 and history.judged > 100


def test_a_gateway_that_cannot_poll_leaves_what_the_other_has_ordered(world):
    world.add("old", 0.9, 0, 3000)
    stale = Gateway(world, "first")
    world.run(10)
    stale.cut_off_until_s = math.inf
    world.cancel("old")
    world.add("new", 0.2, 0, 3000)
    fresh = Gateway(world, "second", poll_s=300)
    world.run(10)
    fresh.kill()
    assert shares_over(world, 200) == [0.2]


def test_a_schedule_that_is_replaced_just_before_the_old_one_begins(world):
    for at in range(12):
        world.add(f"old{at}", 0.9, 30 + 300 * at, 300)
    gateway = Gateway(world, "first")
    world.run(26)
    for at in range(12):
        world.cancel(f"old{at}")
        world.add(f"new{at}", 0.1, 300 * at, 300)
    assert shares_over(world, 30) == [None, 0.1]
    gateway.kill()
    assert shares_over(world, 3700) == [0.1, None]
    assert (gateway.told("old0"), gateway.told("new0")) == ([RECEIVED, CANCELLED], [RECEIVED, STARTED])


def test_a_limit_that_was_ordered_ahead_keeps_its_time_though_the_grid_s_clock_has_stood_still(world):
    world.add("later", 0.2, 100, 600)
    Gateway(world, "first")
    world.run(10)
    world.dark_until_s = world.now_s + 20
    assert shares_over(world, 88) == [None] and shares_over(world, 4) == [None, 0.2]


def test_a_control_that_goes_on_after_another_waits_for_a_person_s_limit_even_with_no_gateway(world):
    world.add("long", 0.9, 0, 600, primacy=2)
    world.add("short", 0.5, 0, 100)
    gateway = Gateway(world, "first")
    world.run(20)
    world.limit(PERSON, "emergency", 0, in_s=20, for_s=200)
    world.run(30)
    gateway.kill()
    assert shares_over(world, 600) == [0, 0.9, None]
    assert gateway.told("short") == [RECEIVED, STARTED, Response.OVERRIDDEN]


def test_each_mode_has_its_own_control_and_default(world):
    world.defaults[2] = (("gen", 0.4),)
    world.add("backstop", {"gen": 0}, 0, 100)
    gateway = Gateway(world, "first")
    world.run(10)
    world.add("routine", {"exp": 1}, 0, 200)
    assert shares_over(world, 250) == [0, 0.4]
    assert gateway.told("backstop") == gateway.told("routine") == [RECEIVED, STARTED, COMPLETED]


def test_a_control_with_no_end_is_ordered_anew_before_its_order_runs_out(world):
    world.add("endless", 0.5, 0, 2**32 - 1)
    Gateway(world, "first", poll_s=300)
    for _ in range(12):
        world.run(70)
        world.now_s, world.zone_s = world.now_s + 10**7, world.zone_s + 10**7
        assert world.share == 0.5
    assert max(order.length_ticks for *_, order in world.given) < LONGEST_S * TICKS_PER_S


def test_while_most_boxes_are_silent_the_rest_get_a_stricter_limit_and_no_looser_one(world):
    world.is_half_dead = True
    world.add("strict", 0.2, 0, 600)
    gateway = Gateway(world, "first")
    assert shares_over(world, 10) == [None, 0.2]
    world.add("loose", 0.9, 0, 600)
    assert shares_over(world, 30) == [0.2] and gateway.told("loose") == []
    world.is_half_dead = False
    assert shares_over(world, 70) == [0.2, 0.9]


@pytest.mark.parametrize("can_follow", [True, False])
def test_a_control_that_was_ordered_ahead_has_started_only_if_pv_systems_follow_it_by_then(world, can_follow):
    world.add("later", 0.4, 100, 600)
    gateway, world.can_follow = Gateway(world, "first"), not can_follow
    world.run(50)
    world.can_follow = can_follow
    world.run(100)
    assert gateway.told("later") == [RECEIVED] + [STARTED] * can_follow and len(world.given) == 1


def test_a_control_has_started_once_the_last_pv_system_follows_it(world):
    world.add("now", 0.4, 0, 600)
    gateway, world.can_follow = Gateway(world, "first"), False
    world.run(100)
    assert gateway.told("now") == [RECEIVED]
    world.can_follow = True
    world.run(5)
    assert gateway.told("now") == [RECEIVED, STARTED] and len(world.given) == 1


@pytest.mark.parametrize("ahead_s", [4, 20, 50])
@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_running_gateway_lifts_no_limit_that_the_figures_do_not_show(world, is_renewed, ahead_s):
    world.add("long", 0.9, 0, 600, primacy=2)
    world.run(5)
    if is_renewed:
        world.limit(PERSON, "first", 0, for_s=115)
    else:
        world.add("short", 0, 0, 115)
    Gateway(world, "first")
    world.run(115 - ahead_s)
    world.limit(PERSON, "emergency", 0, for_s=300)
    assert shares_over(world, 295) == [0] and shares_over(world, 20) == [0, 0.9]


@pytest.mark.parametrize(("left_s", "last"), [(2, COMPLETED), (10, CANCELLED)])
def test_a_control_that_leaves_its_list_near_its_end_is_not_superseded(world, left_s, last):
    world.add("brief", 0.4, 0, 60)
    gateway = Gateway(world, "first")
    world.run(60 - left_s)
    del world.controls[1]["brief"]
    world.run(20)
    assert gateway.told("brief") == [RECEIVED, STARTED, last]


def test_the_orders_of_0_4_0_are_its_own_only_if_its_key_has_signed_them(world):
    world.limit("first", "sep-0123abcd-89abcdef", 0.3, for_s=600)
    world.limit(PERSON, "sep-0123abcd", 0.7, standing=True)
    Gateway(world, "first")
    assert shares_over(world, 20) == [0.3, 0.7]
    assert [order.id for *_, order in world.given if order.ended] == [order_id("sep-0123abcd-89abcdef")]


@pytest.mark.parametrize(("has_run_s", "in_s"), [(0, 60), (30, 0), (30, 30)])
@pytest.mark.parametrize("persons", [[], [0]], ids=["nobody", "a person"])
def test_a_control_that_was_ordered_before_its_interruption_goes_on_beneath_later_limits(
    world, has_run_s, in_s, persons
):
    world.add("long", 0.9, 0, 600, primacy=2)
    gateway = Gateway(world, "first")
    world.run(has_run_s)
    world.add("short", 0.5, in_s, 100)
    world.run(80)
    gateway.kill()
    for share in persons:
        world.limit(PERSON, "emergency", share, for_s=300)
    assert shares_over(world, 290) == (persons or [0.5, 0.9])
    assert shares_over(world, 300) == [*persons, 0.9, None]


@still_broken("the control began behind the other, so its order was given ahead, and only a gateway can take it back")
def test_a_control_that_goes_on_lifts_no_limit_that_a_person_has_given_while_no_gateway_ran(world):
    world.add("long", 0.9, 0, 600, primacy=2)
    world.add("short", 0.5, 0, 100)
    gateway = Gateway(world, "first")
    world.run(20)
    gateway.kill()
    world.limit(PERSON, "emergency", 0, for_s=300)
    if (seen := shares_over(world, 200)) == [0, 0.9]:
        raise StillBroken
    assert seen == [0]
