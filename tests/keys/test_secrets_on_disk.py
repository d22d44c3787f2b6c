"""A record keeps no secret, however its run is stopped."""

import os
import shutil
import signal
from contextlib import contextmanager
from pathlib import Path

import pytest
from known_faults import assert_mended, still_broken
from rigs.processes.real_cluster import scenario_folder, started, until

from fairvolt.cli import main
from fairvolt.record import run_secrets


def secrets_in(record):
    return [path for name in ("operator-key", "*token*", "*credential*") for path in record.glob(f"cluster/{name}")]


@contextmanager
def running(record):
    """Gives a function that ends it with a signal to the remover of its secrets, and one to the run."""

    def end(to_remover, to_run):
        os.kill(remover, to_remover)
        run.send_signal(to_run)
        run.wait()

    with started() as start:
        run = start(
            record.parent / "run.log", "run", scenario_folder(record.parent / "scenario", 3000), "--out", record
        )
        until(lambda: any(record.glob("cluster/data/grid-0/*.owner")))
        children = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
        (remover,) = (int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "sh\n")
        assert len(secrets_in(record)) == 4
        yield end


def left_by_check(record):
    main(["check", str(record), "--jobs", "1"])
    return secrets_in(record)


@pytest.mark.parametrize(("to_remover", "to_run"), [(signal.SIGTERM, signal.SIGKILL), (signal.SIGKILL, signal.SIGTERM)])
def test_secrets_go_when_the_run_and_their_remover_are_both_signaled(tmp_path, to_remover, to_run):
    with running(record := tmp_path / "record") as end:
        end(to_remover, to_run)
        until(lambda: not secrets_in(record))


@still_broken("nothing runs after a power cut, so they stay until the record is checked")
def test_secrets_go_when_both_are_killed(tmp_path):
    with running(record := tmp_path / "record") as end:
        assert len(left_by_check(record)) == 4
        end(signal.SIGKILL, signal.SIGKILL)
        at_first = secrets_in(record)
        assert not left_by_check(record)
    assert_mended(not at_first, at_first)


def test_a_run_takes_no_secret_of_a_lasting_cluster(tmp_path):
    cluster = tmp_path / "cluster"
    assert main(["prepare", "noon:60", "--out", str(cluster), "--hosts", "2"]) == 0
    run_secrets.mark_as_passing(cluster)
    (lasting := tmp_path / "host-0").mkdir()
    (lasting / "credential").touch()
    (data := shutil.copytree(cluster, tmp_path / "linked") / "data").mkdir(exist_ok=True)
    (data / "host-0").symlink_to(lasting)
    run_secrets.remove_if_left(data.parent)
    assert (lasting / "credential").exists()
    (cluster / "cluster.json").write_text("{}")  # as if another was prepared there
    run_secrets.remove_if_left(cluster)
    assert len(secrets_in(tmp_path)) == 4
