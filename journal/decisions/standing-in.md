# Survivors stand in until the curves take over

**Problem.** `mostly-dead` took up to 6.5 s. In four of the five slow seeds that we read, the controllers died under 1.5 s before the sun's step. Their last commands then hold for up to 2 s, and the curve comes through a lag of 2 s that nobody hurries.

| option, by itself | two thirds dead: median, worst s | nine tenths, `fsk150` |
|---|---|---|
| as it was (40 seeds) | 4.0, 6.2 | 4.0, 6.2 |
| the curve begins 0.005 pu sooner | 4.0, 6.1 | 3.8, 6.0 |
| 0.01 pu sooner | 3.8, 6.1 | 3.3, 6.0 |
| sooner, the nearer it is to the source | 4.0, 6.1 | 3.8, 6.0 |
| its response 30% quicker | 4.1, 6.1 | 3.8, 6.1 |
| **a lane that hears few radios after a jump spills all, while its zone is far out** | 3.5, 4.0 | 3.7, 4.4 |

These are 20 seeds that we worked on; the last row's first cell is of a form that did not yet ask for its own bus to be high. No shape helps, since in the slow seeds every curve asks for everything already.
Volt-watt would wait for the same lapse, so it was not built. The census and the wards learn of deaths only after 3.5 s or more. But a shock sets the radios talking, and half a second later the count of voices tells:

| distinct senders heard, seed 11: 5th percentile, median, 95th | |
|---|---|
| all alive, 8 links | 4, 7, 8 |
| all alive, `fsk150` | 9, 17, 33 |
| two thirds dead, `fsk150` | 3, 7, 15 |
| nine tenths dead, `fsk150` | 0, 3, 7 |

**A wrong guess.** We took a crowd's voices to be its six beacons, and called two few. That never fired, since lanes that claim speak too.

| fresh seeds 801 to 820: 0a5b6a60, then 2bc07350 | median, s | worst | broke a promise | kWh curtailed |
|---|---|---|---|---|
| two thirds dead | 4.2, 3.4 | 4.9, 3.9 | 0, 0 | 0, 0.72 |
| on `fsk150` | 4.2, 3.7 | 5.0, 4.6 | 0, 0 | 0, 0.22 |
| nine tenths dead | 4.3, 3.7 | 5.6, 4.4 | 0, 0 | 0, 0.25 |
| on `fsk150` | 4.3, 3.8 | 5.6, 4.5 | 1, 1 | 0, 0.26 |

**Cost.** That sun, of about 200 kWh in a run. With all alive, six seeds spill 0.01 kWh as before, and 0.02 on `fsk150`. Slower channels were not measured, and may pass for deaths.

**Left.** Seed 9420 takes 5.2 s on `fsk150`. With nine tenths dead there, one or two runs in 20 are unfair; in the two that we traced, a lone radio fell back for a moment.
One that heard nothing for 27 s now gets a beacon: a form of the company that [was removed before](slides-and-dead-roofs.md), in which only lanes that have few beacons left volunteer.

**In a silence** everybody stands in. On 24 silent zones that need a spill after a sun step, that took the late runs from 13 to none, and the longest spell from 12.7 to 5.6 s. The voltage then rebounds, so all 24 keep moving too long, where 18 did.
