"""What `fairvolt hosting` says is true of its answer."""

import csv
import re

import pytest

from fairvolt.cli import main
from fairvolt.launch.hosting import search, settling

LINE = "new line.l bus1=sourcebus bus2=a r1=0.1 x1=0.1 r0=0.3 x0=0.3 normamps=100\n"
STRONG = LINE + "new load.a bus1=a kv=12.47 kw=30\n"
OVERLOADED = (
    LINE + "new transformer.t buses=[a b] kvs=[12.47 .48] kvas=[100 100] xhl=1\nnew load.b bus1=b kv=.48 kw=160\n"
)


@pytest.fixture
def hosting(tmp_path, capsys, monkeypatch):
    """What it prints and its first row, for a feeder at its full load."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    monkeypatch.setattr(settling, "QUIET_S", 10)

    def run(body, source_pu=1.0):
        master, feeder, out = tmp_path / "master.dss", tmp_path / "feeder", tmp_path / "out"
        master.write_text(f"new circuit.c basekv=12.47\n{body}set voltagebases=[12.47 .48]\ncalcv\n")
        assert main(["import", str(master), "--out", str(feeder), "--solar", "3"]) == 0
        (feeder / "scenario.toml").write_text(f"duration_s = 12\nsource_pu = {source_pu}\n")
        capsys.readouterr()
        options = ["--rules", "none", "--regulators", "own", "--cases", "1", "--jobs", "1"]
        assert main(["hosting", str(feeder), "--out", str(out), *options]) == 0
        rows = csv.DictReader((out / "hosting.csv").read_text(encoding="utf-8-sig").splitlines())
        return capsys.readouterr().out, next(rows), out

    return run


def test_the_search_goes_on_until_it_meets_a_limit(hosting):
    _, row, _ = hosting(STRONG)
    assert row["binds"] == "loading"
    assert 0.95 <= float(row["highest_loading"]) <= 1


def test_an_answer_that_met_no_limit_is_not_called_the_most(hosting, monkeypatch):
    monkeypatch.setattr(search, "_FURTHER_RUNGS", (), raising=False)
    said, _, _ = hosting(STRONG)
    assert "at least 240 kW" in said and "The most" not in said


def test_equipment_that_may_pass_its_rating_is_named(hosting):
    said, row, out = hosting(OVERLOADED)
    assert float(row["highest_loading"]) > 1
    for text in (said, (out / "hosting.html").read_text()):
        assert "except for 1 that is overloaded with no solar added" in text
        assert re.search(r"may carry 1\.1 times that \(transformer\.t at 1\d\d%\)", text)


def test_with_no_answer_no_folder_is_named_and_a_near_miss_shows(hosting):
    said, row, out = hosting(STRONG, source_pu=1.0504)
    assert float(row["hosting_kw"]) == 0
    assert "at-capacity" not in said and not (out / "at-capacity").exists()
    assert re.search(r"is at 1\.050[1-9] pu", said)
