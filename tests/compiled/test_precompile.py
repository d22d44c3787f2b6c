import os
import subprocess
import sys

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
