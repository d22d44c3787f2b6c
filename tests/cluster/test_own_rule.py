"""The examples, and a user's own rule in every command."""

import json
import runpy
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from typing import ClassVar

import numpy as np
import pytest
from rigs.processes.real_cluster import exit_without_breach

import fairvolt
from fairvolt.control.rule import Decision, Rule
from fairvolt.control.rules import find_rule, rule_name, rule_names
from fairvolt.errors import InputError
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.write import write_scenario

ROOT = Path(__file__).parents[2]
EXAMPLES = ROOT / "examples"


def test_one_controller_is_stepped_with_no_scenario_simulator_or_radio():
    path = EXAMPLES / "one_controller.py"
    script = f"import runpy, sys; runpy.run_path({str(path)!r}); print(*sys.modules)"
    result, modules = subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()
    v_pu, kvar = float(result.split()[0]), float(result.split()[3])
    assert 1.03 < v_pu < 1.05
    assert kvar < -0.5
    packages = {name.split(".")[1] for name in modules.split() if name.startswith("fairvolt.")}
    assert not packages & {"scenario", "grid", "radio", "host", "wire", "simulation"}
    assert len(path.read_text().splitlines()) <= 30


def test_the_page_shows_the_example_as_it_is():
    assert (EXAMPLES / "my_rule.py").read_text().split("\n\n", 1)[1] in (ROOT / "docs/own-rule.md").read_text()


def constant(ratio):
    class Constant(Rule):
        def step(self, view, heard):
            return Decision(np.full(len(view.v_pu), ratio, np.float32), np.zeros(len(view.v_pu), np.uint8))

    return Constant


@pytest.fixture
def folder(tmp_path):
    """A user's folder, with a rule and a short sunny scenario."""
    shutil.copy(EXAMPLES / "my_rule.py", tmp_path)
    write_scenario(replace(harrowmere(24, feeders=1), duration_s=4.0, source_pu=1.05, solar=1.0), tmp_path / "sunny")
    return tmp_path


def test_two_classes_of_one_name_are_compared_on_several_jobs(folder):
    table = fairvolt.compare(folder / "sunny", rules=[constant(-0.2), constant(-0.4), "none"], jobs=3)
    small, large, none = (table.filter(like="kvarh").iloc[row, 0] for row in range(3))
    assert none == 0 < small < large


def test_a_class_and_its_name_give_the_same_run(folder, monkeypatch):
    monkeypatch.chdir(folder)
    monkeypatch.setattr(sys, "path", sys.path.copy())
    rule = runpy.run_path("my_rule.py", run_name="elsewhere")["WorstVoltage"]
    by_class, by_name = (fairvolt.simulate("sunny", control=c).summary for c in (rule, "my_rule:WorstVoltage"))
    assert by_class["kvarh"] == by_name["kvarh"] > 0
    assert by_name["control"] == "my_rule:WorstVoltage"


@pytest.mark.parametrize("command", [["simulate"], ["run", "--no-dashboard", "--quiet"]], ids=lambda words: words[0])
@pytest.mark.real_time
def test_the_command_line_finds_a_rule_in_the_current_folder(folder, command):
    words = [*command, "sunny", "--control", "my_rule:WorstVoltage", "--out", "out"]
    done = subprocess.run([sys.executable, "-P", "-m", "fairvolt", *words], cwd=folder, capture_output=True, text=True)
    assert done.returncode in (exit_without_breach(folder / "out"), 1), done.stderr
    summary = json.loads((folder / "out/summary.json").read_text())
    assert summary["kvarh"] > 0 < summary["messages_mean_per_s"]


def test_a_host_finds_a_rule_in_the_clusters_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    shutil.copy(EXAMPLES / "my_rule.py", tmp_path / "shipped_rule.py")
    assert find_rule("shipped_rule:WorstVoltage", tmp_path).__name__ == "WorstVoltage"


class Wordy(constant(0)):
    payload: ClassVar = [("all", "<f8", 20)]


class Failing(Rule):
    def step(self, view, heard):
        return 1 / 0


class OneNumber(Rule):
    def step(self, view, heard):
        return Decision(0.5, 0)


class WithCurve(constant(0)):
    def __init__(self, lanes):
        super().__init__(lanes)
        self.curve = np.zeros(3)


def test_a_ratio_that_is_no_number_is_neutral(folder):
    summary = fairvolt.simulate(folder / "sunny", control=constant(np.nan)).summary
    assert summary["kvarh"] == summary["curtailed_kwh"] == 0


@pytest.mark.parametrize("name", rule_names())
def test_the_trial_passes_every_built_in_rule(name):
    assert rule_name(type("Mine", (find_rule(name),), {"__module__": "mine"})).startswith("mine:Mine")


@pytest.mark.parametrize(
    ("control", "cause"),
    [
        ("nowhere:Rule", "No module named 'nowhere'"),
        ("json:Nothing", "has no attribute 'Nothing'"),
        ("json:JSONDecoder", "not a subclass"),
        ("my_rule.py:WorstVoltage", "expected module:Name"),
        ("fairvolt.control.rule:Rule", "no `step`"),
        ("my_rule", "module:Name"),
        (Wordy, "171 bytes"),
        (Failing, r"ZeroDivisionError.*test_own_rule.py, line \d+"),
        (OneNumber, "`ratio` must be an array"),
        (WithCurve, "`curve` must have an entry for each lane"),
    ],
)
def test_what_is_no_rule_is_refused_with_its_cause(control, cause, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    with pytest.raises(InputError, match=cause):
        rule_name(control)
