# A standby curve in each inverter

**Problem.** A dead controller's inverter went idle. With two thirds of them dead as the sun broke through, buses stayed out of band to the end of the run,
while the living spilled sun for them.

| option | verdict |
|---|---|
| Guardians alone | Too few are left, and some dead roofs have none. |
| IEEE 1547's default curve | In a trial patch, still out to the end: it gives all its vars only at 1.08 pu. |
| A commissioned curve, with all its vars at 1.04 pu | Chosen. |
| That, with a fixed response of 1 s | In the trial it rang on the IEEE 8500. |
| Volt-watt too | In the trial it gained about a second. It was not built, since it spills sun. |

## Measured

`mostly-dead`: four of Harrowmere's feeders with real meters. Each row is 20 seeds that were not tuned on: 101 to 120 at 72df5910, or, marked *, 201 to 220 with the last change below.

| | longest spell, median and worst, s | target | runs that broke a promise | kWh curtailed |
|---|---|---|---|---|
| no curves * | 11.7, to the end | | nearly all | 39 |
| curves | 3.9, 4.7 | 5 | 0 | 0.00 |
| on `fsk150` * | 4.0, 4.8 | 5 | 2, unfair | 0.00 |
| nine tenths dead | 4.1, 4.9 | 5 | 0 | 0.00 |
| that on `fsk150` * | 4.0, 5.7 | 5 | 13, unfair | 0.00 |
| a change of mode takes 5.9 s | 4.1, 5.2 | 7 | 0 | 0.00 |
| 30% hold no curve * | 8.1, 62.9; 19 under 10 | 10 | 11, of which 10 by needless spills | 8.5 |

Among the 14 seeds that we worked on, the worst were 5.6 s, and 6.3 s with nine tenths dead. A curve cannot hurry its inverter's lag of 2 s as a controller does.
Curves gain nothing in `blink`, where the roofs are dark: eight seeds had the same spells with and without them.
On `fsk150`, the unfair devices that we traced hear the rest only now and then, fall back, and are slow to return.

## What each change gained alone

| change | before | after |
|---|---|---|
| Guardians count on a dead ward's curve. They had taken its inverter for idle, and spilled for a bus that was in band. | nine tenths dead: needless spills in 4 of 6 | none |
| The curve's gain times delay, over its time constant, goes from 0.5 to 0.65. A zone hunts from 1.57. | nine tenths dead: median 4.9 s | 4.6 s, with the reflex's sparing of sun added too |
| A slow guardian of a ward with no curve raises its claim sooner and faster | 30% with no curve: late in 13 of 20, needless spills in 5, 3.3 kWh | other seeds: 1, 10, and 8.5 kWh |

The first was measured together with the reflex, which claims no spill. It makes `takes_curve` matter: a ward that is said to hold a curve and does not can be left over the band.

The last is a trade, and we chose voltage. With two thirds dead a spill does far less than the commissioned swing says, so claims came too slowly. For the same reason
a spill that was too large seems needed, and stays. Hurrying for every ward also spilled needlessly with nine tenths dead. Hurrying a second later spilled as much, and was late.

**A wrong guess.** A curve takes the place of one set-point, which seemed free. But an inverter that ramps at its limit never makes up that tick, and four tests that only just passed failed.
The curve now waits for the ramp to end. Three more failed by the tiny difference that was left: see [spills that only just ended](../bugs/spills-that-only-just-ended.md).

**Ending that spill by its lease.** In three traced runs the spill came just as the vars would have done, and settled at 40 to 56% with 0.005 pu of room. It moved the bus by about a quarter of its swing, so the room seemed worth one level.
"Try ending a hurried spill that showed far less than its swing" let the lease lapse there. Of seeds 101 to 112 it curtailed 81 kWh in place of 117, but the same four did harm, nine became unfair and one was late. It was removed.
