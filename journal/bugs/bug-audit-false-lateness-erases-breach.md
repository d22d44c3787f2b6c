# Lateness that never was erased a breach

**Found** by the outside check of 0a5b6a60 (records/breach-erased-by-false-lateness).

**Cause.** All devices count as running in the first half second of a start. A dead one thus looked like a host that keeps coming back too late.

**Fix.** No return is counted at a start. Lateness in a lead-in also erased the whole next period's breaches; it now leaves a minute in doubt, like a hole.

**Test.** `tests/audit/test_starts_and_lapses.py` and `tests/endless/test_seams.py`.
