# The cost of a tick

**Targets.** A day of 35 devices five times as fast as 870f34c, and Harrowmere's `cloud` at 20 times real time (10 s) on one core, with the
same results. **Both are missed, and `cloud` has become slower.**

`fairvolt.simulate(scenario, control=RULE, jobs=1, record="light")` on one core of an idle AMD EPYC, the commits alternately, three runs each. The small
fleet is `fairvolt new` under 12 midday minutes of broken cloud.

| | rule | 870f34c | 5b961f6 | target |
|---|---|---|---|---|
| 35 devices, ms a tick | `none` | 1.27 (1.26 to 1.31) | 1.37 (1.32 to 1.67) | |
| | `schedule` | 2.21 (2.20 to 2.56) | 2.19 (2.17 to 2.37) | 0.44 |
| | `corridor` | | 2.30 (2.27 to 3.72) | 0.44 |
| `cloud`, s | `none` | 13.3 (13.3 to 16.0) | 16.4 (14.7 to 20.9) | |
| | `schedule` | 21.8 (20.2 to 26.6) | 24.3 (23.7 to 28.5) | 10 |
| | `corridor` | | 27.8 (27.6 to 37.4) | 10 |

Both targets lie below the cost of a run with no rule at all. The audit, the inverter model and the rule have each gained work since 870f34c, and
the trimming below only paid for part of it.

## Where it goes

The profile is flat: no line has 2% of either run. On `cloud` the rule takes 45%, the audit 17%, the grid 12%, the guards and the node 12% and the
radio 5%. A small fleet pays for NumPy calls, about a microsecond each, whatever their size.

## What was tried

Figures here are processor time on a busy machine, in three side-by-side runs.

| attempt | result |
|---|---|
| Fewer calls: early exits on empty selections, cached types, long axes last. Every command, frame and summary hashes the same. | Kept. In the rule it took `cloud` from 24.7 to 25.5 ms a tick down to 23.1 to 23.7. On the small fleet the gain is inside the noise. |
| Compile the tick's modules unchanged with Cython | 1.85 to 2.16 ms a tick against 1.63 to 2.06. I had guessed at a fifth, but the time is in NumPy and not in the interpreter. |
| Let glibc keep freed memory, again | 17.3 s against 16.5, in one run. |
| One guard as a Numba loop, for eight batteries | 1.3 µs against 12.2. Loading Numba and that loop takes a host from 42 to 166 MB, and adds 0.7 s to its start. |
| Skip ticks in which nothing changes | Not built. Sensor noise moves every filter and heartbeats keep flying, so no tick is provably empty. |
| Run the hours of a day side by side in one batch | Not built. Charge and heartbeats carry over, so the results would differ. |

Only Numba has the factor that is needed, and only if nearly the whole tick is rewritten as loops: rule, guards, radio, inverters and audit. Hosts would
then restart too slowly to find their commands still in force, and a thousand would not fit one machine. Keeping NumPy for hosts would mean
writing the controller twice, and `run` and `simulate` would no longer drive the same code. We chose to keep that. Several days or seeds do run side by side on several cores.
