# The tick around the rule

All of control but the rule took 26% of `simulate noon`, about 7 s, and was to take 1.1. On the IEEE 34 the members' layer alone took 1.2 ms a tick, where all of control may have 0.25.
Figures are from a shared and loaded machine, where the same run varies by up to a half.

## The roofline

For each device and tick this part touches about 1.1 kB: its measurement (64 bytes, in five passes), its ratings and view (195), the inverter's model (250), and its command and report (60, copied once).
It does about 250 operations, and for a battery six square roots more. The rule empties the cache in between, so memory is the limit: at 20 GB/s that is 55 ns, or 0.8 s of `noon`.
The two main kernels take 38 ns a lane from a warm cache, and took 190 from a cold one.

## What each change gained

| | `noon`, s | IEEE 34 with members, µs a tick |
|---|---|---|
| NumPy | about 7 | 1,200 in the members' layer alone |
| two kernels around the rule, `observing` and `commanding`; the registry's quiet path; the members' layer | 3.3 | 300 to 320 |
| each tile read ahead in order; no hurry in a batch without a slow inverter; a command's tick noted while its measurement is in the cache | 1.8 to 2.5 | 200 to 340 |

The last three were measured only together. The census adds 0.6 s on a shared channel. It added 1.0 while it hashed a name for each delivery, and read each row's zone from its 532 bytes of settings.

Both targets are missed. `noon` is at two to three times its roofline, and a fifth of its bytes are `Stopping`, which every lane holds though a fifth are batteries. A batch of batteries alone would save most of those, but its lanes would
no longer be rows; it was not built. At 150 devices the kernels' own work is about 30 µs; the rest is some twenty calls and the Python between them, of which no line has 2%.

## The same bits

- NumPy's single-precision `exp` and `expm1` are not the C library's. Where the lag is learned, a kernel writes the exponents, and NumPy takes them in one call.
- The old code gave every battery's stopping distance in doubles if any battery of its batch had a delay, and else in singles. That is kept, as `any_delayed`.
- A rule's kW, kvar and ratio are now taken in single precision before the guards, and were after.
- A regulator's worst reading now never lies under -0.3 pu. It could only on a dead bus, where every comparison with it comes out the same.

## What went wrong

Splitting `Stopping`, so that each kernel sweeps only its half, gained nothing: 2.09 and 1.94 s beside 1.90 and 1.95 ("Keep a battery's lag apart from its stopping, so that each kernel reads less").

Saving and carrying state took a NumPy call for each field, and a field in tiles costs several times what an array does. No fingerprint shows that; a profile of a switching did.

| ms | NumPy | tiles, field by field | all cells of one size at once |
|---|---|---|---|
| new settings, 1 row | 6.7 | 43 | 13 |
| new settings, 3,500 rows | 95 | 145 | 63 |
| restart 10 rows of 300 | 3.6 | 18 | 4.5 |
| save and restore them | 1.0 | 12 | 0.6 |

## Memory

A device's state is still 5.6 kB, from 6.0: the rule now shares its batch's settings unless it has relays. Two thirds are the rule's own.

An agent took 57 MB, and then 202, of which 110 were private; `pilot short --homes 6` later showed 152. Compiling in its own process took it to 640 MB, and the compiler gives nothing back. So a child compiles until it has grown by 100 MB, and then the next.
That takes 80 s in place of 76. The largest child, which compiles the claim, reaches 374 MB, beside a parent with 60 MB of its own.
