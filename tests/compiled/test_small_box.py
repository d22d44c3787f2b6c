import os
import subprocess
import sys

SCRIPT = """
import sys
from fairvolt.compiled import kernel, uncompiled_kernels
from fairvolt import precompile

@kernel
def twice(x: int) -> int:
    return 2 * x

@kernel
def thrice(x: int) -> int:
    return 3 * x

precompile._MOST_GROWTH_KB = 0
missing = len(uncompiled_kernels())
precompile.ready_kernels_frugally()
print(missing, twice(1), thrice(1), "numba.np.arraymath" in sys.modules)
"""


def test_a_small_box_has_other_processes_compile_in_turn_and_never_loads_the_compiler(tmp_path):
    (script := tmp_path / "box.py").write_text(SCRIPT)
    cold = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    assert subprocess.check_output([sys.executable, script], env=cold, text=True).split() == ["2", "2", "3", "False"]
