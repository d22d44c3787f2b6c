"""A box runs the kernels as Python. A failure here names the field that a new construct makes differ."""

import json
import os
import pickle
import subprocess
import sys

import numpy as np
import pytest
from rigs.boxes.inverter_bench import street
from rigs.runs import boxes_by_hand
from rigs.runs.both_ways import both_ways

import fairvolt
from fairvolt.commissioning.commission import commission
from fairvolt.compiled import Doubles, clip, fmax, kernel, maximum, minimum, where
from fairvolt.compiled.uncompiled import functions as uncompiled
from fairvolt.compiled.uncompiled.operators import rewritten_in
from fairvolt.launch.campaign.draw import draw_case

ON_A_BOX = """
import runpy, sys
sys.modules.update(dict.fromkeys(["numba", "llvmlite", "scipy", "pandas", "pyarrow"]))
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def test_boxes_without_a_compiler_give_the_same_commands(tmp_path):
    (path := tmp_path / "fleet").write_bytes(pickle.dumps(fleet := commission(street(4))))
    words = sys.executable, "-c", ON_A_BOX, boxes_by_hand.__file__, path
    theirs = np.array(json.loads(subprocess.check_output(words, env=os.environ | {"FAIRVOLT_UNCOMPILED": "1"})))
    ours = np.array([*boxes_by_hand.commands(fleet)])
    *_, frames, kw, kvar = ours.T
    assert frames.sum() > 50 and kw.min() < -0.5 and kvar.min() < -1 and kvar.max() > 1
    np.testing.assert_allclose(theirs, ours, rtol=0, atol=1e-4)


@pytest.mark.parametrize(("family", "seed"), [("hardware", 17), ("feeders", 12)])
def test_a_call_of_a_kernel_leaves_the_same_memory_but_for_rounding(family, seed):
    scenario = draw_case(seed, family).scenario
    fairvolt.simulate(scenario, jobs=1, record="light")  # which imports all that it needs
    with both_ways(share=1 / len(scenario.devices)) as found:
        fairvolt.simulate(scenario, jobs=1, record="light")
    assert len(found.calls) > 20 and found.calls["Act._step"] > 20
    assert {field: error for field, error in found.worst.items() if error > 1e-3} == {}


@kernel
def odd_sums(x: float, n: int, out: Doubles) -> None:
    single, small, word, flag = np.float32(x), np.uint8(n), np.uint64(n), not n
    out[0], out[1], out[2] = ~flag, (x > 0) + (n > 0), (x > 0) - (n > 0)
    out[3], out[4], out[5] = x / n, n / (n - n), single * 0.1 + single * n
    out[6], out[7], out[8] = small + small, single * small * 0.3, np.int16(n * 1000)
    out[9], out[10], out[11] = word * word >> np.uint64(40), ~word & np.uint64(255), n // 7 + n % 7
    out[12], out[13], out[14] = minimum(single, 0.1), maximum(0.1, single), fmax(single, 0.1)
    out[15], out[16], out[17] = clip(single, -1, 0.7), where(flag, 0.3, single) * 0.7, single**3
    out[18], out[19], out[20] = small == n, single < small, np.sqrt(single)


@pytest.mark.parametrize("x", [0.0, 0.3, -2.7, 1e30, np.inf, np.nan])
@pytest.mark.parametrize("n", [0, 1, 200, -3, 2**40 + 77])
def test_flags_integers_and_reals_behave_as_in_machine_code(x, n):
    ours, theirs = np.zeros((2, 21))
    odd_sums(x, n, ours)
    uncompiled.kernel(odd_sums.py_func)(x, n, theirs)
    np.testing.assert_array_equal(theirs, ours)


def test_rewritten_code_is_made_anew_when_it_is_damaged_or_its_source_has_changed(tmp_path, monkeypatch):
    def constants():
        rewritten_in.cache_clear()
        return rewritten_in(source)[1].co_consts

    monkeypatch.setattr(sys, "pycache_prefix", None)
    (source := tmp_path / "rule.py").write_text("@inlined\ndef gain(): return 'some'")
    assert "some" in constants()
    (kept,) = tmp_path.glob("__pycache__/*")
    kept.write_bytes(kept.read_bytes().replace(b"some", b"same"))
    assert "some" in constants()
    source.write_text("@inlined\ndef gain(): return 'more'")
    assert "more" in constants()
