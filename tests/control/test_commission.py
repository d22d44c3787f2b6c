"""The settings that an installer works out from the feeder model and the radio survey."""

from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
from rigs.grids.tiny_grids import tiny
from rigs.runs.zone_runs import EVENING, NOON, voltages_pu, zone

from fairvolt.commissioning.commission import commission
from fairvolt.control.rule import View
from fairvolt.control.sensing.reading import HIGH, LOW, Reading
from fairvolt.control.settings import NOBODY
from fairvolt.scenario.events import with_events
from fairvolt.scenario.links import graph
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import SOLAR


def mesh(links, zones=None):
    count = np.max(links) + 1
    return tiny([-1, 0], [{"bus": 1, "zone": zone} for zone in zones or [0] * count], links=links)


def test_a_swing_is_the_rise_over_each_segment_of_the_table():
    # 4.4 kvar, 2 kW of headroom and a limit of 8.98 kW, behind 0.002 pu a kvar and 0.001 pu a kW.
    settings = commission(tiny([-1, 0], [{"bus": 1}])).settings
    np.testing.assert_allclose(settings["swing_pu"][0], [0.00698, 0.0108, 0.0108, 0.00698], atol=1e-5)


def test_a_swing_counts_the_whole_zone_and_can_be_given_wrong_on_purpose():
    world = zone(100)
    true_pu = (voltages_pu(world, 1) - voltages_pu(world, 0))[world.devices.bus]
    np.testing.assert_allclose(commission(world).settings["swing_pu"][:, 2], true_pu, rtol=1e-4)
    np.testing.assert_allclose(commission(zone(100, swing_error=3)).settings["swing_pu"][:, 2], 3 * true_pu, rtol=1e-4)


def test_an_installer_does_not_know_the_weather_or_the_faults_to_come():
    world = zone(30)
    events = [{"at_s": 1, "kind": "load", "to": 3}, {"at_s": 2, "kind": "radio", "loss": 0.9}]
    assert commission(with_events(world, events)).settings.tobytes() == commission(world).settings.tobytes()


def test_only_the_nearest_device_carries_a_margin_for_an_unmetered_bus():
    margins = commission(tiny([-1, 0, 1, 2], [{"bus": 1}, {"bus": 2}], links=[(0, 1)], load_kw=5.0)).settings[
        "margin_pu"
    ]
    assert not margins[0].any() and margins[1, LOW].any()


@pytest.mark.parametrize("devices", [10, 60, 300])
@pytest.mark.parametrize(("weather", "ratio", "side"), [(EVENING, 0.0, LOW), (EVENING, 0.7, LOW), (NOON, -0.3, HIGH)])
def test_with_its_margins_a_zone_sees_its_worst_bus(devices, weather, ratio, side):
    world = replace(zone(devices), source_pu=1.0 if side == LOW else 1.03, **weather)
    fleet, v_pu = commission(world), voltages_pu(world, ratio)
    everyone = np.ones(devices, bool)
    (reading := Reading(devices)).start(fleet.settings)
    sun = np.where(world.devices.kind == SOLAR, world.solar, np.nan).astype(np.float32)
    view = View(None, v_pu[world.devices.bus].astype(np.float32), everyone, None, sun, None, None)
    reading.step(view.lanes, np.full(devices, ratio, np.float32))
    worst_pu = (1 - v_pu if side == LOW else v_pu - 1).max()
    assert worst_pu - 0.0025 < reading.strain_pu[:][:, side].max() < worst_pu + 0.01  # short by less than the guard


def test_each_radio_knows_its_neighbors_and_its_zones_width():
    fleet = commission(mesh([(0, 1), (1, 2), (2, 3), (4, 5)], zones=[0, 0, 0, 0, 1, 1]))
    assert fleet.neighbors[:2].tolist() == [[1, NOBODY], [0, 2]]
    assert fleet.settings["hops"].tolist() == [3, 3, 3, 3, 1, 1]


def test_a_radio_between_two_pieces_of_a_zone_relays_it_and_shares_its_timetable():
    fleet = commission(mesh([(0, 1), (1, 2), (2, 3), (3, 4)], zones=[0, 1, 1, 1, 0]))
    assert fleet.relays[1:4, 0].tolist() == [0, 0, 0]
    assert (fleet.settings["hops"] == 4).all()


def test_the_ends_of_a_bridge_are_thin_and_the_rest_is_not():
    links = [*combinations(range(6), 2), *combinations(range(6, 12), 2), (5, 6)]
    assert commission(mesh(links)).settings["thinness"].tolist() == [0] * 5 + [2, 2] + [0] * 5


@pytest.mark.parametrize(("loss", "heard", "most"), [(0.2, 2, 0.3), (0.4, 3, 0.45)])
def test_every_radio_hears_enough_beacons_and_few_are_beacons(loss, heard, most):
    world = replace(zone(300), radio=RadioSettings(loss=loss))
    beacon = commission(world).settings["beacon"]
    assert (graph(world.links, 300) @ beacon >= heard).all()
    assert beacon.mean() < most
