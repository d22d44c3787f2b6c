# Company where a lapse costs fairness

**Problem.** After the [first work](stock-wi-sun.md) on `wisun150`, over half of the reference runs were unfair, the worst place took 56% of the air, and loss raised the traffic.
**A substation's cloud is now unfair a quarter as often, on less air, and the whole reference runs have hardly gained.** The channel's model is unchanged.
Unless said otherwise, a run is one of Harrowmere's four substations in `cloud`, with real meters and seeds 1 to 12.

## What the breaches were

In 11 of 12 runs a radio had heard nothing in two openings running, while its zone pushed its own bus away from 1.0 pu. It must then drop its ratio, and a second of that is unfair.
Such radios are *exposed*. In `cloud` they have under 0.55 of their zone's swing: nearly all below 0.35 are, and a fiftieth at 0.65. At `noon` none is.
The plan had given company to all alike. And it had not asked whether a beacon has any: a beacon does not hear itself, and many of the worst off were beacons.

## Each step

*Risk* is the expected number of exposed radios with two empty openings in a run. It comes from 250 openings of the channel's own code, with beacons and heartbeats alone.

| step | risk | runs unfair: by a lapse, by late news | worst place at `noon`, mean |
|---|---|---|---|
| before | 2.9 | 11 and 1 of 12 | 48% |
| beacons count as listeners (by the plan's own model, 1.56 to 1.29) | | 2 and 1 of 4 | |
| company weighed by exposure, a sharper cost, a higher cap, and a cost for seldom hearing one's own zone | 0.7 | 6 and 1 of 16 | 53% |
| a model that trusts long links less, and more company still | | 4 and 0 of 16 | 56% |
| a firm cap of 39%, or 34% where nobody is exposed; fewer false deaths | 0.6 | 10 and 0 of 28 | 47% |
| **an exposed radio asks after one empty opening** | | 4 and 2 of 40 | 47% |

**The ask.** I had taken over the view that an answer comes too late. It does if the ask waits in the queue, since the channel then puts it anywhere in the next opening.
But that opening begins about 1.8 s after the last frame heard, and an ask made then is answered in the same opening. At 1.7, 1.8 and 1.9 s, lapses broke 4, 2 and 9 of 32 runs. It adds 0.3% to the messages.

**False deaths** took 5 to 10% of the air at the worst place. A beacon that was once heard in two spells counted for good, so far ones piled up until a third were missing by chance. Then radios probed and bridged.

| a radio mourns if 30% are gone, of those | traffic at 40% and 60% loss, against 20% (one dense suburb) | to fair with 55% dead, s, mean |
|---|---|---|
| heard in two spells, ever (before) | +7%, +7% | 30.4 |
| heard in three spells, lately | 60%: +17% | 38.3: nobody knows any yet when they die early |
| heard thrice in a spell, lately | -4%, +9% | 29.3 |
| **the same, if two more are gone than are fainter** | +5%, 0% | 29.8 |
| three more | -3%, -2% | 34.2 |

The last row would keep the rule about loss in every run. I chose the one that does not slow the recovery from deaths. Over three seeds, 60% loss then changes the suburb's traffic by -8 to 0%, against +7 to +12% before, and that of a rural substation by -2 to -1%.

## Fresh seeds

| before, after | runs unfair | worst place, highest run |
|---|---|---|
| substations in `cloud`, seeds 9811 to 9820 | 31, 8 of 40 | 46%, 43% |
| `cloud`, 9801 to 9803 | 3, 3 | 44%, 43% |
| `noon` | 1, 0 | 51%, 50% |
| `split` | 1, 2 | 55%, 47% |
| `short` | 3, 3 | 47%, 44% |
| `crashes` | 3, 1 | 45%, 43% |
| `big-zone` | 0, 0 | 45%, 44% |

No run broke another promise. `cloud:950` with 40% of its controllers dead gave the same figures before and after on the three other channels, and on none.

## What failed

- **A better search.** Twenty other settings of the planner gave a risk of 0.53 to 1.1. With no care for news at all and 45% of the air it was 0.24. So rates alone would leave most clouds of four substations unfair.
- **More candidates for beacons** made the plan worse, from 0.69 to 0.81.
- **A horizon a fifth longer** left no late news in 24 runs, but added 27% to the bus-seconds out of band at `noon`. Voltage comes first.
- **A horizon from the plan's own crossing.** That foretells a zone's slowest floods no better than the hops do (a correlation of 0.66, against 0.61).

## Left

- An answered ask often comes a tick after the 2 s, and a poll can catch that dip. Of three breaches that were read on fresh seeds, two were such.
- A few homes at the substation's end of a zone hang on one weak link, and may get a plan 10 s late.
- **Unicast** was not built. An ask in the closed three quarters would have its answer half a second before the deadline, which should end both of the above. It needs addressed frames in `corridor`, a second queue in the channel, and agents that send them to one box.
- The air is a mean over the run. The 10 s after a shock take about 80% at the worst place.
