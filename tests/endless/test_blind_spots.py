import json
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.audits.rolling_runs import endless

from fairvolt.cluster.prepare import prepare
from fairvolt.host import zone_watch
from fairvolt.host.metrics import Metrics, StepTimes
from fairvolt.host.zone_watch import ZoneWatch
from fairvolt.operator import zones
from fairvolt.simulation.region_run import RegionRun, VirtualCluster


def test_a_gap_in_the_readings_does_not_make_a_long_spell_ok():
    scenario = endless([{"at_s": 3, "kind": "source", "to": 1.08}, {"at_s": 36, "kind": "source", "to": 1.0}])
    cluster, states = VirtualCluster(scenario, "none", np.zeros(24, int), 1), []
    run, watch = RegionRun(scenario, cluster, lambda block: None), ZoneWatch(cluster.node, scenario.zones, {})
    for second in range(1, 42):
        run.run(10 * second)
        cluster.node.up_to_date = second not in range(17, 21)
        watch.tend(second)
        states.append(zones._row("F01", [watch.zones["F01"]])["state"])
    assert (states[5], states[15], states[-1]) == ("ok", "OUT OF BAND", "ok") and "ok" not in states[15:35]


def test_a_long_spell_may_come_to_a_zone_that_has_no_readings():
    """A switch moves its device there while the grid process is silent."""
    scenario = endless([{"at_s": 3, "kind": "source", "to": 1.08}])
    cluster = VirtualCluster(scenario, "none", np.zeros(24, int), 1)
    run, watch = RegionRun(scenario, cluster, lambda block: None), ZoneWatch(cluster.node, scenario.zones, {})
    for second in range(1, 17):
        run.run(10 * second)
        watch.tend(second)
    cluster.node.up_to_date, cluster.node.fleet.settings["zone"] = False, 9
    watch._follow_zones()
    watch.tend(17)
    assert watch.zones["9"]["spell_seconds"] > 10 and not watch.zones["9"]["measured"]


def test_a_host_whose_loop_hangs_is_not_ok(monkeypatch):
    cluster, clock = VirtualCluster(scenario := endless(), "none", np.zeros(24, int), 1), SimpleNamespace()
    monkeypatch.setattr(zone_watch, "time", clock)
    clock.monotonic, states = lambda: 100, []
    RegionRun(scenario, cluster, lambda block: None).run(30)
    (watch := ZoneWatch(cluster.node, scenario.zones, {})).tend(3)
    for now_s in (102, 104):
        clock.monotonic = lambda now_s=now_s: now_s
        samples = [each for family in Metrics("", dict, dict, StepTimes(), watch).collect() for each in family.samples]
        own = {
            each.name.removeprefix("fairvolt_zone_"): each.value for each in samples if each.labels == {"zone": "F01"}
        }
        states.append([zones._row("F01", [own])[key] for key in ("state", "measured")])
    assert states == [["ok", 6], ["unseen", 0]]


def test_an_agent_is_not_ok_while_it_recovers():
    pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
    from drill_agents import Street

    (street := Street(5)).settle()
    street.kill(1)
    street.kill(0, "lost")
    watch, seen = ZoneWatch(node := street.start(0).node, ["street"], {}), set()
    for tick in range(300):
        street.step()
        watch.tend(tick, node.commanding, node.registry.is_collecting)
        seen.add((street.status(0)["state"], zones._row("street", [watch.zones["street"]])["state"]))
    assert {("recovering", "unseen"), ("enrolled", "ok")} <= seen and ("recovering", "ok") not in seen


def test_an_earlier_folder_names_its_zones_as_orders_do(tmp_path, monkeypatch):
    folder = prepare(endless(), tmp_path / "cluster", "none")
    plan = json.loads((path := folder.path / "cluster.json").read_text())
    del plan["zones"]
    path.write_text(json.dumps(plan))
    monkeypatch.setattr(zones, "_ask", lambda *_: {"1": {"devices": 1}})
    assert [zone["zone"] for zone in zones.fleet_standing(folder, 1).zones] == ["F02"]


def test_an_opt_out_is_counted_apart_from_a_pause():
    member = (scenario := endless()).devices.name[scenario.devices.zone == scenario.zones.index("F01")][0]
    scenario = endless([{"at_s": 2, "kind": "order", "order": "opt_out", "zone": "F01", "member": member}])
    cluster = VirtualCluster(scenario, "corridor", np.zeros(24, int), 1)
    RegionRun(scenario, cluster, lambda block: None).run(100)
    (watch := ZoneWatch(cluster.node, scenario.zones, {})).tend(10)
    row = zones._row("F01", [watch.zones["F01"]])
    assert (row["paused"], row["opted_out"]) == (1, 1)
