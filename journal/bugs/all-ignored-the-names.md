# `engage NAME --all` engaged every box

**Found by** a review. `release` and `status` also dropped names and `--csv` beside `--all`, without a word.

**Cause.** They looked at the names only without `--all`. **Fix.** Both together are bad input, and nothing is sent.

**Test.** `test_all_takes_no_names`.
