"""`fairvolt check` on a real record, as an outside script would doctor it."""

import json
import os
import shutil
import subprocess
import sys
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.runs import EVERY_DEVICE, feeder, load, play, steps
from rigs.grids.tiny_grids import event

from fairvolt import files
from fairvolt.audit.auditor import Auditor
from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.record.write import Recorder, finish_record, start_record

PROMISES = ["safety", "voltage", "fairness", "durability", "fallback"]
FIGURES = [
    *("recovery_s", "out_of_band_bus_s", "time_to_fair_s", "fair_share", "messages_mean_per_s"),
    *("messages_peak_per_s", "kvarh", "battery_kwh", "curtailed_kwh", "wall_s"),
]


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A sag that is mended, a crash at 40 s, and silence from 50 s."""
    folder = tmp_path_factory.mktemp("record")
    faults = event(40, "crash", devices=[0], down_s=4.0, disk="kept"), event(50, "silence", devices=EVERY_DEVICE)
    scenario = feeder(load(2, 2.4), *faults)
    script = {"down": steps((40, [1, 0, 0, 0]), (44, 0)), "epoch": steps((44, [1, 0, 0, 0])), "silent": steps((50, 1))}
    write(folder, scenario, play(scenario, ratio=steps((3, 0.5)), **script), "simulate")
    return folder


def write(folder, scenario, block, mode):
    start_record(folder, scenario, mode=mode, control="script")
    recorder = Recorder(folder, scenario)
    recorder(block)
    recorder.close()
    finish_record(folder, ticks=scenario.ticks, wall_s=1.5)


@pytest.fixture
def record(original, tmp_path):
    return shutil.copytree(original, tmp_path / "record")


def check(record):
    return main(["check", str(record)]), json.loads((record / "summary.json").read_text())


def rewrite(record, change):
    path = record / "devices.parquet"
    table = change(pd.read_parquet(path))
    shutil.rmtree(path)
    table.sample(frac=1, random_state=0).to_parquet(path)


def test_a_clean_record_keeps_all_six(record, capsys):
    code, summary = check(record)
    assert code == 0
    assert [(p["kept"], p["exercised"]) for p in map(summary["promises"].get, PROMISES)] == [(True, True)] * 5
    assert all(isinstance(summary[name], int | float) for name in FIGURES)
    assert capsys.readouterr().out.count(" kept ") == 6
    rewrite(record, lambda table: table)
    assert check(record) == (0, summary)


@pytest.mark.parametrize(
    ("column", "device", "from_s", "to_s", "value", "promise", "rule"),
    [
        ("cmd_kvar", "d1", 20, 20, 4.5, "safety", "rating"),
        ("cmd_kw", "d2", 20, 20, 9, "safety", "rating"),
        ("cmd_kw", "d2", 20, 20, 2, "safety", "ramp"),
        ("p_kw", "d2", 20, 20, 9, "safety", "output past rating"),
        ("soc", "d2", 20, 20, 0.09, "safety", "charge"),
        ("soc", "d2", 20, 20, 0.91, "safety", "charge"),
        ("v_pu", "d[23]", 10, 21, 0.945, "voltage", "late"),
        ("v_pu", "d1", 10, 21, 0.8, "voltage", "uncorroborated"),
        ("q_kvar", "d1", 35, 35, 2.5, "fairness", "unfair"),
        ("p_kw", "d2", 35, 35, 2, "fairness", "unfair"),
        ("epoch", "d0", 47, 60, 1, "durability", "epoch fell"),
        ("epoch", "d0", 40, 60, 1, "durability", "epoch reused"),
        ("soc", "d0", 45, 60, 0.52, "durability", "charge estimate"),
        ("cmd_kvar", "d3", 55, 60, -0.2, "fallback", "pushes away"),
    ],
)
def test_a_rewritten_table_fails(record, capsys, column, device, from_s, to_s, value, promise, rule):
    def change(table):
        table.loc[table.device.str.fullmatch(device) & table.t_s.between(from_s, to_s), column] = value
        return table

    rewrite(record, change)
    code, summary = check(record)
    assert (code, summary["promises"][promise]["kept"]) == (1, False)
    assert rule in summary["promises"][promise]["counts"]
    assert f"The {promise} promise is broken" in capsys.readouterr().out


@pytest.mark.parametrize(
    "change",
    [
        lambda table: table[table.t_s < 30],
        lambda table: table[table.device != "d2"],
        lambda table: table.drop(columns="soc"),
        lambda table: table.assign(v_pu=1.0),
    ],
)
def test_a_cut_or_smoothed_table_is_bad_input(record, change):
    check(record)
    rewrite(record, change)
    assert main(["check", str(record)]) == 2
    path = record / "summary.json"
    assert not path.exists() or not json.loads(path.read_text())["promises"]["voltage"]["kept"]


def test_a_folder_that_is_no_record_is_bad_input(tmp_path, capsys):
    assert main(["check", str(tmp_path)]) == 2
    assert "is not the record of a run" in capsys.readouterr().err


def test_check_agrees_with_the_audit_during_a_simulation(tmp_path, capsys):
    code = main(["simulate", "noon:40", "--control", "none", "--out", str(tmp_path)])
    during = json.loads((tmp_path / "summary.json").read_text())
    assert (code, during) == check(tmp_path)
    assert (code, during["promises"]["safety"]["exercised"]) == (1, False)
    assert "safety     not exercised" in capsys.readouterr().out


@pytest.mark.parametrize(("retired", "code"), [(0, 0), (2, 1)])
def test_a_device_may_ramp_down_for_a_retirement_that_nobody_logged(tmp_path, retired, code):
    line, ratio = feeder(duration_s=40), steps((0, 0.5), (33, [0, 0.5, 0.5, 0.5]))
    write(tmp_path, line, play(line, ratio=ratio, commit=steps((35, (retired, 1001, 1, False)))), "run")
    assert check(tmp_path)[0] == code


def test_a_record_that_cannot_be_written_to_still_gets_its_verdict(record, capsys):
    (record / files.LIST).unlink()
    (record / files.LIST).mkdir()  # unlike a file's mode, this stops root too
    assert main(["check", str(record)]) == 0
    assert "This verdict is not saved" in capsys.readouterr().out
    assert main(["report", str(record)]) == 2


def test_the_exit_code_is_the_verdict_when_nobody_reads_the_table(record):
    unread, pipe = os.pipe()
    os.close(unread)
    done = subprocess.run([sys.executable, "-m", "fairvolt", "check", record], stdout=pipe, stderr=subprocess.PIPE)
    os.close(pipe)
    assert (done.returncode, done.stderr) == (0, b"")


def test_a_name_that_the_terminal_cannot_show(record):
    info = json.loads((record / "run.json").read_text()) | {"scenario": "Øst"}
    (record / "run.json").write_text(json.dumps(info))
    command = [sys.executable, "-m", "fairvolt", "check", record]
    done = subprocess.run(command, env=os.environ | {"PYTHONIOENCODING": "ascii"}, capture_output=True)
    assert (done.returncode, done.stdout[:4]) == (0, b"?st:")


def test_an_earlier_request_that_changed_nothing_does_not_end_that_excuse(tmp_path):
    line, ratio = feeder(duration_s=40), steps((0, 0.5), (33, [0, 0.5, 0.5, 0.5]))
    commits = steps((10, (0, 1001, 1, True)), (35, (0, 1002, 1, False)))
    write(tmp_path, line, play(line, ratio=ratio, commit=commits), "run")
    assert check(tmp_path)[0] == 0


def test_a_device_that_was_added_to_the_records_scenario_is_refused(record, capsys):
    devices = pd.read_csv(path := record / "scenario/devices.csv")
    pd.concat([devices, devices[-1:].assign(device="later")]).to_csv(path, index=False)
    assert main(["check", str(record)]) == 2
    assert "does not fit its scenario" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["sun_kw", "transmissions", "silent_ticks", "job_kw"])
def test_a_column_that_is_too_narrow_is_refused(name):
    block = play(scenario := feeder())
    with pytest.raises(InputError, match=name):
        Auditor(scenario).feed(replace(block, **{name: getattr(block, name)[:, 1:]}))
