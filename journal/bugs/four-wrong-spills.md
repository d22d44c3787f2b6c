# Four spills that were wrongly asked for, or dropped

Random runs found each. A log of every claim, with its lane's readings, showed the causes.

| how it showed | cause | fix | test |
|---|---|---|---|
| With twice the swing, a spill came back 10 s after a trial had shown it needless. | While the withdrawal was on its way, lanes planned the spill again by their swing. | A lane with room plans none during the trial. | `test_spills.py` |
| A spill of 40% for a biased sensor (640032). | What a lane asks on top for a long spell outgrew a doubt of 0.029 pu. I had blamed the jump that a restart hides. | That counts for a spill only against a doubt under 0.02 pu. | `test_open_on_feeders.py` |
| A zone of 700 spilled 40% for 30 s after two reversals (721904). | Droop still pushed up from the sag, and lanes took that rise for the weather's. Neither the restart nor the reset was the cause. | A lane counts its own upward push among the vars that it has yet to spend. | `test_wide_zones.py` |
| Beside own taps, a line with a dead end went out again and again after 30 s. | A guardian credits a spill with half its swing, since its ward is an estimate. It did so for its own bus too once the ward no longer counted, and dropped a spill that it needed itself. | Its own bus gets the usual credit. While that needs a spill even by half, the ward counts for its size. | `test_open_on_feeders.py` |

## Paired counts

Against b581380, under its audit, with [the changes for silent zones](silent-lurches.md). Each cell is before, then after. Only the dead ends guided a change.
All rows but the first also had the first of the attempts below.

| family | from | N | broken | harm | voltage | fairness | kWh curtailed |
|---|---|---|---|---|---|---|---|
| single zones that spill and are relieved, half with twice the swing | 822000 | 70 | 22, 22 | 8, 8 | 15, 15 | 0, 0 | 381, 375 |
| `brief`, small zones | 815000 | 150 | 1, 1 | 0, 0 | 1, 1 | 0, 0 | 2.3, 2.3 |
| the same, opposed branches | 816000 | 80 | 1, 1 | 0, 0 | 0, 0 | 1, 1 | 2.4, 2.4 |
| the same, a dead host | 817000 | 80 | 3, 3 | 1, 1 | 2, 2 | 0, 0 | 12.4, 11.9 |
| `brief`, `mid-zone`, `reversals` | 825000 | 16 | 1, 1 | 0, 0 | 1, 1 | 0, 0 | 11.3, 11.3 |
| `balanced`, small, a biased sensor | 823000 | 60 | 2, 3 | 0, 0 | 1, 1 | 1, 2 | 2.3, 2.7 |
| `hardware`, small | 818000 | 100 | 8, 8 | 1, 0 | 1, 1 | 7, 7 | 1.9, 1.7 |
| `feeders`, own regulators, none large | 813000 | 100 | 25, 25 | 2, 2 | 6, 6 | 21, 21 | 8.0, 8.0 |
| the same, a dead host | 824000 | 30 | 8, 8 | 0, 0 | 2, 2 | 7, 7 | 7.5, 7.7 |
| the IEEE 34 | 814000 | 40 | 28, 28 | 4, 4 | 24, 24 | 14, 14 | 81, 81 |

With the last fix alone, 16 lines with a dead end went from 7 to 2 in voltage and from 6 to 0 in fairness. Four fresh islands of J1 did harm in 2 before and after, and curtailed 4.5 kWh, not 3.3.

## What failed

| tried | result |
|---|---|
| With twice the swing, claim what droop spills once 90% of the vars have arrived | Voltage from 13 to 11 of 80 zones, but from 15 to 16 of 70 fresh ones. |
| The same, and droop that rings in a spill keeps 0.003 pu for 12 s after a shock | Voltage from 15 to 10 of those 70, but three newly unfair, one newly harmed, and the pinned zone out too often. |
| No spill for a ward that lies over 0.02 pu above its guardian | 604134 still spilled needlessly. |

**Still open.** A zone with twice the swing still takes a spill for needed after a gradual relief (811031). It could learn its swing from its own planned moves; that was not tried.
Most of the IEEE 34's breaches of voltage are the customers beside its source, at 1.0503 pu. To use all of a zone's vars for them would wind up the taps, and was not tried.
