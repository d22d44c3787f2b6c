import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize("formula", ["x * own.tuning.GAIN", "own.tuning.scaled(x)"])
def test_kept_code_is_made_anew_when_an_attribute_of_ones_own_module_changes(tmp_path, formula):
    main = f"import own.tuning\n@kernel\ndef whole(x: float): return {formula}\nprint(whole(2.0))"
    (tmp_path / "main.py").write_text(f"from fairvolt.compiled import kernel\n{main}")
    (tmp_path / "own").mkdir()
    settings = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path), "PYTHONDONTWRITEBYTECODE": "1"}
    for gain in (3, 4):
        tuning = f"import numba\nGAIN = {gain}\n@numba.extending.register_jitable\ndef scaled(x): return x * GAIN"
        (tmp_path / "own" / "tuning.py").write_text(tuning)
        assert float(subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, env=settings)) == 2 * gain
