# Wear: what saves vars and cycles, and what each costs

**Problem.** In four hours of broken cloud, `small` took 1,063 kvarh where a common ratio with perfect knowledge needs 129. Most of that holds the guard. The aim was to take any saving that costs no second out of band.

All runs have real meters. The day is the mean of two seeds, and the campaign is 200 `brief` seeds from 8320000, paired.

| option | the day: kvarh, battery kWh | campaign: broken, unfair | mean longest spell up to 15 s; over 5 s | kWh spilled |
|---|---|---|---|---|
| the defaults | 1,063, 125 | 11, 5 | 3.40; 38 | 0.257 |
| a high guard of 0.004 pu plus what the sun can still add | 796, 102 | 11, 5 | 3.47; 41 | 0.281 |
| the same from 0.008 pu | | 10, 4 | 3.45; 41 | 0.270 |
| **the first, only after a calm minute** (`sunny_guard_pu`) | 797, 102 | | | |
| `guard_pu=0.009` | 870, 109 | | | |
| vars first on every battery | 1,100, 0 | 12, 8 | 3.52; 41 | 0.284 |

The day's longest spell stayed at 2.0 s under each, but for 2.1 s with the smaller guard.

**The thin guard costs in two ways.** A zone that aims near the limit ends a spell more slowly: four sun steps took 0.5 to 2.7 s longer. Waiting for a calm minute avoids that and keeps all of the day's saving.
But the guard is not only for the sun. In seed 8320165 a step of the source that the whole guard absorbs put customers out for 3.6 s, and no waiting helps against that.

**Vars first** keeps the batteries for the reserve, which a slow zone enters late and unevenly. Two patchy clouds went from 0 and 3.3 s to 5.0 and 5.8 s. It also leaves the promises' table.

**Decision.** Neither is free, so neither is the default. The thin guard is an option, since it saves more than a smaller `guard_pu` and keeps the whole guard against sags and under clouds. Vars first was a column already.
