# Memory's bandwidth sets the size of a run

**Problem.** `run noon:750000` had 85 to 91% of its commands late on 32 cores, though its cost at 150,000 said that 23 should do. [The last entry](the-cost-of-real-time.md) blamed cold caches, and the live audit's one thread.

Two machines gave the figures here. The *quiet* one has 32 Zen 3 cores, and each of its figures is one run. The *shared* one has Zen 5 cores, of which these runs had three or five, beside a load of 50 to 90.

## The roofline

`benchmarks/trials/memory_wall.py`, on the quiet machine:

| processes at once | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| GB/s read, in all | 19 | 63 | 81 | 91 | 109 |
| GB/s rewritten, in all | 20 | 46 | 52 | 55 | 60 |
| arithmetic within the cache, for each | 3.4 | 3.4 | 3.4 | 3.4 | 2.6 |
| µs for a controller's tick, with its radio | 0.59 | 0.93 | 1.13 | 1.62 | 1.97 |

Four cores use three quarters of the memory's bandwidth. From there on a controller's tick grows dearer while arithmetic does not. With its state in the cache, the shared machine takes 0.28 µs for it.

A lane has 5.5 kB. At 750,000 that is 41 GB/s if each byte is rewritten once in a tick, of the 60 that there are. But a stage's values are read again by later stages, after megabytes of others have passed, and the wire, the physics, the record and the audit need their share.
At 1.97 µs the controllers alone take 15 cores. The ticks after a step cost a host twice the usual. So the fleet that fits is about half of 750,000, and more cores on the same memory would not help.

`benchmarks/trials/run_timeline.py`, which kills a tenth of the hosts at the step, except in the first row:

| devices | late commands: in the first 3 s, in the 3 s of the step, and otherwise | cores: hosts, grid processes, recorders, live audit |
|---|---|---|
| 150,000 | 0, 0, 0 | 2.8, 0.9, 0.5, 0.5 |
| 375,000, before this work | 36%, 6.0%, and 0.2% as the hosts return | |
| 375,000 | 0.36%, 0.94%, 0 | 7.3, 2.9, 1.6, 2.3 |
| 525,000 | 14 to 81% throughout | 15, 6, 3, 4 |
| 750,000, with the audit on one thread | 87 to 96% throughout | 18, 7.5, 3, starved |

A later run of 375,000 by `benchmarks/run_cost.py`, for 60 s with five hosts killed, took 14.8 cores and 14 GB, and had no breach. But 1.0% of its commands were late: 5.3% in the first 10 s, and none at the kill.
So even that size does not always start under 0.1%. I did not trace it. That script also reads every process's memory map at 2 s and 6 s, which the other does not.

A cell of ten hosts steps all at once, so even 150,000 pay for the wall: a host costs 1.87 µs on the quiet machine, and 1.25 on five cores of the shared one, which gave those 95 GB/s.

**The targets at 150,000 are missed:** 2.8 cores, 4 GB and 30 ms. It took 4.5 cores, 5.65 GB and 58.5 ms, where it had taken 4.9 to 5.2, 5.4 and 54 to 60. The two audits' processes are what it holds more. On the shared machine, by `perf`, in ns for a device and tick; the target allows 1,870:

| | compiled kernels | interpreter | NumPy and copying | Linux | compression and MACs | all |
|---|---|---|---|---|---|---|
| hosts | 510 | 430 | 225 | 105 | 35 | 1,310 |
| grid processes | 65 | 175 | 165 | 85 | 20 | 510 |
| recorders | | 40 | 30 | 100 | 140 | 315 |
| live audit | 40 | 120 | 125 | 40 | | 335 |

Linux has 13% and the MACs 2%, so batched system calls and a compiled wire cannot close the gap, and were not built. Objects take 9.4 kB a device in its host and 5.7 in its audit, which is 2.3 GB before any interpreter, grid process or block.

## A cell's cost is flat

`benchmarks/trials/one_cell.py` starts one cell of a prepared cluster, and leaves the rest dark. So no second machine was needed.

| fleet | µs in hosts | in grid processes | a host's peak | a grid process: ready after, and memory |
|---|---|---|---|---|
| 90,000 | 2.8 | 1.07 | 209 MB | 4 s, 374 MB |
| 750,000 | 2.4 | 0.98 | 791 MB | 22 s, 951 MB |

The ticks are flat, and the start was not. Each host took a digest of the whole fleet's tables in one piece, for 2.5 s. That now takes 0.5 s and a megabyte at a time.
A grid process that is started by hand still parses all the tables, which takes half of its 22 s. Its record, its budget, the names that are taken and its live events all rest on them. Under a launcher they are parsed once.

## What each change gained

On the shared machine, with 75,000 devices.

| change | before | after |
|---|---|---|
| A frame finds its sender's links by an index, not by a binary search | 19% of a host in the ticks after the step, and 4% at rest | 1 to 2%, and 2% |
| The counters of other hosts' batteries are found without `np.isin` | 2.8% of a host | 0.4% |
| Zones' figures stay arrays until somebody asks | 3.7% of a host, with the other chores | 0.4% |
| A grid process that began a tick behind its time no longer cuts short the hosts' 100 ms, unless its next tick would be late | on three cores: 16% late in the first 3 s, and 15% at the step | 6% and 7%, with the first change; not timed apart |
| The recorder and the audit have a lower priority | | not timed apart |
| **An audit for each 75,000 devices, in a process that has only its own regions** | the audit starved above 300,000 | it took its 2.3 cores at 375,000. Each process costs about 0.1 GB |
| An order's event goes only to the audit of its zone's region | each order was shared out over the whole fleet's rows | not timed |

The audit is no thread of the recorder, though that would save a pipe: it may read the whole record again, and the recorder must never wait for that.

## What failed

The first three were tried on every other host of one run, beside the others.

| attempt | result |
|---|---|
| A heap that is touched beforehand and kept ([patch](the-memory-wall-room.patch)) | as many faults at the step, and 5% better in one run and 2% worse in the next |
| Room for a step's decoded frames, touched beforehand | the same: 11% better, and 4% worse |
| Huge pages for all of the interpreter's memory | 2 to 4%, for a copy of all that a fork shares |
| Answers sorted by counting, in one kernel ([patch](the-memory-wall-sorting.patch)) | 2.0 ms in place of 3.7 when the senders change, but 1.6 in place of 1.3 when they do not |
| zstd's fast levels, or LZ4, for the public columns | 23 ns less, for 45% more disk |
| HMAC from two states of `hashlib` | no gain |

**Next.** Step all stages for a few tiles before the next few, so that their values stay in a core's cache, and keep what few lanes use out of the tiles. Only fewer bytes will move the wall.
