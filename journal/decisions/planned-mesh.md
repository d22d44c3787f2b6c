# Choosing the links of radios that have a range

**Problem.** Hops set the time to fair, and thin places set what a dead host costs. At b27fd7b a radio with a range linked to its four nearest
and to two at random. Some had 18 links for a budget of 8, long links lost no more than short ones, and a gap in one phase parted it although
the other phases spanned the gap.

## Options

`python benchmarks/mesh_plans.py SCENARIO 1500` at 52e42c3. Each cell is the mean crossing time in s, the same with `far_loss = 0.5`
(a link at full range then loses 70%), and the radios stranded when a random third dies. The three plans share the tree, the relays, the near links and the mending.

| links | Harrowmere | one big zone | IEEE 8500 | EPRI J1 |
|---|---|---|---|---|
| as drawn, no range | 7.3, 7.5, 45% | 8.8, 9.6, 0.02% | 14.2, 14.6, 77% | 3.6, 3.2, 33% |
| random picks | 2.9, 3.5, 2.1% | 10.7, 11.4, 0.02% | 3.7, 4.4, 11.9% | 2.1, 2.2, 17.9% |
| the longest in range | 2.5, 3.2, 0.8% | 8.5, 10.3, 0.03% | 3.4, 4.5, 3.5% | 1.9, 2.5, 6.2% |
| most hops saved, then the shortest | 2.5, 3.1, 0.6% | 9.1, 10.5, 0.02% | 3.5, 3.9, 3.9% | 2.1, 2.5, 6.9% |
| **most hops saved, then the longest** | 2.3, 2.9, 0.3% | 8.2, 8.9, 0.03% | 3.1, 3.6, 3.5% | 2.0, 2.5, 5.1% |
| every pair in range (54 to 300 links each) | 1.2, 1.4, 0 | 6.4, 7.0, 0 | 1.3, 1.5, 3.1% | 1.1, 1.2, 14.7% |

The longest links give back most of their gain once they lose more. Links chosen by the hops that they save keep it. J1's times are not
like for like: random picks leave one phase in two halves, with 14% of all radios stranded, which the plans join through the other phases.

## With the rule

`corridor` as of c7dcbec, on the first 75 s of `noon` with a range of 1,500 m; one seed, every promise kept:

| links | slowest crossing, s | time to fair, s | messages | the same with `far_loss = 0.5` |
|---|---|---|---|---|
| as drawn | 11.5 | 12.4 | 10.2% | |
| random picks | 3.9 | 7.0 | 8.2% | 4.8, 7.9, 11.8% |
| planned | 3.2 | 6.3 | 8.7% | 4.1, 8.2, 11.5% |

And on seeds 81000 to 81299 of `campaign --family brief --without big-zone`, at 6ce7a94:

| links | missed of 300 | with `far_loss = 0.5` | of those, too often silent | 95th percentile of the longest spell, s |
|---|---|---|---|---|
| as drawn | 10 | | | 5.9 |
| random picks | 6 | 14 | 8 | 5.9, 5.9 |
| planned | 8 | 17 | 9 | 5.9, 5.2 |

None of the differences between the plans is significant. Most of these zones are a few hops across whatever the links. So the plan buys
crossing time, whole zones and a kept budget, and not a lower count. With heavy loss on long links its lead in crossing time survives, as does that over
the drawn links in time to fair; its lead over random picks in time to fair does not.

The new misses were zones of 10 to 35 whose beacons lay at the end of lossy links. A beacon now counts by the logarithm of its link's loss. On 90 fresh small scenarios
with `far_loss = 0.5`, that took "too often silent" from 8 to 5, for 6% more messages.

## Wrong guesses

- **I took the 8500's six stranded radios for a fault of the picks.** They are more than 1,500 m from every other radio. The needless islands
  were elsewhere: J1 at 1,500 m (14.2% stranded, now 1.1%) and the 8500 at 1,000 m (17.2%, now 0.2%).
- **Mending late bought little** (0.70% to 0.61% stranded on Harrowmere, and no more with 60 trials than with 24). Mending a draft, before any
  shortcut spends the budget, gave 0.3 to 0.4%. Those figures move by about 0.15 with the draw.
- **Neighbors by ohms** proved unneeded. With the three nearest on the map, the median allowance for checking a sensor grows from 0.019 to 0.021 pu on
  Harrowmere, and from 0.058 to 0.059 on the 8500.

## Loss by length

A host knows ids, not places. Rather than add a column to every share, the radio's first event carries the places, and only when `far_loss` is set.
Events already reach `simulate`, each host and the audit, so all three agree. The survey takes the mean loss over all links.
