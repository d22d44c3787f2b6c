# The grid process that was ahead commanded nothing after a power cut

**How it showed.** A test of the hosts let one of two grid processes stay down for 40 s, and then cut the power. The other started, and sent no measurement for 40 s.

**Cause.** A process that had no beat yet took any that it heard, even one behind its own tick, and then waited for that tick to come.

**Fix.** Once it has caught up with its hosts, it moves the beat up to its own tick. The other follows, and makes good the time as after any restart.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_the_grid_process_that_is_ahead_does_not_wait_for_the_others_beat_to_reach_it`.
