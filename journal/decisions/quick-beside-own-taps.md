# Being quick beside regulators on their own settings

**Problem.** The reflex, claims for a drift and immediate floods were off on any feeder with a regulator, on the ground that taps would answer them. Own taps wait half a minute, so with slow inverters the zone was simply late.

**Decision.** All three are on beside own taps where the zone's inverters are slow, unless the zone overpowers its taps or its vars backfire, and the settings leave no room.

Paired `feeders` seeds with own regulators and real meters:

| option | seeds | broken | mended, new | mean bus-seconds | median spell, s |
|---|---|---|---|---|---|
| on everywhere | 60 from 7810000 | 17 to 17 | 2, 2 | 238 to 151 | 3.5 to 2.7 |
| the same, with a jump counted from 0.026 pu | the same | 17 to 17 | 2, 2 | 238 to 154 | 3.5 to 2.8 |
| in zones with a swing up to 0.1 pu | 60 from 7840000 | 17 to 15 | 2, 0 | 277 to 266 | 2.8 to 2.8 |
| the same, with no claims for a drift | the same | 17 to 16 | 2, 1 | 277 to 267 | 2.8 to 2.8 |
| **as decided**, on fresh seeds | 50 from 7860000 | 13 to 10 | 4, 1 | 211 to 196 | 2.7 to 2.5 |

Among the last, voltage stayed at 4 broken and fairness fell from 12 to 9, but harm rose from 1 to 3, and the spill from 0.18 to 0.20 kWh a run. Those two runs were not traced. So few seeds prove no gain in the count.

**What failed.**

- On everywhere, the IEEE 8500 ended further out than with no control in crashes and retirements: five tests got worse.
- With quick inverters, claims for a drift kept a bus of the IEEE 34 out for 42 s, and a tap of EPRI J1 stayed up in broken cloud.
- A limit of 0.1 pu parted the phases of seed 7720138 into quick ones and a slow one. It then rang until 150 s, against 90 s with none quick and 70 s with all. The limit of 0.2 pu can part a feeder too.

## The two runs that did harm

- In 7860006 the buses jump by 0.013 pu at 131.5 s with and without being quick, as when a capacitor by kvar closes. They then reach 1.062 pu against 1.058, and harm begins at 1.060.
- In 7860039 the swing is commissioned at 0.66 of the truth. After a cut has healed, claims on the present take one phase to a ratio of -0.6, and its low end to 0.93 pu. The slow rule got no further than -0.3. So that one is the price of being quick with an underrated swing.

## A first claim with some to spare, and a second one sooner

Of the 21 in 200 seeds that broke under the advised sheet, 7 had an overrated swing, and most of their spells were just over 10 s. The screen was the 101 of 350 advised seeds that had broken or had a spell over 3 s, so it favors any change a little.

| option | broken | by harm | mean longest spell, up to 15 s |
|---|---|---|---|
| before | 31 | 5 | 5.85 |
| **claims have 12% to spare where the taps leave room**, as on a feeder with none | 27 | 4 | 5.59 |
| 25% to spare | 27 | 7 | 5.25 |
| **a slow lane is overdue after 1.2 responses, not 2** | 27 | 4 | 5.76 |
| a raise may drag the far end twice as far | 30 | 6 | 5.84 |
| batteries keep more guard with their reserve | 31 | 5 | 5.84 |
| needs count from a reflex that helps | 29 | 7 | 5.66 |
| a reflex fades more slowly while its bus is out | 31 | 5 | 5.85 |

The two that were kept mend the same four seeds, but the second also acts on balanced feeders, where it mended three known faults. For quick lanes and beside members it broke a dozen tests and made a ring worse, so they keep 2.
Seed 108, 10 or 6 of the storm `pumps` is on an edge: it is unfair at 1.23 responses. Of 20 fresh ones, 2 broke before and 1 after.
