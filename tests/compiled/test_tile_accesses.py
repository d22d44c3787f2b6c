import os
import subprocess
import sys

import pytest
from llvmlite.binding import get_host_cpu_features

SCRIPT = """
import numpy as np
from fairvolt.compiled import *

class Own(Lane):
    x: F32
    y: F32
    marked: U8

@kernel
def mark(own: Own) -> None:
    for tile in range(tiles(own)):
        for i in range(width(own, tile)):
            lane = own[tile, i]
            if lane.x > 0:
                lane.y, lane.marked = lane.y / lane.x, 7

own, (x, y) = Own(150), np.random.default_rng(1).normal(size=(2, 150)).astype(np.float32)
own.x, own.y, own.marked = x, y, 3
mark(own)
assert (own.y[:] == np.where(x > 0, y / x, y)).all() and (own.marked[:] == np.where(x > 0, 7, 3)).all()
print(*mark.inspect_llvm().values(), *mark.inspect_asm().values())
"""


@pytest.mark.skipif(not get_host_cpu_features().get("avx2"), reason="needs AVX2")
def test_a_loop_with_a_branch_is_vectorized_without_avx_512_and_leaves_the_other_lanes_alone(tmp_path):
    (tmp_path / "main.py").write_text(SCRIPT)
    machine = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2", "NUMBA_CACHE_DIR": str(tmp_path)}
    text = subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=os.environ | machine, text=True)
    assert "store <16 x i8>" in text and "call void @llvm.masked" not in text and "maskmov" not in text
