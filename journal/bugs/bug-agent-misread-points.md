# `ECPConn` and a `WAval` of 0 were misread

**Found** by the outside check of 0a5b6a60: leads from the source. A roof whose `WAval` is always 0 never spilled. A stray bit in `ECPConn` would hide an island.

**Cause.** Both were taken at face value.

**Fix.** Only bit 0 counts. A `WAval` that is 0 while the roof goes on giving power is no longer believed.

**Cost.** That roof guesses its sun until its box restarts.

**Test.** `tests/agent/test_stated_settings.py`.
