"""A power cut keeps the names of files, and of their content only what was synced."""

import os

import pytest

from fairvolt import files
from fairvolt.record.read import Record
from fairvolt.record.write import Recorder, append_event, finish_record, start_record
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


@pytest.fixture
def scenario(scenario):
    return load_scenario(scenario)


def test_the_pieces_that_were_written_can_still_be_read(scenario, tmp_path, monkeypatch):
    simulate(scenario, tmp_path / "whole", jobs=1)
    whole, out, synced = Record(tmp_path / "whole"), tmp_path / "cut", set()
    start_record(out, scenario).close()
    monkeypatch.setattr(os, "fsync", lambda handle: synced.add(os.fstat(handle).st_ino))
    recorder = Recorder(out, region := whole.regions()[0], piece_ticks=10)
    for block in whole.blocks(region):
        recorder(block)
    for piece in out.glob("*/region*"):
        if piece.stat().st_ino not in synced:
            piece.write_bytes(b"")
    assert sum(map(len, Record(out).blocks(region))) == scenario.ticks


def test_a_torn_line_does_not_spoil_the_next(scenario, tmp_path):
    start_record(tmp_path, scenario).close()
    for name in files.LIST, "events.jsonl":
        with (tmp_path / name).open("ab") as file:
            file.write(b'{"half": \0\0\0')
    append_event(tmp_path, {"at_s": 1, "kind": "solar", "to": 0.5})
    for restarts in 1, 2:
        finish_record(tmp_path, complete=False, grid_restarted=True, notes=["again"] * restarts)
    assert not list(tmp_path.glob("earlier-*"))
    assert len(Record(tmp_path).scenario.events) == len(scenario.events) + 1
