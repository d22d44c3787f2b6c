# Hardening the schedule rule

The aim: as many generated scenarios as possible keep all five promises, by general fixes only. Each failure was drawn
(ratio band, voltage and resets over time), and its claims were printed until the cause showed.

## Counts

`fairvolt campaign --first N --count 500`. "Before" is the rule at 6587b89, "after" at 16b3368.

| seeds | rule | kept | out of reach | broken |
|---|---|---|---|---|
| 1000-1499, not worked on | before | 447 | 17 | 36 |
| 1000-1499, not worked on | after | 456 | 17 | 27 |
| 0-499, worked on | after | 460 | 11 | 29 |

The first two rows share one audit. Seeds 0-499 had 37 broken at the start, but the audit was corrected meanwhile, so
that is no fair comparison. Runs are chaotic: the last four versions broke 29, 30, 31 and 29, each a slightly different
set, so a difference of two means nothing. Of the 27, 3 are new (1126, 1141, 1193);
12 of the 36 now pass or are out of reach. No seed broke safety or
durability. **The goal of 500 out of 500 is missed.**

Variations of the Harrowmere scenarios, seed 1:

| case | before | after |
|---|---|---|
| `cloud`, `noon`: 40% loss; delay to 1 s; lag 2 s | kept | kept |
| `cloud` twice as fast; with empty batteries; `noon` with a silent feeder | kept | kept |
| `noon` at half and at three times the swing; `short` at three times | unfair for 25 to 34 ticks | kept |
| `cloud` at three times the swing | kept | kept |
| `cloud` at half the swing | unfair for 33 ticks | **unfair for 3 ticks** (spread 0.0401) |
| 5 to 20 times the load on one bus of each of 24 feeders | voltage and fairness broken | kept, but for two buses that no device sees |

Delay to 1 s, 40% loss and three times the swing leave `noon` fair only after 28.6 to 28.9 s, close to the deadline.

## Causes and fixes

| what was seen | cause | fix |
|---|---|---|
| After an early reversal the plan sank to the brink 35 s later (358) | "Never reset" was stored as tick 0, so a young zone clock barred the first reset, and the stale bounds crossed the new ones | Never is infinitely long ago |
| An old push came back after a reset (185) | The planner ran in the reset's tick, on the last tick's ratio | It waits while the lane reclaims |
| Resets to and fro in a conflict (145) | The zone's own doing passed for a shock | A reset needs a jump beyond 2.5 times that |
| Spreads of 0.0405 under a wrong swing | Two fair steps crossed the zone together | One raise of the near knots a crossing, as for rescues |
| A dip half a minute after a reversing step | The estimate of the zone's ratio lags, so the need was underrated | A lane with no slack never bids under the present plan |
| A sound sensor stayed suspect, and its zone left its limit (173) | Its neighbors' worst reports were older than the shock, so none seemed to move | Frames carry the sender's last step, in one byte |
| A biased sensor claimed the limit (170) | Reports left from a real shock bore it out | Only reports since its jump count |
| One loaded house held its bus alone, unfairly | A doubted lane could claim nothing | If it reads in band it may make soft claims |
| A lone load pushed a device to its limit with every bus in band | Its margin took the jump for a rise in the whole feeder's load | The margin leaves out a jump that nobody shares |
| A short zone dipped from its limit | The high side's forecast crossed its hard bound | After 5 s out of band the limit is claimed as dire |
| Slow escalation at three times the swing (187, 293) | Any bound on the other side switched it off | Only a dire one counts, and halves it. A bus far out, or out for 5 s, claims all that its droop does |
| A claim on the present after a short lapse (72, 466) | Every lane that heard again acted as if the zone had been silent | Not after under 10 s, if the plan survived or its bus has room |
| The ratio climbed for 30 s after hosts had stalled | Inferred, not traced: the backlog passed for a slow radio, which stretched a false trend | Two slow windows running are needed. Not confirmed on real processes |
| The opening claim took the far end of the IEEE 8500 under 0.95 pu | Half of a lane's droop was credited to its zone | A tenth, on regulated feeders, with a guard of 0.003 pu |

The fixes for limit cycles in steady weather, for idle messages and for the creeping fallback went in at the same time and
are in these counts. The first makes the trend slower to start, and seeds 23 and 143 have failed since.

## The IEEE 8500

| | before, seed 1 | after |
|---|---|---|
| cloud | voltage kept, 734 bus-s, fair 40%, fairness broken | seeds 2 to 4: voltage kept, 459 to 472 bus-s, fair 68 to 74%, **fairness broken**; seed 1: 336 bus-s, broken too |
| noon step | voltage and fairness broken, 23.6 s | **both broken** |

One version kept every promise in the cloud on seed 1 and on none of seeds 2 to 4. That was luck, and the fix that ended
it was kept. At noon the regulators give back what the zone takes, capacitors close on our absorption, and the phases
push each other, while a claim needs 18 s to cross.

## What failed

- **Waiting up to 6 s before a dire claim**, so that droop could try first. The guess was that early dire claims start
  needless splits. The 8500 rang instead: 26,600 bus-s at noon against 8,700.
- **No resets on the 8500**: 7,200 to 10,800 bus-s at noon, both promises still broken.
- **A quarter off the surveyed hop time**: 538 bus-s in the 8500's cloud against 301. Not tried on the campaign.
- **Escalating by time alone**, from 3 s: 567 bus-s against 301, and seed 187 failed again.
- **Calling 0.0115 pu in 10 s a drift**, in place of 0.0095: it cured neither 204 nor 492.

## What still fails

A star marks a seed that was grouped by its traits and its breach, without a trace.

| cause | seeds 0-499 | seeds 1000-1499 |
|---|---|---|
| The radio turns much slower during the run. The horizon grows late, and has only five slots | 10*, 23, 52, 95, 129*, 188, 301 | 1139*, 1153*, 1193*, 1319*, 1396*, 1451*, 1463* |
| A zone that takes 15 s or more to cross: the flood is slower than the audit's ideal, or the weather outruns the plan | 14, 87, 191, 235, 282, 293 | 1087*, 1124*, 1140*, 1148*, 1169*, 1324*, 1336*, 1352*, 1375 |
| A short group whose last few devices are late to, or dip from, their limit | 173 | 1152*, 1400 |
| A one-way cut lets in the bounds of another group's conflict | 123, 181, 341 | 1156* |
| A conflict that the split does not resolve, or resolves late | 263, 368 | 1196, 1202* |
| A sensor fault: its own droop moves a tiny zone, or comes back slowly | 18, 170*, 279 | 1141 |
| A stuck sensor that recovers looks like a relieving shock, and resets the zone | | 1209, 1497 |
| A change just under a shock, or a trend that starts while the zone lets go | 143, 204, 492 | 1245 |
| An unmetered bus whose margin is too small at 3.8 times the load | 3 | |
| Silence: over 0.1% of device-ticks in a small zone, or after bursts | 6, 142*, 320 | |
| The fallback still creeps by 0.09 after 20 s | | 1126 |
| Unexplained: a planned surge to the limit while another zone is silent | | 1467 |

Seed 2011 (a conflict with a silent spell) breaks the voltage promise too. Seed 123 passed before this work. Both are
expected failures in `tests/control/test_campaign_seeds.py`. Two neighboring sensors with the same bias bear each other
out, and can split a zone; the promise covers one.
