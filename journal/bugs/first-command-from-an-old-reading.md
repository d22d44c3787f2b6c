# A first command ramped from an old reading

**Found by** the outside check of 0a5b6a60: `core/first-command-from-stale-reading`.

**How it showed.** With real meters, 5 to 8 of 70 first commands lay 1.5 to 2.7 steps from the true output. The audit allowed that.

**Cause.** The ramp counted from a reading that was up to a poll old, while the standby curve moved the output.

**Fix.** A first command goes only in the tick of a new reading, or once the reading has stood still for a poll, or once the set-point has stood still for so long that the output lies between the two (`control/output_age.py`).
The audit now judges it against the true output alone. So does the drills' judge, which took the nearer of output and set-point.

**What failed.** With only one chance a poll, inverters that give 70% of what is asked were not taken over within 10 s: the curve's set-point hovered two steps from the output, which kept resetting the count toward "stranded".
Requiring a resting output did no better. Always ramping from the output alone worked, but jumps the set-point at every restart. The count now runs while the gap is over one step.

**Cost.** A restart takes up to a poll longer.

**Test.** `control/test_limits_after_restart.py`, the old reading. It needs the stricter audit to fail.
