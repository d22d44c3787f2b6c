# A box raised or ended a limit in one write

**Found** by outside testing, `mesh/raised-limit-steps-past-ramp`: 4,100 W in 2 s with a ramp of 500 W/s. An eased derating that commands held did the same.

**Cause.** The last check bounded only a limit that fell.

**Fix.** A limit now rises by a step for each write, also on its way out. It is switched off once it has pulled clear of the output, or has reached the rating.
Where it could lift the home's own export limit, it goes no higher than what the PV system last gave by itself. [The decision](../decisions/one-ramp.md#on-a-box) has what is left.

**Test.** `tests/agent/test_last_check.py`, seeded sequences of limits, deratings and spills, with and without a lag.
