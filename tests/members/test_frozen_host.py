"""A host with the substation's regulator is frozen through a noon step."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import play

from fairvolt.commissioning.placement import place
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.members import with_regulators
from fairvolt.simulation.region_run import VirtualCluster

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

HOSTS, SKIPPED_SHARE = 6, 0.14


def run_late(monkeypatch, seed):
    """As on busy cores: some ticks are skipped, and every command is a tick late."""
    step, dice, answers = VirtualCluster.step, np.random.default_rng(seed), []

    def late_step(cluster, tick, measurements):
        if answers and dice.random() < SKIPPED_SHARE and tick > 50:
            return tuple(part[:0] for part in answers[-1])
        answers[:] = [*answers[-1:], step(cluster, tick, measurements)]
        return answers[0][0], answers[-1][1]

    monkeypatch.setattr(VirtualCluster, "step", late_step)


def frozen_at_noon(shared, fleet_seed, seed, seconds, events=()):
    order = FleetOrder(solar=2400, batteries=600, seed=fleet_seed)
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", order).scenario
    world = with_regulators(replace(world, seed=seed, solar=0.4, load=0.25), "member")
    host, names = place(world, HOSTS), world.devices.name
    frozen = names[host == host[names.tolist().index("transformer.feeder_rega")]].tolist()
    freeze = {"at_s": 19.8, "kind": "pause", "devices": frozen, "down_s": 8}
    noon = {"at_s": 20, "kind": "solar", "to": 1.0}
    return play(world, seconds, [*events, freeze, noon], hosts=HOSTS, every_ticks=50).summary


@pytest.mark.parametrize("seed", [1, 7])
def test_the_taps_do_not_go_on_down_for_a_peak_that_is_long_past(shared, monkeypatch, seed):
    run_late(monkeypatch, seed)
    summary = frozen_at_noon(shared, 1, seed, 55, [{"at_s": 0.1, "kind": "radio", "delay_ms": [120, 550]}])
    assert_kept(summary)
    assert summary["v_min_pu"] > 0.945


@pytest.mark.parametrize("curves", ["curves", "no curves"], indirect=True)
def test_the_zones_are_fair_in_time_after_the_host_has_woken(shared, curves):
    assert_kept(frozen_at_noon(shared, 5150, 7, 60))
