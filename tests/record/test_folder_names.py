"""A folder's name is only a name, also where a library would read more into it."""

import pytest

import fairvolt
from fairvolt.cli import main


@pytest.mark.parametrize("name", ["result-2027-01-06T08:42", "noon:1140", "file:x", "~/x", "a%20b", "day=1"])
def test_a_record_is_written_and_read_under_a_relative_name(scenario, tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    assert main(["simulate", str(scenario), "--out", name, "--jobs", "1"]) == 0
    assert main(["check", name, "--jobs", "1"]) == main(["report", name]) == 0
    table = fairvolt.Run(name).devices()
    assert len(table) == 24 * 20
    assert "day" not in table
    assert (tmp_path / name / "devices.parquet").exists()
