import json
import os
import signal
import subprocess
import sys

import pytest

SCRIPT = """
from fairvolt.compiled import kernel, uncompiled_kernels
from fairvolt.precompile import precompile
@kernel
def double(x: float): return 2 * x
@kernel
def halve(x: float): return x / 2
before = len(uncompiled_kernels())
precompile(2)
print(before, len(uncompiled_kernels()), double(3.0), halve(3.0), len(double.stats[2]) + len(halve.stats[2]))
"""


def test_workers_leave_every_kernel_so_that_their_parent_compiles_none(tmp_path):
    (tmp_path / "main.py").write_text(SCRIPT)
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    said = subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings, text=True)
    assert said.split() == ["2", "0", "6.0", "1.5", "0"]


SERVICE = """
import sys, time
from fairvolt import precompile
from fairvolt.compiled import kernel
from fairvolt.wire.service import service
@kernel
def double(x: float): return 2 * x
precompile.load_kernels = lambda: time.sleep(20)
with service(False):
    getattr(precompile, sys.argv[1])()
"""


@pytest.mark.parametrize("ready", ["ready_kernels", "ready_kernels_frugally"])
def test_a_service_says_that_it_compiles_and_can_be_stopped_meanwhile(tmp_path, ready):
    (tmp_path / "main.py").write_text(SERVICE)
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    with subprocess.Popen(
        [sys.executable, "main.py", ready], cwd=tmp_path, env=settings, stdout=subprocess.PIPE
    ) as run:
        assert json.loads(run.stdout.readline())["event"] == "compiling"
        run.terminate()
        assert run.wait() == -signal.SIGTERM


def test_a_command_that_compiles_as_it_goes_says_so_once(tmp_path):
    script = SCRIPT.partition("before")[0] + "from fairvolt.progress import shown\nwith shown(): double(halve(1.0))"
    (tmp_path / "main.py").write_text(script)
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    runs = [subprocess.run([sys.executable, "main.py"], cwd=tmp_path, env=settings, capture_output=True) for _ in "12"]
    assert [(run.returncode, run.stderr.count(b"Compiling")) for run in runs] == [(0, 1), (0, 0)]
