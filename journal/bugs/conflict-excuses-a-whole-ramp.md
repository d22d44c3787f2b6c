# A conflict that was over excused a whole ramp

**Seen.** Two slow batteries stood at ratios of 0.7 and -0.7 for 40 s after their conflict had ended, and fairness was "excused".

**Cause.** They were given the 100 s from one limit to the other, whether they moved or not.

**Fix.** As for every other excuse, the ramp counts only for as far as a command has moved.

**Tests.** The two on a conflict in `tests/audit/test_measured_excuses.py`.
