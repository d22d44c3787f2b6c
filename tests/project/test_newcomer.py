"""Between them, the two passes of CI run each test once, and a missing extra hides no other failure."""

import os
import re
import subprocess
import sys
from pathlib import Path

FILES = {
    "conftest.py": "from rigs import newcomer\nnewcomer._EXTRA_OF['an_extra'] = 'more'\n",
    "test_whole.py": "import an_extra\ndef test_it(): pass\n",
    "test_parts.py": """
import pytest

@pytest.fixture
def rig():
    import an_extra

def test_plain(): pass
def test_by_fixture(rig): pass
def test_misspelt():
    import an_extar
def test_by_message():
    try:
        import an_extra
    except ImportError:
        raise ValueError("install it") from None
""",
}


def test_the_second_pass_runs_all_that_the_first_did_not_pass(tmp_path):
    for name, source in FILES.items():
        (tmp_path / name).write_text(source)

    def outcomes():
        command = [sys.executable, "-m", "pytest", "-q", "-n2", "-p", "rigs.newcomer", "--once=passed"]
        env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
        said = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True).stdout
        return re.findall(r"\d+ (?:passed|failed|skipped|error)", said.splitlines()[-1])

    assert outcomes() == ["1 failed", "1 passed", "3 skipped"]
    (tmp_path / "an_extra.py").touch()
    assert outcomes() == ["1 failed", "3 passed"]
