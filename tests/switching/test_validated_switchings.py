"""What `validate` says of a scenario's own switchings and weather."""

from dataclasses import replace

import pytest
from rigs.grids.switched_grids import closes, opens, transfer, two_feeders, with_switches

from fairvolt.commissioning.preflight.checks import preflight
from fairvolt.commissioning.preflight.concern import IDLE_EVENT, TRANSFER
from fairvolt.commissioning.preflight.transfers import Transfers
from fairvolt.scenario.events import with_events

HEAVY = {"at_s": 20, "kind": "load", "to": 7}


def warned(scenario):
    return {concern.about: concern.text for concern in Transfers(scenario).concerns() if concern.topic == TRANSFER}


def test_a_transfer_is_tried_in_the_scenarios_own_weather():
    assert not warned(two_feeders(*transfer(5)))
    for scenario in two_feeders(load=7), two_feeders(*transfer(5), HEAVY):
        assert "'b3' is at 0.9" in warned(scenario)["'tie' closed and 'S1' open"]


@pytest.mark.parametrize(("back_s", "is_warned"), [(10, False), (30, True)])
def test_a_state_that_is_no_single_transfer_is_tried_in_the_weather_of_its_time(back_s, is_warned):
    scenario = with_switches(two_feeders(), breaker=(0, 1, True), S1=(1, 2, True), tie=(7, 4, False))
    there = opens(5, "breaker"), *transfer(5)
    back = closes(back_s, "breaker"), closes(back_s, "S1"), opens(back_s, "tie")
    found = warned(with_events(scenario, [*there, *back, HEAVY]))
    assert ("'tie' closed and 'breaker', 'S1' open" in found) == is_warned


@pytest.mark.parametrize(
    ("events", "idle"),
    [
        ([opens(5, "tie"), closes(5, "S1")], {"open of 'tie' at 5 s", "close of 'S1' at 5 s"}),
        ([opens(5, "S1"), opens(6, "S1"), closes(7, "S1")], {"open of 'S1' at 6 s"}),
        ([opens(5, "S1", stuck=True), opens(6, "S1")], set()),
        ([opens(5, "S1", stuck=True), closes(6, "S1")], set()),
        ([opens(5, "S1", reported_after_s=float("inf")), opens(6, "S1")], set()),
        ([{"at_s": 5, "kind": "program", "to": 1, "devices": ["d1"]}], {"program at 5 s"}),
        ([{"at_s": 5, "kind": "solar", "to": 1, "devices": ["d0"]}], {"solar at 5 s"}),
    ],
)
def test_an_event_that_changes_nothing_is_named(events, idle):
    concerns = preflight(replace(two_feeders(*events), duration_s=10))
    assert {concern.about for concern in concerns if concern.topic == IDLE_EVENT} == idle
