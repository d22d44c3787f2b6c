# With `WChaMax` at 0, any cut stopped the owner's discharge

**Found** by a tester's reading, and then on the bench, where no discharge rate is stated.

**Cause.** `OutWRte` had no whole to count from, and was written as 0.

**Fix.** It counts from the greatest power that the inverter or its bank states. A hybrid's battery may be faster than that, and a Fronius counts from `WChaMax`, so those still get 0: safety comes first.

**Test.** `tests/agent/test_stated_settings.py`.
