"""Clusters from before the store, on real processes. Their keys guard nothing else."""

import errno
import itertools
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import until

from fairvolt.cli import main
from fairvolt.control.facts.as_items import is_for_store, kept_in, stored_item
from fairvolt.control.facts.fact import stored_fact
from fairvolt.host import store_sqlite
from fairvolt.host.store_file import FILE_NAME, read_store
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_before_the_store")
AS_WRITTEN = {"d0": ["pause"], "d1": ["pause"], "d2": ["reserve"], "d3": ["reserve"], "d4": ["reserve"]}
AS_WRITTEN |= {"d5": ["opt_out", "reserve"]}


def is_as_written(fleet):
    states = fleet.await_controllers()
    orders = {name: sorted(each["order"] for each in state.get("orders", ())) for name, state in states.items()}
    is_sure = not any("problem" in state for state in states.values())
    return is_sure and orders == AS_WRITTEN and all(each["moved_switches"] == ["S1", "tie"] for each in states.values())


def sample(commit, tmp_path):
    folder = ClusterFolder(shutil.copytree(SAMPLES / commit, tmp_path / "cluster"))
    folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    return folder


def rows_on(folder, host):
    return read_store(folder.data_path("host", host) / FILE_NAME).entries


def facts_in(rows):
    return {each.fact for each in map(kept_in, filter(None, map(stored_item, rows))) if each}


@pytest.mark.parametrize("commit", ["fac9a0b8", "0fb4a545"])
@pytest.mark.parametrize("failing_commit", [None, 1, 2, 3])
def test_the_command_converts_every_fact_though_it_is_cut_short(commit, failing_commit, tmp_path, monkeypatch, capsys):
    folder, commits, real_commit = sample(commit, tmp_path), itertools.count(), store_sqlite._commit
    before = [{*filter(is_for_store, filter(None, map(stored_fact, rows_on(folder, host))))} for host in range(3)]

    def commit_until_full(connection, batch):
        if failing_commit is not None and next(commits) >= failing_commit:
            raise OSError(errno.ENOSPC, "No space left on device")
        real_commit(connection, batch)

    with monkeypatch.context() as full:
        full.setattr(store_sqlite, "_commit", commit_until_full)
        assert main(["upgrade", str(folder.path)]) == (0 if failing_commit is None else 3)
    assert main(["upgrade", str(folder.path)]) == main(["upgrade", str(folder.path)]) == 0
    assert capsys.readouterr().out.splitlines()[-2].endswith(" 0 rows converted")
    for host, facts in enumerate(before):
        assert len(facts) > 5 and facts_in(rows := rows_on(folder, host)) == facts
        assert not any(map(is_for_store, filter(None, map(stored_fact, rows))))


KILLED_AT_A_STATEMENT = """
import itertools, os, signal, sys
from fairvolt.cli import main
from fairvolt.host import store_sqlite

statements, commit = itertools.count(), store_sqlite._commit

def commit_until_killed(connection, batch):
    connection.set_trace_callback(lambda _: next(statements) < int(sys.argv[2]) or os.kill(os.getpid(), signal.SIGKILL))
    commit(connection, batch)

store_sqlite._commit = commit_until_killed
main(["upgrade", sys.argv[1]])
"""


def test_and_though_it_is_killed_again_and_again_inside_its_writes(tmp_path):
    folder = sample("fac9a0b8", tmp_path)
    before = [{*filter(is_for_store, filter(None, map(stored_fact, rows_on(folder, host))))} for host in range(3)]
    for statement in (1, 2, 4, 5, 4, 5):
        killed = subprocess.run([sys.executable, "-c", KILLED_AT_A_STATEMENT, folder.path, str(statement)], check=False)
        assert killed.returncode == -signal.SIGKILL
    assert main(["upgrade", str(folder.path)]) == 0
    assert [facts_in(rows_on(folder, host)) for host in range(3)] == before


@pytest.mark.parametrize("commit", ["fac9a0b8", "0fb4a545"])
def test_all_facts_move_to_the_store_and_then_outlast_a_lost_disk(commit, tmp_path):
    folder = sample(commit, tmp_path)
    assert main(["upgrade", str(folder.path), "--data", str(folder.data_path("host", 1))]) == 0  # the others do without
    with Hosts(tmp_path) as fleet:
        until(lambda: is_as_written(fleet))
        assert main(["upgrade", str(folder.path)]) == 2  # they are running
        fleet.ask("pause", "--zone", "z0", "--id", "crew")  # a repeat, which waits for all three disks
        fleet.stop_together(*fleet.names)
        for host in range(3):
            facts = filter(None, map(stored_fact, rows_on(folder, host)))
            assert not any(map(is_for_store, facts))
        shutil.rmtree(folder.data_path("host", 0))
        fleet.start_missing()
        until(lambda: is_as_written(fleet))
        fleet.assert_sound()
