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

The last was the first default. It gives up fairness, a promise, for voltage, which comes first; the audit reports that as broken and nothing excuses it. The mark is zone-wide and lasts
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
These changes together took J1's half hour of broken cloud from a spell of 3.9 s and 270 customer-seconds (549287c) to 33 s and 2,233 (2f75a33). The next section has the cause.

### Which zones give up

Giving up was also why the rule broke more generated feeders than `schedule` did. The two extremes showed that no one answer suits every zone.
Campaign counts are of seeds 110000 to 110059, on which the design was chosen. Cells for J1 are the longest spell and customer-seconds of a half hour.

| design | `feeders` broken | with hardware | J1, broken cloud | J1, measured sun | 8500, noon |
|---|---|---|---|---|---|
| as above (6cdde14) | 17 | 27 | 33 s, 2,233 | 42 s, 3,603 | 27 kWh curtailed |
| `schedule` | 12 | 25 | | | |
| never give up | 9 | 22 | 7 s, 218 | 12 s, 5,490; harm; a tap at +16 | 59 kWh; harm |
| always on the curve | | | 0.4 s, 20 | 0.2 s, 0 | 26 kWh |
| **by the zone's swing** | 11 | 22 | 2.0 s, 176 | 3.1 s, 11 | 23 kWh |

What a fight costs is how far it can wind the taps, and that is the zone's swing. A usual regulator's range is 0.2 pu.

| swing | feeders | it gives up |
|---|---|---|
| under half that range | IEEE 34 and 123, most generated ones | never: its headroom ends before the taps are far up |
| over half | J1, at 0.12 to 0.13 | after six taps against it, or before it spills for a held bus |
| over all of it | IEEE 8500, at 0.27 to 0.33 | as soon as a held bus nears its limit |

J1's long spells had two causes, and the guard was neither. Three of its regulators take steps of half the usual size, which went uncounted, so phase B fought on for 440 s.
And a zone that gave up cut its common ratio to 0.15 while the wound-up taps waited 45 s to come down. It may now use all its headroom for a bus at the limit, unless its swing is over 0.2.
With the reserve allowed too, J1 was the same, but two of 80 generated feeders dragged a bus above their regulator out of band.

On 70 fresh seeds from 112000 the gain was much smaller. `feeders` went from 14 broken to 13, where `schedule` has 11, and `feeders+hardware` from 24 to 21, where it has 25.

A weak zone pays for staying fair. Behind a set-point that is too high it absorbs with all its headroom for good, and spills wherever that would bring a bus in, as promise 2 asks.

| also tried | result |
|---|---|
| Give up after three taps | J1 at noon was unfair, for no fewer customer-seconds in cloud. |
| No gain above 1, so that no overshoot sets off a tap | 20 broken with hardware against 22, and J1 no better: too little to tell. |
| Let a bus that one tap has put out wait for the plan | 9 and 21 broken against 11 and 22, but more harm, and 18% more customer-seconds on `feeders`. |
| A curve half as wide, once given up | The 8500's noon peaks at 1.150 pu and curtails 17 kWh, and its cloud takes half the kvarh. With real meters it ends the harm at noon. But the longest spell at noon doubles, and broken cloud has five times the customer-seconds and 147 kWh curtailed for 119. |

## Buses near a source

- **Held or not.** Commissioning wrote a bus off if *power* could not move it. Behind a transformer vars move it seven times as far, and a town stayed out of band all night. It now counts both.
- **Room costs sun.** The IEEE 34's bus 808 moves 0.013 pu for all of its zone's sun, so the usual 0.002 pu of room spilled a sixth of it, and slowly given back that was needless curtailment.
  While they spill, lanes on a regulated feeder keep 0.0007 to 0.001 pu, and let go of twice their slack. `spill-near-a-source.md` has the rest.
- **The reserve** was barred wherever taps would take it back, which left customers at 1.065 pu for the 15 s that those taps wait. It is now barred only where the setting may hold the bus out of band.

## What remains

- With real meters the 8500's noon does harm: it sags a bus to 0.89 pu.
- If J1's noon goes on for ten minutes, the taps wind up before the zones give up, and spells reach 8 to 17 s.
- `local` leaves fewer customer-seconds on J1 in broken cloud (90, in a spell of 55 s) and in measured sun (1). Only a zone that is always on its curve did as well, and that gives up fairness in J1's cloud and noon too, where every promise is now kept.
- A fair design that beats `local` here would have to know which devices the regulator cannot see, and share among those only. That changes the fairness promise, and was not tried.
- Capacitors under kvar control close on any rule's absorption. On the 8500 most of the nine close within 20 s, and lift the far end past 1.15 pu for a second. Under `local` the peak is 1.143 pu, and under the default 1.154 to 1.172. `validate` names them.

## Giving up later, to break fewer scenarios

On 100 generated feeders with own regulators the default broke 22 and `schedule` 16. About ten of the 22 are zones that gave up, most with an overrated swing.

| option | broken | bus-seconds | J1 in measured sun; 8500 at noon, customer-s |
|---|---|---|---|
| **as it is** | 22 | 4,254 | 55; 22,000 |
| give up only with a bus at its limit | 20 | 4,948 | 617; 24,000 |
| only with a held bus 0.01 pu out | 18 | 5,499 | 299; 29,000 |
| knots 5 s apart; or twice the allowance for a lost frame | 24; 25 | 4,486; 5,558 | |

Each buys fairness with voltage, which comes first, so none was taken. `schedule` never gives up, and 4 of its 16 do harm.
