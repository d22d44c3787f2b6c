# Zones cut at forks

**Problem.** A zone has one ratio. Where its wires fork near the source, a healthy branch spills for a weak one, and a high branch fights a low one.
Of 300 `brief` seeds with real meters, 9 broke a promise, and 4 of those had opposed branches. Tables with no names of feeders are one zone, and lost 59% of a healthy feeder's sun.
[An earlier cut](../bugs/zones-across-a-busbar.md) was undone, because it took orders off half a zone.

**Chosen.** Loading cuts a zone that nobody has named, at each fork where under a third of a branch's swing arises above it. That is the measure that already parts an import.

| what went wrong before | now |
|---|---|
| A scenario's order found no zone | A zone that an order names stays whole, as does one that a row names. |
| `pause --zone F01` found none | The name stands for all parts, also for those of several supplies. |
| `prepare --agents` refused the new links | Links are drawn before the cut. Radios near the fork relay for the other part. |
| `prepare` took a reserve off half a zone | A cluster keeps the cuts that it has: none if an earlier release prepared it. The parts' names hold their first buses, so nothing more is stored. |

So orders follow because no device moves. Moving them with their orders was weighed: it would cut the zones of an upgraded cluster too, but a fork near the threshold would then move devices whenever a few roofs are added.

## What it gains

A prototype, on `brief --with opposed-branches real-meters`, 100 seeds from 8110000:

| cut below a share of | seeds cut | broken | spells over 5 s | bus-seconds | kWh spilled | kvarh | to fair, s |
|---|---|---|---|---|---|---|---|
| none | 0 | 17 | 66 | 517 | 2.07 | 13.9 | 52 |
| 0.3 | 42 | 16 | 50 | 409 | 0.99 | 15.8 | 40 |
| 0.5 | 53 | 16 | 45 | 395 | 0.79 | 16.2 | 36 |

The bound of 0.15, which tells a busbar, cut only 3 of 27 such seeds. A half gains a little more than a third here, but it was not tried on whole feeders, where two ratios that share half their swing may fight.
