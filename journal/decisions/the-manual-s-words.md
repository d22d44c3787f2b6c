# The manual's words

## The problem

Many rounds of shortening had squeezed the manual into the code's shorthand. A distribution engineer could not read "a pause lapses on an old disk if its grid process's data is lost too".
Several words had two meanings, and some had another one in the field: an *island* is a part of the grid that runs by itself, and not a part of a radio mesh.

## The choice

Every page was rewritten in whole sentences, with one glossary. Text in the pages, in `--help` and in messages follows it.

| was | is |
|---|---|
| spill; roof; sun, as energy | curtail; PV system; PV energy |
| cut | derating, partition, or loss of power |
| spell; shock | excursion; disturbance |
| swing; guard | voltage sensitivity; margin |
| member | member regulator, or customer |
| own regulators | autonomous regulators |
| record | device record, or run record |
| gateway | only the link to a control room; the computer beside an inverter is a box |
| island | group, or partition |
| job; caps | owner's program; stored power limits |

Options, keys, columns, log events, names of breaches and the `standby` field keep the old words, because scripts read them. The glossary says so where they differ, and `docs/corridor.md` translates the code's words.

Two options lost. *Device state* for a device's record would have disagreed with the breach `record lost`, and `state` is already a field of `status`. *Local control* for a regulator's own settings would have collided with the rule `local`.

Whole sentences cost length: these pages grew by about a tenth, although internals and the tables below were left out. No reader from the field has tried the new text.

## Figures that left the manual

### Switching

All of these runs use realistic meters.

**Two balanced feeders,** with 276 to 360 devices, were simulated once for each case at commit d02cf7d. Each cell gives the result with no shared channel, and then on `fsk150`.

| scenario | promises broken | time until all know, s | longest excursion, s | time until fair, s |
|---|---|---|---|---|
| a transfer at an evening peak | none | 9.2, 2.6 | 2.9, 2.7 | 28, 14 |
| a transfer at a bright noon | fairness, none | 7.7, 2.3 | 4.6, 3.6 | 14, 14 |
| an outage, after which inverters re-enter in 300 s | none | | 339, 341 | 12, 12 |

**Generated scenarios.** These are the [campaign](../../docs/campaign.md)'s `brief` seeds 9402000 to 9402049, with each kind of switching in turn (`benchmarks/switching_targets.py`, commit 9b51399). Their other faults and weather count too.

| target | met with no shared channel | met on `fsk150` | out of |
|---|---|---|---|
| No promise is broken. | 41 | 42 | 50 |
| The zones are fair in 30 s. | 43 | 46 | 50 |
| Every controller that keeps running knows in 10 s, whether or not it can be reached. | 23 | 26 | 26 transfers |
| Excursions are under 5 s. | 21 | 20 | 32 runs with no excused excursion |
| From 30 s on, it uses at most 10% more kvarh than a run that began in the new topology. | 12 | 10 | 13 lasting transfers |
| It curtails at most 10% more than that run, or 0.5% of the PV energy. | 12 | 13 | 13 lasting transfers |

With switches that report nothing or report wrongly (seeds 9301 to 9324, commit a2638cd), none of 48 runs broke any promise but fairness. Controllers found half of the unreported transfers.

### Changing a fleet

`python benchmarks/change_drill.py OUT`. The times are from a shared machine, and from before each cell handed over by itself. On hosts, ticks that were not recorded and time in which the simulated grid stood still count as out of band.

| options | runs | longest excursion outside the pause | longest time without a controller | audit |
|---|---|---|---|---|
| none, or `--hosts 8 --grids 2` | 2 | 6.2 to 8.0 s | 5.3 s | passed |
| `--devices 11400` | 1 | 7.6 s | 6.0 s | passed |
| `--kills 4`, on three cores, which kills each command and four processes with it | 2 | 16 to 17 s, or 5.1 to 6.0 s without the grid's standstills | 9.1 to 10.3 s | unproven |
| `--homes 6`, on agents whose standby curves alone would hold the band | 1 | none | 4.6 s | |
| `--homes 6 --kills 1` | 2 | up to 0.3 s | 10.0 s | |

### An hour with no end

`python benchmarks/endless_hour.py OUT` at 655ee56. These are the peaks in MB, over the 4 minutes up to each time.

| minute | record on disk | memory of four hosts | of the grid process | of the launcher |
|---|---|---|---|---|
| 8 | 934 | 443 | 156 | 388 |
| 28 | 1,275 | 451 | 154 | 393 |
| 60 | 1,295 | 456 | 154 | 404 |
| 68 | 1,305 | 456 | 155 | 397 |

### Promises under a survey

`benchmarks/survey.py promises FAMILY 1001 COUNT`.

| family | runs | runs that break a promise: plain, surveyed, with different luck | promises newly broken: surveyed, with different luck |
|---|---|---|---|
| `brief` | 100 | 4, 3, 3 | 0, 1 |
| `feeders` | 120 | 21, 21, 23 | 5, 6 |

### Advised settings

Each feeder was imported with `--seed 6021`. Its `noon` was simulated for 300 s with [realistic meters](../../docs/hardware.md) and a box on every inverter, at commit 285c6cb9. Each cell gives the longest excursion in seeds 71 and 72, and the mean share of the PV energy that was curtailed.

| feeder (PV systems, batteries) | IEEE 1547 | fairvolt | IEEE 1547, advised | fairvolt, advised |
|---|---|---|---|---|
| IEEE 34 (200, 50) | 300 s, 0.5% | 300 s, 15% | 17 s, 0.2% | 4.2 s, 0.0% |
| EPRI J1 (620, 155) | 262 s, 0.0% | 12 s, 8.5% | 4.0 s, 0.0% | 3.0 s, 0 |
| IEEE 8500 (2,400, 600) | 269 s, 23% | 197 s, 18% | 6.5 s, 0.1% | 5.3 s, 0 |

Those sheets did not yet widen bandwidths. With that, at commit 6ac651a2 and in seeds 91 and 92, the last column was 4.2, 2.7 and 4.8 s. The IEEE 34 and 8500 then kept every promise, and both runs on J1 broke only fairness.
