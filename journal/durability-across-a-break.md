# The audit saw no change across a break in the record

**How it showed.** A tester of the hosts lost a grid process's data, and a retired roof fed the grid again. `check` named no breach. I then found the reverse: a change that was made inside a hole gave "acknowledged but not held".

**Cause.** After a hole, or ticks that were written twice, the first tick was compared with itself.

**Fix.** The state after a break is held against the last one before it. Any changes may lie between them, but none that was acknowledged may be gone.

**Test.** `tests/audit/test_across_a_break.py`.
