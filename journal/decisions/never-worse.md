# Never worse than the inverters alone

**Problem.** Beside IEEE 1547, thin fleets left more bus-seconds out of band in 4 of 12 long runs, and 28 of 200 short `as-built` seeds (7100000, without `hours`) broke no harm.
Those seeds, and the public feeders of seed 4711, guided all that follows. [The manual](../../docs/results.md#beside-ieee-1547) has the runs on seeds that guided nothing.

## Causes

Each failing seed was traced with its highest lanes beside the true voltages and beside no control.

| cause | seen in | outcome |
|---|---|---|
| A zone's first ratio gave less than the curves at the worst bus | 3 seeds in their first 3 s; every resume | mended |
| The guard lies under the top of the regulators' bands, so vars tap them up and then keep them from tapping down | J1 at 30% and with all boxes | eased |
| Beyond `most_spill` the ratio moves nothing, yet it was let go as if it did | 3 seeds | mended in the swing; such spills can still be needless |
| A spill that the model gives 0.005 to 0.007 pu gains nothing where the regulator rests | 4 seeds | eased |
| A weak zone's guard is 0.002 pu, so at 1.045 pu it gave nothing where a curve gives 40% | zones of 1 to 3 boxes | mended; it changed no count of harm |
| A reset of the common ratio ended all vars of a zone that had given up | the 8500, twice an hour | [mended](../bugs/reset-under-local-control.md) |
| One phase's vars lift a customer of the next by 0.015 pu, who has no meter | ckt7 at 30% | open |
| A bridging spill keeps the regulator inside its band, so the step that it waits for never comes | 3 seeds | open |
| No control is never out of band, so one spell of a second or two is "more time out of band" | 6 seeds | open |

## Why no rule is never worse by construction

- **A floor at each inverter's own curve** is unfair at every tick, since the curves differ by a factor of two along a feeder.
- **The largest curve's share as the common ratio** is fair, but on J1 it is twice the curves' vars. It moved the far end by 0.03 pu and set off the first taps. It would also charge the batteries all day, since one ratio commands both.
- **Any other vars change where the taps rest,** and a regulator's band is wider than what a thin fleet can do. So each run is a draw: two nearly equal variants left 1,376 and 9,865 bus-seconds on J1 at 30%, against 3,908.

So the curves are a floor only while fairness is not due: for 22 s after a start or a resume.

## Each change

Of those 200 seeds, how many broke a promise. Pairs ran on the same commit, and single seeds move both ways.

| change | any | harm | voltage | fairness |
|---|---|---|---|---|
| before | 80 | 28 | 50 | 44 |
| the hand-over, the knee at `most_spill`, and the reserve's margin by the sun; not measured apart | 75 | 21 | 50 | 45 |
| the same on a later commit, with the yield in zones of two high sections | 76 | 21 | 50 | 45 |
| and a least guard, for meters' errors and for margins | 73 | 21 | 50 | 40 |
| the 36 seeds that spill, before and after 0.008 pu for a lasting spill, with an earlier reset | 34, 35 | 13, 9 | 29, 31 | 25, 26 |

The earlier reset let a zone at its limit try doing without once its leader had fallen to 1.035 pu. On ckt7 a zone that was short then left its limit, so it was dropped.

### The guard that yields

It now shrinks over 6 s, and is gone once the zone moves its far end by 0.015 pu. Bus-seconds on J1 from 10 to 14 h, with real meters, for three seeds of clouds and boxes:

| | 30% of the boxes | all |
|---|---|---|
| IEEE 1547 alone | 3,908; 4,662; 3,939 | the same |
| before | 5,782 | 1,117, and 40% fair |
| down to 1.047 pu | not run; 4,997; 956 | not run; 97, and 69% fair |
| down to 1.0485 pu | 1,376; 1,005; 651 | 593, and 73% fair; 420 |
| half as soon, over 20 s | 1,963 | 499 |

A zone that is too weak to give up has no other remedy, and yields to 1.0485 pu. A strong one keeps 1.047, since with less an island of J1 was out too often.

Beside every regulator that leaves no room, the yield cost more than it gained: of 100 `feeders` seeds, 28 broke against 24 with real meters, and 24 against 19 with ideal ones.
So it is only for zones that span three regulators whose bands reach within a guard and a tap of the limit. That threshold rests on J1 alone. No feeder with two such sections was run for hours.

With no guard at all, a strong zone on J1 still ratchets and gives up: a ratio of 0.1 moves its far end by a regulator's whole band.

## What gained nothing

| trial | result |
|---|---|
| The swing of the unmetered bus in place of the lane's own, which can be seven times as large | Harm 21 and 21; 16% more sun spilled. ckt7 at 30% went from 3,290 to 2,862 bus-seconds, against 1,071 |
| Roofs also care for the high buses of a battery, which cannot see the sun | The same 50 of 77 thin seeds broke |

## On seeds that guided nothing

Of 200 `as-built` seeds from 7300000, 65 broke a promise before and after. Harm fell from 19 to 13, fairness rose from 28 to 33, and voltage stayed at 39. The later commit also has other work on control, and the relief of full wires.

J1 with all boxes, in bus-seconds before and after, for the placement of seed 8317 under four seeds of clouds: 293 and **31,512**; 1 and 191; 595 and 580; 1,323 and 37.
The same first case with a meter's step of 0.00042 pu, not 0.000417, gave 962 and 95. So the bad run is a draw, but it was not shown that the yield makes it no likelier.
In it all zones gave up in the first three minutes. From the second hour one phase shared a spill, put its far end under the band, was reset, and began again, for up to ten minutes at a time.
It rang as well without the mend of resets (27,832). The shared spill of a zone that has given up is the place to look.

ckt7 with 3% and 10% of the boxes left customers at 1.051 pu where the curves alone peak at 1.048. That was not traced.

## Next

- A margin takes every zone to move with its own. Splitting its term for the headroom by zone needs the other zones' ratios, which a shared channel already carries.
- A bridge could stop short of the regulator's band. It needs an estimate of the voltage that the regulator senses.
- A pause after wound-up taps is as it was: only slow vars can wait for the taps, and an order is due in seconds.
