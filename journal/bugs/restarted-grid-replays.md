# A restarted grid process was of no use for a third of its downtime

**How it showed.** A test of the hosts started one of two grid processes 60 s after its death. For 23 s its devices were `unmeasured`, and requests got 503 with a false reason.

**Cause.** It replayed the missed time at four times the speed. A host measured an answer's wait for its witnesses from that process's old tick to the newest of any.

**Fix.** A restarted process skips to the beat. At first one that had never restarted still replayed, to keep its record complete. That left devices without control, so now only those of `run` do. The cost is a hole in the record after a pause of over 5 s. An answer's wait counts in the host's own ticks.

**What failed.** A second test stalled a process that had restarted earlier. It skipped with its commands in force, and the audit found them held past their expiry. A skip of over 2 s now ends them, as a restart does.

**Test.** `test_a_grid_process_that_restarts_far_behind_the_others_beat_joins_it` and the next, in `tests/cluster/test_grid_mishaps.py`.
