# A new box commanded under a pause, and obeyed a revoked token

**Found by** outside testing, as `mesh/installed-box-misses-the-pause` and `mesh/installed-box-takes-revoked-key`. Both needed only a home whose radio neighbors were yet to be built.

**Cause.** `install` told a box its witnesses and nothing else. Orders and revocations were left to the radio, and having none passed for there being none.

**Fix.** `install` [hands it both](../decisions/one-home-at-a-time.md#what-a-new-box-must-know), and lets it start once it has saved them.

**Test.** `office/test_briefing.py`.
