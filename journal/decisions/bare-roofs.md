# Dead roofs with no curve: many guardians, and a spill that ebbs

**Problem.** With two thirds dead and 30% of the inverters *bare*, spells were 8 s, some lasted to the end, and half the runs spilled needlessly. [Earlier tries](slides-and-dead-roofs.md) traded one for the other.

**What we measured first.** With spills forbidden, 183 of 400 zones end above 1.048 pu, most of them within 0.002 pu of the limit. So whether to spill turns on a few 0.0001 pu, and cannot be known by the time that a spill must begin.
We then tried estimators offline on those 100 final states:

| who guards a bare roof | runs that miss a bus over 1.0507 pu | runs that would spill for one under 1.0502 |
|---|---|---|
| as it was: four links, one ward each | 13 | 0 |
| every linked roof with no housemate | 5 | 1 |
| every linked roof | 0 | 8 |
| the same, knowing whether its housemate lives | 0 | 1 |
| the 12 nearest, taking the roof for dead unheard | 0 | 16 |

**Chosen.** A roof has up to three bare wards, from its links and the 16 roofs next to it along the wires. A guardian that is out starts an ample *trial spill*: one mark in the plan, which ebbs as the cube of the time left.
A bus that reaches the edge on the way down claims what is being spilled then. That needs no true swing, and no count of the living.

## Each step

On seeds that we worked on, for 80 s. The sets differ between rows, so compare only within one.

| change | before | after |
|---|---|---|
| the wards and the trial, in a first form | median 8 s | 4 s, but 20 of 40 broken |
| learning the swing from the ebb, with a smaller trial | 20 of 40 | 31: a fading reflex passed for swing. Removed |
| a fixed small swing; a housemate counts only once heard since the shock | 31 of 40 | 13 |
| guardians in range of a channel; no hasty death without a shock; patience at the edge | 3 of 20 on `fsk150`, worst 19.9 s | 3 of 40, 5.4 s |
| with no channel, a lane that has heard few radios since the shock guards roofs out of earshot too | of 50: 6 late, 6 harm | 1 late, 12 harm |
| but only once they are pressed, so that those who hear them try first | 12 harm | 9 |
| guardians within 1,400 m, not 750 | of 40: 3 late, 14 harm | 1 late, 17 harm |
| no spill begins on one noisy reading | 17 harm | 11 |

"Try aiming a spill for a dead roof at the very edge" broke about as many runs in three sets, and took one spell from 11.5 to 67 s. It was removed.

**The trade.** To guard a roof that cannot be heard is a guess, wrong a third of the time. We took it because it ends most long spells. The offline table had missed that with no channel a guardian is often in an island.
Untried: a live bare roof floods its name, which would make the guess safe.

| fresh seeds 1001 to 1020: 0a5b6a60, then 705015b9 | median, s | worst | late | harm | broke any | kWh |
|---|---|---|---|---|---|---|
| no channel | 8.2, 4.2 | 79.3, 9.2 | 4, 0 | 8, 9 | 11, 9 | 9.3, 6.7 |
| `fsk150` | 7.7, 4.3 | 79.3, 63.0 | 3, 1 | 4, 2 | 8, 3 | 11.7, 6.8 |

Messages are 6% and 13% higher. One run on real processes, before the last two changes, took 4.8 s and spilled needlessly.

## What is left

- Seed 1007: two far guardians put a roof at 1.0491 pu that is at 1.0507. Their margins take 40% of the controllers between them to run.
- A spill that was needed creeps up to its guard, and the batteries' part of it would then do alone. Islands spill for a roof that another group holds.
- Quick inverters get the guardians but no trial. Feeders with regulators get neither.

**A side effect, mended at its cause.** A test of a conflict under a flapping cut began to fail; it had failed on 7 of 16 draws of the radio all along. A conflict is never calm, so a ward that was cut off for 3.5 s counted as dead,
and drew the whole reserve. A high ward now gets its 7.5 s there, and none of the 16 fails.

## With everybody alive

All of the above was measured among the dead. With all alive, every sun step started a trial too: dozens of guardians took a live ward for dead in the first second, before their neighbors had polled the shock, and one is enough.
On a slow inverter, a hasty verdict now waits 0.85 s where few radios are heard, and else 3.5 s. A lane's own high ward starts a trial only once it is surely dead.

| `mostly-dead` seeds from 7201, 30% bare; no channel, `fsk150` | all alive, 8 seeds: kWh | two thirds dead, 16 seeds: median s | runs over 5 s |
|---|---|---|---|
| 0a5b6a60 | 0.01, 0.01 | | |
| with no wait | 4.3, 5.3 | 4.2, 4.3 | 3, 1 |
| 0.55 s | 2.6, 1.6 | 4.2, 4.7 | 2, 3 |
| 0.85 s | 0.2, 1.6 | 4.2, 4.8 | 3, 6 |
| **0.85 s, and in a crowd 1.9 times as many voices are still few** | 0.2, 1.7 | 4.2, 4.5 | 3, 2 |

These seeds chose among the rows, and each row broke as many promises. What is left in a crowd is single false verdicts.
