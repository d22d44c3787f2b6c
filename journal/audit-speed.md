# Auditing every tick in about 2 ms

The audit sees 11,400 devices and 18,000 buses ten times a second, inside a `simulate` that should run at ten times real
time. Figures are CPU for each tick from `benchmarks/audit_speed.py` on the reference tables under `schedule`, best of
three, on one core of a busy AMD EPYC. The benchmark keeps the losers.

| choice | kept | the alternative |
|---|---|---|
| fairness: read the table backward into an interval for each device | 0.6 ms | 50 ms to search ratios 0.005 apart |
| groups on `split`: skip the search when a lost link has a two-hop detour | 3.1 ms in all | 4.7 ms searching at each change |
| voltage without control on `cloud`: solve a second's ends when the weather moves in a straight line | 2.3 ms in all | 2.7 ms solving each tick |

The search survives as the test of the inverse (`tests/audit/test_ratios.py`).

Work is done a second at a time, cut wherever a group changes, so each rule sees fixed groups and arrays that fit the
cache, and the length of the recorder's blocks changes no result. Memory for a region of 3,061 devices grew by 15 MB over
two hours of record, which is the series for pictures.

The first version took 3.6 ms on `cloud`. Its profile was flat but for the network, which is still the largest part. The
rest came from skipping what does not move: one row for steady ratings, no rating or ramp check without a command, no
least ratio while the band holds by itself.

## The case that we did not foresee

Broken runs were expected to be the slow ones, since each verdict needs five network solutions; they are bounded by
re-examining a group every 5 s once the promise is well and truly broken. The slow run was one that kept the promise.
With all of Harrowmere silent under 2.2 times its load, some 3,800 groups of one are rightly short at every tick, and
judging them one by one cost 420 ms a tick. Groups that are at their limit are now settled together and only the ten
worst of a region are listed: 13 ms. Both figures were taken under the profiler.

Reusing a wrong verdict from the first breach on was a mistake: a passing breach was reported as 27 ticks long,
which sent debugging the wrong way. Counts are now exact for the first 200.

## Unbalanced feeders

On the IEEE 8500-node feeder with 3,000 devices a full solution costs milliseconds, more if it is far from the last one,
and the audit of a noon step takes about 9 ms a tick. The least ratio uses the linear response for small steps, and a
verdict's five corners are solved once a second and then moved by the linear response.
