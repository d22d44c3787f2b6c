import json
from dataclasses import replace
from types import SimpleNamespace

import pandas as pd
import pytest

from fairvolt.audit.check import check
from fairvolt.cli import main
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.regions import split
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate


@pytest.fixture(scope="module", autouse=True)
def small_bundles():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("fairvolt.simulation.simulate.BUNDLE_DEVICES", 80)
        yield


@pytest.fixture(scope="module")
def scenario():
    fleet = replace(harrowmere(120, feeders=36), duration_s=14.3, source_pu=0.97)
    names = fleet.devices.name.tolist()
    events = [
        {"at_s": 1, "kind": "solar", "to": 0.1},
        {"at_s": 2, "kind": "crash", "devices": names[::7], "down_s": 3},
        {"at_s": 8, "kind": "kill", "hosts": [1], "down_s": 2},
        {"at_s": 3, "kind": "capacity", "devices": [names[1], names[-2]], "scale": 0.5},
    ]
    return with_events(fleet, events)


@pytest.fixture(scope="module")
def first(scenario, tmp_path_factory):
    out = tmp_path_factory.mktemp("first")
    return out, simulate(scenario, out, jobs=1)


def verdict(summary):
    return json.dumps({key: value for key, value in summary.items() if key not in ("wall_s", "record", "source")})


def table(out):
    return pd.read_parquet(out / "devices.parquet")


@pytest.mark.parametrize("jobs", [2, 5], ids=["side by side", "with the audit on other cores"])
def test_one_seed_gives_one_result_whatever_the_jobs(scenario, first, tmp_path, jobs):
    out, summary = first
    assert verdict(simulate(scenario, tmp_path, jobs=jobs)) == verdict(summary)
    assert table(tmp_path).equals(table(out))
    assert Record(tmp_path).requests() == Record(out).requests() != []
    assert table(out).cmd_kvar.any()
    assert len(split(scenario)) > len(Record(out).regions()) > 1
    assert len(table(out)) == 143 * 120


def test_another_seed_gives_another_run_and_is_recorded(scenario, first, tmp_path):
    simulate(scenario, tmp_path, seed=77, jobs=1)
    assert not table(tmp_path).equals(table(first[0]))
    assert Record(tmp_path).scenario.seed == Record(tmp_path).info["seed"] == 77


def test_the_audit_in_memory_equals_the_audit_of_the_files(first):
    out, summary = first
    assert verdict(json.loads((out / "summary.json").read_text())) == verdict(summary)
    assert verdict(check(out, jobs=1)) == verdict(summary)


def test_a_light_record_gives_the_same_verdict_and_says_where_from(scenario, first, tmp_path, capsys):
    assert verdict(simulate(scenario, tmp_path, jobs=1, record="light")) == verdict(first[1])
    assert verdict(check(tmp_path)) == verdict(first[1])
    assert table(tmp_path).equals(table(first[0]).query("t_s % 1 == 0").reset_index(drop=True))
    main(["check", str(tmp_path)])
    assert "This record is light" in capsys.readouterr().out


@pytest.mark.parametrize(("source_pu", "code"), [(1.02, 0), (0.9, 1)])
def test_the_command_exits_as_check_does(scenario, tmp_path, source_pu, code):
    write_scenario(replace(scenario, source_pu=source_pu, solar=0.5, events=()), tmp_path / "given")
    assert (
        main(["simulate", str(tmp_path / "given"), "--out", str(tmp_path), "--control", "none", "--jobs", "1"]) == code
    )
    assert main(["check", str(tmp_path)]) == code


@pytest.mark.parametrize("option", [["--control", "best"], ["--seed", "-1"], ["--jobs", "0"], ["--hosts", "0"]])
def test_a_bad_option_is_refused_before_anything_is_written(tmp_path, option, capsys):
    assert main(["simulate", "small", "--out", str(tmp_path / "out"), *option]) == 2
    assert option[0][2:] in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


def test_a_record_that_will_not_fit_is_refused_beforehand_and_a_long_one_is_light(tmp_path, monkeypatch, capsys):
    write_scenario(replace(harrowmere(120, feeders=36), duration_s=50_000), tmp_path / "day")
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=1e8))
    for words, size in (
        (["simulate"], "126 MB"),
        (["simulate", "--record", "full"], "960 MB"),
        (["run"], "960 MB"),
        (["compare"], "882 MB"),
    ):
        assert main([*words, str(tmp_path / "day"), "--out", str(tmp_path / "out")]) == 2
        assert f"would take about {size}" in capsys.readouterr().err
        assert not (tmp_path / "out").exists()


def test_a_huge_number_of_hosts_is_refused_at_once(tmp_path, capsys):
    assert main(["simulate", "small", "--out", str(tmp_path), "--hosts", "100000000"]) == 2
    assert "hosts: at most 10,000" in capsys.readouterr().err
