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

The product, on 300 fresh `brief` seeds from 8500000, with real meters:

| with | broken | longest spell where capacity suffices, s | spells over 5 s | kWh spilled | to fair, s | messages |
|---|---|---|---|---|---|---|
| nothing | 7 | 64.0 | 61 | 0.107 | 15.4 | 8.1% |
| `default-zones` | 6 | 32.0 | 53 | 0.045 | 12.8 | 7.9% |
| `default-zones planned-mesh` | 7 | 13.5 | 52 | 0.036 | 12.0 | 7.0% |

So the cut saves sun and shortens the longest spells, and **does not lower the count**. I had expected it to: a sketch had gone from 10 of 300 to 1.
But that cut by the generator's labels, which no utility has, and added long links to the drawn ones with no budget. Small feeders, where the transformer makes most of the swing, are rightly left whole, and keep their conflicts.

The campaign's own zones stay as drawn, since its forked seeds are there to test conflicts. For the same reason the feeder of `tests/control/test_conflicts.py` now names its zone.

## Long links

Nothing was added. A radio with a range already gets [planned links](planned-mesh.md), and on a channel it overhears all in range, within [a budget of air](lean-protocol.md).
What is left is a scenario with neither, where nothing says that a long link would work. The last row above shows what stating a range gains.

## Left

- A zone that a row names still has one ratio, and may spill on one branch for another.
- A cluster of an earlier release keeps its whole zones until their parts are written in the tables.
- A `resume` of an opt-out with `--zone F01` is refused by the parts that never had it.
