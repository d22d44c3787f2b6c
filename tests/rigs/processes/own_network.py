"""A network namespace that a test makes for itself, and which reaches nothing else."""

import subprocess
import sys
from pathlib import Path

import pytest
from rigs.processes.real_cluster import PATIENCE_S


def ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def in_a_network_of_its_own(function, *words, needs=()):
    """Runs a function of a test's module there, after the `ip` commands that it `needs`."""
    setup = " && ".join(f"ip {command}" for command in ("link set lo up", *needs))
    command = ["sh", "-c", 'unshare --map-root-user --net "$@"', "-", "sh", "-c", f'{setup} && "$@"', "-"]
    if subprocess.run([*command, "true"], capture_output=True).returncode:
        pytest.skip("no such network namespace can be made here")
    here = Path(function.__code__.co_filename)
    code = f"import sys; sys.path += {[*map(str, here.parents[:2])]}; import {here.stem} as module; "
    code += f"module.{function.__name__}(*sys.argv[1:])"
    subprocess.run([*command, sys.executable, "-c", code, *words], check=True, timeout=3 * PATIENCE_S)
