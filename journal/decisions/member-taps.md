# When a member regulator steps

**Problem.** Left to its own control, a regulator gives back what the zone takes ([regulated-feeders.md](regulated-feeders.md)). As a member it should
relieve the inverters, with few steps. Fairness is what it most easily breaks: a step moves a whole section at once, excuses nothing, and a
zone of the IEEE 8500 needs 18 s to agree on any answer. Current figures are in [docs/regulators.md](../../docs/regulators.md).

## Taps against effort
Half an hour of broken cloud on the 8500, one seed, commit 6f12826 (`benchmarks/real_feeders.py --modes member:3 member member:120`):

| `patience_s` | steps | kvarh | customer-s out | fair |
|---|---|---|---|---|
| 3 | 99 | 0.0 | 0 | 99.8% |
| **20** | 48 | 6.6 | 0 | 99.8% |
| 120 | 38 | 12.6 | 30 | 99.4% |

The knee is near 20 s: half the steps for a few kvarh, while ten steps fewer than that begin to cost voltage. J1 in measured sun takes 14 steps and 0.4 kvarh at 20 s,
and 12 and 1.4 at 60 s. In the 8500's cloud and at its noon step, 5 s in place of 20 s took 11% and 33% more steps and saved 39% and 18% of the kvarh.

## How much is the regulators' alone
The same half hour, at commit d86d645:

| inverters | regulators | customer-s out | longest spell, s | fair | steps | kvarh | kWh curtailed |
|---|---|---|---|---|---|---|---|
| none | own | 3,001,466 | 1,800 | | 115 | 0 | 0 |
| `ieee1547` | own | 2,040,422 | 1,800 | 0% | 34 | 1,588 | 57 |
| `local` | own | 672,834 | 1,800 | 0% | 43 | 2,034 | 100 |
| `corridor` | own | 25,007 | 1,273 | 0% | 56 | 2,201 | 171 |
| none | members | 29 | 8.1 | | 52 | 0 | 0 |
| `ieee1547` | members | 0 | 0 | 1% | 186 | 34 | 0 |
| `local` | members | 0 | 0 | 35% | 175 | 7.1 | 0 |
| `corridor` | members | 0 | 0 | 99.8% | 46 | 6.7 | 0 |

**Nearly all of it is the regulators'.** With idle inverters they remove all but 29 of three million customer-seconds. The inverters add the shocks: at the noon step an early
version left a spell of 18 s with taps alone, against under 3 s now. Under a local curve the inverters act well inside the band, and members step to relieve them, so they take four times the steps
that they do under `corridor`.

Fourteen hours of broken cloud on the 8500 (commit 35d996f, one seed, as five parts that each began with the switches at rest) kept every promise:
45 customer-seconds out of band, 99.9% fair, 567 operations, 497 kvarh, and none of 64,875 kWh curtailed.

## What each part bought
Means of two or three seeds on the 8500. The rule beside the taps changed from one group of rows to the next, so compare within a group.

| case | attempt | customer-s | steps | kvarh | broken |
|---|---|---|---|---|---|
| cloud | patience paid for every step, as in the prototype | 43 | 58 | 19.6 | fairness |
| | paid once for an excursion | 10 | 62 | 16.7 | fairness |
| | **and a step 6 s ahead of a trend** (now 10 s) | 1 | 62 | 13.5 | none |
| noon | the inverters' help counted up to 0.02 pu | 1,424 | 43 | 47.9 | fairness |
| | up to 0.04 pu (now 0.03) | 1,337 | 91 | 33.9 | none |
| noon | steps go on while the inverters help | 1,912 | 76 | 19.1 | fairness; longest spell 5.4 s |
| | no claim on the present for 8 s | 2,064 | 69 | 9.3 | fairness; 7.5 s |
| noon, first 80 s | none far past the middle, no such claim for 14 s, droop 0.012 pu deeper meanwhile | 1,391 | 58 | 7.5 | fairness; 2.4 s |
| | **and no planned raise just after a shock** (five seeds) | 1,367 | 57 | 2.8 | none; 2.6 s |

**The noon step was not short of action but had too much.** With `--control none`, taps alone settled it in 11 s and 41 steps. The zone's claim for the same
shock crossed for 18 s, landed on top of the taps, took the far end to 0.94 pu, and the two rang for a minute. I spent a while making the taps quicker, which
helped little. The cure was to give the shock to those who act within seconds, the droop and the taps, and to keep the slow consensus out of it.

**Help meant for another section** is no reason to step. A regulator that stepped for it lowered its customers into the very sag that the inverters were making.
Help now counts only where the section has been near its limit in the last 30 s.

**Regulators in series.** One above tells those below of a step that it wishes for, and they make room. That deadlocked where a section below was as wide as the band, and left
a customer at 0.949 pu for good. After 5 s it now steps anyway, and the one below answers. It never steps for a regulator below that is under its own control, which would only undo it.

**Capacitors** on the 8500 move the far end by up to 0.06 pu, more than the room in the band. Those stay as they are. Over an afternoon and evening squeezed into 40 minutes,
three of the six smaller ones closed, once each, at the peak.

## What remained at 6fdfa4f
Of the campaign's seeds 1000 to 1059 with members, 57 have a regulator or capacitor, and at 6fdfa4f four broke fairness and none another promise. Seeds from 7000 did worse (`docs/campaign.md`).

**The IEEE 34 with its source at 1.05 pu.** Bus 808 lies above both regulators. Holding it takes a ratio of -1, which sinks the far end by 0.11 pu unless the taps rise
ten steps. A run in broken cloud starts with 808 out of band and the taps at rest for a ratio of 0. The far end's protective bound then lags each step, and 808 is back
a few seconds after the conflict ends.

| attempt, eight seeds | broken cloud, first 90 s | noon |
|---|---|---|
| **Regulators below centre their sections while the zone works for such a bus** | late in 6, unfair in 2 | all kept |
| And the first step at 4 s, from both regulators | late in 8 | unfair in 2 |
| And the bound withdrawn two or three times sooner (six seeds, 70 s) | late in 6 | |

Starting with the taps higher can give only two or three of the ten steps, since the section is then over 1.05 pu until the inverters act. With the source at 1.03 pu there is no such bus.
Over the whole half hour, six of ten seeds are also unfair for a few seconds much later. I have not traced those.

**Its cloud takes the taps to their end.** Beside members the rule believed no trend, and was unfair in five of ten seeds once they stood at +16. A higher gain left one to three.
Zones that cross in under 5 s now believe it, which leaves one.

What came next is in [shocks-beside-members.md](../bugs/shocks-beside-members.md) and [standby-settings.md](standby-settings.md). The IEEE 34's figures above are from imports that
put its customers between two phases on one of them. Imported as wired, its zones are smaller and drag less.
