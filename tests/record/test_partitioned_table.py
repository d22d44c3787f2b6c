import shutil
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest
from rigs.grids.switched_grids import two_feeders

from fairvolt.audit.check import check
from fairvolt.simulation.simulate import simulate


@pytest.mark.parametrize("columns", [["device"], ["epoch", "t_s"]])
def test_a_table_that_was_partitioned_gets_the_same_verdict(tmp_path, columns):
    scenario, names = two_feeders(duration_s=3, load=6), np.array(["007", "7", "a b", "c/d", "é", "e=f"], object)
    simulate(replace(scenario, devices=replace(scenario.devices, name=names)), tmp_path, jobs=1)
    whole, table = check(tmp_path, jobs=1), pq.read_table(path := tmp_path / "devices.parquet")
    shutil.rmtree(path)
    pq.write_to_dataset(table, path, columns)
    parted = check(tmp_path, jobs=1)
    assert parted["promises"] == whole["promises"] and parted["kvarh"] == whole["kvarh"] > 0
