"""Hosting capacity on a feeder that can be worked out by hand."""

import csv
from dataclasses import replace

import pytest
from tiny_grids import tiny

from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.launch.hosting.run import Limits, hosting
from fairvolt.launch.hosting.search import RESOLUTION
from fairvolt.launch.hosting.table import table_rows, table_text
from fairvolt.scenario.write import write_scenario


def feeder(*names, load_kw=20.0, **changes):
    """Its one bus rises 0.001 pu for a kW and 0.002 for a kvar, so with 20 kW of load it takes 70 kW of solar."""
    roofs = [{"name": name, "bus": 1, "kind": "solar", "kw": 10, "kva": 10} for name in names or ["roof"]]
    return replace(tiny([-1, 0], roofs, load_kw=[0, load_kw], duration_s=12), **changes)


def answer(scenario, rule="none", **options):
    (row,) = table_rows(hosting(scenario, [rule], jobs=1, **options))
    return row


def just_under(kw):
    return pytest.approx(kw * (1 - RESOLUTION / 2), abs=kw * RESOLUTION / 2 + 0.1)


@pytest.mark.parametrize(("band_pu", "kw"), [((0.95, 1.05), 70), ((0.9, 1.1), 120)])
def test_without_control_it_is_what_takes_the_bus_to_the_limit(band_pu, kw):
    row = answer(feeder(band_pu=band_pu))
    assert row["hosting_kw"] == just_under(kw)
    assert row["binds"] == "voltage" and "'b1' is at 1." in row["where"]


def test_curtailment_binds_where_the_vars_take_the_inverters_rating():
    """2% of the output goes for vars of 0.199 kva; the curve gives those at 1.039 pu, and 98 kW leave the bus there."""
    row = answer(feeder(duration_s=40), "local:filter_s=0.5")
    assert row["binds"] == "curtailment" and "'roof' loses" in row["where"]
    assert row["hosting_kw"] == pytest.approx(100, rel=0.04)
    assert answer(feeder(), "local:filter_s=0.5", limits=Limits(curtailed=0.05))["hosting_kw"] > 140


def test_the_feeders_own_solar_stays_unless_it_is_named():
    scenario = feeder("pvsystem.field", "roof")
    assert answer(scenario)["hosting_kw"] == just_under(60)
    assert answer(scenario, grow="*")["hosting_kw"] == just_under(70)


def test_a_feeder_that_is_out_of_band_already_takes_none():
    study = hosting(feeder(source_pu=1.08), ["none"], jobs=1)
    assert table_rows(study)[0]["hosting_kw"] == 0
    assert "with no solar added, voltage: " in table_text(study)


def test_a_feeder_that_needs_the_solar_says_so():
    row = answer(feeder(load_kw=80))
    assert (row["from_kw"], row["hosting_kw"]) == (40, just_under(130))


def test_the_command_writes_names_as_text_and_the_same_on_any_number_of_cores(tmp_path, capsys):
    scenario = feeder(name="<b>feeder")
    scenario.buses.name[1] = "<script>"
    write_scenario(scenario, tmp_path / "in")
    for jobs in "12":
        arguments = ["--out", str(tmp_path / jobs), "--rules", "none,ieee1547", "--jobs", jobs]
        assert main(["hosting", str(tmp_path / "in"), *arguments]) == 0
    assert "Loading is not judged" in capsys.readouterr().out
    page, table = (tmp_path / "1/hosting.html").read_text(), (tmp_path / "1/hosting.csv").read_text("utf-8-sig")
    assert "&lt;script&gt;" in page and "<script" not in page and "<b>" not in page and page.count("<rect") == 2
    assert [row["rule"] for row in csv.DictReader(table.splitlines())] == ["none", "ieee1547"]
    assert table == (tmp_path / "2/hosting.csv").read_text("utf-8-sig")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--curtailed", "5"], "for 2%, write 0.02"),
        (["--curtailed", "nan"], "not a share"),
        (["--loading", "120"], "write 1.2"),
        (["--grow", "barn*"], "fits no solar device"),
        (["--rules", "none,nothing"], "no control rule 'nothing'"),
        (["--master", "nowhere.dss"], "no such file"),
    ],
)
def test_bad_options_are_refused_before_any_work(tmp_path, capsys, arguments, cause):
    write_scenario(feeder(), tmp_path / "in")
    assert main(["hosting", str(tmp_path / "in"), "--out", str(tmp_path / "out"), *arguments]) == 2
    assert cause in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


def test_a_run_too_short_for_a_spell_is_refused():
    with pytest.raises(InputError, match="too short"):
        hosting(feeder(duration_s=10))
