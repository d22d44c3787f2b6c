# One sample under its rating ended an overload

**Found** by outside testing, reading the audit. A transformer could be overloaded for good, if it dipped for a second in every 150.

**Cause.** The count began again at each sample that was not over.

**Fix.** An overload ends as a spell out of band does: when it has stayed away for more than 2 s. Only the time over counts.

**Test.** `test_a_moment_under_its_rating_ends_no_overload` in `tests/audit/test_wires.py`.
