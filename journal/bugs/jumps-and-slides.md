# The seconds after a jump, and during a slide

**Problem.** With real meters, `blink` and `pumps` left buses out for 6 to 17 s, where a controller that knows everything needs 3 to 4. In `blink` the batteries
asked for a ratio of 0.35, by a swing that counts on roofs that were dark. In `pumps` a fall of 0.004 pu a second was no shock to the rule, so it waited for the limit.

**Chosen.** A slow lane tells the weather's moves from its zone's (`need/lurch.py`), claims a guard ahead of a slide, resets a side that is in its way, and gives a reflex after a jump.
Quick inverters, and feeders with regulators, are as they were.

| longest spell, median and worst, s | before: seeds 1 to 8 | after: the same | after: 20 fresh seeds | of those, broken |
|---|---|---|---|---|
| `blink` | 6.7, 17.1 | 3.7, 4.5 | 3.0, 4.5 (101 to 120) | none |
| on `fsk150` | | | 3.0, 4.4 | none |
| `pumps`, where capacity suffices | 8.1, 9.0 | 3.6, 4.8 | 3.5, 5.3 (301 to 320) | 3, unfair |
| on `fsk150` | | | 3.5, 11.1 (201 to 220) | 3, unfair |

Two earlier sets of 20 had worst spells of 10.1 and 9.3 s in `pumps`, so its target of 5 s is not met. Slide and reflex were not measured apart; `blink` has no slide.

**Cost.** A reflex is unfair while it lasts: 81% of `blink`'s group-seconds are fair, against 93%. Sun was saved: 0.01 kWh in `pumps`, against 0.17.
On `hardware` seeds 1300001 to 1300200, the mean longest spell fell from 3.1 to 2.7 s and the curtailed sun from 29 to 20 kWh, but 16 broke a promise, against 14.

## What failed

| tried | result |
|---|---|
| Claiming the limit ahead of a slide, and not just the guard | False conflicts. Six seeds of `pumps` had a median of 5.3 s, against 3.8 once that and a few other things were changed. |
| Aiming a slide's claim at the limit, and not at the guard | All nine seeds were fair, but five were out for 5.5 to 7.2 s. The overshoot is what buys the time. |
| Looking at most 0.016 pu ahead; a claim that fades at once; stopping at a ratio of 0 | No fairer, or slower by seconds. |
| Keeping some of the side that is reset | Fairer, but four hard seeds took 8.2 s on average, against 7.1. |
| Batteries' reserve in a reflex against a high voltage | It hid the need for a spill, and buses went out again for over 10 s. |
| A reflex that only fades | The plan had not learned how few were helping, and a bus went out again for 5.8 s. It is now claimed for the zone: 4.5 s. |
| Ending a split once a side has stopped naming its district (e09943ed) | Wrong: that side's room may be the split's doing. It pushed a bus to 0.91 pu, and did harm in 4 of 38 conflicts against 2. Two other forms were no better. |
| Caps for slow inverters | No change in six hard seeds. |
| A gentler planned rise, 0.03 a second | It mended 2 of 9 unfair `hardware` seeds, and took one spell from 4.8 to 8.6 s. |

## What is left

A zone with high and low branches, and little room between them, still overshoots in a slide, rings, and stays split for longer than fairness allows.
In `hardware`, most breaches that we traced come with polls of 4 to 10 s, a lag that is recorded wrongly by a factor of three, or a steep planned rise that polled inverters follow at different moments.
