# The grid and the radio, compiled

Grid, power flow and radio were 14% of `simulate noon`, and a third with a shared channel. On a feeder of 150 devices they cost more than the 0.25 ms a tick that a day in ten minutes leaves them.
Every answer had to stay the same to the bit. Figures are from a shared AMD EPYC, where runs differ by a third.

## Roofline

A device's tick moves about 600 bytes through the grid: 64 of measurement, 60 of command and report, 75 of record, about 200 of state and about 200 for its buses. It needs some 150 operations.
So memory binds: at the 10 to 20 GB/s that one core gets, that is 30 to 60 ns. Control empties the core's cache between two ticks, so none of it is found there.
The radio's 0.7 copies for each device and tick each miss the cache about twice. On 150 devices nothing but calls counts: about 1 µs for one of NumPy, and 2 to 4 for a kernel with 15 arrays.

## What each part gained

Grid and radio stepped alone, with made-up commands and frames, in µs a tick: the tenth percentile of 600 ticks, the best of three alternating runs.

| | NumPy | compiled |
|---|---|---|
| 11,400 devices: the grid's step | 544 | 308 |
| with polling, dead time and trips | 1,094 | 421 |
| taking commands and reports | 174 | 108 |
| the radio, 1,000 frames | 360 | 278 |
| the shared channel, 450 frames | 9,083 | 2,354 |
| the IEEE 34: the grid's step | 213 | 95 |
| taking commands and reports | 41 | 8 |
| the radio | 75 | 43 |

Inside `simulate noon` the grid takes about 100 ns for each device and tick, and the radio 55: twice what they take alone, and 2.4 s in all where 1.5 was the aim.

- **The channel gained most, by its algorithms.** Contention had been cut into steps of one frame's length to suit NumPy; a plain event loop on a heap gives the same starts.
  Reception finds a transmission's rivals once for all its hearers, and takes the path loss from two roots. Copies are sorted out span by span, and carry their link's number, not its name.
- **Porting the unbalanced flow's loops gained nothing** (33 µs a case before, 31 to 35 after): they were compiled already. Taking Python from around them gave 22.
- **The audit** recomputed each group's limits and each regulator's settings at every tick of a standing spell. With that mended and the lighter flow, such a tick went from 1.0 to 1.1 ms to 0.6 to 0.75, in six alternating runs.
- **`hosting` needed no new algorithm.** With control compiled too, it took 113 s where 3a68a72 took 475, in single runs with the source at 1.03 pu. On the IEEE 34 three rules take 87 trials of 400 to 2,100 ticks, and 0.15 s each to set up. A failing trial already ends at its first limit, and the answer is the first limit met, so no smaller size can be skipped.

A whole day of the IEEE 34 with 150 devices and members took 17 minutes in one run on the busy machine, where 10 is the aim. At its quickest a tick is 0.21 ms of grid, radio and loop and 0.28 of control;
the audit adds 0.15 to 0.75. A quarter of the audit is power flows, and the rest is NumPy calls for each second, spread over some thirty files.

## What failed

- Plain NumPy was already near the memory's limit on the radio without a channel. The first scalar loop was no faster. Our guess was that each message waited for its own cache miss, but neither a short first loop that only loads keys (kept, since it also drops the links that are down) nor a third pass that only compacts gained anything that could be measured.
- Five more small kernels for the grid's and the radio's bookkeeping took the IEEE 34's step from 94 to 90 µs, and were left out.
- A whole power flow in one kernel would have to sum its predictor's two dot products itself. BLAS sums them in another order, which changes last bits. It was not built.

Owners' programs, backup in an outage and sensor faults are still NumPy. Rivals in time are found by a scan, so a single region of 100,000 radios on one channel would pay about ten times as much for that scan for each radio as Harrowmere does.
