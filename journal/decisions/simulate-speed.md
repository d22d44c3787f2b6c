# The speed of `simulate`

Target: `simulate cloud`, with its record and audit, in 20 s on one core. The work was done on a 32-thread AMD EPYC that other
work kept at a load of 10 to 23, where it ended at 27 to 31 s and we believed it missed. The same code on an idle machine of that
kind takes 17.9 s (17.8 to 22.6, three runs). Unless marked idle, figures here are wall time on the busy one, with the schedule rule.
The same run varied by up to 40% from minute to minute, so variants were run side by side.

## What moved it

| bottleneck | how it showed | change | before | after |
|---|---|---|---|---|
| a fixed cost for each batch | 114 devices cost 2 ms a tick, two thirds of it in the controllers; four regions pay that four times | a process steps up to 12,000 devices of its regions as one batch | 39.6 s | 28.1 s |
| the same, with a source for each feeder (36 regions) | | the same | 159 s | 39.8 s |
| auditing and recording 36 small regions | what was left of that | regions are merged up to 2,000 devices, whatever the number of jobs | 39.8 s, 820 MB | 34.0 s, 410 MB |
| a grid for each region, with sums in floats | 20% of the profile | one grid for the batch, [in fixed point](tree-sums.md) | 30.0 s | 28.3 s |
| reading the record back to audit it | `check` takes 9 s, and the audit itself 6 | the audit is fed the blocks that go to disk | | 3 s less |
| Parquet's defaults | 341 ns a row | [other encodings](record-layout.md) | 7.8 s | 1.6 s |

The first row has medians of 3 runs and the fourth of 6; the second and third are single runs. The last two are worked
out from separate timings.
The rows overlap: the first was measured with the fourth in place.

I had expected a region of 2,850 devices to be the faster unit, since its arrays fit the core's cache. For the
controllers and the grid it is the slower one. The audit works on ten ticks at once and gains nothing from a larger
batch, so it stays with single regions.

Who shares a batch depends on `--jobs`, and the result must not. So the fleet is commissioned once for all, the wires are
summed exactly, and the length of a block comes from the whole scenario. With 1 and 4 jobs, the records of `cloud` differ
only in `wall_s`. Tests hold that on a small fleet with crashes, and that the audit in memory equals the audit of the files.

## What did not

Page faults were a third of the grid's time in a loop of its own, so I had glibc keep freed memory (`mallopt`). On the
whole run that gave 28.1 s against 28.9 s, inside the noise. Removed.

## What is left

A sampled profile of a 31 s run:

| part | s |
|---|---|
| controllers, of which the schedule rule 9.7 | 12.1 |
| audit | 6.0 |
| grid | 3.9 |
| record | 3.1 |
| radio, registry and node | 2.8 |
| imports, generating the scenario, commissioning, summary | 2.3 |

No single line has more than 5%, and that one is the Parquet writer. The rest is many hundreds of NumPy calls a tick.

Two attempts on the controllers, which are the largest part:

| attempt | result |
|---|---|
| Fewer passes over memory in NumPy: long axes last, whole-frame copies, early exits. Bit-identical commands. | Idle, alternately: 17.9 s (17.8, 17.9, 22.6) before and 17.4 s (17.2, 17.4, 19.4) after. Kept. |
| A C kernel for the merge, the one loop over every frame (`benchmarks/merge_kernel.py`) | 0.12 ms a tick against NumPy's 0.18, in a step of 5.0. Not worth a compiler at install. |

I had expected the merge to dominate. Sending a twentieth of the messages had already made it small, and a kernel for the whole
step would be the rule written a second time.

## More cores, more devices

| run | jobs | wall, s | largest process, MB |
|---|---|---|---|
| `cloud:1140` | 1 | 8.3 | 170 |
| `cloud` | 1 | 28.1 | 345 |
| `cloud:114000` | 1 | 264 | 600 |
| `cloud` | 2 | 17.5 | 220 |
| `cloud` | 4 | 13.1 | 160 |
| `cloud --control ratio` | 1 | 48.8 | 357 |

Time is linear from 11,400 devices up, at 2.3 s for each thousand. Below that the fixed cost shows. It is also why four
cores give 2.3 times the speed and not four: each pays it again.

## The corridor rule

With `corridor` as the default, `simulate cloud` on one idle core went from 19.4 s (870f34c) to 29.7 s (4af97e1). Every published
figure depends on the rule's behavior, so only changes that keep each bit were allowed.

I had expected `plan_ahead` to be the hot spot still. Behind its prefilter it was an eighth of the rule, and no line had more than 4%.
The table has seconds under a line profiler on a busy machine, before and after the first step (da76e7f). The later run replayed the
rule's inputs alone, so all of its figures are somewhat lower: code that did not change shows about 40% less.

| part | what was slow | change | before | after |
|---|---|---|---|---|
| looking for a shock | a copy of ten seconds of history, then seven passes over it for each side | lanes last in memory; the history's extremes bound the test and clear most lanes | 1.92 | 0.29 |
| sampling the history | rows of 2 to 10 numbers | lanes last, both sides in one call | 1.11 | 0.21 |
| `_why` | `max(axis=1)` over two columns of marks | a flag for the lanes that hold a mark, which also spares sending and listening | 1.26 | 0.23 |
| taking stock, and the prefilter | gathering all lanes by index, when all are due | a slice, and so views; flat indexes into the plan | 2.34 | 0.80 |

Rounding is monotone, so the bound on a shock never clears a lane that the full test would catch.

| measure, alternately, three runs each | before | after |
|---|---|---|
| the rule alone on the recorded inputs of `cloud`, processor seconds, busy machine; 6fdfa4f and 745c225 | 18.3, 18.3, 19.8 | 11.1, 11.7, 13.5 |
| the same on `small` (240 devices) | 0.69, 0.63, 0.73 | 0.51, 0.49, 0.59 |
| `simulate cloud` on one idle core, wall seconds; 6fdfa4f and 745c225 | 28.6, 26.3, 26.7 | 23.3, 23.2, 21.6 |
| the same against the release; 870f34c and 745c225 | 23.6, 21.6, 20.8 | 24.5, 23.3, 25.3 |

At d518331 it was a tenth above the release's, and the target of 10 s [is still missed](benchmarks-of-earlier-commits.md#each-command). The rule
was still 36% of a sampled run at da76e7f, with no line over 1.5%, so even a rule that cost nothing would miss it.

`benchmarks/fingerprint.py` gave the same hashes at 6fdfa4f and 745c225 on `cloud`, `noon`, `small` and 25 generated scenarios of every family.
Those never reach recharging or a leap of the zone's clock, so the rule's output was also hashed in 80 behavior tests that do.

What did not work, or was left:

- `np.put` on flat indexes takes three times as long as assigning through a flat view (20 µs against 7). Replaced.
- `take(mode="clip")` saves 1 µs of 9. Not used.
- The droop costs a tenth of the rule on `cloud`, where hardly any lane pushes. Skipping lanes that are alone and idle would change
  the worst error that they remember, and so could change a later move. Not tried.
- Arithmetic that is in double precision by accident stays so, because single precision would round differently.

## Each command, against the first release

Wall seconds with start-up on `cloud` (11,400 devices, 200 s), held to that many cores by `taskset` on an idle 32-core AMD EPYC.
Each row's two commits were timed alternately, three times each; the table has the median and the range. Each runs its own default
rule: `schedule` in 870f34c and `corridor` in the later commit, which also judges a sixth promise. That is d518331 for `simulate`
and 4af97e1 for the other rows, from before `corridor` was [made quicker](#the-corridor-rule).

| command | cores | 870f34c | later commit | target |
|---|---|---|---|---|
| `simulate cloud` | 1 | 20.4 (20.0 to 21.0) | 22.3 (21.4 to 22.7) | 10, missed |
| `simulate cloud` | 4 | 10.0 (9.9 to 11.0) | 10.7 (10.0 to 11.3) | |
| `compare cloud`: five rules, now six | 4 | 33.6 (33.5 to 37.0) | 40.4 (40.1 to 41.4) | 15, missed |
| `compare cloud` | 32 | 13.2 (12.9 to 15.1) | 16.2 (15.7 to 17.5) | |
| `check` | 4 | 2.2 (2.2 to 2.8) | 2.8 (2.7 to 2.9) | |
| `report` | 4 | 1.9 (1.8 to 2.1) | 2.3 (2.3 to 2.7) | |
| `prepare cloud` | 4 | 1.2 (1.2 to 1.4) | 1.5 (1.4 to 1.5) | |
| `validate cloud` | 4 | 0.8 | 0.8 | |

The IEEE 8500 with 3,000 devices, in 180 s of broken cloud with the light record, on 4 cores and timed in the same way, takes 26.9 s (26.4 to 27.4) at 870f34c and 18.2 s (17.0 to 18.2) at 13eb981,
or 18.5 s with member regulators. Each commit imported the feeder itself. That is 1.5 times as fast, where the target is 5; at this pace 14 hours would take over an hour, not 20 minutes.
[The cost of a tick](fixed-costs.md) says why, and has the cost of a small fleet, which is unchanged.
