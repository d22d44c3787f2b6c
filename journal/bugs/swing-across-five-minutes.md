# A swing across the five minutes

**Seen.** A silent device rose by 0.08 within 10 s, around its 320th second, and kept fallback.

**Cause.** The audit started afresh every five minutes, for fear that falling charge would look like a swing. The promise has no such window.

**Fix.** No window. The charge is [allowed for by itself](draining-called-a-swing.md).

**Test.** `test_a_swing_counts_at_any_time`.
