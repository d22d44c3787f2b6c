# A clock that stepped ahead could remove a piece while it was written

**Found** by a review.

**Cause.** Drafts count as abandoned by their age on the wall clock.

**Fix.** The age that is asked for grows by the clock's steps since the start.

**Test.** `tests/endless/test_kept_accounts.py`.
