# A cap after an outage passed for a job

**Found by** the outside check of 0a5b6a60: `records/reentering-job-ramp-after-restart`.

**How it showed.** A battery with a job restarted during re-entry, and its first command was 5.0 kW from an output of 0.3.

**Cause.** All that the output lacked of the set-point was taken for the job, so the controller went on from the set-point.

**Fix.** No reading tells a cap from a job. So beside a job, a first command lies within a step of all that earlier commands may be adding, and that includes nothing.

The audit no longer lets such a battery ramp from its set-point. Without that allowance, 20 of 71 generated scenarios with restarts broke safety.
I guessed that the estimate of earlier commands' tail was at fault, and made every start wait out the worst case. That changed hardly one of those breaches, and was undone.
In the three that I traced, the job had made way for the vars at the rating, and the audit took that shortfall for commanded kW. There a command of no kW gives that very output, and the audit now knows it, as it did for roofs.

**Cost.** After a quick restart, such a battery's command expires before it gets the next.

**Test.** `control/test_limits_after_restart.py`, the cap after a trip.
