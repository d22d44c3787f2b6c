# How to compile a flat profile

`simulate noon` took 28 s on one core, and had to take 8. No file had more than 5.2% of that: the rule 33%, the rest of control 26%, the audit 13%, the grid 10%.
A tick of 150 devices cost about 10 ms, nearly all of it the fixed cost of some thousands of NumPy calls. So no kernel for a hot spot would do: the whole tick had to be compiled, and stay readable.
Figures are from a shared AMD EPYC with AVX-512.

## The layout

A made-up stage of 24 fields and about 100 operations, on 11,392 lanes:

| form | ns a lane | µs a call |
|---|---|---|
| NumPy | 120 | 91 |
| a Numba loop over 24 arrays | 18 | 3.5 |
| the same, with a record for each lane | 16 | 0.2 |
| the same arrays, declared not to overlap | 1.9 | 3.3 |
| tiles of 64 lanes, field by field | 1.3 | 0.3 |

The plain loops are slow because LLVM cannot prove that their stores miss their loads, and so does not vectorize. Both of the last two do.
Separate arrays would have kept `RowState` as it was, but Numba passes an array as seven words, and a claim needs some 200 arrays. A tile is one pointer.
So state that many functions share is in tiles, and plain arrays, declared not to overlap, serve the grid, the radio and the audit.

Tiles as a NumPy record read badly (`tile.out_s[side, i]`). `Lane` is a type of our own that hides the index, so a stage is written for one lane, with `if` for what is rare.
That costs about 700 lines on Numba's extension interface, some of which is not public. A new Numba may need a change there; `tests/compiled` would show it.

## What else was considered

| | why not |
|---|---|
| C | the rule would no longer be Python |
| Cython's pure Python | no inlining across files without declaring everything twice; a stale module hides an edited file |
| Numba's ahead-of-time compiler | it is to be removed, and checks no argument |

These were not built.

## The same bits

Hundreds of tests pin seeds, and any change of rounding flips some. So the port had to give the same bits, which also made `benchmarks/fingerprint.py` a proof of each step.
Numba widens `float32 * 0.1` to a double, where NumPy 2 does not. Wrapping some 1,500 constants would have cost the readability, so constants got a type that takes the precision of what it meets.
Two wrong guesses there: Numba asks only the *first* of two branches' types how to join them, and it takes a type's dtype from its name.

## Keeping the code

Numba's cache is renewed only when a function's own file changes, so a changed constant or callee in another file would run stale code. Ours is keyed by a digest of all that a function reaches.
Loading through it skips Numba's registries, which import SciPy's linear algebra:

| a process with one kernel | resident, MB | private, MB | first call, s |
|---|---|---|---|
| NumPy alone | 25 | 13 | |
| Numba's cache | 160 | 66 | 0.24 |
| ours | 109 | 40 | 0.008 |

## The audit

It was as flat: its largest line had 10%. One region of `noon`, replayed, with every verdict, sum and series the same to the bit:

| | ns for a device and tick |
|---|---|
| before | 178 |
| kernels for the table, spans, ratings, shocks, excuses, charge estimates and accounts; who talked to whom only when someone is silent | 130 |

About half of what is left is the fixed cost of some 1,500 NumPy calls for each second and region. Judging several seconds at once would halve that, but moves verdicts.
A block has 80 bytes for a device and tick, which one core could read in about 5 ns.

## Where it ended

With the whole tick compiled, `simulate noon` took 0.56 of 3a68a72's time on an idle machine, and not a third ([later figures](benchmarks-of-earlier-commits.md#each-command)).
The made-up stage above misled us: it fits a core's cache, and the fleet's 64 MB do not. Small fleets, which do, gained most: the rule's tick on 150 devices fell from 2.95 to 0.18 ms.
Stepping one region at a time, in batches of 3,000 or 6,000, gained nothing on a busy machine (16.4 to 17.5 s against 14.9 and 17.0). Fusing the stages, and a smaller state, are still untried.
