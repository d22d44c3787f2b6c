"""Members as rows of a scenario, and what commissioning tells them."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import bank, feeder, ganged, open_delta, single_phase

from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.sections import guardians
from fairvolt.errors import InputError
from fairvolt.scenario.embedded import embedded_scenario
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import stepper_rows, with_regulators
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import COMMAND, MEASUREMENT
from fairvolt.units import STEPPER

SERIES = ((ganged, "head", 1), (single_phase, "line", 4))


def zones_of(scenario, stepper, role):
    """The zones of the sections in which a stepper has that role."""
    table = commission(scenario).regulating["lanes"]
    lanes = table[stepper_rows(scenario)[stepper]]
    inside = (table["inside"] & np.isin(table["section"], lanes["section"][lanes[role]])).any(axis=1)
    return {scenario.zones[zone] for zone in scenario.devices.zone[inside]}, inside


def test_datagram_rows_keep_their_size():
    assert (MEASUREMENT.itemsize, COMMAND.itemsize) == (72, 48)
    assert (MEASUREMENT.fields["version"][1], COMMAND.fields["action"][1]) == (56, 33)


def test_each_switch_is_a_linked_row_named_after_its_element():
    scenario = feeder(SERIES, bank(600, 300))
    rows = stepper_rows(scenario)
    names = ["transformer.head", "transformer.line1", "transformer.line2", "transformer.line3", "capacitor.bank"]
    assert scenario.devices.name[rows].tolist() == names
    assert scenario.buses.name[scenario.devices.bus[rows]].tolist() == ["p1.1", "p4.1", "p4.2", "p4.3", "p8.1"]
    assert np.isin(rows, scenario.links).all()


def test_a_folder_loads_back_the_same_with_or_without_the_rows(tmp_path):
    scenario = with_events(feeder(), [{"at_s": 1, "kind": "crash", "devices": ["transformer.reg"], "down_s": 5}])
    write_scenario(scenario, tmp_path / "listed")
    write_scenario(with_regulators(scenario, "own"), tmp_path / "derived")
    (tmp_path / "derived" / "scenario.toml").write_text((tmp_path / "listed" / "scenario.toml").read_text())
    for loaded in map(load_scenario, (tmp_path / "listed", tmp_path / "derived")):
        assert loaded.devices.name.tolist() == scenario.devices.name.tolist()
        assert np.array_equal(loaded.links, scenario.links)
        assert np.array_equal(loaded.events[0].devices, stepper_rows(scenario))


def test_a_switch_row_that_the_feeder_lacks_is_refused(tmp_path):
    write_scenario(feeder(), tmp_path)
    for name in ("devices.csv", "links.csv"):
        (tmp_path / name).write_text((tmp_path / name).read_text().replace("transformer.reg", "transformer.old"))
    with pytest.raises(InputError, match=r"'transformer\.old' is not a regulator"):
        load_scenario(tmp_path)


def test_changing_the_mode_gives_events_the_reach_that_the_file_would():
    member, own = feeder(), with_regulators(feeder(), "own")
    assert STEPPER not in own.devices.kind
    assert own.zones == member.zones[:-1]
    for selector in ({}, {"feeders": ["A"]}, {"feeders": ["B"]}, {"devices": ["solar1"]}):
        events = [{"at_s": 1, "kind": "silence", **selector}]
        changed = with_regulators(with_events(own, events), "member")
        assert np.array_equal(changed.events[0].devices, with_events(member, events).events[0].devices)


def test_a_feeder_without_switches_is_as_it_was():
    for scenario in (embedded_scenario("short"), feeder(())):
        member = with_regulators(scenario, "member")
        assert STEPPER not in member.devices.kind
        assert commission(member).regulating is None


def test_a_ganged_regulator_serves_every_phase_down_to_the_next_regulators():
    scenario = feeder(SERIES)
    pole = np.array([int(name[1]) for name in scenario.buses.name[scenario.devices.bus]])
    powered = scenario.devices.kind != STEPPER
    zones, served = zones_of(scenario, 0, "served")
    assert zones == {"A", "B", "C"}
    assert np.array_equal(served, powered & (pole <= 4))
    assert np.array_equal(zones_of(scenario, 0, "heeded")[1], powered)
    zones, served = zones_of(scenario, 2, "served")
    assert zones == {"B"}
    assert (pole[served] > 4).all()


def test_the_two_units_of_an_open_delta_share_the_third_pair_of_phases():
    scenario = feeder(((open_delta, "reg", 1),))
    (first, _), (second, _) = zones_of(scenario, 0, "served"), zones_of(scenario, 1, "served")
    assert (len(first), len(second), len(first & second)) == (2, 2, 1)


def test_the_inverters_commissioning_does_not_see_the_switches():
    scenario = feeder(SERIES)
    count = int((scenario.devices.kind != STEPPER).sum())
    member, own = commission(scenario), commission(with_regulators(replace(scenario), "own"))
    for name in ("hops", "thinness", "beacon", "allowance_pu"):
        assert np.array_equal(member.settings[name][:count], own.settings[name])
    assert member.relays.size == own.relays.size == 0


def test_no_device_answers_for_a_bus_beyond_a_member_regulator():
    scenario = feeder(((single_phase, "reg", 4),))
    pole = np.array([int(name[1]) + name.startswith("r") for name in scenario.buses.name])
    upstream = pole[scenario.devices.bus] <= 4
    assert np.array_equal(guardians(scenario, upstream) >= 0, pole <= 4)


def test_a_switch_links_no_further_than_its_radio_reaches():
    own = with_regulators(feeder(), "own")
    for range_m, linked in ((100.0, False), (5000.0, True)):
        member = with_regulators(replace(own, radio=replace(own.radio, range_m=range_m)), "member")
        ends = (member.buses.x_m + 1j * member.buses.y_m)[member.devices.bus[member.links[len(own.links) :]]]
        assert (len(ends) > 0) == linked
        assert (abs(ends[:, 0] - ends[:, 1]) <= range_m).all()
        assert commission(member).regulating["takes_lease"].sum() == 1
