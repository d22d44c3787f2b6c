# Four pinned breaches grew (one mended, three open)

**Found by** a review of the pins that 7f082e65 and fd94b507 sized anew.

One run says little of a breach that rings. So each was run with many draws of its noise and radio, with and without the change.

| pin | the change | draws with the breach, and their counts: without it | with it |
|---|---|---|---|
| `feeders` 9500104, pushed out | [margins beside taps](taps-passed-for-no-load.md) | 6 of 20; 49 | 18 of 20; 321 |
| `feeders+hardware` 9501025, pushed out | the same | 13 of 20; 1,619 | 14 of 20; 1,239 |
| `hardware` 9500189, not at limit | [margins by measured output](margins-by-measured-output.md) | 13 of 20; 438 | 10 of 20; 306 |

So the last two grew by chance, and the first truly. The fourth, a street whose far half is dead, is [mended](guard-for-a-dead-ward.md). The standby curves had no part in any.

## 9501025

Its inverters cease above 1.1 pu and resume below. After the sun step the voltage so jumps at every tick, by over 0.1 pu, and a meter that is polled each second reads either end. Without ceasing, none of 10 draws does harm. No fix was tried for that.

## 9500104

Its swing is commissioned at half the truth, and each phase's spill lifts the next, so they chase each other in steps that are too large. With the true swing, none of 10 draws does harm.
The bounded margins are up to 0.011 pu larger in a deep spill, so the zone spills 15% more, and rings sooner.

| tried | pushed out: draws; counts | elsewhere |
|---|---|---|
| No bound | 6; 49 | Of 160 fresh runs 25 break a promise, for 24, and one does harm either way. The customers of 9700048 would be hidden again |
| A lightest load of 0.15 for all margins | 12; 195 | The pinned draw passes, by luck. 9501025: 15; 1,589 |
| Every spill beside taps grows by at most 0.01 pu beyond what has arrived | 6; 39, but 11 draws are out too often, for 5 | The same 24 of 160. Of 80 with a low swing, much sun and a high set-point, 2 do harm either way, and 3 are late, for 2. 640072 is newly late, and a test of the IEEE 34's spill fails |
| The same, only in zones that can wind their taps | 17; 326 | By half their swing, two of its three zones do not seem to |

None was kept: each moves the breach to another run.

**Tests.** `test_a_whole_drawn_run_keeps_every_promise` in `tests/control/test_open_on_feeders.py`, and `test_open_seeds.py`.
