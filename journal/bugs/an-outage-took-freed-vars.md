# A radio outage took away the vars that a spill had freed

**Found by** a tester, in pairs: ten roads under repeated outages went from 206 bus-seconds to 329 when [the bars went into the plan](../decisions/bars-in-the-plan.md).

**Causes.** There were three, and each hid the next.

1. From 4 to 9 s into a silence, a device lost the vars that its zone's spill had freed, although it still spilled. Droop then spilled 50 to 80%.
2. With the vars kept, it eased its spill for 0.003 pu of slack, and lost vars worth 0.02 pu.
3. When the radio returned, the plan's spill had faded, and the vars went with it.

**Fix.** A silent device's own spill frees vars as its zone's would. On that steep part its droop is slower by the slope, and it eases only if it can spare the vars (`act/freed_vars.py`). On its return it claims that spill.

| on the nine roads that guided it | bus-seconds | kWh |
|---|---|---|
| before | 455 | 26.7 |
| its own spill frees vars, with the slower pace | 382 | 22.2 |
| with the hold in place of that pace | 382 | 21.9 |
| with both | 372 | 21.4 |
| and the claim | 167 | 21.1 |

Keeping only the vars that the last common spill had freed gained 5% of the bus-seconds on 16 roads.

| fresh roads, source raised by 0.012 pu | pairs | bus-seconds | kWh | break a promise | oscillate | curtail needlessly |
|---|---|---|---|---|---|---|
| repeated outages, from 21000 | 16 | 869 to 411 | 25.6 to 22.5 | 13 to 12 | | 10 to 12 |
| silent for good, from 21300 | 16 | 127 to 123 | 24.8 to 13.3 | 11 to 13 | 5 to 2 | 6 to 10 |
| a fifth deaf, from 21100 | 16 | 515 to 513 | 25.4 to 23.5 | 14 to 14 | 6 to 6 | 10 to 10 |
| repeated outages, from 22000 | 12 | 1,013 to 880 | 31.4 to 26.3 | 10 to 10 | | 10 to 10 |
| silent for good, from 22300 | 12 | 153 to 148 | 22.8 to 17.4 | 7 to 8 | 2 to 2 | 5 to 7 |
| a fifth deaf, from 22100 | 6 | 66 to 66 | 13.3 to 14.2 | 5 to 5 | 3 to 3 | 2 to 3 |

The first three rows are of an earlier version, under an audit whose what-if kept vars that would overload a wire. The last three are of the final code and the mended audit.

**Its cost.** More silent roads are found to curtail needlessly, though they curtail less: the hold keeps an overshoot. Without the hold, 5 of 16 oscillated instead of 2.
Road 202 passes narrowly. It failed in 2 of 6 draws while the pace went by the swing as the plan has it, which is overstated.

**Not mended.** [A deaf roof](deaf-roof-leaves-others-unfair.md) still leaves the others unfair in its test.

**Test.** `test_short_outages_take_no_vars_from_a_road_that_spills_for_them`.

## A regression

Of 50 fresh `feeders` seeds, 35000012 newly curtails needlessly, in 7 of 7 draws against none, though its bus-seconds fell from 270 to 247. One silent roof keeps a spill of 11% after taps have given it 0.01 pu of room, and claims it for its zone when the radio returns.
The likely cause is that the swing values freed vars as if the whole zone were behind full transformers. That suits the pace, but the hold and the claim should go by the element's own vars.

That was the cause: its transformer's vars are 18% of its zone's. The hold and the claim now go by that share (`freed_own_share`).

| the share | 35000012 curtails needlessly | of 36 silent roads: curtail needlessly | oscillate | break a promise |
|---|---|---|---|---|
| 1, as before | 12 of 12 draws | 18 | 6 | 19 |
| the element's own | 2 of 6 | 18 | 8 | 19 |
| **that over 0.7, and at most 1** | 2 of 12 | see below | | |
| 0.6 of that | | 19 | 12 | 19 |
| 0.3 of that | | 18 | 12 | 20 |
| 0, so no hold and no claim for vars that its bus could spare | 1 of 12 | 14 | 14 | 21 |

The roads are 12 from 22300 and 24 from 23300. On the four that were looked at, a roof's own transformer has 80 to 93% of the swing. So the chosen share is 1 there, and they run as before.
With the element's own share, 20 roads under repeated outages went from 14 broken to 13, and one of 10 with deaf roofs began to oscillate.
With the chosen one, 24 fresh `feeders` seeds with a silence (from 36000000) and 30 silent noons (from 36100000) kept their verdicts.

**Not mended.** The silent roads still curtail needlessly more often than before the outage kept its vars. Every weaker hold trades that for more oscillation.
Undoing the whole change would bring back up to twice the bus-seconds in repeated outages, and a third to four fifths more curtailment in a lasting silence. So it stays.

**Tests.** The seed passes in `test_open_on_feeders.py`, and one of the two draws that still fail is pinned beside it.

## On one phase

A tester put all six transformers on one phase, so that the share is under 1, with real meters, two outages of 5 to 14 s and one of 70 s.
On 16 fresh roads (odd seeds from 99501), the share took the count of needless curtailments from 445 to 397, and left the bus-seconds at 1,358. Either way, 15 break a promise and 6 oscillate.
Road 99517 no longer oscillates. Road 99501 now does in 5 of 5 draws, from none, and is pinned in `test_a_silent_road_on_one_phase_comes_to_rest`.
