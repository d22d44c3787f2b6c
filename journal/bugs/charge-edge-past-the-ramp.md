# A box stopped a battery faster than its ramp

**Found** while we asked whether the range of charge truly has to outrank the ramp.

**Cause.** A write may last for some seconds after its box has died, so its power is bounded by the charge that is left, divided by that time. For a battery with a slow ramp, that bound falls faster than the ramp allows.

**Fix.** The box aims below a bound that falls at half of the ramp, and meets the hard bound only where that is gentle. It costs a slow battery some power in its last seconds of charge.

**Test.** `tests/agent/test_last_check.py`, a battery that comes to an edge of its charge.
