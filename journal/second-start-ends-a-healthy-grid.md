# A second start that reached one host of five ended the healthy grid process

**How it showed.** A tester of the fixes started a second grid process on the small side of a partition. The first exited with 3, and the second had no quorum, so nobody commanded.

**Cause.** The fix for [a whole machine that wakes](woken-grid-twin.md) let any one host that had left decide.

**Still open.** `test_a_grid_process_stays_if_a_second_start_reaches_only_one_host` in `tests/cluster/test_twins.py`.
