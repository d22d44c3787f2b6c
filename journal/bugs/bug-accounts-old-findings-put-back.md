# Older findings that were put back lost sound accounts

**Found** by a tester. After 231 s the accounts held 191.

**Cause.** Only a month with no file was put together again.

**Fix.** An outdated one is too, from the later periods and the stored accounts. `check` does the same in memory, so a damaged month of a stopped or shelved record gets its verdict.
The test that expected exit 2 for it now expects the verdict of the sound record.

**Test.** `tests/endless/test_kept_accounts.py`.
