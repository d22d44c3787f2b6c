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

## A feeder that stays out of band

One feeder has 5,400 customers on three zones, with buses at 0.78 and 1.25 pu throughout. At 870f34c the audit took 80% of the run. The stricter
conflict and "held upstream" at first made that worse, since each needs more what-ifs. Profiled, in ms for each tick of the audit:

| step | ms | why |
|---|---|---|
| keep the linear program's dual | about 60 | its weighted mean of buses bounds the best dispatch at later ticks too, for a dot product; and a bus that must come back anyway needs no program |
| estimate the five corners from the last solution | 10.3 | they depend on the weather and on other groups, not on the group's own output. An estimate carries its error, only confirms, and is solved afresh before a first breach |
| a conflict that stands for a whole second is not asked again; held buses are solved again only when *they* move | 7.1 | under `corridor`; the rows above are under `schedule` |

Sampling the verdicts once a second would have been simpler, and would miss a device that leaves its limit for half of one. Everything that depends on the
group's own output is still read at every tick.

Whole runs under `schedule` with `--jobs 1`, alternately on an idle machine: 152.8, 150.7 and 151.9 s at 870f34c; 29.7, 30.4 and 28.8 s at b682c2b. The compiled power flow is part of that.

**The target of 1.5 times a run that stays in band is missed.** With the band widened so that no bus leaves it as the comparison, the ratio is 1.63 to 1.75 with no control and 2.53 to 2.75 under
`corridor`. Under `corridor` the simulation alone takes 2.3 times as long, because the controllers work and their moves need more steps of the power flow, so a free audit would not meet it. The audit
repeats those solutions. With no control, the extra 1.8 ms is spread over the least effort, the searches for rest, the corners and the verdicts themselves. The audit is quicker
than the simulation under `corridor`, and twice as slow as a simulation that has no control: at b682c2b, 4.7 against 7.9 ms a tick, and 3.1 against 1.6.

## A linear program that would not settle

With twice the usual solar on the 8500, one question took 25 s and ended undecided, and was asked again at the next tick. The slopes are those of the feeder's starting state, so each full step to
the program's answer overshot, and every round added twelve buses. Trying a half, a fifth and a twentieth of the step as well, and dropping buses that do not bind, answers it in 0.4 s. A search that
neither finds nor proves anything is remembered for 10 s.

## The IEEE 8500 in broken cloud

Profiled at 5.2 ms a tick, then 3.1. A quarter was the search for shocks: in broken cloud thousands of buses may have one, and each looked back 100 ticks. It is now a compiled loop that keeps each bus's
extremes, and is loaded only by a run that may have a shock. Another 30% was the least effort with its regulators at rest, which is no verdict, so a long run samples it. What is left is mostly the one power flow for each tick.
