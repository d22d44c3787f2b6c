# Slides that need the reserve, and dead roofs with no curve

**Problem.** With real meters, `pumps` had spells of up to 13 s, `mostly-dead` broke a promise in half of its seeds when 30% of the inverters hold no curve, and on `fsk150` its survivors were unfair.
The first is better, the second is not, and the third was the audit's. The lost designs are in "Keep the trials on slides, dead roofs and a battery's corner".

## Slides

The long spells that we traced came as the cloud arrived, in a zone with high and low branches that needs its batteries' reserve.

| cause | change |
|---|---|
| A fading plan counted twice, and hid a slide for over a second. | A gentle move of the zone counts once. |
| A bus was out before its slide had become a shock. | 0.006 pu will do, if it will be out in 3 s. |
| The zone's help hid the rest of the slide, so the reserve came late. | It is added back, on the low side. |
| High buses said what they could bear by readings that the slide then outdated. | They wait for some seconds after their side's reset. |
| After the reversal, limits counted from help that had gone. That made a false conflict of 30 s. | A bus that is out discounts a falling ratio too. |
| A spent zone never told its limit, so a guard of the other side took from it. | It does now. |

| `pumps`, fresh seeds 601 to 630: 725c9eb6, then 96d45047 | median spell, s | worst | over 5 s | broke a promise |
|---|---|---|---|---|
| no channel | 3.7, 3.6 | 9.7, 8.2 | 5, 1 | 3, 3 |
| `fsk150` | 3.5, 3.5 | 10.2, 7.6 | 6, 3 | 7, 3 |

Seeds 501 to 540, on both radios and before the last change below, had 15 and then 4 spells over 5 s, and 8 and then 3 broken runs. Sun and airtime are no higher; kvarh are 3% higher, and the time to fair is 1 to 2 s longer.

Each step, on the twelve hard seeds that we tuned on. So few runs make the last column noisy.

| added | mean spell, s | broken |
|---|---|---|
| nothing | 6.1 | 7 |
| the discount of a falling ratio | 6.2 | 2 |
| help added back, with a first form of the earlier start | 5.7 | 3 |
| planned objections wait | 5.5 | 1 |
| the rest | 4.4 | 1 |
| all but the help added back | 5.0 | 2 |

**Cost.** `hardware` gained nothing. Of 210 seeds, two began to do harm, both with slow polls, and a nearly quick fleet took its own moves for slides and spilled 11 kWh. So meters that are polled slowly, and lanes that are nearly quick, now do without parts of this.
Those three are then as before, but seed 7300051 spills 7.7 kWh in place of 0.1, which we did not trace. Of 150 further seeds, 20 break a promise against 18; the two new ones are unfair. Spells there are the same, and 6% less sun is spilled.
In one forced conflict under a cut (7200011), a spell that breaks no promise grew from 1 to 35 s, by the help that is added back. 150 `brief` seeds had the same totals.

**Against `central`.** On those twelve seeds it needs 4.2 to 10.2 s, and 44 s in one; eight are over 5 s. It knows the present but not where a slide is heading, so it is no bound here, and we have none.

| failed | result on the hard seeds |
|---|---|
| A reflex in a slide | 6.2 to 6.5 s. Few lanes see a sag in time, and on a rise it overshoots. |
| That, with no forecast in the plan | 7.7 s |
| Looking twice as far ahead on the low side; caps for slow inverters | 5.8 s against 5.5 |
| Discounting the guard as well as the limit | 5.0 s against 4.4, though fairer |
| A battery keeps to the steeper part of its table until its vars have passed the corner | 5 broken against 4. Its kW must land within 0.01, and a poll holds each command for a second. |

That corner is the unfairness that we still traced: a nearly empty battery as the ratio falls through 1, and a nearly full one at 0.

## Dead roofs with no curve

Guardians judge a dead ward well, mostly within 0.001 pu. There are two other causes, and they pull apart.

- **Needless spills.** A guardian that is still out after about 6 s claims 40 to 56% whatever its excess, though the vars alone would often have ended at 1.047 to 1.049 pu. A spill shows a quarter of its swing, so it is never let go.
- **Long spells.** A roof has at most four guardians, so with two thirds dead at least a fifth of the roofs have none. Nobody reads those. A needless spill for another roof often brings them in.

| seeds 141 to 200, 80 s | broken | harm | voltage | unfair | mean spell, s | kWh |
|---|---|---|---|---|---|---|
| as it is | 29 | 25 | 4 | 4 | 7.9 | 4.6 |
| all its links may guard such a roof, housemates too | 34 | 29 | 2 | 10 | 7.7 | 4.9 |
| all but housemates, and no haste for a bus whose fall will end in band | 19 | 7 | 12 | 8 | 10.8 | 3.6 |
| four guardians, and no haste only if the zone's worst such roof would end in band too | 26 | 10 | 8 | 13 | 8.6 | 3.8 |

The third row has the fewest breaches, but five spells of over 30 s where the first has none. Voltage comes first, so nothing was changed.
Learning a spill's true swing was worse: it rang, and broke 17 of 20 against 7. Using it only to trim the spill broke 15, since a zone that sits at the edge claims the present again.

Fresh seeds 601 to 620 have 13 broken, and three spells of 62 to 79 s. Those three are the same at 725c9eb6. `central` needs 6.1 to 9.6 s where capacity suffices, on nine seeds, and spills needlessly in all of them.
Untried: two high wards for each guardian, and guardians chosen among all in range of a channel.

## Survivors on a shared channel

We took this for the radio's fault: a survivor's neighbors hear beacons enough, so none volunteers for it. "Keep a stranded radio company in a crowd too" did little.
The audit put such a device in its group by range, but excused its silence only if a listed link had spoken, and those were all dead. It now uses the same links for both. Those devices still fall back for seconds at a time.

| unfair, of seeds 501 to 540 with nine tenths dead | audit by listed links | by range |
|---|---|---|
| no company | 16 | 0 |
| company | 12, in its first form | 0, on 1% more airtime |

Company was removed. Seeds 601 to 620 keep every promise with two thirds and with nine tenths dead. Their worst spells are 6.0 and 6.6 s; one and three are over 5 s.

## Measured, and not worked on

- `wandering-sun` is unfair for 254 group-ticks. A spill keeps hardly a guard, so the bus drifts out, waits 7 s for a planned claim, and then claims the present.
- `noon` on `fsk150` is fair after 5.6, 5.8 and 6.8 s on three seeds, where the aim is 6.
- With no channel, the test's zone of 300 sends 40% more at 60% loss than at 20%.
