# Why `simulate` was slower on the idle machine

`simulate noon` took 0.29 to 0.39 of 3a68a72's time where it was written, and 0.44 to 0.50 on the idle machine of the benchmarks. Both call their processor "AMD EPYC".
**One is a Zen 5, and the other a Zen 3, which has no AVX-512.** Huge pages work on both, nothing compiled in the run, and the system took 0.25 s. Those were the wrong guesses.

| seconds, one run each | Zen 5, shared | Zen 3, idle |
|---|---|---|
| controllers | 3.6 | 6.0 |
| all else | 7.0 | 7.5 |

Without masked instructions LLVM left every loop scalar that stores a flag under an `if`. `NUMBA_CPU_NAME=znver3`, with features to match, shows that on any newer processor.
But a tile needs no masks, since all 64 lanes are there. So loops are now shaped as for AVX-512, and each masked access becomes a whole one.

| control's ns for a device and tick of `noon`, replayed by turns of ten ticks | Zen 5 with AVX2 only | Zen 3 |
|---|---|---|
| before | 335 | 350 |
| whole accesses for masked ones | 321 | 336 |
| and loops shaped for 8 lanes with masks | 309 | 319 |
| for 16 (chosen) | 288 | 321 |
| the same without prefetches | | 476 |

With AVX-512 it takes 261, before and after. Interleaving, gathers and vectorizing straight code changed nothing.
By `perf`, Zen 3 runs the scalar loops about as fast as Zen 5, and takes up to twice as long for the vectorized ones.

LLVM's back end then made masked stores of about 260 whole ones again, and Zen 3 is known to run those in microcode. They are now volatile, which leaves none on a tile's fields.
That costs nothing on Zen 5. **Its gain on Zen 3 was not timed**, and the table is from before it.

With every later change, `noon` takes [0.40 of 3a68a72's time](benchmarks-of-earlier-commits.md#each-command) on Zen 3, and 0.45 on `fsk150`. Against the old run just before each, those are 0.38 to 0.45, and 0.42 to 0.51.
