# The audit did not hold a battery with an owner's program to its ramp

**Found by** a review, and listed as a known issue with no test. An output that leapt by 4 kW, with no command and no move of the program, passed as safe.

**Cause.** A program has no ramp, so `output past ramp` left such batteries out.

**Fix.** The record has what the program asks for. Its moves now count as its own, as the sun's do for a roof, and the rest must keep to the ramp.

**Not needed.** I first excused the ticks in which a program gives way to the vars at its rating. But with at most 0.44 of the rating in vars, that moves the real power half as fast as the vars at the most. The excuse changed no verdict, and is gone.

**Measured.** No false breach in 120 `balanced` seeds from 8840000 and 120 `hardware` seeds from 8841000, all with `programs`. Nor in 220 of `ramp_trials.py`'s streets with schedules and new ratings added, which have outages and tiny batteries.

**Still open.** A pilot is not judged by this rule.

**Test.** `audit/test_ramps_beside_jobs.py`. Four cases of `audit/test_safety.py` whose output does leap now expect this breach too.
