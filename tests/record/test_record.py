import json
import shutil
from dataclasses import fields, replace

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
from rigs.grids.member_feeders import feeder
from rigs.grids.tiny_grids import Driver, tiny

from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.record.read import Record
from fairvolt.record.write import Recorder, append_event, finish_record, keep_summary, start_record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.regions import split
from fairvolt.signals import Action
from fairvolt.simulation.simulate import simulate
from fairvolt.units import BATTERY

NAMES = ["007", "=1+1", "é, <b>", "NA"]
SCENARIO = tiny(
    [-1, 0, -1, 2],
    [{"bus": 1 + 2 * (row % 2), "zone": row % 2, "name": name} for row, name in enumerate(NAMES)],
    links=[(0, 2), (1, 3)],
    lag_s=0.2,
    noise_pu=0.001,
    duration_s=4.5,
)


def record(out, kind="full", finished=True):
    """Writes 45 ticks in pieces of 14, and returns each region's blocks."""
    start_record(out, SCENARIO, record=kind)
    written = []
    for region in split(SCENARIO):
        driver = Driver(region, block_ticks=7)
        for tick in range(43):
            driver.hold(kw=np.sin(tick + region.devices.id), kvar=tick / 50)
        driver.grid.close()
        recorder = Recorder(out, region, light=kind == "light", piece_ticks=14)
        for block in driver.blocks:
            recorder(block)
        if finished:
            recorder.close()
        written.append(driver.blocks)
    if finished:
        finish_record(out, ticks=45)
    return written


def read(out, **options):
    stored = Record(out)
    return [list(stored.blocks(region, **options)) for region in stored.regions()]


def assert_same(found, written, ticks=slice(None)):
    assert len(found) == len(written) == 2
    for ours, theirs in zip(found, written, strict=True):
        assert [block.first_tick + at for block in ours for at in range(len(block))] == list(range(45)[ticks])
        for column in fields(Block)[1:]:
            a, b = (np.concatenate([getattr(block, column.name) for block in blocks]) for blocks in (ours, theirs))
            np.testing.assert_array_equal(a, b[ticks], column.name, strict=True)


def rewrite(out, change):
    frame = change(pd.read_parquet(out / "devices.parquet"))
    shutil.rmtree(out / "devices.parquet")
    frame.to_parquet(out / "devices.parquet")


def test_blocks_come_back_bit_for_bit(tmp_path):
    written = record(tmp_path)
    assert_same(read(tmp_path), written)
    assert_same(read(tmp_path, every_ticks=10), written, slice(None, None, 10))


def test_the_public_table_is_what_outside_scripts_expect(tmp_path):
    written = record(tmp_path)
    table = pq.read_table(tmp_path / "devices.parquet")
    assert table.column_names == ["t_s", "device", "v_pu", "cmd_kw", "cmd_kvar", "p_kw", "q_kvar", "soc", "epoch"]
    assert (table.num_rows, str(table["device"].type)) == (45 * 4, "string")
    assert table.to_pandas().set_index(["t_s", "device"]).p_kw[0.3, "NA"] == written[1][0].p_kw[3, 1] != 0


@pytest.mark.parametrize(
    "change",
    [
        lambda frame: frame.sample(frac=1, random_state=1),
        lambda frame: frame.sort_values("device").astype({"device": "category", "epoch": "int64", "v_pu": "float64"}),
        lambda frame: frame.astype({"t_s": "float32", "epoch": "float64"}).assign(note="x").iloc[:, ::-1],
    ],
    ids=["shuffled", "retyped", "other columns"],
)
def test_a_rewritten_table_reads_the_same(tmp_path, change):
    written = record(tmp_path)
    rewrite(tmp_path, change)
    assert_same(read(tmp_path), written)


def test_a_piece_changed_in_place_is_believed(tmp_path):
    written = record(tmp_path)
    piece = sorted((tmp_path / "devices.parquet").iterdir())[1]
    frame = pd.read_parquet(piece)
    frame.loc[(frame.t_s == 1.5) & (frame.device == "007"), "cmd_kw"] = 99
    frame.iloc[::-1].to_parquet(piece, row_group_size=14)
    written[0][2].cmd_kw[1, 0] = 99
    assert_same(read(tmp_path), written)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda frame: frame.drop(index=2), r"0 rows for device '007' at t_s = 0\.1"),
        (lambda frame: pd.concat([frame, frame[2:3]]), "2 rows for device '007'"),
        (lambda frame: frame.drop(columns="soc"), "no column soc"),
        (lambda frame: frame.assign(soc="full"), "damaged"),
    ],
)
def test_a_table_with_something_missing_is_refused(tmp_path, change, message):
    record(tmp_path)
    rewrite(tmp_path, change)
    with pytest.raises(InputError, match=message):
        read(tmp_path)


@pytest.mark.parametrize("folder", ["devices.parquet", "signals"])
@pytest.mark.parametrize("harm", [lambda path: path.unlink(), lambda path: path.write_bytes(path.read_bytes()[:200])])
def test_a_lost_or_torn_piece_is_refused(tmp_path, folder, harm):
    record(tmp_path)
    harm(sorted((tmp_path / folder).iterdir())[1])
    with pytest.raises(InputError, match=r"damaged|must have one|holds 31 of"):
        read(tmp_path)


def test_what_a_killed_writer_leaves_can_be_read(tmp_path):
    written = record(tmp_path, finished=False)
    (tmp_path / "requests.jsonl").write_text('{"id": "a"}\n{"id": "b')
    assert_same(read(tmp_path), written, slice(42))
    assert len(pd.read_parquet(tmp_path / "devices.parquet")) == 42 * 4
    assert Record(tmp_path).requests() == [{"id": "a"}]
    assert Record(tmp_path).info["complete"] is False


def test_a_light_record_has_a_tick_a_second_and_the_kept_verdict(tmp_path):
    written = record(tmp_path, "light")
    assert_same(read(tmp_path), written, slice(None, None, 10))
    with pytest.raises(InputError, match="no verdict"):
        Record(tmp_path).stored_summary()
    keep_summary(tmp_path, {"recovery_s": 1.5})
    assert Record(tmp_path).stored_summary()["recovery_s"] == 1.5
    assert "during the run" in Record(tmp_path).stored_summary()["source"]


def test_live_events_join_the_scenario(tmp_path):
    record(tmp_path)
    append_event(tmp_path, {"at_s": 2, "kind": "silence", "devices": ["NA"]})
    assert [(event.tick, event.devices.tolist()) for event in Record(tmp_path).regions()[1].events] == [(20, [1])]


def test_an_unknown_format_is_refused(tmp_path):
    with pytest.raises(InputError, match="not the record of a run"):
        Record(tmp_path)
    (tmp_path / "run.json").write_text(json.dumps({"format": 99}))
    with pytest.raises(InputError, match="format 99"):
        Record(tmp_path)


def test_a_new_run_replaces_a_record_and_nothing_else(tmp_path):
    record(tmp_path)
    for name in ("notes.txt", "summary.json"):
        (tmp_path / name).write_text("mine")
    start_record(tmp_path, replace(SCENARIO, name="second"))
    assert (tmp_path / "notes.txt").read_text() == "mine"
    assert not (tmp_path / "summary.json").exists()
    assert (tmp_path / "earlier-1/summary.json").read_text() == "mine"
    assert read(tmp_path) == [[], []]


@pytest.mark.parametrize("name", ["scenario/scenario.toml", "run.json", "summary.json", "devices.parquet"])
def test_a_users_own_file_with_one_of_our_names_is_never_replaced(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("mine")
    with pytest.raises(InputError, match="not on this folder's list"):
        start_record(tmp_path, SCENARIO)
    assert (tmp_path / name).read_text() == "mine"


def test_a_device_that_joined_is_absent_until_then(tmp_path):
    scenario = tiny([-1, 0, 1], [{"bus": 1}], duration_s=2)
    ratings = {"kva": 5, "kw": 5, "kwh": 8, "soc": 0.25, "soc_min": 0.1, "soc_max": 0.9, "ramp_kw_s": 2}
    join = Join(
        id=9, name="new", bus="b2", kind=BATTERY, ratings=ratings | {"efficiency": 1}, neighbors=[0], neighbor_hosts=[0]
    )
    start_record(tmp_path, scenario)
    recorder = Recorder(tmp_path, scenario)
    driver = Driver(scenario, recorder)
    driver.hold(5, kw=2)
    (tmp_path / "joins.jsonl").write_bytes(join.for_record() + b"\n")
    driver.grid.grow(with_device(scenario, join))
    recorder.widen(with_device(scenario, join))
    driver.step()
    driver.hold(rows=[1], action=Action.START)
    driver.hold(11, kw=[2, 1], version=1, scale=1, enrolled=1)
    driver.grid.close()
    recorder.close()
    finish_record(tmp_path, ticks=20)

    for _ in ("as written", "rewritten"):
        driver.blocks = read(tmp_path)[0]
        assert driver.column("enrolled")[:, 1].tolist() == [False] * 9 + [True] * 11
        assert driver.column("v_pu")[:, 1] == pytest.approx([1] * 2 + [1.002] * 7 + [1.004] * 11)
        assert driver.column("soc")[0, 1] == 0.25
        if (tmp_path / "devices.parquet").is_dir():
            rewrite(tmp_path, lambda frame: frame[::-1])
    assert driver.blocks[-1].p_kw[:, :1].tolist() == [[2]] * 3


def test_a_device_that_has_yet_to_join_sees_the_taps_move(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    scenario = with_events(with_regulators(feeder(), "own"), [{"at_s": 0, "kind": "source", "to": 1.09}])
    simulate(replace(scenario, duration_s=50), tmp_path, "none", jobs=1)
    ratings = dict.fromkeys(("kva", "kw", "kwh", "soc", "soc_min", "soc_max", "ramp_kw_s", "efficiency"), 1)
    last = len(scenario.devices) - 1
    join = Join(last + 1, "new", scenario.buses.name[scenario.devices.bus[last]], BATTERY, ratings, [last], [0])
    (tmp_path / "joins.jsonl").write_bytes(join.for_record() + b"\n")
    (block,) = read(tmp_path)[0]
    assert np.ptp(block.steppers, axis=0).any()
    np.testing.assert_allclose(block.v_pu[:, -1], block.v_pu[:, last], atol=1e-4)
