import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from fairvolt.errors import CutShort, InputError
from fairvolt.workers import in_parallel, piped


def test_results_keep_the_order_of_the_tasks():
    assert list(in_parallel(abs, range(-9, 0), 2)) == list(range(9, 0, -1))


def send_much(send):
    for number in range(40):
        send(bytes([number]) * 1_000_000)
    return "sent"


def test_a_piped_consumer_gets_every_item_in_order_in_another_process():
    sent, (pid, firsts) = piped(send_much, lambda items: (os.getpid(), [item[-1] for item in items]))
    assert (sent, firsts) == ("sent", list(range(40)))
    assert pid != os.getpid()


def refuse(_):
    raise InputError("refused")


@pytest.mark.parametrize(
    ("produce", "consume", "error"),
    [
        (send_much, refuse, InputError),
        (refuse, list, InputError),
        (send_much, lambda _: os.kill(os.getpid(), signal.SIGKILL), CutShort),
    ],
)
def test_a_failure_at_either_end_of_a_pipe_reaches_the_caller(produce, consume, error):
    before = set(multiprocessing.active_children())
    with pytest.raises(error):
        piped(produce, consume)
    assert set(multiprocessing.active_children()) <= before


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


@pytest.mark.parametrize("after_s", [0, 0.005, 0.02])
def test_a_worker_that_is_killed_amid_large_messages_hangs_nobody(after_s):
    def die_while_answering(task):
        threading.Timer(after_s, os.kill, (os.getpid(), signal.SIGKILL)).start()
        return task * 20

    with pytest.raises(CutShort):
        list(in_parallel(die_while_answering, [bytes(2_000_000)] * 50, 2))


def test_a_script_that_leaves_results_unread_still_ends():
    script = (
        "from fairvolt.workers import in_parallel\nresults = in_parallel(abs, [-1, -2, -3], 2)\nprint(next(results))"
    )
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60).stdout == "1\n"


@pytest.mark.skipif(sys.platform != "linux", reason="the script relies on fork")
def test_workers_start_beside_a_thread_that_compiles_and_without_a_warning():
    script = """
import threading, time
from numba.core.compiler_lock import global_compiler_lock
from fairvolt.compiled import kernel
from fairvolt.workers import in_parallel

def compile_slowly():
    with global_compiler_lock:
        has_begun.set()
        time.sleep(1)
    threading.Event().wait()

def needs_the_compiler(task):
    return global_compiler_lock._lock.acquire(timeout=5)

has_begun = threading.Event()
threading.Thread(target=compile_slowly, daemon=True).start()
has_begun.wait()
print(*in_parallel(needs_the_compiler, [1, 2], 2))
"""
    words = [sys.executable, "-W", "always:This process:DeprecationWarning", "-c", script]
    done = subprocess.run(words, capture_output=True, text=True, timeout=100)
    assert (done.stdout, done.stderr) == ("True True\n", "")
