"""A transfer and an outage through each way of running a scenario."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids.switched_grids import closes, opens, outage, transfer, two_feeders
from rigs.processes import real_cluster

from fairvolt import api
from fairvolt.audit.check import check
from fairvolt.errors import InputError
from fairvolt.grid.trips import Service
from fairvolt.launch.compare.central import CENTRAL, CentralControl
from fairvolt.launch.hosting.run import hosting
from fairvolt.record.read import Record
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate

BACK_FEED = opens(3, "S1"), closes(5, "tie")
QUICK = {"boot_s": 1, "reenter_s": 3, "reenter_ramp_s": 1}


def column(folder, name):
    record = Record(folder)
    return np.concatenate([getattr(block, name) for block in record.blocks(*record.regions())])


def test_the_default_rule_keeps_every_promise_through_an_outage(tmp_path):
    scenario = two_feeders(*outage(10, 20), load=5, duration_s=70, noise_pu=2e-4, **QUICK)
    summary = simulate(scenario, tmp_path, jobs=1)
    assert summary["promises"]["fairness"]["exercised"] and (summary["dead_bus_s"], summary["restarts"]) == (20, 1)
    assert check(tmp_path, jobs=1) == summary
    assert_kept(summary)


def test_a_controller_that_knows_the_wires_keeps_every_promise_through_a_back_feed(tmp_path):
    scenario = two_feeders(*BACK_FEED, load=5, **QUICK)
    summary = simulate(scenario, tmp_path, CENTRAL, jobs=1, node_factory=CentralControl)
    kvar = column(tmp_path, "q_kvar")[-1]
    assert not kvar[:2].any() and kvar[2:].min() > 1
    assert_kept(summary)


def test_a_run_in_parts_has_the_outages_of_the_serial_one(tmp_path):
    scenario = two_feeders(*outage(20, 100), *transfer(500), duration_s=720, reenter_s=300, reenter_ramp_s=60)
    serial, in_parts = (simulate(scenario, tmp_path / f"{n}", "none", jobs=1, record="light", parts=n) for n in (1, 2))
    for name in ("service", "v_pu"):
        np.testing.assert_allclose(column(tmp_path / "2", name), column(tmp_path / "1", name), atol=1e-5)
    assert in_parts["dead_bus_s"] == serial["dead_bus_s"] == 160
    assert in_parts["record"]["sound"] and not any(promise["counts"] for promise in in_parts["promises"].values())


@pytest.mark.real_time
def test_real_hosts_lose_and_boot_their_roofs(tmp_path):
    write_scenario(two_feeders(*BACK_FEED, duration_s=14, **QUICK), tmp_path / "scenario")
    done = real_cluster.fairvolt("run", tmp_path / "scenario", "--out", tmp_path / "out", "--hosts", 2)
    assert done.returncode == real_cluster.exit_without_breach(tmp_path / "out"), done.stdout + done.stderr
    summary = real_cluster.summary_of(tmp_path / "out")
    assert summary["record"]["sound"] and summary["dead_bus_s"] == 4
    assert column(tmp_path / "out", "service")[[40, 60, -1], 2].tolist() == [Service.BACKUP, Service.TRIPPED, 0]
    if not summary["real_time"]["kept"]:
        pytest.skip(real_cluster.BUSY_MACHINE)
    assert column(tmp_path / "out", "epoch")[-1].tolist() == [1, 1, 1, 2, 1, 1]


def test_python_sees_the_live_wires_and_refuses_a_loop(tmp_path):
    scenario = two_feeders(*BACK_FEED, duration_s=6)
    run = api.simulate(scenario, out=tmp_path, control="none")
    assert run.buses(4).v_pu[3] == 0
    assert run.buses(5).v_pu[3] == pytest.approx(1 - 0.0003 * (12 + 7 + 10 + 5))
    with pytest.raises(InputError, match="makes a loop"):
        api.simulate(replace(scenario, events=scenario.events[1:]))


def test_hosting_capacity_needs_fixed_wires():
    with pytest.raises(InputError, match="leave out its open and close events"):
        hosting(two_feeders(*BACK_FEED))
