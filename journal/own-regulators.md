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

## What remains

- The target, half the customer-seconds of the better rival in every case, is met on the 8500 at noon (about 26,000 against 51,681) and missed in its cloud (about 300 against 141) and on J1.
- On IEEE 34 in broken cloud the audit still finds needless curtailment for a few ticks, 56 s into the run, while the zone works on the buses near the source (6fdfa4f, seed 1).
- A fair design that beats `local` here would have to know which devices the regulator cannot see, and share among those only. That changes the fairness promise, and was not tried.
