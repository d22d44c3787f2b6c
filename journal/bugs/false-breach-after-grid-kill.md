# False breach after grid kill

**Seen.** Safety was broken for a ramp that nobody commanded.

**Cause.** Two lives of the grid process had written the same ticks, and the audit spliced them.

**Fix.** Repeated ticks make the record unsound, and nothing is compared across them.

**Test.** `test_ticks_that_two_lives_of_the_grid_wrote_prove_nothing_and_break_nothing`.
