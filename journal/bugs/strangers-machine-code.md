# Kept machine code was run, whoever had written it

**Found by** the outside check of 0a5b6a60, by reading. With `NUMBA_CACHE_DIR` in a shared place, another user could leave code there for fairvolt to load.

**Fix.** The folder and each file must belong to the user, to root or to the owner of fairvolt's source, and no stranger may write them. Otherwise it compiles anew. **Cost:** one `fstat` for each file.

**Test.** `test_kept_code_that_anybody_may_write_is_not_run`.
