# A deadline for conflicts

## Problem
Buses in a conflict that an unequal dispatch could mend must come back. A full record gave them until its end, which in a run of hours is no limit. A rolling one looked at the end of each period, and so gave them 4 to 8 minutes, by where the conflict fell. The two could disagree on the same ticks.

## Measured
With no deadline, 60 seeds from 640100 each of `balanced` and `hardware`, `--with opposed-branches`, had 23 groups of such buses. The 20 that came back took at most 18.1 s. The other 3 were still out after 56 to 59 s, when their runs ended. Those runs last 69 to 148 s, so they say little about returns after minutes.

| option | |
|---|---|
| Judge at each period's end whatever has been owed for 20 s | The rolling audit would call a breach what the full one excuses: a later return while the conflict still stands |
| 20 s for both | It leaves no margin over 18.1 s, and none for meters that are polled every 5 to 10 s |
| **2 minutes for both, checked each second** | Over six times the slowest return. It changes no verdict of those 120 runs |

A conflict that goes on is then judged anew, and so counts once every 2 minutes. The end of a period no longer judges anything.
