"""Runs `fairvolt host` or `fairvolt grid`, and notes in FILE when each tick passed each stage. Linux only.

python benchmarks/machines/traced.py FILE host CLUSTER --index 0
"""

import ctypes
import os
import sys
import time
from enum import IntEnum

import numpy as np

from fairvolt import cli

Stage = IntEnum("Stage", "DUE BEGAN SOLVED SENT READ READ_LATE STEPPING ANSWERED")
# The last three are the main thread's totals so far: on a core, waiting for one, and on a core for the wire.
MARK = np.dtype([(name, "f8") for name in ("stage", "tick", "peer", "rows", "unix_s", "cpu_s", "queued_s", "wire_s")])
MOST_MARKS = 1_000_000


class Trace:
    """It never lets go of the interpreter's lock, which would let other threads into the tick. It outlives a kill."""

    def __init__(self, path):
        self._marks, self._count, self._wire_s = np.memmap(path, MARK, "w+", shape=MOST_MARKS).view(np.ndarray), 0, 0.0
        self._schedstat, self._text = os.open("/proc/thread-self/schedstat", os.O_RDONLY), ctypes.c_buffer(80)
        self._pread = ctypes.PyDLL(None).pread

    def mark(self, stage, tick, peer=-1, rows=0, ago_s=0.0):
        self._pread(self._schedstat, self._text, ctypes.c_size_t(79), ctypes.c_long(0))
        totals = time.thread_time(), int(self._text.value.split()[1]) / 1e9, self._wire_s
        if self._count < MOST_MARKS:
            self._marks[self._count] = stage, tick, peer, rows, time.time() - ago_s, *totals
            self._count += 1

    def count_as_wire(self, owner, name):
        def timed(*arguments):
            began_s = time.thread_time()
            result = plain(*arguments)
            self._wire_s += time.thread_time() - began_s
            return result

        plain = getattr(owner, name)
        setattr(owner, name, timed)


def after(owner, name, note):
    """`note` gets the method's arguments, and then its result."""

    def noted(*arguments):
        result = plain(*arguments)
        note(*arguments, result)
        return result

    plain = getattr(owner, name)
    setattr(owner, name, noted)


def follow_host(trace):
    from fairvolt.host.inbox import Inbox
    from fairvolt.host.process import HostProcess

    after(Inbox, "take", lambda inbox, _, taken: taken and trace.mark(Stage.STEPPING, inbox.tick))
    after(HostProcess, "_answer", lambda host, *_: trace.mark(Stage.ANSWERED, host._inbox.tick))


def follow_grid(trace, endpoint_type):
    from fairvolt.cluster.grid_process.part import Part
    from fairvolt.cluster.grid_process.timing import Timing
    from fairvolt.wire.answers import ANSWER
    from fairvolt.wire.datagram import Kind

    latest = -1

    def began(_timing, tick, due_s, now_s, _):
        nonlocal latest
        latest = tick
        trace.mark(Stage.DUE, tick, ago_s=now_s - due_s)
        trace.mark(Stage.BEGAN, tick)

    def sent(_endpoint, host, kind, tick, rows, _):
        if kind == Kind.MEASUREMENTS:
            trace.mark(Stage.SENT, tick, host, len(rows))

    def read(_endpoint, _timeout_s, arrived):
        for each in arrived:
            if each.kind == Kind.ANSWERS:
                stage = Stage.READ_LATE if each.tick < latest else Stage.READ
                trace.mark(stage, each.tick, each.sender, len(each.rows) // ANSWER.itemsize)

    after(Timing, "tick", began)
    after(Part, "step", lambda *_: trace.mark(Stage.SOLVED, latest))
    after(endpoint_type, "send", sent)
    after(endpoint_type, "receive", read)


def main(path, *words):
    from fairvolt.wire.endpoint import Endpoint

    trace = Trace(path)
    trace.count_as_wire(Endpoint, "_send")
    trace.count_as_wire(Endpoint, "_read")
    follow_host(trace) if words[0] == "host" else follow_grid(trace, Endpoint)
    return cli.main(list(words))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[2:] else print(__doc__))
