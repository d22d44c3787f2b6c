# `OutWRte` counted from the charge rate

**How it showed.** Found by reading. Model 124 gives its unit as "% WDisChaMax", and that of `InWRte` as "% WChaMax".

**Cause.** Both were written as one percentage of `WChaMax`.

**Fix.** `OutWRte` counts from the discharge rate of model 120 or 702, where one is stated. Fronius's register map says that `WChaMax`
defines it, so a Fronius keeps that.

**Test.** `tests/agent/test_nameplate.py`: `test_each_battery_rate_counts_from_its_own_limit`.

**Other ways, and what is left.** The standard's rule for all would give a GEN24 two different percentages, which it refuses when they are inverted.
