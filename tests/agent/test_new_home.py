from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
from rigs.boxes.inverter_bench import Quirks, bench, street
from rigs.processes.changing_street import Boxes
from rigs.processes.real_cluster import logged, until

from fairvolt.cli import main
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.zones import read_zones

WORLD = replace(street(4), links=np.array([*combinations(range(4), 2)]))
NAMES = WORLD.devices.name.tolist()


@pytest.mark.parametrize("broadcasts", [False, True])
def test_a_new_home_restarts_nobody_and_its_neighbors_keep_its_record(broadcasts, tmp_path):
    boxes = Boxes(tmp_path, WORLD)
    if broadcasts:
        boxes.prepare(WORLD, "--broadcast", f"127.255.255.255:{loopback_addresses(1, 0).hosts[0][1]}")
    with bench(WORLD, range(4), [Quirks()] * 4, boxes.inverters), boxes:
        for row in range(3):
            boxes.run(row)
        boxes.await_controllers()
        boxes.ask("pause", "--zone", WORLD.zones[0])
        boxes.add_home(WORLD)
        assert main(["set-capacity", *NAMES, "--scale", "0.5", "--cluster", str(boxes.cluster)]) == 4  # they only watch
        boxes.scales = dict.fromkeys(NAMES, 0.5)
        until(lambda: boxes.paused() == set(NAMES))

        boxes.stop("agent-3", kills=True)
        (boxes.cluster / "agents" / "agent-3-data").rename(tmp_path / "lost")
        boxes.run(3)
        boxes.assert_nothing_lost()
        assert [len(logged(boxes.log(f"agent-{row}"), "ready")) for row in range(4)] == [1, 1, 1, 2]


def test_a_zone_keeps_its_number_and_so_its_orders_when_another_is_listed_first(tmp_path):
    boxes = Boxes(tmp_path, WORLD)
    boxes.prepare(
        replace(WORLD, zones=("new", *WORLD.zones), devices=replace(WORLD.devices, zone=np.array([0, 1, 1, 1])))
    )
    assert {name: zone.number for name, zone in read_zones(boxes.cluster).items()} == {WORLD.zones[0]: 0, "new": 1}
