# An installation that was made again at another size rewrote its past

**Found** by a tester. After a restore, a 7 kW roof was installed again with 4 kW. Safety was called broken, and its curtailment turned negative.

**Cause.** Only name, bus and kind told an undone installation from a new one, so the old ticks were judged by the new ratings.

**Fix.** The ratings count too.

**Test.** `tests/endless/test_kept_accounts.py`.
