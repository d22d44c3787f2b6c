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

[The manual](../../docs/settings-sheet.md#results) has the figures. The aim for 150 `feeders` seeds was 12 broken and 3 by voltage, and they gave 13 and 5: 24 mended and 3 new. Three of the 13 break only the rule on loading. The longest spell with capacity rose from 39 to 101 s (seed 9340074, a conflict), which was not traced. The IEEE 8500 misses 5 s by 0.3 s.
