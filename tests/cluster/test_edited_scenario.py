"""A prepared cluster's scenario is edited, which its hosts' shares know nothing of."""

import codecs
import os
import sys

import pytest
from rigs.processes.real_cluster import fairvolt, logged, started, until

from fairvolt.cluster.grid_process import main, whole_fleet
from fairvolt.cluster.prepare import placed, prepare, write_cluster
from fairvolt.host import process
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import Regions
from fairvolt.wire import folder as folder_module


@pytest.fixture
def folder(tmp_path):
    return prepare(load_scenario("noon:12"), tmp_path / "cluster", "corridor")


def test_a_grid_process_refuses_it_and_a_host_says_so(folder, tmp_path):
    with (folder.scenario_path / "scenario.toml").open("a") as file:
        file.write('[[event]]\nat_s = 1\nkind = "retire"\ndevices = ["F01h0s"]\n')
    done = fairvolt("grid", folder.path, "--out", tmp_path / "record", "--wait-s", 0)
    assert done.returncode == 2 and "scenario.toml: is unreadable or was edited" in done.stderr
    assert not (tmp_path / "record").exists()
    with started() as start:
        start(log := tmp_path / "host.log", "host", folder.path, "--index", 0)
        until(lambda: logged(log, "ready"))
    assert logged(log, "scenario_edited")


def test_a_launchers_processes_do_not_each_read_the_whole_fleets_tables(tmp_path, monkeypatch):
    scenario = load_scenario("noon:12")
    folder = write_cluster(scenario, tmp_path / "cluster", "corridor", 3, 1, None, placed(Regions(scenario), 3, 1))
    whole_fleet.read_ahead(folder)
    monkeypatch.setattr(type(folder), "scenario_edit", lambda *_, **__: pytest.fail("it took their digests"))
    for module in (process, main):
        monkeypatch.setattr(module, "ready_kernels", lambda: sys.exit("past the check"))
    with pytest.raises(SystemExit, match="past the check"):
        process.HostProcess(folder, 0)
    with pytest.raises(SystemExit, match="past the check"):
        main.GridProcess(folder, 0, tmp_path / "record")


def test_so_is_a_table_that_was_removed(folder):
    (folder.scenario_path / "links.csv").unlink()
    assert "links.csv" in folder.scenario_edit()


def test_other_line_ends_are_no_edit(folder):
    for path in folder.scenario_path.iterdir():
        path.write_bytes(codecs.BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n") + b"\r\n")
    assert not folder.scenario_edit()


def test_a_new_record_gets_a_copy_of_the_tables_only_while_they_are_those_of_the_plan(folder):
    files = {path.name: path.read_bytes() for path in folder.scenario_path.iterdir()}
    assert whole_fleet.copies_for_a_record(folder, 12).scenario == files
    with (folder.scenario_path / "scenario.toml").open("a") as file:
        file.write("[[event]]\n")
    assert not whole_fleet.copies_for_a_record(folder, 12)


def test_a_start_reads_only_the_tables_that_were_written_since(folder, monkeypatch):
    read, digest = [], folder_module.text_digest
    monkeypatch.setattr(folder_module, "text_digest", lambda path: read.append(path.name) or digest(path))
    os.utime(folder.scenario_path / "links.csv", (0, 0))
    assert not folder.scenario_edit(at_a_glance=True) and read == ["links.csv"]
