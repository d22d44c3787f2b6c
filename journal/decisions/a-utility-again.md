# A whole utility, again

**Problem.** After [the first attempt](a-utility-on-one-machine.md), `run noon:150000` took 0.52 of 3a68a72's cores, 0.61 of its memory and 0.70 of its 99th percentile. The target is a third of each.
[The benchmarks](benchmarks-of-earlier-commits.md#one-machine) have later figures. This ended at 5.2 cores, 5.3 GB and a 99th percentile of 47 ms (45 to 52).

## The roofline

Milliseconds of a tick before these changes, by timers in a run of 47,000 devices on a shared machine:

| a host of 4,700 | | a grid process of 15,700 | |
|---|---|---|---|
| controllers | 5.7 | physics | 2.1 |
| radio model | 1.5 | taking answers, and catching up | 1.6 |
| reading; sending | 1.7; 2.9 | reading; sending | 2.4; 2.2 |
| zones' metrics; ledgers | 0.6; 0.4 | | |

By `perf`, a third of both was the interpreter, on caches that other processes had emptied, and 7% and 11% were SHA-256.

- **Latency.** A command waits for 7 ms of its grid process, 12 of its host and 4 of reading. That is the whole target of 25 ms in a usual tick. Each tenth tick took twice as long, and so did the five after the step, which alone fill a percentile.
- **Memory.** Objects take about 7.1 kB a device in its host, 2.8 in its grid process and 6.2 in the launcher, of which the live audit has 4.3. That is 2.4 GB of the 3.4 allowed, before blocks in flight. Each further host adds 38 MB, half of it pages that a fork has had to copy.

## Numbers of processes

Single runs of 47 s on a quiet machine with 32 cores, at "Take a second's chores off the path of commands, and seal a launcher's datagrams with GMAC". No command was late. The first two had to compile.

| hosts | grid processes | ms between their turns | cores | GB | median and 99th percentile, ms |
|---|---|---|---|---|---|
| 32 | 10 | up to 4 | 6.18 | 6.44 | 28, 53 |
| 32 | 10 | 0 | 5.77 | 5.86 | 24, 50 |
| 20 | 10 | 0 | 5.03 | 5.34 | 28, 53 |
| 20 | 6 | 1.6 | 4.48 | 5.07 | 31, 58 |
| 12 | 6 | 0 | 4.36 | 4.86 | 33, 61 |

Cores and latency pull apart, and no row is near 25 ms. The first row stays the default: larger hosts outgrow Linux's default socket buffer, and were not tried under changes or on a shared channel.

750,000 on 80 hosts and 32 grid processes should by that row take 22 cores. It took 29, and 89% of commands were late. The machine waited 108 s for its own host's cores meanwhile.
The live audit then starves, and the blocks that wait for it are probably why launcher and recorders held 22 of the 38 GB.

## What each change gained

I expected more of the first four. Together they did not move the first row above from the 6.4 cores and 53 ms of before, and none was timed alone.

| change | what it went at |
|---|---|
| Blocks go to the recorder after the tick's measurements, and a host does no chores while it gathers a tick | the slow tenth tick. The ticks after the step set the percentile all the same |
| The zones' metrics are one compiled pass | 6 ms of a host in each second |
| A host works out its word on a ledger only when that changes | 0.4 ms a tick |
| GMAC among one launcher's processes. It had lost for a nonce of our own making; now the nonce is 96 random bits, as the standard has it | SHA-256. Separate machines keep HMAC, and gain nothing |
| Regions share the rows of events that have no selector | Each switching copied every row, in every process: 1.7 GB for a grid process of `storm:150000` |
| The check before a run, commissioning, placement and the shares use several cores | `prepare noon:750000` took 106 s, and takes 63 on a busy machine |
| A launcher's processes take no digest of the scenario | Each read the whole fleet's tables: a host needed 0.15 s and 110 MB to start among 30,000 devices, and 1.7 s and 740 MB among 750,000 |

**What failed.** A fork copies 18.8 MB of its parent's pages, and I blamed the allocators for filling holes in them. Plugging the holes first saved 1.7 MB, and warming OpenSSL and a first node 1.6 more. Neither was kept.

Re-rating at 150,000 went from 651 a second, a 99th percentile of 1.24 s and 0.21% late commands at d0f471c to 501, 5.0 s and 0.002% at d669de9. Each is one run, and I did not trace why.

## Growth

`python benchmarks/fleet_growth.py OUT`, once on a shared machine: microseconds of processor for each device. Records have 10 quiet seconds, and `status` asks hosts that wait for their grid.

| devices | 30,000 | 150,000 | 750,000 |
|---|---|---|---|
| `prepare` | 179 | 149 | 140 |
| `status --summary` | 32 | 17 | 12 |
| `check` | 113 | 67 | 55 |
| `report` | 104 | 45 | 41 |
| live audit | 30 | 26 | 23 |
| the dashboard's world; one state | 2.3; 1.7 | 2.5; 1.5 | 2.5; 1.3 |

The hosts' start grew faster, by the digest above. The audit of a record that rolls still loads the whole scenario once for each grid process and period.
