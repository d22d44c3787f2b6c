# Silent roofs that lurch

Random runs of silent zones found the first two. The third showed in their traces.

| how it showed | cause | fix |
|---|---|---|
| A settled roof jumped to a spill of 90%, and then eased (721315). | It pressed at the edge for 20 s, where it may spill only 2.5%. Its pace grew all that time. | It gathers no speed while it may not move. |
| Slow roofs all let go at once, and buses reached 1.085 pu (721621). | Their creep reached 0.75 of ratio a second, with seconds of delay. | A slow lane lets go by at most 0.06 a second beyond what its slack allows. |
| A polled zone rang for a minute (810025). | Its own swings moved each reading by over 0.01 pu. That passed for weather, so it never settled. | A jump must stand out from how the voltage has lately moved. |

The widest slack of a spill is now 0.01 pu, not 0.011. Tests: `test_silence.py`.

## Paired counts

Against b581380, under its audit. Each cell is before, then after. The second row guided the change, and has a limit of 0.05 to 0.07 a second.

| silent zones of 10 to 40 | from | N | broken | harm | voltage | fallback | kWh curtailed |
|---|---|---|---|---|---|---|---|
| half of them with real meters | 810000 | 200 | 64, 55 | 16, 9 | 36, 23 | 35, 31 | 101, 99 |
| polled and slow, high only | 819000 | 120 | 76, 70 | 9, 8 | 42, 26 | 55, 52 | 106, 104 |
| generated feeders whose source rises | 812000 | 60 | 19, 19 | 10, 10 | 5, 5 | 7, 6 | 18, 18 |

Seven of the first 200 broke nothing before and do now: two by a needless spill, one by its reserve, and four by a late move.

## What failed

Counts are of the second row.

| tried | harm | voltage | fallback |
|---|---|---|---|
| The jump alone | 13 | 33 | 48 |
| A limit of 0.15 a second alone | 8 | 40 | 53 |
| A limit of 0.07 without the jump, and 0.011 pu | 15 | 30 | 51 |
| Both, with 0.008 pu | 8 | 25 | 57 |
| A limit of 0.15, 0.008 pu and a slower push | 8 | 32 | 61 |
| The same with a curve that falls more slowly instead | 10 | 34 | 61 |

**Still open.** Over half of the slow zones that must spill still break a promise, most by a small move after 20 s. 662038 is of the kind of 480056.

**The silent IEEE 8500.** Four of five fresh fleets and weathers (from 826000) spill needlessly. The fifth, 826003, rings and pushes customers out, as it did on b581380; it is pinned in `test_side_effects_of_spills.py`.
To keep no slack for the first 15% of a spill mended the pinned spill and one of four others, but added 11% to the bus-seconds out of band. With 20%, two more runs swung. Neither was kept.
