# A battery with the right lag tapered early after a restart

**How it showed.** 400 batteries of mixed hardware, restarted twice, broke fallback with "oscillates" 135 times, and never before the guard began to measure their lag.

**Cause.** `SeenLag` bounds the commands that it has not seen by the rating, and includes the delay. So it stayed too long after a restart, for good.

**Fix.** `control/exact_lag.py` keeps the commands of the last two polls and the dead time, and solves each move between two readings for the lag. The same lag twice in a row
replaces the bound. The 135 are gone. A noisy meter never gives that, and keeps the bound.

**Test.** `tests/control/test_unknown_lag.py`.

**Still open.** Until its output has moved, a restarted controller must allow for 100 times the recorded lag. A battery that would reach its edge within that time is left to expire,
and waits for its output to follow. That can break fairness, and is an expected failure in the same file. Nothing in a steady output tells the lag: a quick battery far from its edge reads like a slow one that must stop now, and safety comes first. Only a stored lag could mend it, and not after a lost disk.

**Dropped.** Watching for one delay before `SeenLag` begins: the poll still leaves an error of a poll's worth of each move, and the audit allows for none.
Only checking the recorded lag against the readings mended this, but left a wrong lag to a bound that a trip spoils.
