# Naming the setting that makes a feeder unholdable

**Problem.** The IEEE 34-node feeder ships with its source at 1.05 pu and the 8500 with a regulator at 126.5 V. No fleet can undo either, and the check before a run
said nothing of it, or advised splitting a zone: it kept the taps where they started, so it credited the inverters with a swing that the regulators take back.

## What to judge
The feeder is solved at its hardest moments, at five ratios within ±1, each with the switches brought to rest. Reserve is left out, since a setting should not be paid for in solar.

Where a regulator rests in its band is luck, worth ±0.008 pu, which is as much as the margins in question. So each solution is moved, by the linear model of ideal
regulators, to where it would be with every regulator in the very middle, and half the band then counts against the buses that it holds. The same model says which
regulator holds a bus: the one whose set-point moves it while all others hold still. That needs no knowledge of wiring, so open deltas and remote sensing need no code.

## How to search
| option | |
|---|---|
| Try one set-point for all regulators, on a grid | Cheap to write, but the 8500's answers at noon run from 120 to 124 V, and line drop compensation makes volts incomparable. |
| Center each regulator's customers in the band | It ignores what the fleet can do: the far end can be lifted, the bus beside the regulator cannot. And sections share a zone's ratio. |
| **A linear program over all settings and each zone's ratio at each moment** | Chosen. The sum of changes is its cost, so settings that need not move stay. It is not told of tap limits or capacitors, so up to three rounds re-solve the real feeder, and only a checked proposal is shown as holding. |

Only the last was built. Capacitors are discrete, so they are tried around it: by voltage, open, closed; then each override that proves needless is dropped.
With both ends of the day, `validate` takes 3 s on the IEEE 34, 10 to 12 s on the 8500, and 29 s on J1, where a capacitor hunts (7c698c4, a busy machine).

## What failed
- **Hunting at any ratio was a warning.** J1's capacitors hunt under full absorption in weak sun, which no controller would ask for. Only neutral and the least ratio that holds now count.
- **The first settings that held were returned.** With a 4.5 Mvar bank stuck on, that was a source of 0.965 pu: true, and absurd. A change of over 5% now sends the search on to the
  capacitors, and the smallest change wins. Likewise J1's hunting was first "cured" by set-points down to 119 V, which only moved the voltage out of the capacitor's way for that one load.
- **A margin on top of the half band** warned of the IEEE 123 in the cloud, where no customer ever leaves the band. The half band is the margin now.
- **The switch that moved last was blamed for hunting.** In a test it was the regulator that chased the capacitor. Every switch that moves within the cycle is named.

## One setting for the whole day
Judged on the scenario's weather alone, an evening's advice was a source of 1.11 pu. Adding the two ends of a day as moments seemed the whole cure. It was not: a hopeless
moment then dragged the others out of band, so each moment got its own slack, bounded by what the feeder's own settings give.

The second guess was that a setting is fine if the fleet could hold the band with it. Simulation said otherwise. The 8500's advice for noon, and 90 s of its evening peak:

| | lowest with no control, pu | customer-seconds out under control | left out of band at noon, at best |
|---|---|---|---|
| as shipped | 0.926 | 1,352 (2,657 with the later rule) | 0.028 pu |
| counting on the fleet's headroom | 0.871 | 8,220 | none |
| **moving nobody over 0.01 pu to where it needs the fleet** | 0.928 | 708 with the later rule | 0.015 pu |

The ratio that the linear program counts on is not the one that controllers find among regulators, and by evening the batteries may be empty. The price is that the 8500 now has no
advice that holds. Allowing every customer to end 0.01 pu out of band was also tried, on the cloud's advice: it put 464 out at the evening peak with no control, against 72 as shipped and 120 now.

Whether the advice works is in [docs/validate.md](../../docs/validate.md), from simulating each feeder with and without it.
