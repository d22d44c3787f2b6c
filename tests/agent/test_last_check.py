"""Whatever a zone, an operator and an owner's job do, no write forces the output past the ramp or against an order."""

import math
import random
from itertools import pairwise
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, Span
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint

STEP_KW, ROUNDING_KW = 0.5, 1e-5
FREE = Span(-math.inf, math.inf)

either_control = pytest.mark.parametrize("takes_span", [False, True], ids=["WSet", "model 124"])


class Home:
    """An inverter of 5 kW that is polled each second, and has obeyed by the next poll."""

    def __init__(self, row, takes_span=False, own_kw=0.0, soc=0.6, **told):
        settings = settings_of(row, ("127.0.0.1", 1), {"ramp_kw_s": STEP_KW, "poll_s": 1} | told)
        self.ratings = Ratings(settings, SimpleNamespace(make="", nameplate=Nameplate(5.6, 5, *[None] * 4)))
        self.values, self.takes_span = ControlValues(settings), takes_span
        self.own_kw, self.soc, self.kvar, self.span, self.second = own_kw, soc, 0.0, FREE, 0
        self.given_kw = None  # where the output lags
        self.run(10)

    @property
    def kw(self):
        return self.span.nearest(self.own_kw)

    def poll(self, kw=0, kvar=0, scale=1, idle=False, enrolled=True):
        """Returns how far the write has forced the output."""
        self.second += 1
        before_kw, before_kvar = self.kw, self.kvar
        read_kw = self.kw if self.given_kw is None else self.given_kw
        reading = self.values.interpret(Reading(self.second, 1, read_kw, self.kvar, None, self.soc))
        wanted = SetPoint(kw, kvar, scale, enrolled, idle=idle)
        commands = self.values.of(wanted, reading, self.ratings, False, takes_span=self.takes_span)
        self.kvar, told_kw = commands[VAR_CONTROL], commands.get(BATTERY_CONTROL)
        if told_kw is None:
            self.span = Span(0, commands[LIMIT_CONTROL])
        else:
            self.span = FREE if told_kw == UNUSED else self.values.span or Span(told_kw, told_kw)
        return max(abs(self.span.nearest(before_kw) - before_kw), abs(self.kvar - before_kvar))

    def run(self, seconds, **wanted):
        """The output after each."""
        return [(self.poll(**wanted), self.kw)[1] for _ in range(seconds)]


def largest_step(*kws):
    return max(abs(later - earlier) for earlier, later in pairwise(kws))


@pytest.mark.parametrize(("row", "takes_span"), [(BATTERY_ROW, False), (BATTERY_ROW, True), (SOLAR_ROW, False)])
def test_no_sequence_of_requests_passes_the_ramp_a_cut_or_a_pause(row, takes_span):
    for seed in range(150):
        dice = random.Random(seed)
        home = Home(row, takes_span, soc=dice.choice([0.1, 0.6, 0.95]))
        wanted = {"kw": 0, "kvar": 0, "scale": 1, "idle": False}
        for _ in range(12):
            name, value = dice.choice(
                [
                    ("kw", dice.choice([0, dice.uniform(-5, 5 * (row == BATTERY_ROW))])),
                    ("kvar", dice.uniform(-2.4, 2.4)),
                    ("scale", dice.choice([1, 0, dice.random()])),
                    ("idle", not wanted["idle"]),
                ]
            )
            wanted[name], home.ratings.reserve_soc = value, dice.choice([0, 0.8])
            if dice.random() < 0.4:
                home.own_kw = dice.uniform(-4.4 * (row == BATTERY_ROW), 4.4)
            for _ in range(seconds := dice.choice([2, 7, 30])):
                held_scale, kvar = home.values.scale, home.kvar
                forced_kw = home.poll(**wanted)
                scale = home.values.scale
                at_rating = math.hypot(home.kw, home.kvar) > 0.99 * 5.6 * max(held_scale, scale)  # vars come first
                assert forced_kw <= STEP_KW + ROUNDING_KW or at_rating, (seed, home.second)
                assert abs(home.kw) <= 5 * scale + ROUNDING_KW, (seed, home.second)
                assert abs(home.kvar) <= abs(kvar) or not wanted["idle"], (seed, home.second)
            if seconds == 30:
                assert scale == wanted["scale"], (seed, home.second)
                assert not wanted["idle"] or home.span.nearest(0) == 0, (seed, home.second)


@either_control
@pytest.mark.parametrize("job_kw", [5, -5])
def test_a_first_cut_and_a_job_that_it_lets_go_again_keep_to_the_ramp(takes_span, job_kw):
    home = Home(BATTERY_ROW, takes_span, job_kw)
    down, up = home.run(15, scale=0.15), home.run(15)
    assert (down[-1], up[-1], home.span) == (pytest.approx(0.15 * job_kw), job_kw, FREE)
    assert largest_step(job_kw, *down, *up) <= STEP_KW + 0.01


def test_so_does_a_first_cut_after_a_time_without_commands():
    home = Home(BATTERY_ROW, own_kw=5)
    home.values.forget()
    home.values.leave(1)
    assert home.run(2, scale=0.15, idle=True) == pytest.approx([4.5, 4])


def test_a_cut_that_was_in_force_at_a_takeover_outranks_the_ramp():
    home = Home(BATTERY_ROW, own_kw=5)
    home.values.forget()
    assert home.run(1, scale=0.2) == pytest.approx([1])


@pytest.mark.parametrize(("scale", "kws"), [(0.3, [1.5, 1.5]), (0.1, [1.5, 1]), (0.5, [2.5, 2.5])])
def test_so_does_one_at_an_enrollment_that_cuts_a_retirement_short(scale, kws):
    home = Home(SOLAR_ROW, own_kw=5)
    home.run(15, scale=0.3)
    assert home.run(5, scale=1.002, idle=True, enrolled=False) == pytest.approx([2, 2.5, 3, 3.5, 4], abs=0.02)
    assert home.run(2, scale=scale) == pytest.approx(kws, abs=0.02)


@either_control
@pytest.mark.parametrize(
    ("job_kw", "soc", "reserve_soc", "told"),
    [(5, 0.6, 0.8, {}), (5, 0.15, 0, {}), (-5, 0.95, 0, {}), (5, 0.6, 0, {"kw": 3})],
)
def test_a_job_beyond_the_agents_bounds_makes_way_along_the_ramp_and_comes_back(
    takes_span, job_kw, soc, reserve_soc, told
):
    """A span takes only what its zone asks. A fixed power rests nowhere beyond those bounds."""
    home = Home(BATTERY_ROW, takes_span, job_kw, soc, **told)
    home.ratings.reserve_soc = reserve_soc
    helping, after = home.run(500, kw=-0.3 * job_kw), home.run(10 if takes_span else 12)
    least_kw = 3.5 if takes_span else told.get("kw", 0)
    assert (min(map(abs, helping)), after[-1], home.span) == (pytest.approx(least_kw), job_kw, FREE)
    assert largest_step(job_kw, *helping, *after) <= STEP_KW + 0.01


def test_a_fixed_power_stands_for_no_job_past_a_floor_at_which_that_may_have_ended():
    home = Home(BATTERY_ROW, own_kw=4, soc=0.21)
    assert home.run(10, kw=-1)[-1] == pytest.approx(3)
    home.soc, home.own_kw = 0.2, 0
    assert max(home.run(400, kw=-1)) <= 0


def test_a_job_that_goes_on_past_that_floor_is_not_held_back_for_good():
    home = Home(BATTERY_ROW, own_kw=4, soc=0.21)
    home.run(10, kw=-1)
    home.soc = 0.19
    home.run(10, kw=-1)
    assert home.run(10)[-1] == 4


@pytest.mark.parametrize("idle", [False, True])
def test_an_eased_cut_forces_no_more_of_a_hidden_job_and_a_pause_none(idle):
    home = Home(BATTERY_ROW, own_kw=4)
    home.run(10, scale=0.3)
    home.own_kw = 0
    kws = home.run(10, scale=0.3, idle=idle) + home.run(20, scale=0.8, idle=idle)
    assert max(kws[3:]) == pytest.approx(0 if idle else 1.5)


def largest_move(home, seconds, lag_s, **wanted):
    """Of a roof whose output lags behind its limit."""
    kws, kept = [home.given_kw], math.exp(-1 / lag_s) if lag_s else 0
    for _ in range(seconds):
        home.poll(**wanted)
        home.given_kw = home.kw + kept * (home.given_kw - home.kw)
        kws.append(home.given_kw)
    return largest_step(*kws)


@pytest.mark.parametrize("lag_s", [0, 2.2])
def test_no_sequence_of_limits_cuts_and_spills_lets_a_roof_rise_past_the_ramp(lag_s):
    for seed in range(100):
        dice = random.Random(seed)
        home = Home(SOLAR_ROW, own_kw=dice.uniform(2, 5), lag_s=lag_s)
        home.given_kw, wanted = home.kw, {"kw": 0, "scale": 1, "idle": False}
        for _ in range(10):
            home.values.limit_share = dice.choice([home.values.limit_share, 1, 0, dice.random()])
            changes = {
                "kw": dice.choice([0, -3]),
                "scale": dice.choice([1, dice.random()]),
                "idle": dice.random() < 0.3,
            }
            wanted |= [dice.choice([*changes.items()])]
            assert largest_move(home, dice.choice([2, 7, 30]), lag_s, **wanted) <= STEP_KW + 0.01, (seed, home.second)
        home.values.limit_share = 1
        assert largest_move(home, 40, lag_s) <= STEP_KW + 0.01, seed
        assert home.span.most_kw == UNUSED, seed


def test_a_limit_that_turns_back_keeps_to_the_ramp_though_the_reading_is_a_poll_old():
    home, kws = Home(SOLAR_ROW, own_kw=5), [5]
    for share, seconds in ((0.2, 12), (1, 4), (0.2, 8)):
        home.values.limit_share = share
        for _ in range(seconds):
            home.given_kw = kws[-2:][0]
            kws += home.run(1)
    assert kws[-1] == pytest.approx(1) and largest_step(*kws) <= STEP_KW + 0.01


@still_broken("a spill's limit is never above what the roof last gave by itself, so it ends there in one write")
def test_a_spill_under_which_the_sun_has_grown_ends_along_the_ramp():
    home = Home(SOLAR_ROW, own_kw=2)
    held_kw, home.own_kw = home.run(5, kw=-1)[-1], 4
    kws = home.run(20)
    assert kws[-1] == 4
    assert_mended(largest_step(held_kw, *kws) <= STEP_KW + 0.01, largest_step(held_kw, *kws))


@still_broken("with no stored limit, any command above what it last gave by itself could lift an export limit")
def test_by_default_so_does_a_derate_without_caps():
    home = Home(SOLAR_ROW, own_kw=2)
    home.values.may_force_power = False
    held_kw, home.own_kw = home.run(5, scale=0.2)[-1], 4
    kws = home.run(20)
    assert kws[-1] == 4
    assert_mended(largest_step(held_kw, *kws) <= STEP_KW + 0.01, largest_step(held_kw, *kws))


def test_a_limit_that_could_lift_an_export_limit_rises_no_further_than_the_roof_went_by_itself():
    home = Home(SOLAR_ROW, own_kw=3)
    home.values.may_force_power, home.values.limit_share = False, 0
    home.run(10)
    home.values.limit_share = 1
    limits = [(home.poll(), home.span.most_kw)[1] for _ in range(7)]
    assert limits == pytest.approx([0.5, 1, 1.5, 2, 2.5, UNUSED, UNUSED])


@either_control
@pytest.mark.parametrize(("kw", "soc"), [(5, 0.21), (-5, 0.89)])
def test_a_battery_comes_to_an_edge_of_its_charge_along_the_ramp(takes_span, kw, soc):
    home, kws = Home(BATTERY_ROW, takes_span, soc=soc), []
    for _ in range(150):
        kws += home.run(1, kw=kw)
        home.soc -= home.kw / 36_000
    assert max(map(abs, kws)) > 4.9 and abs(kws[-1]) < 0.01 and 0.2 <= home.soc <= 0.9
    assert largest_step(*kws) <= STEP_KW + ROUNDING_KW
