# A tick's fixed cost, and a last try for a third

`simulate noon` was to take a third of 3a68a72's time, and a day of the IEEE 34 ten minutes. [Another entry](without-avx-512.md) has the part that depends on the processor.
Every answer is the same to the bit, in 43 fingerprints. Sixteen of them also ran with AVX2 alone, and with Numba 0.62.

Processor seconds of the whole command, with `--jobs 1 --record light`. The versions took turns of a fraction of a second on one core of a busy Zen 5, once.

| | `noon` | the IEEE 34 with members, 8:00 to 8:15 | 12:00 to 12:15 |
|---|---|---|---|
| before | 9.6 | 7.4 | 11.1 |
| A kernel reads its arguments' fields itself, where it made nine calls for each array | 9.4 | 6.5 | 10.1 |
| Newton's steps and their first guess are two kernels; a region's share is copied a second at a time, just before its audit; single-precision powers are summed without a copy | 8.8 | 6.1 | 9.7 |

The last row's first part acts only on the feeder, and the others only on `noon`. It also has a few edits of half a percent each, which were not timed apart. `storm:3000` gained 4% in all.

Only kernels are now optimized and made into machine code. Before, so was each function below them, at every level. All that `simulate` imports compiles in 107 s in place of 149, side by side on the busy machine. An agent's first start takes 81 s of processor in place of 100, and its largest child 342 MB in place of 377.

## Control's new work took that back

Timed by turns as above, `noon` then took from 1% less to 3% more than at 0a5b6a60, which was before these gains (six runs). On `fsk150` it took 5% longer, and `storm:3000` 1% less (one run each).
Of 12 s, sensing takes an extra 0.19, listening 0.09, claiming 0.05, speaking 0.04 and commanding 0.03. Sensing's and listening's new loops over lanes are vectorized with AVX2 too: they touch more fields.

Four more changes gave 2% there. The idle Zen 3 cannot show so little: in seven runs each, `noon` took 11.7 s (11.2 to 13.8) before them, and 11.8 (11.1 to 13.1) after.
Below are means of six sampled runs, by turns on the busy Zen 5; the exit's are of three runs of `noon:1000`.

| change | ms before | after |
|---|---|---|
| The grid solves only the 13,239 of 17,812 buses that lead to a device (with the rest of its step, and the audit's solutions) | 503 | 436 |
| The exit searches for no garbage, if the rule is a built-in one | 130 | 62 |
| The inverters' loop has no double, and so twice the lanes | 127 | 106 |
| The audit's roster skips a tick in which no device comes or goes | 29 | 13 |

## What is left

**A third is missed.** On the idle Zen 3, by turns, 0b61d4ea took 12.4, 10.4 and 9.8 s for `noon`, and 3a68a72 25.0 to 25.3: a ratio of 0.41, where it was 0.44. Runs differ by more than that gain.
The feeder's quarter of an hour at noon took 10.3 s there, in one run. Its whole day took 7.7 minutes on the busy Zen 5 with `--jobs 2`, which gives the audit a core, and 10.2 of processor where it took 11.4.

Half of `noon` is kernels. Many wait for memory: filling a measurement moves 130 bytes in 7 ns, which is what one core streams. A tick touches about 30 MB, and on the idle machine 12 MB fit in the cache but 24 do not.
A quarter is start-up and the end, with no line over 1% but imports. The rest is Python and NumPy from a cold cache.

A feeder's tick is 13% kernels and 58% interpreter. No function of Python has over 3%. `compare cloud` takes 110 s of processor, of which the audit has 38% and the rule `ratio` 10%; its 15 s on 4 cores would need half of that.

## What failed

| attempt | result |
|---|---|
| A scalar loop over the batteries alone, for their limits | control 3% slower with AVX-512, and at most 2% quicker without |
| On Zen 3: teams of 4,000 or 6,000 devices, to fit its cache; or blocks of 2 s | 10.8 to 11.8 s, and 10.1 to 11.2, against 10.4 to 11.4 |
| On Zen 3: prefetches that are non-temporal, for writing, into the second level, only in vector loops, or for a hearer's levels | each within 3% of control |
| Printing each distinct figure of the accounts once, and finding the guardians' common ancestors once | No gain |
| Keeping glibc from `rep movsb` on Zen 3 | 10.7 to 10.7 s, and 11.7 to 10.9: within the noise |
