# Sensing, needs and acting as compiled lanes

**Problem.** In NumPy, `corridor` and its reading took 38% of the reference noon: 11,400 lanes for 1,300 ticks. This half (reading, sense, regulators, need, act) was given 0.9 s, or 60 ns for a lane's tick. Every bit had to stay.

All times are CPU times from a shared machine, whose speed changed twofold within minutes. Each pair was taken alternately.

## Roofline

The four stages hold 1,440 bytes a lane. By a count of the fields, a tick without regulators touches about 1,100, with those of the earlier stages. The whole rule outgrows the cache, so they come from memory each time.
A plain sweep of sensing's 7.4 MB ran at 20 to 24 GB/s. That makes **about 50 ns, or 0.75 s**.
Sensing, the largest stage, is 80 vector instructions for each lane, and takes 17 ns when its state is in the cache. So memory is the bound, not arithmetic.

It now takes 1.2 to 1.3 s when the machine is quiet, and 2.0 s when it is busy: **the budget is missed**. With members and 156 lanes a tick takes 58 µs. To get nearer, the stages would have to share one pass over each tile, or hold less.

## What each change gained

| change | before | after |
|---|---|---|
| Alias scopes beside type tags, so that loops with a branch are vectorized | 8 loops stayed scalar | 0; its time was lost in the machine's noise |
| The types of a kernel's arguments are found without Numba's `typeof` | 43 µs for `News`, 1.6 for a batch | 2 and 0.35 |
| `read_ahead` in sensing | 1.7 to 1.8 s | 1.0 to 1.15 s |
| `Sensed` holds the reading itself | 648 bytes | 549, and the same time |

LLVM ignores type-based alias tags on any access under a condition, and it turns selects into conditions by itself. Its remark is "too many memory checks needed". Scopes survive, so each bit of a field's hash now picks one of two.

Sensing takes a tick's frames first, and keeps only their lowest and highest voltage and a few flags. The rest is then free of branches. That is exact, because a rounded subtraction keeps the order.

## What failed

- **Prefetch instructions.** The processor drops most of a burst: 1,334 µs became 1,170 to 1,440. Real loads gave 935. Spread between the loops they gained half as much.
- **`read_ahead` in the other stages.** Regulators, need and act became 15 to 40% slower, and claiming did not change. They use too little of what it fetches, or find it cached.
- **Trusting the rule's fingerprints for shared code.** A reading with no `lone_pu` had worked out its margins in doubles, because NumPy made an array of the integer 0. Only the rivals' fingerprints showed the last bit that this changed.

## How it was checked

The old stages ran beside the new on the same inputs, and every field of the same name was compared in each tick, as was each call of `Needs.pushes`: in 43 scenarios, and in 91 tests of silence, restarts, wards and own taps.
Wherever NumPy had widened to doubles by accident, the compiled code does so on purpose, by `double`.

## Kept, although it looks wrong

Two steps of the regulators' stage run for all lanes of a batch if any lane needs them. So a lane with no regulator doubts a ward after 30 s of covering (`doubts_ward`) only if its host also has a lane beside own taps,
and one with `has_members` and no regulator triples `spill_swings` only if its host has a regulated lane. To mend that changes answers, so it needs paired counts.
