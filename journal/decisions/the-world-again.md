# The world around the controllers, once more

Start-up, grid, radio, audit and record were over half of `simulate noon`, and two thirds on a shared channel. The aim was to halve their sum with every answer the same to the bit.
**That is missed on `noon`, and nearly met on `storm`.**

Processor seconds with `--jobs 1 --record light`, from 294e5eb1 to 398287d6, side by side on a busy AMD EPYC where runs differ by a fifth. `noon` has the medians of three runs, and `storm` one run of a commit just before.

| | `noon` | on `fsk150` | `storm` |
|---|---|---|---|
| imports | 0.7 to 0.7 | 0.8 to 0.8 | 0.9 to 0.6 |
| setting up, summing up and checkpoints | 1.3 to 1.3 | 3.2 to 1.9 | 12.3 to 6.1 |
| grid | 1.5 to 1.1 | 1.4 to 1.2 | 6.5 to 5.3 |
| radio | 1.1 to 0.7 | 3.5 to 1.7 | 10.5 to 5.4 |
| audit | 2.2 to 1.4 | 2.4 to 1.6 | 32.1 to 15.6 |
| record | 0.6 to 0.5 | 0.5 to 0.6 | 5.6 to 3.7 |
| **all but control** | **7.3 to 5.9** | **11.5 to 7.8** | **68.0 to 36.6** |

In `storm`'s column, writing checkpoints is counted in the record's row too, and taken off the grid's. With control's own gains, `compare cloud` on 4 cores went from 49 s to 29, in single runs.
A whole day of the IEEE 34 with 150 devices and members took 10.5 minutes there, in one run. [The benchmarks](../../docs/benchmarks.md) have times from an idle machine.
Those are worse: `noon` takes 0.50 of 3a68a72's time there and 0.29 to 0.39 here, and the day over 14 minutes. [Its processor is another](without-avx-512.md).

## Roofline

A device's tick moves about 600 bytes through the grid, 250 through the radio and 500 through record and audit: some 100 ns at 14 GB/s, or 1.5 s for `noon`. We spend 3.7. Two things lie between.
Control empties the caches at every tick, so each call of NumPy starts cold: the audit takes 1.3 s in blocks of 7 s, and 1.6 to 2.0 in blocks of one.
And the loops over packed commands and measurements cannot be vectorized: filling the measurements takes 54 µs when repeated at once, and 64 in a run. Imports and setting up add 2 s, in which no line has a tenth.

## What each change gained

Single runs, under a sampling profiler but for the first and last.

| change | gain |
|---|---|
| The heap is never trimmed, and lies on huge pages | all of `noon`: 16.0 to 14.3 s, and 13.7 to 12.3; 23,000 page faults for 125,000. Tried by glibc's tunables. The first touches make start-up slower |
| The channel's queues, carriers and copies stay in kernels, and a backoff is drawn only when needed | radio on `fsk150`: 3.3 to 2.2 s |
| Rivals are looked up by squares of the map, so the search no longer grows with a region's area | not timed apart, nor on a large region |
| Lists of neighbors by two counting sorts; shared neighbors counted only up to two; backbones keep their counts | setting up `storm`: 8.1 to 3.9 s |
| The audit's mesh is joined by a kernel, and a flood is drawn only when asked | `storm`: 3.2 to 0.9 s |
| The allowances of fairness widen their ranges in place | `storm`: 3.8 to 1.6 s |
| Delays are gathered by a kernel, and polls looked up only at a restart | `storm`: 1.8 to 0.3 s |
| The air's load is spread from the radios that sent | `storm`: 3.1 to 0.4 s |
| Owners' programs compiled, over the homes that have one | `storm`'s inverters: 3.2 to 1.3 s |
| The balanced network sums by prefixes | `noon`: 0.40 to 0.29 s |
| Silent devices' swings compiled, with all of the above | `cloud` under `local`: 21.3 to 11.9 s |
| A light record is written in groups of 100,000 rows (after the first table) | `noon`: 0.53 to 0.42 s |

The price is compiling: all that `simulate` imports takes 69 s of one core where it took 44, with control's new kernels.

Besides the fingerprints, both audits judged 13 runs whose records were spoiled at random, twice each. All findings were equal, with breaches of 16 rules among them.

## What failed

| attempt | result |
|---|---|
| Teams of 2,000 or 4,000 devices, to fit the L3 cache | `noon` in 12.3 and 11.1 s, against 11.7. The fixed cost of each tick takes the gain back |
| Blocks of 1, 2 or 15 s | None beat 7 s |
| The air's load by prefix sums over runs of rows | `storm`'s neighbors lie in no runs: 3.1 to 4.0 s |
| Writing each copy's record in the loop that hashes its link | LLVM used AVX-512's scatters: 0.33 s. With plain columns it takes 0.12 |
| A scalar loop over the silent devices alone | Quick for a few, but 4% of `compare`, whose rivals have no radio. It now runs over all devices, vectorized |
| Quicker compression of the record | Snappy saves 0.03 s, and nearly doubles the file |
