# A waiting host was called late

**Found** by outside testing, as `office/waiting-host-called-not-real-time`. It also failed the handover test in 26 of 70 runs on crowded cores.

**How it showed.** A host restarted while its controllers waited for their records. `check` called 23% of the commands late, and exited with 2, though the grid process had counted none.

**Cause.** The audit knows a host whose step takes seconds by its coming back again and again with no command in time. Only a command could show that a host kept time, and a waiting controller has none to give.

**Fix.** While no command is due, steady reports show it. A stalled host reports once in each stay, so a stay of more than one report clears the suspicion.
To excuse every waiting controller would have been simpler, but a host that is too slow ever to get its records would then pass for a dead one, and the run for a real-time one.

**What is left.** A host that is restarted within its first tick looks like a stalled one. The record has nothing that tells them apart.

**Test.** `tests/audit/test_real_time.py`, with hosts that never command.
