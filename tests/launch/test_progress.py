import re
from dataclasses import replace

import pytest

import fairvolt
from fairvolt import progress
from fairvolt.cli import main
from fairvolt.scenario.write import write_scenario


@pytest.fixture(autouse=True)
def every_step_is_shown(monkeypatch):
    monkeypatch.setattr(progress, "_LOG_LINE_S", 0)
    monkeypatch.setattr(progress, "_LOG_GROWTH", 0)


def shares(capfd, label):
    return [int(share) for share in re.findall(rf"^{label}: (\d+)% in .* left$", capfd.readouterr().err, re.MULTILINE)]


def test_a_line_says_how_long_is_left():
    assert progress.line("Work", 0.25, 20) == "Work: 25% in 20 s, about 60 s left"
    assert progress.line("Work", 0.1, 900) == "Work: 10% in 15 min, about 2 h 15 min left"


def test_every_long_command_counts_its_workers_up_to_the_end_and_the_api_is_silent(tmp_path, capfd):
    write_scenario(replace(fairvolt.load("noon:24"), duration_s=120, events=()), tmp_path / "scenario")
    scenario, record = str(tmp_path / "scenario"), str(tmp_path / "record")
    for label, words in {
        "Simulating": ["simulate", scenario, "--out", record, "--control", "none"],
        "Auditing": ["check", record],
        "Drawing": ["report", record],
    }.items():
        main([*words, "--jobs", "2"])
        assert shares(capfd, label) == [50, 99]
    main(["compare", scenario, "--out", str(tmp_path / "compared"), "--rules", "none,local", "--jobs", "2"])
    assert shares(capfd, "Simulating") == [25, 50, 75, 99]
    fairvolt.simulate(scenario, control="none")
    assert capfd.readouterr().err == ""


@pytest.mark.parametrize("jobs", ["1", "2"])
def test_a_campaign_counts_its_seeds_and_not_the_steps_of_their_imports(capfd, jobs):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    main(
        ["campaign", "2", "4", "--family", "feeders", "--control", "none", "--without", "large-feeder", "--jobs", jobs]
    )
    assert shares(capfd, "Campaign") == [50, 99]
