"""Records that 870f34c wrote: 35 devices for 4 s, with the sun breaking through and a host killed."""

import json
import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from rigs.released import audited_again

import fairvolt
from fairvolt.audit.groups.history import groups_at
from fairvolt.audit.results.series import read_series
from fairvolt.cli import main
from fairvolt.record.read import Record

SAMPLES = Path(__file__).parent / "written_by_870f34c"


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture(params=["simulated", "light", "run"])
def old(request, tmp_path):
    return shutil.copytree(SAMPLES / request.param, tmp_path / request.param)


def test_it_opens_whole(old):
    record, table = Record(old), pd.read_parquet(old / "devices.parquet")
    (region,) = record.regions()
    q_kvar = np.concatenate([block.q_kvar for block in record.blocks(region)])
    assert q_kvar.shape == (4 if record.light else 40, 35)
    assert q_kvar.ravel().tolist() == table.q_kvar.tolist()
    assert record.hosts() is None


def test_it_gets_its_verdict_its_report_and_its_tables(old):
    run = audited_again(old)
    assert run.kept
    assert run.feeders().v_max_pu.max() > 1.05
    assert len(run.zones()) == 4 * len(run.scenario.zones)


def test_a_new_run_in_its_folder_moves_it_aside_whole(old):
    (old / "scenario/notes.txt").write_text("mine")
    before = contents(old)
    fairvolt.simulate(old / "scenario", old, seed=2, jobs=1)
    assert contents(old / "earlier-1") == before
    assert Record(old).info["seed"] == 2


def test_an_unfinished_one_may_be_running_and_is_left_alone(old, capsys):
    (old / "run.json").write_text(json.dumps(Record(old).info | {"complete": False}))
    before = contents(old)
    assert main(["simulate", "small", "--out", str(old)]) == 2
    assert "may still be running" in capsys.readouterr().err
    assert contents(old) == before


def test_a_light_record_of_0a5b6a60_keeps_its_groups_and_gets_its_report(tmp_path):
    run = fairvolt.Run(shutil.copytree(SAMPLES.with_name("written_by_0a5b6a60"), tmp_path / "light"))
    [series], islands = read_series(run.folder), run.zones().groupby("t_s").islands.sum().tolist()
    assert [groups_at(series.group_history, 10 * t_s + 9, 24).max() + 1 for t_s in range(8)] == islands
    assert islands[-1] > islands[0] and run.report().exists()
