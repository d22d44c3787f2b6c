# A stop and start of all processes was called unfair

**Found** by a tester. Three such restarts gave 11 unfair ticks, the first 5.6 s after a start.

**Cause.** Ticks stand still while all is down, so seconds of absence passed for a restart too quick to leave the group.

**Fix.** `run.json` has the ticks at which grid processes started. A controller that restarts within 10 s of one has changed its zone's members at that start.
A start without such a restart, or a restart without a start, changes nothing.

**Test.** `tests/audit/test_starts_and_lapses.py`.
