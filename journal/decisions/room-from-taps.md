# Who gives way: the zone, or the taps

**Problem.** With real meters the IEEE 8500's evening (no sun, the load from 0.6 to 1.02 in seven steps, 15 s apart) broke fairness in 7 of 16 seeds, with spells of up to 13 s.
On generated feeders with members, 7 of 200 did harm. I expected hunting taps. They were the smaller part.

Figures are from development runs, in which the rule's core also changed. With so few seeds, only large differences count. Current ones are in [docs/regulators.md](../../docs/regulators.md).

## What the traces showed
| where | cause |
|---|---|
| evening, phase A | The first section is wider than the band and needs a ratio of 0.25. Lanes below said what they could bear, from the ratio of that moment, for an instant 25 s ahead. So the ratio rose by 0.08 in 25 s at most |
| the same | The brace hid the need until it faded, and then no claim could cross in time |
| evening, phase B | Two or three regulators in series stepped within a second. Lanes took that for a shock and braced for 24 s, when fairness was due |
| evening, phase C | It has no shock, so fairness is always due. Its regulator [voided the news](section-envelope.md#what-went-wrong) of a sag, or was being patient 0.007 pu from the limit |
| generated feeders | A claim for customers above the regulator dragged those below twice as far. They reset it, and the zone rang between the limits with a period of 10 s |
| the same | The brace answered a sensor that had come unstuck, and a guardian that took in a silent ward |

## The choice
A lane behind a member has something that a balanced one lacks: its taps will make room, at 0.003 pu a second. So the limit on a push is a *rate*, and not a level.
The claimer keeps that rate in the plan. A claim on the present cannot, so there each dragged lane holds back by itself, which needs no message and never resets anything.

Runs that broke a promise. The second column is four steps of 0.1, 40 s apart; the third is J1 from 0.4 to 1.0 in three steps.

| attempt | evening | large steps | J1 | 8500 noon: operations |
|---|---|---|---|---|
| before | 7 of 16 | | | 53, with quick meters |
| no bounds from dragged lanes, plans at the taps' pace, a wider guard once the taps have failed | 3 of 16 | 2 of 2 | 1 of 2 | |
| every braced lane claims what its brace hides, on a ramp that starts at once | 0 of 8 | 4 of 4 | 0 of 4 | 146, and unfair in 4 of 4 |
| only a lane in a section too wide for the taps does, and the others claim nothing | 2 of 8 | 4 of 4 | 3 of 4 | 63 |
| the others plan for up to 0.02 pu, as a hedge | 0 of 8 | 2 of 5 | 0 of 6 | 75 |
| the same without the section's width | 0 of 8 | 5 of 5 | 0 of 6 | 66 |
| **the same with the width, and without the ramp or what the brace hides** | 0 of 20, then 1 of 7 | 1 of 4 | | |
| **and the later changes below** | 1 of 20 | 1 of 10 | | 73 |

The ramp and the hidden need were my main idea, and removing either changed nothing. Letting go of a plan slowly did not help either, and with rounding it never let go.
The hedge costs: the 8500's noon takes about twice the kvarh.

## Later changes
Each mends a failure that was traced, and none is shown by counts alone.

- A jump of under 0.026 pu that leaves the bus in band gets no brace, and no claim on the present. An overshoot gets a brace of 6 s.
- A regulator that only looks ahead waits 2 s after a jump at its source side, and spares the sections below.
- It is five times less patient for a bus within 0.009 pu of its limit. That is dear: half an hour of broken cloud on the 8500 takes 64 operations, against 46 (one seed).
  With another placement of the fleet, the evening broke fairness in 0 of 8 seeds with it, and 2 of 6 without.
- In a wide zone a dragged lane bears being out of band for a crossing. Its reset came too late, and took the whole ratio away.

## What remains
Phase C can still be unfair for a few seconds. A step of the load too small to be a shock, plus 0.006 pu from phase A's brace, takes more than the taps' margin, and news needs 8 s.
A margin of 0.016 pu should cure that, at a cost in operations that I have not measured. Three steps of 0.14 within 16 s broke fairness in every run, and some attempts did harm there.

**The brace keeps its own jump detector.** The one in `neighbors.py` sees a single reading, so it misses a sun step that takes a second on a quick meter, and it waits for a neighbor's frame.

## Fewer operations, and a shorter noon
| attempt | J1 in measured sun: operations | 8500, 70% of the sun lost in 40 s: longest spell, s |
|---|---|---|
| **as it is** | 23 to 25 | 0 to 0.4 |
| a regulator discounts 0.001 pu a second of a trend | 16 | 6.6 |
| 0.0015, and looks 5 s ahead | 13 | 13 |

The early steps that J1 does not need are those that save the 8500, and the longest spell comes first.
The 8500's noon spell stayed at 2.4 or 3.6 s, by seed, with a brace that began at 0.02 pu or was half as strong again.

## Generated feeders
Scenarios that broke a promise, with members, from seed 121000, on which nothing was tuned. The release b27fd7b is under its own audit.

| family | seeds | `corridor` at 74346fe | `schedule` | b27fd7b |
|---|---|---|---|---|
| `feeders` | 60 | 1 | 4 | 4 |
| `feeders+hardware` | 100 | 12 | 19 | 12 |

None of the 13 did harm. On earlier seeds the commonest cause left was a planned ramp too steep for inverters of mixed makes, and the next a stuck sensor on a polled meter.

## Two faults of withholding

- After a restart, the first plan that a lane heard counted as a sudden push, and the lane took 10 s to reach its zone. The independent check found it, with a host killed every 3 s.
- On the IEEE 34 a whole ratio of 2 was withheld, and the taps' pace gave it back in 21 s, just past the 30 s. After 12 s a lane now catches up, unless its bus is out: 40 of 40 seeds then kept every promise at noon.
