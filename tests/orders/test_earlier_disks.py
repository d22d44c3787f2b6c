"""Clusters from before the store, on real processes. Their keys guard nothing else."""

import shutil
from pathlib import Path

import pytest
from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import until

from fairvolt.control.facts.as_items import is_for_store
from fairvolt.control.facts.fact import stored_fact
from fairvolt.host.store_file import FILE_NAME, read_store
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_before_the_store")
AS_WRITTEN = {"d0": ["pause"], "d1": ["pause"], "d2": ["reserve"], "d3": ["reserve"], "d4": ["reserve"]}
AS_WRITTEN |= {"d5": ["opt_out", "reserve"]}


def is_as_written(fleet):
    states = fleet.await_controllers()
    orders = {name: sorted(each["order"] for each in state.get("orders", ())) for name, state in states.items()}
    is_sure = not any("problem" in state for state in states.values())
    return is_sure and orders == AS_WRITTEN and all(each["moved_switches"] == ["S1", "tie"] for each in states.values())


@pytest.mark.parametrize("commit", ["fac9a0b8", "0fb4a545"])
def test_all_facts_move_to_the_store_and_then_outlast_a_lost_disk(commit, tmp_path):
    folder = ClusterFolder(shutil.copytree(SAMPLES / commit, tmp_path / "cluster"))
    folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    with Hosts(tmp_path) as fleet:
        until(lambda: is_as_written(fleet))
        fleet.ask("pause", "--zone", "z0", "--id", "crew")  # a repeat, which waits for all three disks
        fleet.stop_together(*fleet.names)
        for host in range(3):
            facts = filter(None, map(stored_fact, read_store(folder.data_path("host", host) / FILE_NAME).entries))
            assert not any(map(is_for_store, facts))
        shutil.rmtree(folder.data_path("host", 0))
        fleet.start_missing()
        until(lambda: is_as_written(fleet))
        fleet.assert_sound()
