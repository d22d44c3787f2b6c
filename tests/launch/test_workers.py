import multiprocessing
import os
import subprocess
import sys
import time

import pytest

from fairvolt.errors import InputError
from fairvolt.workers import in_parallel


def test_results_keep_the_order_of_the_tasks():
    assert list(in_parallel(abs, range(-9, 0), 2)) == list(range(9, 0, -1))


def refuse_or_hang(task):
    if task == "refuse":
        raise InputError("one problem", "another")
    time.sleep(600)


def test_an_error_reaches_the_caller_and_stops_the_other_workers():
    before = set(multiprocessing.active_children())
    with pytest.raises(InputError, match="another"):
        list(in_parallel(refuse_or_hang, ["refuse", "hang", "hang"], 2))
    assert set(multiprocessing.active_children()) <= before


@pytest.mark.skipif(sys.platform != "linux", reason="the script relies on fork")
def test_workers_end_when_their_parent_is_killed():
    script = (
        "import os, time; from fairvolt.workers import in_parallel\n"
        "def hang(task): os.write(1, b'x'); time.sleep(600)\n"
        "list(in_parallel(hang, [1, 2], 2))"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, env=os.environ) as parent:
        assert parent.stdout.read(2) == b"xx"
        parent.kill()
        assert parent.communicate(timeout=60)[0] == b""  # the pipe closes only once every worker has gone
