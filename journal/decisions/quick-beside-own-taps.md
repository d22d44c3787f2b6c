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
