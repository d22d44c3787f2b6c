"""What a member stepper does with commands, good or bad, and when they stop."""

import numpy as np
from rigs.grids.member_feeders import bank, feeder

from fairvolt.grid.simulator import Grid
from fairvolt.scenario.members import stepper_rows
from fairvolt.signals import COMMAND, REPORT, Action


class Hand:
    """Commands one stepper directly."""

    def __init__(self, scenario, stepper):
        self.grid, self.row = Grid(scenario, lambda block: None), stepper_rows(scenario)[stepper]
        self.measured = self.grid.step()[self.row]
        self.start = int(self.measured["position"])
        self._send(Action.START, 0)

    def _send(self, action, position):
        command = np.zeros(1, COMMAND)
        command["device"], command["tick"], command["epoch"] = self.row, self.measured["tick"], 1
        command["action"], command["leased"], command["position"] = action, 1, position
        self.grid.accept(command, np.zeros(0, REPORT))

    def positions(self, seconds, wanted=None):
        seen = []
        for _ in range(round(seconds * 10)):
            if wanted is not None:
                self._send(Action.SET, wanted)
            self.measured = self.grid.step()[self.row]
            seen.append(self.measured["position"])
        return np.array(seen)


def test_the_mechanism_steps_singly_at_its_own_pace_and_stays_in_range():
    hand = Hand(feeder(), 0)
    positions = hand.positions(9, hand.start - 4)
    assert np.flatnonzero(np.diff(positions, prepend=hand.start)).tolist() == [0, 20, 40, 60]
    assert positions[-1] == hand.start - 4
    assert (hand.positions(5, -17) == hand.start - 4).all()
    assert hand.grid.refused["too_soon"]
    assert hand.grid.refused["out_of_range"]


def test_its_own_control_waits_out_the_lease_and_then_its_whole_delay():
    hand = Hand(feeder(), 0)
    away = hand.start - 5
    assert (hand.positions(30, away)[100:] == away).all()
    positions = hand.positions(20)
    moves_s = np.flatnonzero(np.diff(positions)) / 10
    assert 6.8 <= moves_s[0] <= 7.2  # 2 s of lease, 5 s of delay
    assert (np.diff(moves_s) > 1.95).all()
    assert positions[-1] >= hand.start - 1


def test_a_capacitor_discharges_before_it_closes_again():
    hand = Hand(feeder((), bank(600, dead_s=8)), 0)
    assert hand.positions(2, 1)[-1] == 1
    assert hand.positions(0.1, 0)[-1] == 0
    assert hand.positions(10, 1).argmax() + 1 == 80
