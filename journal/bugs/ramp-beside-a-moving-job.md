# A restarted battery passed its ramp beside a moving job

**How it showed.** In the drill `season`, a job stepped just before a restarted battery's first command, which lay 0.04 kW too far from its output. A simulated case reached 4.6 steps of the ramp. The audit allowed for it.

**Cause.** A start waits until the tail of earlier commands has faded, which it told by the pace of the output. A moving job hides that pace. So it gave up at once, since waiting out the largest possible tail had made a spell late.

**Fix.** A job that moves evenly adds to the pace but not to the bend, so three readings still give the tail. Any other move can only leave the earlier bound in force, which fades with the lag.
Such a move could also cancel the tail's bend by chance. So a small bend counts only with a second sign: a small pace, or a small bend one poll earlier.

The audit's allowance for a moving job is gone. It had also covered a job that makes way at the rating, where the record's `job_kw` is more than the job gets. That case is now named, beside the edge of the charge.

| | before | after |
|---|---|---|
| of 60 runs of 80 restarts beside steps and slides, those that break safety by today's audit | up to 38 | 0 |
| 40 tariffs with all batteries crashed near their start, real meters: median wait for the first command, s | 4.2 | 4.7 |
| their longest spell, mean and worst, s | 2.6, 6.0 | 2.6, 6.2 |

The 38 were counted before the case at the rating was named, which then also flagged 6 runs of the mended code. One of the 40 breaks a promise, before and after.

**Tests.** `tests/programs/test_restarts_beside_jobs.py` and `test_control_beside_jobs.py`.

**A second cause.** Of 120 fresh seeds, 3 still passed the ramp, by 0.01 to 0.39 kW. In each the output stood at the rating, which shows neither pace nor bend, so the tail seemed gone. Such a reading now proves nothing, and none of 200 runs breaks safety.
A job at full power so waits out the largest tail: in the 40 tariffs the median wait is 11 s, and the longest 20. Their spells are the same, 2.6 and 6.2 s; those inverters have standby curves.
The audit's allowance at the rating now needs the output to be there, and not only the set-point; that flagged no more of the 120.
