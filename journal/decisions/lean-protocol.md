# A lean protocol

**Problem.** On a [shared channel](shared-channel.md) the default rule asked for 410% of the air at `noon` and 841% in `big-zone`. Every radio passed news on, and loss set off asks, calls and repeats.
A neighborhood carries about 275 frames a second on `fsk150`, 92 on `fsk50` and 41 on `wisun150`, and up to 556 radios share it. So a radio can afford one frame in 10 to 150 s, and silence alone cannot show a death in time.

**Chosen:** one sender, scaled by `round_s`, the airtime of a frame from every radio in range. Links that share no air are the case `round_s = 0`. [The manual](../../docs/radio.md#who-speaks) has the rules.
Unless said otherwise, figures are of one seed on one of Harrowmere's four substations, which has the full density.

## What each idea gains

The finished protocol with one idea taken out, at `noon` on `fsk50`:

| without | load: median place | worst place | worst second | time to fair, s |
|---|---|---|---|---|
| (nothing) | 14% | 26% | 104% | 6.3 |
| packing | 41% | 112% | 243% | 31.8, which is late |
| only beacons passing news on | 38% | 114% | 539% | 6.9 |
| overhearing, on which the backbone was planned | 40% | 82% | 223% | 51.3 |
| the budget | 25% | 78% | 187% | 9.9 |
| turns for claims and asks | 15% | 28% | 245% | 6.2 |
| a newer frame in place of a waiting one | 13% | 26% | 99% | 6.0 |

The last matters only on `wisun150`, where the worst place has 78% without it and 62% with it.

## Loss must not raise traffic

Suppression by counting, as in Trickle, sends more as fewer frames are heard. So only a lane's own claim is suppressed, and beacons are fixed roles. Frames at 60% loss, against 20%:

| step | `fsk150` | `fsk50` |
|---|---|---|
| asks, calls and corrections are paid from the heartbeats' bucket | about +7% | +12% |
| stand-ins stay beacons for minutes; the bucket fills more slowly under loss | +3% | +21% |
| they stay for 30 s unless beacons have died; the estimate of loss allows for its own longer spells | -8% | +7% |
| only a ward near its limit is called out of savings | -12% | -1% |

Another seed of the finished protocol has -9% and +3%, and `big-zone` -21% on `fsk150`. At 60% loss, half of the runs are briefly unfair.
With no channel, the same rise in loss adds 28% to the messages, and added 58% before. A budget of 0.3 frames a second there made that 24%, and broke four more of the seeds that tests pin. It is now 3.

## Mending the backbone

| all roofs down at the step | outcome |
|---|---|
| volunteers where under three beacons are heard | Unfair until the roofs returned. Both sides of a gap hear enough beacons, and none across it. |
| a radio that nobody beats to a correction becomes a bridge; early heartbeats after a loss of beacons | Fair after 22 to 37 s. 4 runs of 6 were too late. |
| give up on all beacons after two silent periods | 4 of 6 again, and 30 to 44% more beacons at `loss = 1`. Dropped. |
| **one backbone is of batteries** | Fair after 6 to 9 s in 4 of 4, for about 4% more frames. |

With two hosts of three dead, 4 runs of 8 were briefly unfair. Bridging sooner where beacons have died made that 3, and seven early heartbeats in place of three made it 1.

With no survey at all, the census brings `noon` to 24% at the worst place on `fsk150`. It cannot tell the bit rate, so `fsk50` stays at 113%. Both kept every promise.

## Fairness on `wisun150`

| attempt | fair group-seconds | worst place |
|---|---|---|
| beacons speak each second everywhere | 62% | 154% |
| up to 2.5 times slower where zones meet | 89% | 61% |
| up to 1.7 times | 87% | 87% |
| a denser backbone, with sure links of 0.55 of the range | 84% | 76% |
| repeats of news by beacons at gaps | no gain | |
| a longer horizon, or a third of the heartbeats | 90 to 92%, and no breach in 4 of 4 | 52 to 58% |

The last two are kept, scaled by the beacons' slowness. Whole runs still have a few unfair ticks.

## What failed

- **Removing the roll call.** With standby curves, deaths at `noon` cost the same spell without it. With none, an island of a wide zone spilled too late. It stays outside a crowd.
- **Removing company,** in the belief that volunteers replace it. With all roofs down and no channel, 10 seeds of 16 were too often silent, against 3 before. `company.py` makes that 0.
  To trigger it by a lack of beacons, or by a few quiet seconds, took `noon` from 9.5% of naive to 11.5%. Only a flood shows who is left.
- **A larger budget for guardians while few others call** (02d503bf). With the 40 highest of 1,200 devices killed in a spill on `fsk50`, the worst spell of 8 was 10.2 s with it and 5.6 s without.
  I had blamed spells of 11 s on slow calls. In the two that I traced, guardians were covering within a second, and the bus crept at 1.0503 pu.
