# Where the harm came from, with real hardware

**Problem.** At 0a5b6a60, 62 of 800 `hardware` seeds from 9400000 broke a promise, 12 of them by harm. None of the harm had been traced.

**Method.** We plotted about 90 failing seeds: true voltage, sensed strain, both sides' needs, resets, and who had claimed. Harm is too rare to count in plain seeds, so each suspect got 75 to 200 seeds with its traits forced.
Spills got 150 single zones that need up to 60% spilled after a step of sun, two thirds of them relieved later, with half to three times the swing, and half with real meters. All these guided the changes.

## Causes

Counts are before and after, on those seeds. Few changes were measured alone, and the table says which.

| cause | change | what it gained |
|---|---|---|
| **A reset was undone by readings from before it.** After a reversal, a lane that has yet to be polled claims its old need anew. | Such a lane claims nothing until its next reading (`need/reading_age.py`). With polls over 2.5 s it drops its droop and reflex too. | The first part alone: harm in 15 of 75 reversals with slow polls, from 20; 7 of 80 reversals in zones of hundreds broken, from 10. |
| **Slow lanes could reset a side only once in a crossing,** since they take their zone's moves for shocks. | They may at each reversal. Those that the lurch does not confirm must be far out, and in no conflict. | Of the 20, 13 were left; of the 10, 5. |
| **Commissioning counted on roofs that take no part.** Swings were too large, and margins assumed that such a roof absorbs and spills. | It leaves them out. A device that sees no sun also took the sun's term in its high margin for 0, and now takes full sun. | 200 sun steps with such roofs: the 4 breaches of voltage went. |
| **An overrated swing made a spill seem needed.** | The fall from a bus's peak bounds what the push has done, and the spill's swing is scaled down to that (`sense/spill_gauge.py`). A need that would not hold at 0.3 of the swing gets a short lease. | With the next two rows, single zones: 16 broken, from 35; harm in 1, from 12. |
| **Less than a level of a spill was never let go,** since needs are rounded up. One zone kept 28% for 100 s. | Slack of a whole level releases one. | |
| **A spill was withdrawn for room that droop had lent,** or every 25 s with half the swing. | A slow lane waits for its droop to end, and reckons as for a lease: by twice the swing once that has been belied. | |
| **Makes part at the plan's bends and corners.** No command can hurry vars into their rating, and a slow make's head start shows as a ramp begins. A quick lane's horizon left no time for that head start. | `agree/pace.py`: the ratio slows near ±1 and ±2, quick makes get the missing lag, and the horizon is the slowest make's. | 120 clouds with mixed makes: 6 broken, from 12. [Trailing alone](campaign-causes.md) had failed; most of these breaches were at a corner. |
| **A nearly empty battery's kW outlasted the rest at a ratio of 1.** | That rest is five lags and a poll. | Alone: all 10 seeds that showed it. |
| **Vars that a low sun capped taught a wrong lag,** for good, and hurried commands then overshot. | No lag is learned from them. | One roof of `storm:150000`. |
| **A polled meter holds a spike past the median.** For one tick, the margin multiplied it before it was doubted, and a whole zone went to ±2. | A jump is judged before margins are added. | With the next row, 9 of 15 unfair runs with bad sensors were mended. |
| **Any later shock cleared the doubt about a bias.** | It is kept, and no sun is spilled for it. | |
| **A reflex against the common ratio passed for room,** so a high branch agreed to a push that it could not bear. | Needs then count from the reflex. | 9400294. In 9400297 a trade then spills 35 kWh, not 1.4, within the promises. |
| **A bus beyond 1.0 pu objected by an overrated swing,** which made a false conflict. | It plans no objection from there. | Not measured alone. |
| **A trade went on while the low side had 40% of its vars to spare.** | It ends at a third. | One seed. |

## On fresh seeds

A first set, from 9410000, then guided the last changes. It had 25 of 500 `hardware` broken, from 36, but 19 of 100 single zones, from 17: to wait three responses before a trial put its failure just where fairness is due.

A second set, from 9420000, guided nothing. Each cell is 0b61d4ea, then afc5700d.

| family | N | broken | mended, new | harm | voltage | fairness | kWh curtailed | bus-seconds, thousands |
|---|---|---|---|---|---|---|---|---|
| `hardware` | 500 | 45, 30 | 21, 6 | 5, 4 | 13, 9 | 30, 19 | 129, 147 | 543, 547 |
| single zones that spill | 100 | 22, 11 | 12, 1 | 6, 1 | 0, 0 | 18, 11 | 283, 275 | 52, 49 |
| `brief` | 300 | 3, 3 | 0, 0 | 0, 0 | 0, 0 | 3, 3 | 28, 25 | 276, 276 |

So 6% of `hardware` and 1% of `brief` still break a promise, against aims of 3% and 0.5%, and these seeds show no fall in the harm of `hardware`.
Two of its four are new, and have roofs that take no part: their margins no longer err on the low side.

## What failed

The commit "Try gauging a spill by its release, and caps for slow lanes" has the first two.

| tried | result |
|---|---|
| Gauging the swing while a spill is let go | No harm in the single zones, but 23 broken against 21. We thought that weather errs on the safe side there. A partial relief ended spills that were needed. |
| Caps for slow lanes | 14 of 149 conflicts broken either way, with 9% more bus-seconds. |
| Counting every reflex as the zone's ratio | It spilled early, since vars at their rating come late. For the low side alone, 14 of 230 broke against 13, for more kvarh. |
| A reset at any shock that puts a slow lane far out | A conflict with slow polls rang between 0.92 and 1.13 pu. |
| Dating a slow lane's reset to the whole second | Readings from just before the shock passed for new ones. |

## What slow polls allow

An inverter takes its command on the beat on which it is read. Take a zone that is polled on one beat every 10 s, or a single device, and that rightly pushes a bus down by over 0.01 pu.
Let the weather reverse just after a beat, so that this bus would rest at 0.95 pu. No output can change for 10 s, and no informed command is taken for 20 s. **So no design keeps the promises of voltage and of no harm there.**

The campaign spreads the beats, and for that we have no proof. If every command is reversed `T` seconds before the deadline, a share `(T - lag (1 - exp(-T / lag))) / poll` of the move is made by then.
With a poll of 10 s and a lag of 2.2 s, that is 73% for a zone that knew at once, and 44% after 3 s for the first reading, the flood and the ramp. A full push needs 50% to be undone, so those seeds lie at the limit.

## Why voltage broke in 13 of 200, and in 10 at 3a68a72

Ten of the 13 break it at 3a68a72 too, three of them by the roofs that take no part. Of the others, 9400031 is a reversal with a stuck sensor and an overrated swing, which is still late. In 9400074 one bus is 0.0006 pu out, and in 9400148 one device is short of its limit, both in zones of 3,000. We found no common cause.

## Traced, and still open

| seed | cause |
|---|---|
| `brief` 9400075 | One silent roof of 2,833 keeps 18% after its bus was briefly out. It holds 0.002 pu of slack in order to keep still, and its own spill makes 0.0018. |
| `brief` 9400466 | A cut falls while a withdrawal crosses the zone. The island keeps the spill until its lease ends, 3 s too late. |
| `hardware` 9400271, 9400466 | A guardian spills for a ward that is alive beyond a cut. |
| `hardware` 9420098 | Under patchy clouds, a silent roof overrates by 0.008 pu the bus of one that takes no part, and spills all its sun. |
| `hardware` 9400199 | A biased sensor no longer gets a spill, but still makes a false conflict, in which sun is traded. |
| `hardware` 9400082, 9400138 | Reversals with polls of 10 s. |
| `hardware` 920273 | A bus touches the limit while its zone is short of vars, and distrusts its swing for 10 minutes. |
| `hardware` 920137 | News takes 73 s to cross, and reflexes by three quarters of the true swing ring. |
| `brief` 310438, and one `hardware` conflict in ten | The low side claims all it has while the high side's push drags it, and that claim stands for a horizon. Most are under a cut. |
