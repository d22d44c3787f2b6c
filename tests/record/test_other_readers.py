from dataclasses import replace

import pyarrow.parquet as pq

from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


def test_the_public_table_has_only_the_encodings_that_every_parquet_reader_knows(tmp_path):
    simulate(replace(load_scenario("noon:60"), events=(), duration_s=1), tmp_path, "none", jobs=1)
    (path,) = (tmp_path / "devices.parquet").iterdir()
    group = pq.read_metadata(path).row_group(0)
    used = {encoding for column in range(group.num_columns) for encoding in group.column(column).encodings}
    assert used == {"PLAIN", "RLE", "RLE_DICTIONARY"}
