# The campaign's largest causes

**Problem.** At 294e5eb1, 76 of 900 `hardware` seeds broke a promise (300 from 910000, and 600 from 914000 without the largest zones), 52 of 200 `feeders` with own regulators
(100 each from 912000 and 915000), and 2 of 400 `brief` (from 911000). We plotted about 60 of them, and tuned on these seeds.

| cause | about how many | remedy tried | of those seeds, it mended |
|---|---|---|---|
| A tap puts a bus out, and its patience ends seconds before the plan lands | most of those plotted, of the 52 | Nudges. Two devices may differ by 0.04, so a bus near its limit raises the present by about 0.03 once in each crossing. | 14, and none of the other 148 broke |
| A strong zone gives up its common ratio | roughly 10 of the 52 | none: [that buys voltage](own-regulators.md) | |
| A wrongly recorded lag | roughly 10 of the 76 | **Commands go by the lag that the vars show,** and hold back an inverter that is quicker than recorded. | 9 |
| A quick make turns the plan's corners sharply, and a slow one rounds them | roughly 15 of the 76 | The quick one reads the plan early and trails it. Commissioning tells it `zone_lag_s`. An unplanned change passes at once. | 7 more, and 1 broke again |
| A swing of two or three times the truth, in a zone too slow for a second try | 11 of the 76 | none | |
| Polls of 2 to 10 s | 20 of the 76, some also above | none | |
| A roof that takes no part stays 0.001 pu high: its guardian minds another bus, cannot see the sun, or misjudges it | 3 of the 76 | not tried | |

The lag is learned only from two readings in a row that agree on it to 0.5%. The simulator's do. A real meter's mostly will not, and its controller then goes by the record as before.

## On fresh seeds, only one remedy held

| remedy | seeds | broken before, after | mended, new | |
|---|---|---|---|---|
| **the learned lag** | 150 `hardware --with wrong-lag` from 923000 | 39, 17 | 24, 2 | kept; voltage, harm and sun are unchanged |
| trailing, with the learned lag | 150 `hardware --with mixed-makes` from 922000 | 20, 19 | 6, 5 | removed: two more broke voltage |
| nudges | 150 `feeders` from 921000 | 25, 25 | 1, 1 | removed: one more broke voltage, and four tests failed where two known issues passed |

The first two rows are without the largest zones. Counting what a change mends among the seeds that failed misled us twice: many of those fail narrowly, and any change flips some.

## Where that leaves the targets

| fresh seeds, just before 9b51399a | broken | target | by harm | only out of reach |
|---|---|---|---|---|
| 800 `brief` from 924000 | 11, 1.4% | 0.5% | 0 | 7 |
| 300 `hardware` from 920000 | 22, 7.3% | 3% | 5 | 6 |
| 150 `feeders` from 921000, own regulators | 25, 17% | 10% | 1 | 0 |

None is met. All 11 of `brief` fail at 294e5eb1 too. Four of the five cases of harm on `hardware` come with reversals of the weather, and were not traced. One, 920273, was only unfair at 294e5eb1; it does harm without the learned lag too.

## What failed

The commit "Try remedies for the campaign's largest causes, behind switches" has them all.

| tried | result |
|---|---|
| A slow zone's first claim counts its excess three times | Voltage breaches of 21 failing seeds with an overrated swing went from 11 to 5. But among 330 seeds it broke five anew, one by harm, and mended about as many. |
| Such a zone asks for more sooner | 11 to 6, but five times the sun spilled, and two cases of harm. |
| No gain above 1 beside own taps | With nudges it mended 12 for 14, and broke 2 others. |
| Waiting 7 s for the plan in place of 4 | It mended 3 of 25, and did harm in 2 more. |
| Nudges where there are no regulators | 1 of 73. |
| No gain above 1 on slow polls; or letting go more slowly there | 20 of 73 broken either way; none of 10 mended. |
| A model of the output that knows when the polls are | None of 29; two if it then hurries twice as much. |
| A gentle slope into the batteries' reserve | 1 of 29. |
| Holding a battery's kW back while its vars are at their rating | None of 29. |

## Solving the three phases jointly

To see what that could gain at most, the yardstick that knows everything solved anew every 2 s on `feeders` 912000 to 912059, with own regulators.

| | runs broken | by voltage | bus-seconds |
|---|---|---|---|
| all phases together, to convergence | 9 | 9 | 2,847 |
| each phase one step by its own swing, the others held | 12 | 11 | 3,471 |

That is three runs in 60 with perfect knowledge and no radio, and some of it is the convergence, not the phases. Real controllers would need frames across zones and a swing for each pair of phases. It was not built.
