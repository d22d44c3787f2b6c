# A zone near its source spilled all of its sun for nobody

**Found by** a tester, with generated zones of very unlike devices (0.3 to 30 kW) on a source of 1.05 pu. The ratio went to -2 while the highest bus was at 1.042 to 1.045.

**Cause.** A lane adds a margin to its reading for the unmetered buses near it. Near a source a spill does next to nothing, so an error of 0.003 pu in that is worth all of the sun. Five errors grew with the spill, or kept it.

| error | fix |
|---|---|
| The margin counted on the lane's own help as commissioned, in full sun. | It goes by the measured kW and kvar (`Reading.weigh_output`). Not beside regulators. |
| It counted the sun and help of a device that was yet to be installed. | Commissioning leaves those out of that device's bus. |
| An absent housemate was nobody's ward, so its help always counted. | It is one. |
| The unmetered bus was given the lane's own swing, which is mostly its service's. | `Reading.derate_spill_for_margin`. |
| The spill's guard grew by 0.004 pu for each 1 of ratio, faster than the spill helped. | Above 0.0012 pu, it is at most a quarter of what the spill does. |

**Tests.** The first three of `tests/control/test_unlike_devices.py`. Two expected failures now pass: a lease on coarse meters, and a deep spill under a one-way cut.

## Paired counts

Each seed has 12 zones, 60% have real meters, and many have silences. The changes for [displaced sun](vars-that-cost-sun.md) and [raises](raised-device-overshoots.md) are in "after".

| zones with a breach | 26 seeds chosen for harm: before | after | 48 fresh seeds: before | after |
|---|---|---|---|---|
| needless curtailment | 57 | 31 | 21 | 17 |
| pushed out of band | 11 | 3 | 5 | 2 |
| late | 10 | 8 | 15 | 14 |
| out too often | 5 | 6 | 3 | 3 |
| not at limit | 21 | 18 | 70 | 70 |
| unfair | 38 | 38 | 51 | 46 |

Six fresh seeds spill needlessly, before and after; the deepest spill went from 26 to 17%. Without the fourth fix the 31 are 34, and without the fifth 35.

## What failed

- To hold the output against the ratio that was asked for, and not the one that a lag shows by now, made a silent zone oscillate and two others less fair.
- The same correction on the low side saved no spill, and added one in seed 516018 of `brief`.
- To count on no housemate until it has spoken made a restart in a silence oscillate.
- To watch housemates that help only with their reserve added calls, and a fringe on `fsk50` fell back.

## What is left

- A spill aims at 1.0488 pu, and is kept for a bus that would be over 1.0495. Near a source that thousandth can be 40% of the sun. The thinner guard took the pinned case only from 59%.
- The table ties the batteries' reserve to the spill. Where the batteries alone hold the bus, the spill is needless, and to end only it would be unfair.
- A margin still counts on the help of devices further down the line.
- Roofs that ramp in 20 s wind the ratio up to -2 before they show, and come back as slowly.
