# A full battery's last watt was called unfair

**How it showed.** A whole day with owners' programs had no spell out of band, but broke fairness in three zones: a battery "at 0.0004 or more" while its zone stood near -0.68.
Half an hour of 600 devices with batteries at 80 to 95% showed it for 17 ticks in one seed of three.

**Wrong guess.** That control held a nearly full battery back.

**Cause.** The simulator. A job tapers toward the ceiling and ends at 1 W. That end was tested after the command's part had been taken off, so a command of a few microwatts ended the job
while the record's `job_kw` still had it. The output was then 1 W from job plus command, which is more than rounding, and against a headroom of microwatts that reads as a ratio of the other sign.

**Fix.** The job ends by its charge alone, and then makes way by just what is added.

**Test.** `tests/programs/test_simulated_jobs.py`.
