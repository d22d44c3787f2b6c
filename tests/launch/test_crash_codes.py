"""A supervisor restarts a process that has crashed, and leaves one down that was replaced and so exits with 3."""

import subprocess
import sys

import pytest

CRASHING = """
import ctypes, sys
from fairvolt.cli import main, {command}_command
def crash(args): {crash}
{command}_command.main = crash
sys.exit(main(sys.argv[1:]))
"""


@pytest.mark.parametrize("crash", ["1 / 0", "raise MemoryError", "ctypes.CDLL(None).exit(7)"])
@pytest.mark.parametrize(
    ("line", "code"),
    [
        ("agent agent-0.toml", 1),
        ("host cluster --index 0 --data data", 1),
        ("grid cluster --out out --data data", 1),
        ("agent --check 127.0.0.1", 3),  # there 1 is a verdict
    ],
)
def test_a_crash_as_it_starts_does_not_pass_for_a_fence(tmp_path, line, code, crash):
    script = CRASHING.format(command=line.split()[0], crash=crash)
    done = subprocess.run([sys.executable, "-c", script, *line.split()], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    assert ("ZeroDivisionError" in done.stderr) == (crash == "1 / 0")
