import os
import signal
import sys
from pathlib import Path

import pytest

from fairvolt.cluster.children import Nursery

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks them")

TELL = """
import os, sys, numpy.random
from fairvolt.cluster.children import start_helper
helper = start_helper(["-c", "import os, sys; os.write(int(sys.argv[1]), b'%d ' % os.getppid())", int(sys.argv[1])], {})
print(helper.wait(), os.getppid(), os.getpgid(0), numpy.random.random(), "warm" in sys.modules, flush=True)
sys.stdin.read()
sys.exit(7)
"""


@pytest.fixture
def nursery(tmp_path, monkeypatch):
    (tmp_path / "warm.py").write_text("import numpy.random\ndef up(path): return True")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    nursery = Nursery("warm:up", tmp_path)
    yield nursery
    nursery.close()


def told(nursery):
    (its_input, leash), (said_fd, its_output) = os.pipe(), os.pipe()
    child = nursery.start(["-c", TELL, its_output, "a word"], {0: its_input, 1: its_output})
    os.close(its_input), os.close(its_output)
    with open(said_fd) as said:
        helpers_parent, helpers_code, parent, group, chance, was_warm = said.readline().split()
    words = Path(f"/proc/{child.pid}/cmdline").read_text().rstrip("\0").split("\0")
    assert (words[:4], words[5:]) == ([sys.executable, "-P", "-c", TELL], ["a word"])
    assert list(map(int, (helpers_parent, helpers_code, parent, group))) == [child.pid, 0, os.getpid(), child.pid]
    assert child.poll() is None
    os.close(leash)
    assert child.wait() == 7
    return chance, was_warm


def test_forks_are_ordinary_children_with_chance_of_their_own(nursery):
    (one, was_warm), (other, _) = told(nursery), told(nursery)
    assert was_warm == "True"
    assert one != other


def test_children_still_start_when_the_nursery_has_died(nursery):
    nursery._own.send_signal(signal.SIGKILL)
    assert told(nursery)[1] == "False"
