# Learning the swing from the zone's moves, and other attempts that were not kept

**Problem.** A zone whose swing is commissioned too small [rings](../bugs/lasting-ring.md) before its controllers notice.

**Tried.** Each lane sums what its moves should have done to its voltage, and what they did, leaving out steps and changes of its sun ([patch](learning-the-swing.patch)). It takes the larger swing if both ways of moving agree (`X=A`), or by all moves together (`X=B`).

The seeds have a low swing: 50 `feeders` from 32000000 with own taps and real meters, and 50 `hardware` from 32100000.

| swing | feeders: broken, bus-seconds | hardware: broken, bus-seconds, kWh | runs that leave 0.9 to 1.1 pu | 7720015, bus-seconds |
|---|---|---|---|---|
| as commissioned | 12, 3,791 | 5, 13,267, 8.2 | 10 | 338 |
| learned, both ways | 11, 3,535 | 5, 13,340, 8.1 | 10 | 389 |
| learned, together | 12, 3,628 | 7, 13,401, 8.0 | 10 | 701 |
| the true one | 8, 3,633 | 4, 13,822, 3.8 | 10 | |

So the true swing itself mends 5 of 100 runs, and none of the extremes. Learning got one of the five. Seed 7720138 peaks at 1.168 pu with or without it. Seed 9500104 was pushed out of band in 5 or 6 of 6 draws with learning turned on there too, and in 6 without.
These runs last minutes. A fleet that has learned for days might reach the last row, and that was not tried.

## A retirement that winds its vars down

On the IEEE 8500 at noon, all 3,000 devices were retired, and let go of their vars as a pause does. In the next 50 s the peak was 1.105 pu, against 1.16 without that. But only 104 retirements were acknowledged in that time, since that needs the output at 0.
Every single retirement on such a feeder would take up to three minutes. It does nothing for a release or a crash. It was not kept, and a pause before the retirements does the same.

## Seed 311830

Its low bus is out of band for seconds before its guardian thinks so, since the other branch's sun lifts the guardian's own voltage.

| tried | of 24 draws, broken |
|---|---|
| nothing | 4 |
| In a conflict, a ward's margin allows for that lift by its own terms, and not by its guardian's | 8 |
| The wait for a deep trade begins with the claim for everything, and not with the reserve's arrival | 4 |

## `brief` seed 31000051

After an overload ends, a claim of 0.97 crosses 700 devices in about 15 s. Only then does a bus at 1.044 pu lower it to 0.87, and that crosses back after fairness is due. Skipping late objections that are for the guard alone changed nothing, so that guess at the claim's origin was wrong or incomplete.
