"""What the docs of commit 870f34c show still works: its commands and options, its programs and its scripts."""

import ast
import importlib
import pkgutil
from dataclasses import replace
from pathlib import Path

import pandas as pd
import pytest

import fairvolt
from fairvolt import cli

OPTIONS = {
    "run": "--hosts --grids --control --seed --out --port --no-dashboard --quiet",
    "simulate": "--out --control --seed --hosts --jobs --record",
    "check": "--jobs",
    "report": "--out --jobs",
    "compare": "--out --rules --seed --jobs",
    "new": "--like",
    "validate": "--all --strict",
    "import": "--out --solar --batteries --solar-kw --seed --coordinates --zones --links",
    "replay": "--master --every",
    "enroll": "--csv --cluster --timeout --json --id --reseed --bus --kind --zone --kva --kw "
    "--kwh --soc --soc-min --soc-max --ramp-kw-s --efficiency",
    "retire": "--csv --cluster --timeout --json --id --reseed",
    "set-capacity": "--csv --cluster --timeout --json --id --reseed --scale --kva",
    "status": "--csv --cluster --timeout --json --all",
    "prepare": "--hosts --grids --control --seed --out --host --grid --addresses",
    "host": "--index --data --addresses --listen",
    "grid": "--out --index --wait-s --data --addresses --listen",
    "campaign": "--first --count --jobs --control --results --list --write",
    "bench": "--control --shrink --logs",
}
SCRIPTS = Path(__file__).parents[2] / "benchmarks"
BENCHMARKS = (
    "audit_speed control_liars control_rules control_stability control_targets fault_schedules field_drill host_kills "
    "invcontrol radio_medium ratio_sweep registry_costs report_drawing scenario_hardness scenario_reader"
)
ALL_SCRIPTS = [str(path.relative_to(SCRIPTS).with_suffix("")) for path in SCRIPTS.rglob("*.py")]


@pytest.mark.parametrize("command", OPTIONS)
def test_a_command_has_all_its_options(command, capsys):
    with pytest.raises(SystemExit):
        cli.main([command, "--help"])
    assert set(OPTIONS[command].split()) <= set(capsys.readouterr().out.replace(",", " ").split())


@pytest.mark.parametrize("script", sorted({*BENCHMARKS.split(), *ALL_SCRIPTS}))
def test_a_benchmark_finds_what_it_imports(script):
    tree = ast.parse((SCRIPTS / f"{script}.py").read_text(encoding="utf-8"))
    for line in ast.walk(tree):
        if isinstance(line, ast.ImportFrom) and line.module.startswith("fairvolt"):
            importlib.import_module(line.module)  # `resolve_name` would hide that an extra is missing
            for alias in line.names:
                assert pkgutil.resolve_name(f"{line.module}.{alias.name}") is not None


@pytest.mark.parametrize("name", ["InputError", "chance", "radio.links.LinkStates"])
def test_a_name_is_where_it_was(name):
    assert pkgutil.resolve_name(f"fairvolt.{name}")


def test_the_campaign_program():
    from fairvolt.launch.campaign.draw import draw_case
    from fairvolt.launch.campaign.run import run_seed

    assert draw_case(7).traits
    assert set(run_seed(7, "corridor").broken) <= {"safety", "voltage", "fairness", "durability", "fallback", "harm"}


def test_the_programs_on_runs_and_records(tmp_path):
    from fairvolt.record.read import Record

    scenario, out = replace(fairvolt.load("small"), duration_s=20), tmp_path / "out"
    run = fairvolt.simulate(scenario, out)
    assert run.kept in (True, False) and "recovery_s" in run.summary and len(run.promises()) >= 5
    assert len(run.buses(t_s=12).nlargest(3, "v_pu")) == 3
    assert len(run.zones().pivot(index="t_s", columns="zone", values="ratio")) >= 20
    assert len(run.devices(run.scenario.devices.name[0], from_s=10, to_s=20)) == 100
    assert run.report().exists()
    rows = pd.read_parquet(out / "devices.parquet", filters=[("t_s", ">=", 10), ("t_s", "<", 11)])
    assert len(rows.groupby("t_s").v_pu.min()) == 10
    record = Record(out)
    assert sum(len(block.silent_ticks) for region in record.regions() for block in record.blocks(region)) >= 200

    lossy = replace(scenario, duration_s=3, radio=replace(scenario.radio, loss=0.4))
    assert "time_to_fair_s" in fairvolt.simulate(lossy).summary
    assert fairvolt.compare(lossy, rules=["ieee1547", "central"], jobs=1).index.tolist() == ["ieee1547", "central"]
