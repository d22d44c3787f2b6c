# A cap that a second model shows in tens passed for the nameplate

**Found** by a tester: mirrored-cap-in-tens. `WMax` was written 24 times, and the roof ended with no caps.

**Cause.** The copy was known only within 0.2%.

**Fix.** It may be one of its own steps off, even if that makes it 0.

**Test.** `tests/agent/test_held_cuts.py`.
