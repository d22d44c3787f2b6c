# A month passed although a grid process was dead for all of it

**Found** by a tester: with one of two grid processes killed before a month began, `check --month` said "kept" and exited with 0.

**Cause.** A region with no period in the month was taken to have reached tick 0, and so to have gone past the month with no hole.

**Fix.** It is taken to stand where its last earlier month ended. If nothing follows, it ends early; otherwise the hole that begins there counts.

**Test.** `test_a_grid_process_that_died_before_the_month_is_missed_in_it` and the next, in `tests/endless/test_seams.py`.
