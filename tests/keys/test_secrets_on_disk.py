"""A record keeps no secret, however its run is stopped."""

import os
import signal
from pathlib import Path

import pytest
from real_cluster import scenario_folder, started, until


@pytest.mark.parametrize(("to_remover", "to_run"), [(signal.SIGTERM, signal.SIGKILL), (signal.SIGKILL, signal.SIGTERM)])
def test_secrets_go_when_the_run_and_their_remover_are_both_signaled(tmp_path, to_remover, to_run):
    cluster, scenario = tmp_path / "record" / "cluster", scenario_folder(tmp_path / "scenario", 3000)

    def secrets():
        return [path for name in ("operator-key", "*token*", "*credential*") for path in cluster.glob(name)]

    with started() as start:
        run = start(tmp_path / "run.log", "run", scenario, "--out", cluster.parent)
        until(lambda: any(cluster.glob("data/grid-0/*.owner")))
        children = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
        (remover,) = (int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "sh\n")
        assert len(secrets()) == 4
        os.kill(remover, to_remover)
        run.send_signal(to_run)
        run.wait()
        until(lambda: not secrets())
