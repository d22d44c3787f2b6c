# A second start that reached one host of five ended the healthy grid process

**How it showed.** A test of the fixes started a second grid process on the small side of a partition. The first exited with 3, and the second had no quorum, so nobody commanded.

**Cause.** The fix for [a whole machine that wakes](woken-grid-twin.md) let any one host that had left decide.

**Fix.** Such a host decides only if the hosts that this process lacks, and one more, are a majority. The one more is a host that was replaced along with it, and whose old start still answers. With fewer, the other start acknowledges no change, and runs only by `--give-up`.

**Cost.** If two or more of five hosts were replaced along with the grid process, and all their old starts wake with it, it may stay while it meets no host that has its successor's line. That was not run.

**Still open.** One host of three still decides: the first start cannot tell that from the replacement of its whole machine.

**Test.** `test_a_grid_process_stays_if_a_second_start_reaches_only_one_host` in `tests/cluster/test_twins.py`, an expected failure with three hosts. The next test there has the cases in which it must still give way.
