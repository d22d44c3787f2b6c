# A scenario's request hit more devices long after it was due

A tester's lead. A request that fell due between `prepare` and the restart went to the old edition's devices. At the restart it also went to any that the new tables put under it, over whatever an operator had done meanwhile.

**Cause.** `prepare` fixed the devices only of requests that were past by then.

**Fix.** The plan lists each request's latecomers. A start that comes over 5 s after the request leaves them out. A note of when the edition began would be exact, but could be lost with a disk.

**Cost.** A latecomer's request that still has "try again" when the grid process restarts is not repeated.

Test: `tests/cluster/test_changeover.py::test_a_request_that_fell_due_before_the_restart_keeps_its_devices`.
