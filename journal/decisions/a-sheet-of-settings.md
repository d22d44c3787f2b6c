# A sheet of settings, so that own taps and the fleet do not fight

## Problem

With real meters and regulators as shipped, five minutes of noon left a customer out for 300 s on the IEEE 34 and 56 s on the IEEE 8500, and the 8500 spilled a fifth of its sun. `validate`'s advice did not help much. It was the least change of set-points under which the fleet *could* hold the band, it was only given where the fleet could not, and it found nothing that held the 8500.

Its linear program charged 0.05 for a ratio of 1, and 1 for a set-point's pu. So it always preferred to let the fleet work, which is what winds the taps up.

## What was built

One program for the whole feeder, as before, with three changes.

- **The costs are turned round** (`advice/aims.py`). Settings are cheapest, then the fleet's ratio, and the controllers' guard of 0.012 pu is dearest. Being out of band with no controller costs as much as a lost guard. The source costs 30 times a set-point.
- **Compensation R is a lever.** It is linear at the neutral ratio, since vars hardly change the current in phase. It needs all four corners of a year, or R and the set-point cannot be told apart. With it the 8500 is held all day, by 0.005 pu.
- **Modes are chosen before the program:** X = 0, no reversing, and capacitors by voltage.

Delays come last. Commissioning then sees from the wires whether the settings leave room (`taps_leave_room`), and such a zone never gives up its common ratio. A flag in the scenario would go stale at the first edit.

## Options, on `feeders` with real meters

Seeds from 8100000. These guided the constants. The first four rows are of 60 seeds and the rest of 100. The last two are under the audit that holds a run against no control, and the others under the one before it.

| settings | broken | by voltage | taps | kvarh |
|---|---|---|---|---|
| as shipped | 16 of 60 | 4 | 4.3 | 8.2 |
| a small fit for each regulator, at corners with centered taps | 8 | 2 | 5.6 | 3.1 |
| one program for the feeder | 8 | 2 | 5.7 | 3.1 |
| and never giving up | 5 | 2 | 5.5 | 3.1 |
| the same | 8 of 100 | 3 | 5.7 | 3.2 |
| and R costs 15, not 2 (kept) | 6 | 2 | 5.1 | 3.2 |
| or every delay at least 75 s | 11 | 2 | 3.5 | 3.6 |
| or every delay at least 120 s | 12 | 2 | 2.4 | 3.8 |
| or capacitors that go by voltage are left alone | 8 | 3 | 5.8 | 3.2 |
| as shipped | 24 | 7 | 4.4 | 6.7 |
| R at 15, and 120 s only if the fleet can take a cloud (kept) | 6 | 2 | 3.0 | 3.7 |

The two ways of fitting tie. The one program was kept because it also moves the source, and replaces the old advice, where the small fit would have stood beside it.

Leaving voltage capacitors alone made J1's noon unfair in 2 of 2 runs, since lower set-points closed them.

Never giving up, alone, on 60 seeds from 8200000: nothing changes as shipped (17 broken), and 10 becomes 9 under the sheet. It takes the 8500's noon from 45% fair to 95%, and from broken to kept.

## What failed, or is still missed

- **Tap moves.** The aim was 1.25 times those of IEEE 1547. From 10 to 14 h in broken cloud, one seed:

  | feeder | IEEE 1547, as shipped | IEEE 1547, sheet | default rule, sheet | no control, as shipped and with the sheet |
  |---|---|---|---|---|
  | IEEE 34 | 534 | 863 | 910 | 883, 1,053 |
  | J1 | 23 | 119 | 106 | 320, 233 |

  So it holds beside IEEE 1547 under the same sheet, and not beside IEEE 1547 as shipped. There the feeder sits high, where the curves are steep and absorb each cloud. On the 8500, an hour took 277 moves, 82 with 60 s more delay and 34 with 180 s more, against 12; the last broke voltage. Its fleet cannot take a whole cloud, so it keeps its delays. Wider bands were not tried.
- **Under the sheet, IEEE 1547 alone is as good over hours.** In those four hours it left customers out for 0.1 s on the IEEE 34 and not at all on J1, against 4.7 and 6.1 s for the default rule. The fleet's gain is in shocks: a noon step on the IEEE 34 took 4.1 s against 17 s.
- **An evening ramp of 0.3 in a minute** broke a promise on all three feeders, as shipped and under an early sheet. On J1 the bus-seconds rose from 74 to 2,544, though the longest spell fell from 12.6 to 8.8 s. The sheet spends the low side's margin, and knows nothing of how fast load moves.
- **The IEEE 34's uncontrolled evening** falls from 0.925 to 0.912 pu. Its source has to come down for noon, and its first regulator is then at its last tap. The sheet prints that.
- A wrong guess: that less compensation would cost voltage. It mended two seeds and broke none, because a regulator that follows the sun down is far too low when the sun goes.
- Not tried: switchings and a wrong model under the sheet.

## On seeds that guided nothing

[Another entry](the-manual-s-words.md#advised-settings) has the figures. The aim for 150 `feeders` seeds was 12 broken and 3 by voltage, and they gave 13 and 5: 24 mended and 3 new. Three of the 13 break only the rule on loading. The longest spell with capacity rose from 39 to 101 s (seed 9340074, a conflict), which was not traced. The IEEE 8500 misses 5 s by 0.3 s.

## Wider bands

Tap and capacitor moves in an hour of broken cloud with real meters:

| settings and rule | IEEE 34, seed 5 | J1, seed 5 | IEEE 34, seeds 5 to 8 | J1, seeds 6 and 7 |
|---|---|---|---|---|
| IEEE 1547, as shipped | 153 | 11 | 117 | 14 |
| the sheet as it was | 285 | 30 | | |
| every band 3 V | 126 | 2 | | |
| every band 4 V | 36, with seven times the kvarh | 9 | | |
| every band 3 V, and every delay 120 s | 11 | 2 | | |
| **3 V where 0.008 pu is left** | 176 | | 180 | 22 |
| 3 V where 0.004 pu is left | 209 | | | |

To widen every band meets the aim of 1.25, but took 101 hard `feeders` seeds from 31 broken to 35. So a band is widened only where the fleet has room, which gives 1.5. On the IEEE 34 that leaves out the second regulator, which moves most. To widen those too that a cloud moves by one step gave 18 moves on J1 against 13, over seeds 5 to 7, and was not kept.
Four days that stand for a year on J1 with no boxes give 15,387 moves against 12,629. A whole year under the earlier sheet had given 29,000 against 13,300.

## Evenings, switchings and a wrong model

One seed each. A cell has the longest spell and the bus-seconds.

| load from 0.7 to 1 in a minute | as shipped | the sheet | for a model with 0.8 of the load | with 1.25 |
|---|---|---|---|---|
| IEEE 34 | 96 s, 315 | 98 s, 322 | 97 s, 321 | no sheet is found |
| J1 | 10.9 s, 55 | 8.7 s, 931 | 55 s, 4,189 | 12.3 s, 421 |
| IEEE 8500 | 13.7 s, 915 | 14.7 s, 1,698 | 16.1 s, 3,180 | 7.3 s, 1,382 |

J1's regulators wait 120 s, so the fleet takes that ramp alone. A test of the evening beside `_fleet_takes_a_cloud` is the next thing to try.
At noon the wrong models gave 2.6 and 3.0 s on J1, and 3.9 and 6.8 s on the 8500.

Three transfers of the IEEE 123 in the dark took 14.0, 3.2 and 4.7 s as shipped, and 9.5, 3.2 and 0 s with the sheet, which broke no promise. At a light noon they took 0 s as shipped, and up to 1.9 s with it.

**Seed 9340074.** After the source falls, the lowest customers stay at 0.947 pu with their devices at the limit, while the highest are at 1.047 and hold the common ratio to 0.6. One tap comes in the 100 s. It is a true conflict that only taps can end, and was not mended.

## The table on fresh seeds

All have real meters, and overloads are left out. "After" has all that this entry and its neighbors kept: the far end in a silence, the tripped share, the earlier second claim, the spare in a first one, and the corner.

| family | seeds | broken before | after | mended, new | by voltage, before and after | aim |
|---|---|---|---|---|---|---|
| `brief` | 600 from 8400000 | 27 | 21 | 6, 0 | 10, 9 | 3 |
| `hardware` | 300 from 8410000 | 22 | 22 | 2, 2 | 5, 4 | 9 |
| `feeders`, advised | 150 from 8420000 | 21 | 19 | 4, 2 | 4, 6 | 12, and 3 by voltage |
| staged restorations | 100 from 8430000 | 28 | 25 | 3, 0 | 25, 22 | |
| cold load | 20 from 3001 | | 0 | | 0 | 0 |

Between the two columns came other work on regulators too, so `feeders` is not this work's alone.
