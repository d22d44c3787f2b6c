# What was left after compiling: calls, waiting for memory, and Python's own housekeeping

With every part compiled, `simulate noon` still took two thirds of 3a68a72's time, where a third is the aim, and a day of the IEEE 34 took 17 minutes, where 10 is.
Each part's roofline had blamed memory. But `perf` showed that **only 47% of `noon` was compiled code**, and 7% of a short run of the IEEE 34. The rest was the interpreter, NumPy and start-up.

All figures are from a shared AMD EPYC, at a load of 10 to 50. Every command, frame and summary is the same to the bit, in 43 fingerprints, and so is the whole day's summary.

| `--record light`, wall time | 3a68a72 | before | now | aim |
|---|---|---|---|---|
| `noon`, one core, s: median and range of five alternating runs | 26.1 (20.7 to 28.4) | 17.0 (16.2 to 18.2) | 13.0 (11.6 to 14.1) | 8.7, **missed** |
| the same with `fsk150` | | 22.5 (21.5 to 24.9) | 18.3 (14.0 to 20.9) | 13.0, **missed** |
| the IEEE 34's day, one core, minutes, one run each | | 17.4 | 13.6 | 10, **missed** |
| the same with `--jobs 2`, which gives the audit a core | | | 8.4 | 10 |

## What each change gained by itself

| change | gain |
|---|---|
| A kernel checks its arguments in machine code, in place of Numba's dispatcher | Calling past the dispatcher took the IEEE 34's median tick from 634 to 440 µs, in turns of 50 ticks within one process. The checks were added after that, and not timed alone |
| Each access to a field prefetches that field of the next tile, in place of `read_ahead` | `noon`'s compiled code 9.4 to 7.1 s, side by side. `command` halved; `listen`, whose lanes are scattered, gained nothing |
| A kernel is kept without its bitcode, and its recipe is found sooner | Loading those of `simulate` takes 19 MB in place of 55, and 0.5 to 0.6 s in place of 0.7 to 1.0 |
| Garbage is collected rarely in `simulate` | It was 4% of `noon`'s samples, and is now about 0.1 s |
| Modules are not taken apart at its exit | 0.55 to 0.12 s |
| The census keeps a name's two words in one line of the cache | 0.67 to 0.42 s with `fsk150` |
| Placement takes the beacons from commissioning | The second survey was 3% of the samples with `fsk150` |

An agent's cold compiling went from 82 to 90 s of CPU, and its largest child from 362 to 373 MB, in one run each.

`read_ahead` had only gathered the wait in one place: the core still did nothing meanwhile. A prefetch beside each access asks for just the lines that are used, a tile early, and at the pace of the work.
In the source it would keep the loop from being vectorized, so it is put into LLVM's optimized text. That needs Numba 0.62, which is now the lowest: 0.60 turned out to make invalid code of the claims.

## What failed, or was left

- **Huge pages** for the whole heap, and a heap that is never trimmed: nothing beyond the noise.
- **Batches of 2,000 or 6,000 devices.** The first took 13% off compiled code, and added more than that in Python. The second took nothing off. A machine whose last cache is its own may differ.
- **Prefetching only in vector loops** gained 15% where all loops gain 24%. **Prefetching plain arrays** added nothing.
- **Non-temporal prefetches** won five pairs of five, by 4 to 22%. With the order of starting reversed, the gain was gone.
- **One pass for all stages** was not built. With 300 devices, all in the cache, compiled code took 366 ns for a device's tick, and with 11,400 it took 515. Prefetching recovers most of that difference.
  One kernel would also have to be compiled in one process, which a small box cannot afford.
- Vectors already had 512 bits.

## The roofline now

Of 13 s, about 6 are compiled code, and most of that is now instructions and branches: the scalar loops of `claim`, and each delivery's way through `listen`, `sense` and `speak`.
About 2 are start-up. The other 5 are Python and NumPy between the kernels, in the audit and in the record. In a tick of the IEEE 34, no line but a kernel's call has over about 2%.
So a third needs both halves to shrink by a third again: the audit's second as a few kernels, and a rule that visits fewer lanes.
