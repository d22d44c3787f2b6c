"""`fairvolt upgrade` readies a machine that has nothing to convert."""

import subprocess
import sys

from rigs.runs.ordered_zones import sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare

COUNTS_KERNELS = """
import sys
from fairvolt import precompile
from fairvolt.cli import main
from fairvolt.compiled.functions import _kernels

precompile.precompile = lambda: print(len(_kernels), file=sys.stderr)
main(["upgrade", sys.argv[1]])
import fairvolt.cluster.grid_process.main, fairvolt.cluster.grid_process.recording, fairvolt.host.process
import fairvolt.audit.rolling.sealing, fairvolt.control.rules.corridor
precompile.precompile()
"""


def test_its_machine_is_made_ready_though_there_is_nothing_to_convert(tmp_path, monkeypatch):
    """A host that waits for its handover has data, but no store yet."""
    monkeypatch.setattr("fairvolt.precompile.precompile", lambda: None)
    folder = prepare(sunny(60), tmp_path / "cluster", "corridor", hosts=3)
    for role, code in (("host", 0), ("grid", 2)):
        data = folder.claim_data(role, 0, tmp_path / role)
        assert main(["upgrade", str(folder.path), "--data", str(data)]) == code


def test_it_compiles_all_that_a_host_and_a_grid_process_load(tmp_path):
    folder = prepare(sunny(60), tmp_path / "cluster", "corridor", hosts=3)
    done = subprocess.run([sys.executable, "-c", COUNTS_KERNELS, folder.path], capture_output=True, check=True)
    at_the_upgrade, at_the_start = map(int, done.stderr.split())
    assert at_the_upgrade == at_the_start
