# A charge rate of 0 was ignored, or stopped a discharge

**Found** by the outside check of 0a5b6a60: no-charging-stops-discharge and owners-rate-of-zero-ignored. An agent stopped a 5 kW job in a sag, and charged a battery whose owner had set its rate to 0.

**Cause.** With `WChaMax` at 0 both percentages were written as 0. A 0 that was there from the start counted as not stated.

**Fix.** `OutWRte` counts from the discharge rate alone, and no power is forced while it cannot be expressed. A 0 in `WChaMax` or in a rate setting of model 702 binds at once. `VAChaMax` is left as it was: it is optional, and models of inverters that charge show 0 there.

**Cost.** Such a battery gives vars only.

**Test.** `tests/agent/test_stated_settings.py`.
