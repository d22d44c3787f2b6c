# Beside a regulator that keeps its own settings

**Problem.** A regulator gives back whatever the zone does at the point that it holds. `schedule` answered by asking for more, until it had curtailed
3,441 of the 8500's 3,895 kWh in half an hour of broken cloud, and J1's taps stood at +16. The user's own regulators are the default, so the zone has to live with them.

All figures are from development runs of one seed. The published ones are in `docs/regulators.md`.

## What a lane is told

Commissioning lets the taps rest in light and full load, with and without sun, and gives each device the least strain that they leave it. That is enough for three rules:

1. It aims no further into the band than that, since the taps would take the rest back.
2. It spends no reserve on a bus that the taps hold, and nothing at all on one that the source holds. IEEE 34's bus beside the source had cost the median member 90% of their solar.
3. One raise may move the zone's far end at most 0.025 pu further than its own bus. A weak lane near the source had sagged that end to 0.895 pu.

No trend is believed behind a regulator: taps and the other phases look like weather. On the 8500's cloud with members, the trend cost 22 kvarh and fairness, against 8.4 kvarh and 100% fair without.
The exception is a narrow zone with members. IEEE 34's taps reach their end in the cloud, and without a trend 5 of 10 seeds were unfair; with one, none.

## When to give up

Those rules end the harm, but on J1 in measured sun a fair zone still loses to a curve with no radio. A common ratio moves the voltage at the regulator, so the taps
climb under each cloud and the zone never lets them come down. A local curve acts mostly at the far roofs, where the regulator does not look.

J1, 700 s of measured sun:

| design | customer-seconds | kvarh | promises |
|---|---|---|---|
| `local` | 1 | 77 | never fair |
| never give up | 524 | 214 | all kept |
| give up when the ratio is large | 388 | 121 | unfair |
| lift the cap once its own droop is spent | 1,189 to 2,900 | | unfair |
| give up on a held bus, a cloud while absorbing, or six taps against it | 84 to 100 | 100 to 114 | unfair |

The last is the default. It gives up fairness, a promise, for voltage, which comes first; the audit reports that as broken and nothing excuses it. The mark is zone-wide and lasts
600 s, because lanes that gave up one by one left the others fighting, and shorter marks ended between two clouds.

### Giving up later, under the rule with a wide guard

| it gives up | J1, 700 s: customer-s, kvarh | IEEE 34 in broken cloud | J1 at noon |
|---|---|---|---|
| when a cloud arrives while it absorbs, or after six taps | 1, 78 | unfair, with nobody near a limit | all kept |
| only after six taps while it absorbs | 206, 197; a tap runs to +16; needless curtailment | all kept | |
| after three taps within 2 minutes of absorbing | 1, 77 | all kept | unfair |
| **after six taps within 2 minutes of its own bus needing the zone; those under a cloud count double** | 121 to 143, 121 | all kept | all kept |

The last gives up on evidence alone, so it keeps fairness in more cases, and costs J1 a spell of 3 s. Of 22 generated feeders that broke a promise, never giving up for taps would have
mended 3, and trying for longer on a held bus 3. The latter raised the 8500's customer-seconds in its cloud from 221 to 404, and was dropped.

Those J1 figures hid two faults that only the whole half hour showed, with 2,476 customer-seconds. A ratio of +0.001, for recharging, replaced a curve of -0.3;
and when the 600 s mark ran out, every lane dropped its curve in one tick. A lane now adds the two, and renews the mark while its curve is at work: 900 s then cost 33, from 1,103.

At noon J1 was unfair in 7 of 8 seeds, since lanes aimed where the taps would leave them, 0.003 pu inside the limit, and one step put them out. Less gain or less guard
mended none. Ignoring that floor while it lies in band left 1 of 5, and a guard of 0.010 pu in place of 0.008 none of 8.
These changes together have a price that I saw only afterwards, on one seed each. J1's half hour of broken cloud went from a spell of 3.9 s and 270 customer-seconds (549287c)
to 33 s and 2,233 (2f75a33), and the IEEE 34's now breaks voltage too. Which of them costs that has not been traced.

## Buses near a source

- **Held or not.** Commissioning wrote a bus off if *power* could not move it. Behind a transformer vars move it seven times as far, and a town stayed out of band all night. It now counts both.
- **Room costs sun.** The IEEE 34's bus 808 moves 0.013 pu for all of its zone's sun, so the usual 0.002 pu of room spilled a sixth of it, and slowly given back that was needless curtailment.
  While they spill, lanes on a regulated feeder keep 0.0005 to 0.001 pu, and let go of twice their slack.
- **The reserve** was barred wherever taps would take it back, which left customers at 1.065 pu for the 15 s that those taps wait. It is now barred only where the setting may hold the bus out of band.

## What remains

- A fair design that beats `local` here would have to know which devices the regulator cannot see, and share among those only. That changes the fairness promise, and was not tried.
- Capacitors under kvar control close on any rule's absorption. On the 8500 most of the nine close within 20 s, and lift the far end past 1.15 pu for a second. No inverter can prevent that and stay in band; `validate` names them.
