# A deeper cut of a battery never came into force

**Found** by a tester: deeper-cut-of-battery-never-holds. A battery on model 124 was cut to 0.6 and then to 0, and its job went on at 3600 W. `set-capacity` exited with 3. A first cut failed too if the zone was adding kW.

**Cause.** Commands ramp to a new cut, and until they were there the job kept the span of the old one. But each step began at the output, which only that span could lower.

**Fix.** The span closes in along the ramp.

**Test.** `tests/agent/test_deeper_cuts.py`. It tries roofs and `WSet` too, which did not have the fault.
