# Controllers follow the switches

With fixed zones, four of five reference switchings broke a promise. All figures here are with real meters.

## Where new settings come from

| option | why not |
|---|---|
| a table for each single transfer | estimated at 3 GB for 150,000 devices, and wrong for two transfers at once |
| the new zone and swing alone | margins are folded by a device's own sag, which a transfer changes; not built |
| a map, and commissioning's own code (chosen) | |

A host imports no SciPy, so the depth-first order and the re-rooting are now NumPy. The nearest device by Dijkstra was not ported, since its ties would have moved every fingerprint:
the map has each bus's guardian between its own switches, which no switching changes. The radio survey stays, because tied zones share one timetable.

A first map had the whole substation, whose transformer couples its feeders, so a switch would have concerned some 45 zones. Sibling feeders are now lumped at the busbar.
With 150,000 devices and 2,369 switches one map had 832 devices and 23 switches, in 79 kB of text. Swings are within 3% of a fresh commissioning.
On a host of 3,500 rows, new settings for 20 of them take about 60 ms under the profiler. Rows take them together, every third tick.

## What the campaign found

| breach | cause | mend |
|---|---|---|
| old zone unfair 30 s after a back-feed | roofs boot in their old zone, and claim there | see below |
| "not at limit" in 6 of 100 runs | a moved device's plan starts from 0, and one low command is held for a poll | it lets go of nothing for 1.5 s |
| needless spill in 2 of 100 | distrust of the old swing lasted 600 s | a new swing voids it |

Keeping a booted box quiet until a frame bore out its facts (dc1527e6) mended the reference back-feed, but took seed 11 only from 193 unfair ticks to 73. Now the old zone ignores a sender that has left it and whose digest differs.
That alone changed nothing (192), because a box showed its new digest up to three ticks before it changed zone, and a new relay lane took frames that had been sorted under the old facts. With both mended the seed keeps every promise.

The hold was wrong three times. It ended at the lane's first claim; then at the first overshoot; then it took a hurried command's change of sign for a reversal. It goes by the ratio now.

## A switch that is silent or wrong
The plan was that a zone which sees no answer stops winding up. But a moved tail does answer its own claims, and a weak answer looks just like a zone that is half dead, where winding up is right.
Nor would stopping bring in the new zone. So controllers compare the voltages on the two sides of each switch, which winding up drives apart.

- Blanking feeders' names in the map made the next feeder's homes witnesses, and a load step passed for a switching.
- Bounds for a tie from the tables, or from the second-worst home of each side, were too tight: true reports were overruled in 3 of the 8 hardest seeds. After a transfer the bound is now the spread of all witnesses,
  and every bound grows with the sag. Over 300 seeds' weather without control, the gap across a closed switch reached 0.9 of its bound, and across a tie 1.29 in one overload, before that growth.
- A tighter bound for sunny days (0.014 pu for 0.017) did not catch the reference noon, whose sides differ by 0.013. Meters are not good enough to go lower. It was dropped, and that case is a known issue.

Of 20 silent transfers and 20 wrong reports, 4 broke voltage or no harm before the checks, and 4 with an early form of them: two were mended, one spell fell from 177 to 34 s, and one overload was newly "not at limit" in both runs.
The hold above came later. On 25 fresh seeds each, 1 silent transfer and no wrong report broke either; those were not run without the checks.
