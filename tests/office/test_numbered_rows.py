"""Tables that fairvolt has written may number their devices in a column of their own."""

from rigs.processes.keyed_machines import prepare_streets

from fairvolt.cli import main
from fairvolt.wire.folder import ClusterFolder


def test_boxes_are_numbered_by_their_rows_all_the_same(tmp_path):
    prepare_streets(plain := tmp_path / "plain", [4])
    head, *rows = (devices := tmp_path / "tables/devices.csv").read_text().splitlines()
    devices.write_text("\n".join([f"{head},fleet_row", *(f"{row},{3 * at + 2}" for at, row in enumerate(rows))]))
    words = "--agents", tmp_path / "boxes.csv", "--out", (numbered := tmp_path / "numbered"), "--new"
    assert main(["prepare", str(devices.parent), *map(str, words)]) == 0
    first, second = ClusterFolder(plain), ClusterFolder(numbered)
    assert first.zones() == second.zones()
    assert [*map(first.keys.neighbors, first.machines())] == [*map(second.keys.neighbors, second.machines())]
