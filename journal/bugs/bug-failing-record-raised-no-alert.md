# A record's full disk raised no alert

**Found** by a tester, with Prometheus, and `--out` on a disk of its own. Only the log told that ticks and accounts were being lost.

**Cause.** A grid process counted its own failed writes, and another process writes its record.

**Fix.** That one sends a byte for each write that fails or that it leaves out afterwards, on the pipe that says it is ready. Neither end waits. A second in which ticks are dropped for a stalled disk counts too. So the alert stands for as long as the record is not written.

**Test.** `endless/test_failing_record.py`.
