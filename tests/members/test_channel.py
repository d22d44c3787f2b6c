"""Sections' frames on a shared channel."""

from dataclasses import replace

import pytest
from known_faults import assert_kept
from rigs.grids.member_feeders import feeder, run
from rigs.runs.zone_runs import play
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

import fairvolt
from fairvolt.commissioning.backbones import SURE_SHARE
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.control.rules import find_rule
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.radio.framing import framing_for
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.members import with_regulators
from fairvolt.signals import Why

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@pytest.mark.parametrize("channel", ["fsk150", "fsk50"])
def test_a_regulator_keeps_its_lease_though_only_sections_speak(channel):
    ran = run(with_channel(feeder(), channel), 50, [{"at_s": 25, "kind": "source", "to": 0.93}], "none")
    assert_kept(ran.summary)
    assert Why.AT_LIMIT in ran.reasons() and Why.FALLBACK not in ran.reasons()


@pytest.fixture
def world(shared):
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600, seed=5150))
    return with_channel(with_regulators(replace(world.scenario, solar=0.4, load=0.25), "member"), "fsk150")


def test_sections_need_less_air_beside_a_rule_with_no_radio(world):
    alone, with_rule = (
        fairvolt.simulate(replace(world, duration_s=20), control=rule, jobs=1, record="light").summary["air_load_worst"]
        for rule in ("none", "corridor")
    )
    assert alone < with_rule


def test_nor_do_they_jam_it_beside_ieee_1547_as_the_sun_breaks_through(world):
    noon = [{"at_s": 10, "kind": "solar", "to": 1.0}]
    summary = play(world, 25, noon, rule="ieee1547", every_ticks=50).summary
    assert summary["tap_operations"] > 0 and summary["air_load_worst"] < 0.5


def test_sure_links_join_a_regulator_to_its_customers_beyond_a_stretch_of_other_phases(shared):
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600, seed=9501))
    world = with_channel(with_regulators(world.scenario, "member"), "fsk150")
    lanes, regulator = commission(world).regulating["lanes"], world.devices.name == "transformer.vreg4_b"
    (section,) = lanes["section"][regulator][lanes["served"][regulator]]
    beacon, inside = ((lanes[role] & (lanes["section"] == section)).any(axis=1) for role in ("beacon", "inside"))
    places_m = world.device_places_m[chain := beacon | regulator]
    _, piece = connected_components(cdist(places_m, places_m) <= SURE_SHARE * world.radio.shared.range_m)
    assert set(piece[inside[chain]]) == set(piece[regulator[chain]])


def test_sections_are_overheard_beside_a_rule_that_hears_only_its_neighbors():
    class Checked(find_rule("average")):
        def step(self, view, heard):
            assert (self.lanes.neighbors[heard.lane] == heard.frames["sender"][:, None]).any(axis=1).all()
            return super().step(view, heard)

    world = with_channel(feeder(), "fsk150")
    assert framing_for(commission(world), Checked).overheard
    assert play(world, 10, rule=Checked).message_share > 0


def test_the_ieee_8500_keeps_its_promises_on_half_of_the_air(world):
    summary = play(world, 60, [{"at_s": 20.7, "kind": "solar", "to": 1.0}], every_ticks=50).summary
    assert_kept(summary)
    assert airtime(world).share / 2 < summary["air_load_worst"] < min(0.5, 2 * airtime(world).share)
