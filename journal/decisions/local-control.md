# Local control in a zone that has given up

**Problem.** On the IEEE 8500 with own regulators and real meters, the default was out of band for 63 s at noon and curtailed 173 of 334 kWh. A slow curve with no radio, `local:filter_s=10`, had 16 s and 5 kWh.

Figures are from development runs with real meters and one seed, on the fleet of `--seed 9401`, unless they say otherwise. "Before" is 0a5b6a60.

## Causes

1. **Every roof spilled first,** [so that a crash would be no worse than no control](../bugs/worse-than-no-control.md). A standby curve now keeps the vars up through a crash.
2. **Phases cannot steer by their spills.** The matrix of each phase's mean voltage against each phase's effort has the eigenvalues 0.14 ± 0.15j pu for the sun, and 0.22 ± 0.03j for the vars. So a spill has used 48° of its phase margin before any delay, and the phases chase each other.
3. **Droop was tuned for a whole zone that pushes together.** The last 0.005 pu are those of a few homes, which move the voltage far less.

The curve's figures flatter it. It rings between 0.97 and 1.11 pu for good, and the run ends 25 s after its vars have closed the capacitors. With the sun rising over 10 s and a run of 300 s, it has a spell of 75 s and peaks at 1.166 pu, where no control has 1.129.

## The design

`act/local_control.py` replaces the curve of a lane that hears, and the branches of droop, solo and the table for a zone that has given up, in silence too.

- It integrates the error, with a high gain for the first 0.003 pu, and lets go slowly.
- Only the vars follow the voltage both ways. The spill grows when they are spent, and else trails them by 15 s.
- An inverter with no standby curve differs in one number: its spill trails toward no vars, not toward all of them.
- The far end lets go once, from 9 to 15 s. That restarts the timers of its capacitors, which otherwise close within 2 s of all the others.

| step, each on top of the last | noon: longest spell, s | range, pu | kWh curtailed |
|---|---|---|---|
| before | 62 | 0.979 to 1.122 | 173 |
| vars first, with the old curve and droop | 23 | 0.918 to 1.208 | 42 |
| the new gains | 7.8 | 0.948 to 1.154 | 32 |
| **a trailing spill, and the far end's respite** | 9.7 | 0.974 to 1.110 | 32 |

The last two were not measured apart at noon. In a prototype the respite alone took a mild day's peak from 1.145 to 1.109 pu. The trailing spill ended a slow ringing that reached 0.95 pu in a steady noon.

| longest spell, s; customer-seconds; kWh curtailed | before | after | `local:filter_s=10` |
|---|---|---|---|
| noon | 62; 73,000; 173 | 9.7; 30,000; 32 | 16; 87,000; 5 |
| cloud | 25; 2,900; 12 | 5.8; 1,300; 0 | 7.2; 880; 0 |
| noon, on a fleet that guided nothing (2,000 roofs, 500 batteries, seed 3301) | 130; 54,000; 167 | 9.5; 29,000; 30 | 36; 83,000; 4 |
| its cloud | 29; 2,200; 10 | 6.2; 600; 0 | 7.4; 680; 0 |
| a quarter hour of broken cloud, of 2,035 kWh | 88; 193,000; 1,039 | 212; 17,000; 152 | 496; 627,000; 49 |
| noon with no standby curves | | 59; 15,000; 164 | |

## When the vars end

The taps and capacitors have by then taken back about 0.2 pu. No control peaks at 1.129 pu in these runs.

| at noon; the run's peak, pu | before | after |
|---|---|---|
| all controllers die | | 1.110 |
| the radios fall silent | 1.119 | 1.119 |
| the sun vanishes in 10 s | 1.096 | 1.122; down to 0.944, and no control to 0.935 |
| every device is cut to half | 1.125 | 1.120 |
| every device is retired at once | 1.125 | **1.156** |
| a pause, with commands neutral at once | 1.141 | 1.272 |
| **a pause that winds the vars down** | | 1.136; on J1 1.097, from 1.134 |

So behind own regulators a pause now lets the vars go at 0.0006 pu a second, for 3 minutes at most (`control/orders/wind_down.py`). At 0.0015, J1's slower taps left 1.128 pu.
Leaving the standby curves on for that time would not do: a neutral command overrides a curve, and a missing curve is what shows a pause to a controller on an old disk.

## Generated feeders

With standby curves a zone also gives up later: only once a bus has been out for 3 s of a minute, or it spills.
Paired on `feeders` 3200000 to 3200149 with own regulators, which decided only the row on yielding below, 33 broke a promise without this work and 28 with it: five mended, none new.
Voltage went from 5 to 1, and harm from 2 to 1. The aim of 10% is far off. All 28 are unfair; in the failing seeds that were plotted, a provoked tap or capacitor mostly forced a claim on the present, or phases with an underrated swing rang.

## What failed

The commit "Try local control for zones that give up, behind switches" has the knobs. The first three rows were NumPy prototypes.

| tried | result |
|---|---|
| Only the 46% of devices behind the far capacitor spill first, so that it stays open | No peak, but 674 kWh in broken cloud, against 129. |
| A lower aim just before the capacitors are due | 1.146 to 1.153 pu, and down to 0.87. |
| The vars' gains for the spill too | Ringing between 0.78 and 1.28 pu. |
| Holding a spill for 10 s before it eases | The taps answered it: 0.935 pu, and more sun lost. |
| Sharing a spill for a bus that its own roof cannot hold | 0.91 to 1.23 pu. Where vars backfire, a zone shares at most 0.3. |
| The usual fallback in a silence; or only its drop to neutral at 1.0 pu | Ringing up to 1.27 and 1.22 pu. So an overpowering zone lets go gradually, and at noon breaks promise 5 to keep promise 6. |
| With standby curves, no yielding of the guard | It mended 4 of the seeds that guided it. On 150 others, 29 were broken against 28. |
| Never giving up | 9 of 37 failing seeds mended, but two more broke voltage. |
| Longer waits for the plan; less gain; slower release | 1 to 6 of those 37 mended, with new breaches of voltage or harm. |

## What remains

- The long spells that were traced are of a customer or two beside the substation, whose regulator is set to 1.054 pu, with their own roofs at the limit.
- On a mild day the far capacitor's closing peaks 0.012 to 0.015 pu over no control. The test is an expected failure.
- J1 spends about ten times the curve's vars, since it shares one ratio until the taps have wound up. A noon of 400 s now costs it 6 of 457 kWh, where it cost none.
- The IEEE 34 never gives up, so nothing changed there. It still spills 7% in broken cloud, where the curve spills 0.4% and leaves bus 808 out of band throughout. Its evening peak with the source at 1.03 is a conflict at bus 890, and still breaks voltage and fairness.
- Seed 405013, which was late and unfair already, is now also out of band too often, by 0.0001 pu.
- A pause takes the curves off first. If all controllers restart 10 s into its wind-down, the fleet of seed 3301 peaks at 1.20 pu, and at 1.14 if a third die. Before, the pause itself gave 1.15.
- If that fleet's sun drops to a fifth at once, the vars hold voltage down to 0.882 pu for about 4 s. It was 0.931 before, and is 0.938 with no control.
- On a night at full load that fleet's longest spell fell from 150 to 64 s, but it is now also late and unfair.
- In 16 pauses on other feeders, the wind-down was over 0.01 pu better than none in 4, and 0.007 pu worse in one. It took up to 165 s where it gained nothing. A zone's swing does not tell those apart, and a controller sees no taps.
