# Compiling the plan, its merge and its frames

Decoding, `agree`, `claim`, `speak` and packing took 8.1 s of `noon`, and 9.1 s with `fsk150`. Their budget was 1.1 s. They now take about 3.4 s, with every command and frame the same to the bit. **The budget was missed.**
All figures are CPU time on a shared machine, whose runs differed by up to a third.

| | `noon` | with `fsk150` | IEEE 34, 156 lanes, µs a tick |
|---|---|---|---|
| decode and encode | 0.29 → 0.30 s | 0.35 → 0.16 s | 100 → 19 |
| `agree.listen` | 1.84 → 0.76 | 2.73 → 1.00 | 239 → 17 |
| `claim` | 3.03 → 1.19 | 2.96 → 1.03 | 372 → 25 |
| `agree` | 0.35 → 0.35 | 0.54 → 0.36 | 83 → 14 |
| `speak` | 2.29 → 0.78 | 2.22 → 0.56 | 394 → 22 |
| sizes of packed frames | 0.30 → 0.10 | 0.31 → 0.11 | 67 → 17 |

## The roofline

`noon` has 14.8 million lane-ticks and 8.9 million deliveries. These stages run perhaps 500 instructions for a lane and tick, which would be about 0.7 s.
But they touch about 24 lines of the cache, and the whole rule's 30 MB do not stay in it. A test in C fetched a line of such tiles in 35 ns in the order of a loop's fields, and in 5 to 8 ns at best.
So with one pass for each stage the floor is about 1.8 s, and memory sets it. We had guessed that it would be instructions.

## What each change gained

Stages were timed in a replay of 800 recorded ticks, as a ratio to a stage that had not changed.

| change | by itself |
|---|---|
| One lane's logic in scalar code; a frame decoded once; 48 levels compared and merged as one vector | 8.1 s to about 7 s, on a busier machine. `agree` and `claim` waited for memory at nearly every field |
| Reading a tile ahead, in order | `listen` −30%, `speak` −45%. Nothing for `agree`, which uses a part of each tile |
| Flat loops over a tile's deliveries, in place of a short loop for each lane | `listen` −25% |
| Visiting only the few lanes that speak, by a mask of bits | `speak` −15%, and −25% with the channel. LLVM had vectorized the rare paths, so that all lanes paid for them |
| Planning a tile's claims as vectors, and closing each tile as soon as it is opened | `claim` −25% |
| Counting a packed frame's bytes in one flat loop | −50% of that |

A lane needs only the maximum of its frames, and the age of the youngest that is behind. So nothing is kept for each delivery any more.

## What failed, or was left

- A cached ratio behind an `if` stopped the loop of `agree` from being vectorized, and doubled its time. Only `claim` uses the cache.
- Huge pages for all state gained nothing. Nor did reading the decoded frames ahead.
- Prefetching each delivery's plan took 17% off `listen` on `noon` and nothing with the channel. That is 0.15 s, for another intrinsic. It was left out.
- One kernel for all stages would fetch each tile once, and might save a sixth. It was not built: the test of the stages looks between them, and NumPy's `exp` must run in the middle.
- Compiling these stages takes about 35 s once. Of the 49 s for the whole rule, 9 s make machine code for inner functions that is never run.

## The same bits

The old rule ran beside the new one, and every field of both was compared at each tick. A tracer first listed the dtype of every local of the old code. It showed that a need was a single on the low side and a double on the high one,
and a double on both if its gain was the integer 1. `Claims.make_now_as_gained` and `as_fine_as` keep that; they can go when the seeds are next drawn anew.

Two things can differ in principle. The odds of standing in for a beacon use libm's `powf`, whose last bit may not be NumPy's; that flips about one draw in ten million at most.
And a claim now assumes that the levels which it raises already fade, as those of any frame that this rule sends do.
