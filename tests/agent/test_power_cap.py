"""A roof's `WMax` and its command together, under seeded days of limits and clouds, beside a plain model."""

import math
import random
import time

import pytest
from agent.test_last_check import STEP_KW, Home
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, settings_of

from fairvolt.agent.power_cap import FALLING_WRITES, RISING_WRITES, Limited, PowerCap, Roof
from fairvolt.agent.standby import SPARE_WRITES

RATED_KW, NOTING_POLLS = 5, 2


class CappedHome(Home):
    """Its `WMax` is written once the same value has been wanted for two polls, as its witnesses need."""

    def __init__(self, may_command):
        self.stored_kw, self.spent, self.writes, self._wanted = RATED_KW, 0, 0, []
        super().__init__(SOLAR_ROW, own_kw=4)
        self.values.may_force_power = may_command
        self.cap = PowerCap(settings_of(SOLAR_ROW, ("127.0.0.1", 1), {"ramp_kw_s": STEP_KW, "poll_s": 1}))

    @property
    def kw(self):
        return min(super().kw, self.stored_kw)

    def second_under(self, limited):
        """Returns how far its writes have moved the output."""
        values, cap, before_kw = self.values, self.cap, self.kw
        cap.limited, values.limit_share = limited, limited.in_force
        self._next_kw(before_kw)
        values.stored_kw, values.hold_kw, values.limit_is_stored = cap.stored_kw, cap.hold_kw, cap.holds_limit
        self.poll()
        self._wanted = [*self._wanted[1 - NOTING_POLLS :], next_kw := self._next_kw(before_kw)]
        if self._wanted == [next_kw] * NOTING_POLLS and next_kw != self.stored_kw:
            self.spent += cap.count_write(self.spent)
            self.stored_kw, self.writes = next_kw, self.writes + 1
        return abs(self.kw - before_kw)

    def _next_kw(self, read_kw):
        commanded_kw = self.span.most_kw if self.span.most_kw == math.inf else min(self.span.most_kw, self.stored_kw)
        shown = round(1000 * self.stored_kw), 1, read_kw, read_kw, commanded_kw
        return self.cap.next_w(Roof(RATED_KW, 1000 * RATED_KW, *shown, self.values.may_force_power, self.spent)) / 1000


@pytest.mark.parametrize("may_command", [True, False], ids=["no export limit", "by default"])
def test_no_stream_of_limits_passes_the_ramp_the_ration_or_a_limit_that_was_promised(may_command, monkeypatch):
    for seed in range(40):
        dice, home, limited, promised = random.Random(seed), CappedHome(may_command), Limited(), 1
        monkeypatch.setattr(time, "monotonic", lambda home=home: home.second)
        home.second_under(limited)
        for _ in range(30):
            share = dice.choice([1, 1, dice.randint(5, 95) / 100])
            if dice.random() < 0.1:
                limited, promised = limited._replace(lasting=1), 1
            elif dice.random() < 0.5:
                limited, promised = Limited(share, share), share if home.cap.will_hold(share) else 1
            else:
                limited = limited._replace(in_force=share)
            home.spent = max(home.spent - (dice.random() < 0.3), 0)
            for _ in range(seconds := dice.choice([1, 3, 7, 40])):
                home.own_kw = dice.uniform(0, RATED_KW) if dice.random() < 0.02 else home.own_kw
                most_kw = max(home.stored_kw, 1.01 * RATED_KW * limited.in_force)
                assert home.second_under(limited) <= STEP_KW + 0.02, seed
                assert may_command or home.stored_kw <= most_kw, seed
            assert home.spent <= (FALLING_WRITES if may_command else RISING_WRITES) + 1, seed
            if seconds < 40:
                continue
            allowed_kw = min(RATED_KW * limited.in_force, home.own_kw)
            if may_command:
                assert home.kw == pytest.approx(allowed_kw, abs=0.02), seed
            elif promised < 1:
                assert home.stored_kw <= 1.01 * RATED_KW * promised, seed
            if home.kw < allowed_kw - 0.05:
                assert home.cap.is_stuck_low, seed
            if limited == Limited():
                assert home.stored_kw == RATED_KW, seed


def test_by_default_the_stairs_up_from_one_limit_leave_writes_for_the_next(monkeypatch):
    home = CappedHome(may_command=False)
    monkeypatch.setattr(time, "monotonic", lambda: home.second)
    for share in (0.1, 1) * 4:
        for _ in range(40):
            home.second_under(Limited(share, share))
        assert home.stored_kw == RATED_KW * share


def clocked_home(monkeypatch, ramp_kw_s=STEP_KW):
    home = CappedHome(may_command=False)
    home.cap = PowerCap(settings_of(SOLAR_ROW, ("127.0.0.1", 1), {"ramp_kw_s": ramp_kw_s, "poll_s": 1}))
    monkeypatch.setattr(time, "monotonic", lambda: home.second)
    return home


def test_by_default_each_limit_above_a_standing_one_of_0_lets_the_roof_produce(monkeypatch):
    for seed in range(10):
        dice, home = random.Random(seed), clocked_home(monkeypatch)
        for _ in range(40):
            share = dice.choice([0, 0, 1, dice.randint(5, 95) / 100])
            home.second_under(home.cap.limited)
            is_followed = share in (0, 1) or home.cap.holds(share)
            is_held_lower = home.cap.stays_below(share, is_lasting=False) and share > 0
            for _ in range(40):
                home.second_under(Limited(share, 0))
            allowed_kw = min(RATED_KW * share, home.own_kw)
            assert home.kw >= allowed_kw - 0.02 or (is_held_lower and share < 1), seed
            assert home.kw <= allowed_kw + 0.06 or not is_followed, seed


@pytest.mark.parametrize("first_kw", [0, 1, 4])
def test_by_default_a_limit_of_0_under_which_the_sun_has_grown_ends_along_the_ramp(monkeypatch, first_kw):
    home = clocked_home(monkeypatch)
    home.own_kw = first_kw
    for limited in [Limited()] * 5 + [Limited(0)] * 30:
        home.second_under(limited)
    assert (home.kw, home.writes) == (0, 0)  # or a dead box would leave it dark
    home.own_kw = 4.8
    assert max(home.second_under(Limited()) for _ in range(40)) <= STEP_KW + 0.02
    assert (home.kw, home.stored_kw) == (4.8, RATED_KW)


def test_a_limit_that_this_start_has_stored_ends_though_no_neighbor_has_told_its_orders(monkeypatch):
    home = clocked_home(monkeypatch)
    home.stored_kw = 3
    for limited in [Limited(0.2, 0.2, is_known=False)] * 20 + [Limited(is_known=False)] * 40:
        home.second_under(limited)
    assert home.stored_kw == 3 and home.writes > 1


def test_a_flight_ends_once_the_output_has_stopped_following(monkeypatch):
    home = clocked_home(monkeypatch, ramp_kw_s=0.1)
    home.own_kw = 1
    for limited in [Limited(0.1, 0.1)] * 20 + [Limited()] * 120:
        home.second_under(limited)
    assert home.stored_kw == RATED_KW and home.writes < 16


@still_broken("each step of a slow ramp is a stair")
def test_by_default_one_rise_keeps_to_the_spare_writes(monkeypatch):
    home = clocked_home(monkeypatch, ramp_kw_s=0.1)
    for limited in [Limited(0.1, 0.1)] * 20 + [Limited()] * 120:
        home.second_under(limited)
    assert home.stored_kw == RATED_KW
    assert_mended(home.writes <= SPARE_WRITES, home.writes)


def test_by_default_a_month_of_limits_writes_no_more_stairs_than_hours_pass(monkeypatch):
    home, hours = clocked_home(monkeypatch, ramp_kw_s=0.1), 720
    for hour in range(hours):
        home.second, home.spent, limited = 3600 * (hour + 1), max(home.spent - 1, 0), Limited(*[(0.1, 1)[hour % 2]] * 2)
        will_hold = hour and home.cap.will_hold(limited.lasting)
        while home.second_under(limited) or home.cap.is_on_stairs or home.second % 3600 < 10:
            assert home.second % 3600 < 200
        assert home.kw <= RATED_KW * limited.lasting or not will_hold
    assert hours / 2 < home.writes < 2 * hours


@pytest.mark.parametrize(
    "may_command", [True, pytest.param(False, marks=still_broken("no command could bring the lasting limit back"))]
)
def test_the_output_rises_to_a_higher_limit_that_has_an_end(may_command, monkeypatch):
    home = CappedHome(may_command)
    monkeypatch.setattr(time, "monotonic", lambda: home.second)
    for limited in [Limited(0.4, 0.4)] * 40 + [Limited(0.6, 0.4)] * 40:
        home.second_under(limited)
    assert 1.98 < home.kw < 3.02
    assert_mended(home.kw > 2.98, 3 - home.kw)
