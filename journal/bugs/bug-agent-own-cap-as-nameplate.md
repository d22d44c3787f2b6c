# An agent took its own cap for the nameplate

**Found** by the outside check of 0a5b6a60: own-cap-taken-for-nameplate. One cut wrote `WMax` 24 times, and ended with no caps.

**Cause.** Model 121 showed the cap that was written to 702.

**Fix.** A point of the same name that shows an agent's value counts as the agent's, in either series.

**Cost.** None.

**Test.** `tests/agent/test_held_cuts.py`.
