# Four ways for a true breach to pass

**Found** by a review.

**Cause.** Beside a job, any lapse of commands was excused. The charge that control had given a job replaced the same tick's baseline of harm.
A period whose lead-in was gone split spells and skipped a ramp. A battery that may have had a reserve was in no group, without end.

**Fix.** The lapse needs a restart, or an event or a start that may have caused one. Harm is judged against both baselines.
Such a seam makes the record unsound. After 10 s the battery is in its group, and may go by either floor.

**Test.** `tests/audit/test_starts_and_lapses.py`, `test_reach_of_orders.py` and `tests/endless/test_seams.py`.
