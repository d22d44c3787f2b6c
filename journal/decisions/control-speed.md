# Halving control's tick

With every stage compiled, `Node.step` was still 44% of `simulate noon` and 35% of `storm`. It was to take half as long, with every bit the same. **Only `storm` reached that.**

Each case's inputs were recorded once, and replayed through `Node.step` alone. Versions took turns of ten ticks on one core of a shared AMD EPYC, whose speed changed by a third within minutes.
Times are CPU time, from one such replay each. A gain under about 3% is noise.

| mean for a tick, µs | before | now | ratio |
|---|---|---|---|
| `noon`, 11,400 devices | 4,519 | 2,864 | 0.63 |
| the same with `fsk150` | 4,606 | 2,677 | 0.58 |
| the first 250 s of `storm` | 12,716 | 6,289 | 0.49 |
| its 99th percentile | 199,000 | 41,000 | 0.20 |
| `noon:3500`, with 32 MB written between ticks, as in a host | 2,194 | 1,447 | 0.66 |
| the IEEE 34 with members, 156 rows | 464 | 355 | 0.77 |

## The roofline

One core streams a line of the cache in 2 to 3 ns, and waits 130 for one that nobody asked for. By a count of the fields a tick reads some 60 lines for each device, or about 150 ns.
With 320 devices, all in the cache, the kernels took 265 ns for a device and now take 175; with 11,400, 387 and 230. So instructions and memory are about level, and neither alone would give much.
The rest is Python, in which no line has 3%. It takes 0.13 ms a tick, and about 0.55 from a cold cache.

## What each change gained by itself

`perf` with line tables in the kernels showed which loops had stayed scalar, and which loads waited.

| change | gain |
|---|---|
| Vector loops find the few lanes that have something to claim, merge or settle. A plan notes its own claims, in place of a copy of every plan in every tick | 12% of `noon`, 14% with `fsk150`. Claiming halved |
| New settings build only the changed rows, and put them in place | 160 to 20 ms for 11,400 rows. About 85 when relays change, which still needs a new batch |
| State on huge pages | 6 to 7%. Earlier timings had been too noisy to show it |
| Prefetches into the first level of the cache, in place of the second | 5 to 7% |
| Prefetching plain arrays too | 1 to 4% |
| The census notes its names every 5 s, all at once | 31 to 7 ns for a device and tick, with `fsk150` |
| A batch's place is a slot, and a quiet tick's echoes take one pass | 3% of a host's tick, 5% of the IEEE 34's |
| Frames are joined in a kernel, and read without `view` | 6% of the IEEE 34's |
| Kernels are kept without the environments of Numba's helpers, which imported SciPy's linear algebra | 20 MB less in each process; loading 0.48 to 0.23 s, together with a quicker digest |

A letter of facts is now decoded once for all who hear it. That was not timed alone. An agent's cold compiling took 94 s of CPU and takes 98; its largest child stays at 370 MB.

## What failed, or was left

- **Wider vectors**, by LLVM's `vectorizer-maximize-bandwidth`: 14% slower.
- **Fewer prefetches.** None in scalar loops was 5% slower, and one for each field 6%. The processor loses some of any burst over two dozen, which repeats seem to make up for. Two tiles ahead gained nothing.
- **Asking for rare fields by name** gained 5% at most, and lost 3% in a host ("Try prefetching a lane's rare fields by name").
- **Constant strides** gained 2% ("Try prefetching by strides that are guessed when compiling").
- **Each kernel's own copy of its inner functions** gained nothing, though one of them had prefetched by another kernel's strides. It stays.
- **Comparing facts' digests without a branch** was no quicker. A longer loop has fewer misses in flight.
- **One pass for all stages** was not built. At the very most it could save the 55 ns between the two sizes above, a fifth of the tick.
- **A smaller state.** Tiles hold 4.5 kB for a device. The largest parts are ones that a tick never touches, so they cost memory but no time.
