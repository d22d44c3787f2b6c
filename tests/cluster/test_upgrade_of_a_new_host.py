"""A host that waits for its handover has data, but no store yet."""

from rigs.runs.ordered_zones import sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare


def test_its_machine_is_made_ready_though_there_is_nothing_to_convert(tmp_path, monkeypatch):
    monkeypatch.setattr("fairvolt.precompile.precompile", lambda: None)
    folder = prepare(sunny(60), tmp_path / "cluster", "corridor", hosts=3)
    for role, code in (("host", 0), ("grid", 2)):
        data = folder.claim_data(role, 0, tmp_path / role)
        assert main(["upgrade", str(folder.path), "--data", str(data)]) == code
