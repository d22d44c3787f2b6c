# A PV system moved at twice its ramp

**Found** by outside testing, `verdicts/roof-moves-at-twice-its-ramp`. A limit and a curtailment lapsed together, and the output rose by 1.40 kW a second with a ramp of 0.70. The audit said that safety was kept.

**Cause.** The simulated inverter ramped the limit apart from the set-point, and added the two. The limit's step was also a share of the listed `kw`, so it was too large after a raise. After a derating it was too small, and the audit said `limit not kept`.
Looking further gave two more ways. A raise sped up a limit that was still in its lag. In a sun of over 1, the first step of any limit took off all that was above `kw`.

**Fix.** The limit takes what the set-point leaves of each step, in kW of the rating in force. It begins and ends where it takes nothing off, so `limit_depth` can be below 0 in such a sun.
The audit has the new breach `output past ramp`. It also holds the set-points of own curves to the ramp and the rating. See [the decision](../decisions/one-ramp.md).

**Test.** `tests/control/test_shared_ramp.py`.
