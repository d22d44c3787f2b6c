"""A Node as a whole: batching, and devices that join."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, story, village
from rigs.processes.newcomer import plan_join

from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule, rule_names
from fairvolt.errors import InputError
from fairvolt.scenario.join import Join, with_device
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

WORLD = replace(village(), source_pu=1.05)
HOSTS = np.arange(24) % 3
BATTERY = {
    "kind": "battery",
    "kva": 5.6,
    "kw": 5,
    "kwh": 10,
    "soc": 0.4,
    "soc_min": 0.2,
    "soc_max": 0.9,
    "ramp_kw_s": 2,
}


def test_one_node_for_all_acts_as_one_for_each_controller():
    events = (
        (1, "capacity", [1, 5], {"scale": 0.5}),
        (1.3, "pause", [2, 3, 5], {"down_s": 1}),
        (2, "pause", [3, 4], {"down_s": 1}),
        (2.5, "crash", [1, 4], {"down_s": 1, "disk": "lost"}),
        (3, "clock", [6], {"by_s": 3600}),
    )
    world, hosts, blocks = story(replace(village(8), source_pu=1.05), *events), np.arange(8), []
    whole = RegionRun(world, VirtualCluster(world, "ratio", hosts, 8), blocks.append, block_ticks=1)
    apart = Drill(world, rule=find_rule("ratio"), placed=hosts)
    apart.clock_s = 0
    for _ in range(80):
        whole.step()
        apart.step()
        for name in ("cmd_kw", "cmd_kvar", "version", "epoch", "messages"):
            assert (getattr(blocks[-1], name) == getattr(apart.judge.block, name)).all(), name
    assert blocks[-1].cmd_kvar.all()
    assert blocks[-1].scale[0, [1, 5]].tolist() == [0.5, 0.5]


@pytest.mark.parametrize("rule", rule_names())
@pytest.mark.parametrize("together", [False, True])
def test_devices_from_no_table_join_find_their_neighbors_and_take_their_share(rule, together):
    blocks, cluster, world, hosts = [], VirtualCluster(WORLD, rule, HOSTS, 3), WORLD, HOSTS
    node, run, answers = cluster.node, RegionRun(WORLD, cluster, blocks.append, block_ticks=1), []
    cluster.operator.step = lambda tick, node: answers.extend(node.answers())

    def steps(count):
        for _ in range(count):
            run.step()

    steps(50)
    joins = []
    for number in range(3):
        described = BATTERY | {"device": f"new {number}", "bus": world.buses.name[-1]}
        joins.append(Join.decode(plan_join(world, hosts, 100 + 7 * number, described).encode()))
        world, hosts = with_device(world, joins[-1]), np.append(hosts, joins[-1].host)
        run.grid.grow(world)
    # They come in any order, and again and again.
    batches = [joins[::-1]] if together else [[join] for join in reversed(joins)]
    assert [sum(node.join(*batch) for batch in batches) > 0 for _ in range(4)][-1] is False
    steps(5)
    assert not blocks[-1].enrolled[0, 24:].any()
    for join in joins:
        node.submit(Request("in", join.id, "enroll"))
    steps(200)
    block = blocks[-1]
    assert [answer.status for answer in answers] == ["acknowledged"] * 3
    assert (block.epoch == 1).all()
    assert block.soc_estimate[0, 24:] == pytest.approx(block.soc[0, 24:], abs=1e-5)
    for join in joins:
        assert all(join.id in row for row in node.fleet.neighbors[np.isin(node.fleet.settings["id"], join.neighbors)])
    if rule == "corridor":
        assert block.ratio[0, 0] < -0.05
        assert block.cmd_kvar[0, 24:] / (0.44 * 5.6) == pytest.approx(max(block.ratio[0, 0], -1), abs=0.02)


def test_a_join_of_another_format_is_refused():
    with pytest.raises(InputError, match="format 2"):
        Join.decode(b'{"format": 2}')
