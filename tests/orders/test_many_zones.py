"""One command to hundreds of zones, on real hosts."""

import json
from dataclasses import replace

import numpy as np
from rigs.processes.changing_fleet import Hosts, cloudy_town
from rigs.processes.real_cluster import fairvolt, logged

ZONES = 300


def test_a_pause_to_all_zones_takes_few_calls_and_names_every_device(tmp_path):
    town = cloudy_town(2 * ZONES, duration_s=100_000)
    zones = tuple(f"zone {number}" for number in range(ZONES))
    town = replace(town, zones=zones, devices=replace(town.devices, zone=np.arange(2 * ZONES) // 2))
    with Hosts(tmp_path, town, hosts=3) as fleet:
        fleet.await_controllers()
        for words, paused in ((("pause", "--id", "all"), town.devices.name.tolist()), (("resume", "all"), [])):
            done = fairvolt(*words, "--all-zones", "--json", "--reason", "r" * 200, "--cluster", fleet.cluster)
            answers = [json.loads(line) for line in done.stdout.splitlines()]
            assert done.returncode == 0, answers[:1]
            assert [answer["zone"] for answer in answers] == [*zones] and not any(
                "unrecorded" in each for each in answers
            )
            assert sorted(name for answer in answers for name in answer["in_force"]) == sorted(town.devices.name)
            assert fleet.paused() == set(paused)
        assert sum(line["path"] == "/v1/orders" for line in logged(fleet.log("host-0"), "asked")) < ZONES
        assert fairvolt("pause", "--id", "one", "--zone", zones[1], "--cluster", fleet.cluster).returncode == 0
        for name, code in (("other", 1), ("one", 0)):
            done = fairvolt("resume", name, "--zone", zones[0], "--zone", zones[1], "--cluster", fleet.cluster)
            assert (done.returncode, bool(fleet.paused())) == (code, bool(code)), done.stdout
        fleet.assert_sound()
