# A day on every core

**Problem.** A day took 16 minutes for 240 devices and 43 for the 8500, on two cores however many there were, and Ctrl-C lost all of it. A feeder is one region, and
[a tick cannot be made much cheaper](simulate-speed.md). What is left is to cut time. Controllers forget within a minute or two; batteries and taps do not.

## Carrying the charge
| option | cost, in serial runs without the audit | verdict |
|---|---|---|
| Every part starts with the scenario's charge | 0 | Rejected on paper. A zone returns its batteries when it is idle, and a part that starts at the target never would: on `day:small` that is most of the evening's work. |
| Run all parts twice, the second time from the first's sums | 1, side by side | Rejected on paper. It misses the return for the same reason, and leaves at most about 5 times on 16 cores. |
| A static estimate from the audit's least ratio | small | Rejected on paper. The default rule moves ten to seventeen times the least battery energy on that day, and a user's rule may do anything. |
| **A scout: the real controllers, serially, through extracts of the weather** | 1/15, of which most overlaps the parts | Chosen. It sees feedback, and works for any rule. |

The scout's extracts mattered more than I expected. A zone's mean charge at the parts' starts against the serial run, on `day:small` with the rule of b27fd7b, where it drifts 1.9 points on average:

| one extract in | blend + extract, s | counted, s | mean error, points | worst |
|---|---|---|---|---|
| 450 s | 10 + 20 | all 30 | 1.4 (over the whole run) | 8.5 |
| 450 s | 5 + 25 | last 5 | 1.35 | 9.1 |
| 450 s | 2 + 28 | last 10 | 1.27 | 7.8 |
| **900 s** | **5 + 55** | **last 20** | **0.80** | **3.3** |
| 1,800 s | 10 + 110 | last 70 | 0.81 | 4.9 |

I had guessed that many short extracts would be best, since they sample the clouds better. But a rule takes up work quickly and lets it go slowly, so weather that changes too
often overcharges the batteries. Each part then spent the surplus: the first row gave 26% more kvarh than the serial run. The chosen row gives 1.7% less, on the rewritten rule (69b1d48).

## The audit
One audit over the joined blocks would be exact, but it is a third of the work, which caps the gain at three. An audit that begins at the seam would start every deadline afresh there, and pass a
spell of 12 s that straddles it. So each begins 70 s early, more than the longest window of any promise, and its counts at the seam are taken off. `stitch.py` refuses a field
that it has no rule for, so a new finding cannot be dropped unnoticed.

## The planner's page
Its commands took 15 min 29 s on 16 cores at 8667c1b, over the fifteen that it is meant to take. Leaving `local` out of `hosting` gave 14 min 31 s, but that only drops the strongest rival from the answer, so the page keeps it. Both are single runs.

## What was given up
- Parts are the default, because a planner should not need to know of them, but they are labelled, and the cut is fixed so that no result depends on the cores. On one core they cost about a tenth more.
- A rare event can be missed. With the rule of b27fd7b, three hours of J1 with its own regulators reached 0.973 and 1.087 pu serially, and only 1.004 and 1.067 in parts: own controls
  remember for hours which side of their bands they came from. The promises' states were the same.
- With the rewritten rule (6ec18bc) the same hours broke the harm promise serially and kept it in parts, with a quarter of the curtailment. The scout gives a wind-up of taps a fifteenth of its time.
  A label does not mend a wrong verdict, so with own controls the default is serial, and the 8500's day gains its speed only with `--parts`.
- Faults and requests would need the registry's state carried too, so such runs stay serial.
- 28 parts on 16 cores are two waves behind the scout, and keep 11.5 cores busy. The [figures](../../docs/record.md#a-day-in-parts) are short of what 16 would give.

## Taps that remember

J1 from 11 to 14 h with own regulators, at 6cdde14:

| run | longest spell, s | curtailed kWh | taps | harm |
|---|---|---|---|---|
| serial | 45.3 | 26 | 82 | broken |
| serial, only the radio's seed changed to 2 | 7.6 | 63 | 118 | kept |
| the same, 3 | 7.4 | 75 | 108 | broken |
| 6 parts | 21.2 | 101 | 158 | kept |
| a scout that sees a third of the time | 10.4 | 32 | 130 | kept |
| parareal: parts redone from the true state before them, 5 rounds | 7.6 | 84 | 97 | kept |

I had blamed the scout. But two serial runs that differ only in lost frames have other taps after five minutes and do not meet again in three hours, so only a run that is exact to the
bit gives a seed's verdict. Parareal settled one seam a round, which is no gain, and with its fresh controllers still missed the breach.

An exact pipeline was not built: each tick of the controllers needs the grid's and the other way round. On the 8500 the grid takes 1.5 ms and the controllers 3.8, so even free controllers give
3.5 times. The target is missed by default, and such days stay serial.

Members remember too. On J1's day with 9,000 kW added, parts broke the voltage promise in half hours in which the serial run had nobody out of band. So default parts now stand only for a calm day.
That is a screen and no proof. `benchmarks/calm_days.py` looks for a calm run in parts that hides a breach; it has no result yet, since both sweeps ran past their time limit.

Auditing the first and last parts on idle cores took the 8500's 28 parts to 555 and 580 s, with 12.5 cores busy. 42 parts had not finished after 640 s, with a later rule on another machine of that kind.

## Going on

Every part, and a serial run is one, pickles its grid, controllers and audit at the end of a piece of the record. Hand-written saving would have to follow every change of a rule, and a restart with fresh
controllers gives another result. Plain pickling turns views into copies, so `snapshots.py` keeps each array's place in its memory. A list of allowed types cannot make such state safe to read, so it is sealed with a key
of the user's. It counts only for the same inputs and source code, and so needs no migration.
