"""Compiled code checks no index, so what a caller or a rule hands it is checked first."""

from typing import ClassVar

import numpy as np
import pytest

from fairvolt.control.frames import Delivery
from fairvolt.control.node import Inputs, Node
from fairvolt.control.rule import Decision, Rule
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.errors import InputError
from fairvolt.signals import MEASUREMENT
from fairvolt.units import SOLAR

ZEROS = np.zeros(2)


def pair(rule="corridor", **changes):
    settings = blank_settings(2)
    usual = {"id": (0, 1), "kind": SOLAR, "enrolled": True, "kva": 5, "kw": 5, "ramp_kw_s": 2, "lag_s": 0.2}
    for name, value in (usual | {"swing_pu": 0.02, "hops": 1, "hop_s": 0.2} | changes).items():
        settings[name] = value
    return Node(Fleet(settings, np.uint32([[1], [0]]), np.empty((2, 0), np.uint32)), find_rule(rule))


def inputs(tick=1, v_pu=1.0):
    measured = np.zeros(2, MEASUREMENT)
    measured["device"], measured["tick"], measured["v_pu"] = (0, 1), tick, v_pu
    return Inputs(tick, tick / 10, measured)


@pytest.mark.parametrize("clock_s", [np.nan, np.inf])
def test_a_clock_that_is_no_number_is_refused_and_leaves_no_trace(clock_s):
    node, twin = pair(), pair()
    with pytest.raises(InputError, match="clock_s"):
        node.step(inputs()._replace(clock_s=clock_s))
    assert node.step(inputs()).reports.tobytes() == twin.step(inputs()).reports.tobytes()


@pytest.mark.parametrize(
    ("name", "value"),
    [*((name, np.nan) for name in ("hop_s", "least_hop_s", "lag_s", "dead_s")), ("hop_s", np.inf), ("hop_s", -1e4)],
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_times_that_fit_no_knot_of_the_plan_are_refused(name, value):
    with pytest.raises(InputError, match=name):
        pair(**{name: value})


@pytest.mark.parametrize(
    "changes",
    [
        {"rows": np.array([2])},
        {"rows": np.array([-1])},
        {"rows": np.array([0, 1])},
        {"rows": np.int32([0])},
        {"index": np.array([1])},
        {"hearing": np.ones(1, bool)},
    ],
    ids=str,
)
def test_a_delivery_that_points_past_its_rows_or_frames_is_refused(changes):
    node = pair()
    heard = Delivery(np.array([1]), np.zeros(1, node.frame_type), np.array([0]), [], np.ones(2, bool))
    node.step(inputs()._replace(heard=heard))
    with pytest.raises(InputError, match="a delivery needs"):
        node.step(inputs(2)._replace(heard=heard._replace(**changes)))


@pytest.mark.parametrize(
    ("decide", "cause"),
    [
        (lambda rule: Decision(ZEROS, ZEROS, np.arange(2)), "0 frames for 2 senders"),
        (lambda rule: Decision(ZEROS, ZEROS, np.arange(2), rule.blank_frames([0])), "1 frames for 2 senders"),
        (lambda rule: Decision(ZEROS, ZEROS, np.arange(1), rule.blank_frames([0, 1])), "2 frames for 1 senders"),
        (lambda rule: Decision(ZEROS, ZEROS[:1]), r"shape \(1,\) for 2 lanes"),
        (lambda rule: Decision(ZEROS, ZEROS[:, None]), r"shape \(2, 1\) for 2 lanes"),
    ],
)
def test_a_rule_whose_arrays_do_not_fit_is_named(decide, cause):
    class Misfit(Rule):
        def step(self, view, heard):
            return decide(self)

    with pytest.raises(InputError, match=cause):
        pair(Misfit).step(inputs())


def test_a_view_that_a_rule_keeps_goes_on_showing_its_own_tick():
    class Keeping(Rule):
        views: ClassVar = []

        def step(self, view, heard):
            self.views.append(view)
            return Decision(ZEROS, ZEROS)

    node = pair(Keeping)
    for tick, v_pu in enumerate((1.0, 1.25, 1.5), 1):
        node.step(inputs(tick, v_pu))
    assert [view.v_pu[0] for view in Keeping.views] == [1.0, 1.25, 1.5]


def test_a_rule_may_write_to_its_own_settings():
    class Derating(Rule):
        def step(self, view, heard):
            self.lanes.settings["kva"] = 1
            return Decision(ZEROS, ZEROS)

    (node := pair(Derating)).step(inputs())
    assert node.fleet.settings["kva"].tolist() == [5, 5]
