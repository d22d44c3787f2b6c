# Where the time goes

## The question for separate machines

`run noon:750000` has 87 to 96% of its commands late on 32 cores, and 525,000 fail too. [The last entry](the-memory-wall.md) blames the memory's bandwidth, which all of those cores share.
It found a cell's cost flat, but only with every other cell dark. One machine cannot tell whether that explanation is whole.

**With each cell on a machine of its own, do 750,000 devices keep real time, with under 0.1% of commands late and every promise, while a tenth of the hosts are killed at the step? And does a cell then cost what it costs among 150,000?**

**The size.** 750,000 devices are ten cells. A cell takes 2.4 to 2.9 cores in the mean. But its ten hosts step at once, for 24 to 39 ms each at the step, which is over 300 ms of work that is due in 100.
A borrowed machine has 8 cores at most, and they may be half as fast. So the test takes ten machines of 8 cores, and an eleventh of 4 for the operator, whose work must not be counted as a cell's.

The same machines then answer three smaller questions, in about half an hour altogether:

- How many cells does one machine take before it breaks? The same fleet runs on five machines and on three.
- What do a burst of changes through the step, and an order to every zone, do to it?
- Does `storm:150000` come through a real loss of power in four of its five cells, their grid processes included?

## The answer

**The cost is flat, and the target is still missed.** A cell of 75,000 devices took 2.5 to 4.0 cores among 750,000 (median 3.0), and 2.4 to 3.6 among 150,000.
0.89% of commands were late, where one machine has 87 to 96%. No promise was broken, and the longest spell was 1.1 s. Seven cells kept all six promises.
The other three each had over 10% late for some 10 s, so the audit calls their four timed promises unproven.

So the shared memory was the cause on one machine. But it hid two more: a cell's loop takes half of each tick, which leaves too little slack on a virtual machine, and a grid process's start grows with the whole fleet.

## The table

`noon:750000` for 130 s at c9957a3c, with a full record. A tenth of the hosts are killed at the step and started again 10 s later. Each machine has ten hosts and two grid processes, all started by hand, so a tick's traffic stays on its machine.
The machines are virtual, with 8 AMD EPYC (Zen 4) cores. They differ by a factor of two, and other machines steal their cores at times, which Linux counts.
It is **one run**, and the orders and requests are from a second. The column for 150,000 has two runs on two machines each, and a third for the operator's work.

`benchmarks/machines/` makes the figures. It notes the clock, the processor time and the wait for a core at each stage of each tick, and reads Linux's counters once a second. The cost of those notes is in the figures.

| phase | limit | half of the machines | 90% | the last | 150,000: half, last | up to the 90%, as measured | why the last was last |
|---|---|---|---|---|---|---|---|
| `prepare`, on one machine | 26 s (w) | | | 129 s | 21 s | 1.5 of 8 cores computing, a fifth of that in Linux; the rest idle | it ran on the slowest machine, and mostly in one process |
| start, until the hosts are ready | 5 s (w) | 4.5 s | 6.3 s | 6.8 s | 3.4, 4.7 s | 83% computing, 14% idle, no wait for a disk | slower machine |
| until the grid processes are ready | 5 s (c) | 27 s | 38 s | 40 s | 7.1, 9.9 s | 28% computing; 71% idle, waiting for two processes that each read the whole fleet | slower machine |
| until the first commands | 5 s (c) | 41 s | 42 s | 42 s | 7.8, 12 s | a machine that is ready waits for the others' beat | waiting for others |
| a usual tick, from when it is due: the last commands are taken in | | 4 ms | 6 ms | 7 ms | 4, 6 ms | | |
| physics solved | | 10 ms | 15 ms | 18 ms | 9, 15 ms | | |
| measurements sent | | 29 ms | 42 ms | 50 ms | 26, 45 ms | | |
| hosts have stepped | | 45 ms | 64 ms | 76 ms | 39, 71 ms | | |
| **commands read** | 6 ms (m) | **47 ms** | 67 ms | 81 ms | 41, 76 ms | of the last command's time: 36% computing, 21% sending, 4% on a disk or a lock or stolen. Waiting: 13% for a core, 12% for its host to read and begin, 8% for the tick to begin, 7% to be read | one machine, in 62% of ticks. It is among the slowest, and had 0.9 cores stolen |
| the worst tick of the step: commands read | 6 ms (m) | 100 ms | 187 ms | 212 ms | 66, 198 ms | 28% computing, 10% sending, 2% on a disk or a lock. Waiting: 30% to be read by a grid process that has begun its next tick, 20% for a core, 11% to begin | slower machine: its hosts take 41 ms where the quickest's take 20 |
| the step, until all are in band | 0.2 s (t) | 1.0 s | 1.1 s | 1.1 s | 1.0, 1.1 s | 53% computing, 44% idle between ticks, 3% stolen | slower machine |
| a killed host, from its start to its first command | | 2.6 s | 3.9 s | 4.2 s | 2.2, 3.5 s | not split | slower machine |
| a pause of all zones, until every controller has it | 0.2 s (t) | 18 s | 23 s | 26 s | 9.4, 9.5 s | 54% computing, 11% stolen, 1% on disk, 35% idle. No controller has it for 9 to 15 s, so they wait for the operator's one process | 3 cores stolen |
| its end | 0.2 s (t) | 20 s | 23 s | 23 s | 9.2, 10 s | 56% computing, 7% stolen, 38% idle | 1.5 cores stolen |
| the audit, of each machine's own regions | 6 s (w) | 16 s | 20 s | 20 s | 6.1, 8.8 s | 3 of 8 cores computing. For 9 s one core reads the whole fleet's tables | slower machine |
| **the whole job**: prepare, start, 130 s, audit | 167 s | | | **321 s** | 172 s | | |

| single requests, from 16 callers | limit | typical | slowest 1% | 150,000 |
|---|---|---|---|---|
| a command, from before the physics until it is read; 965 million | 6 ms (m) | 38 ms | 120 ms | 35, 194 ms |
| a device's status; 800 | 2 ms, a round trip | 81 ms | 284 ms | 69, 142 ms |
| a change of rating, until it is acknowledged; 142 | 0.2 s (t) | 0.73 s | 1.5 s | 0.69, 0.79 s |

The limits are counted so:

- **(m) Memory.** A controller has 5.5 kB, so a cell rewrites 0.41 GB in a tick. `trials/memory_wall.py` gave 49 to 83 GB/s on these machines' eight cores, and 66 in the median.
- **(w) Work.** The processor time that was measured, spread over all eight cores. It shows only what is lost by waiting, and the work itself could shrink.
- **(c) A cell's own work.** As (w), but of the same cell among 150,000, since it needs nothing of the others.
- **(t) Ticks.** One to measure or to hear, and one to act. The inverters' ramps and the radio's hops are left out.
- The whole job's limit is the sum of these and the scenario's 130 s. Copying the folder to the machines took another 15 s.

Over the whole run, a grid process's main thread spent 17% of its time computing, 22% sending and receiving, 8% waiting for a core and 54% asleep. A host's spent 13%, 8%, 5% and 74%.
Each machine wrote 29 MB/s and used 4.7 to 5.4 GB. No datagram was dropped.

## What stands in the way

1. **Stolen time makes most of the late commands, because the loop leaves little slack.** The same commands, by what was stolen from their machine in that second:

   | cores stolen | up to 0.25 | up to 1 | more |
   |---|---|---|---|
   | 750,000: share of commands, and how many of those were late | 58%, 0.17% | 34%, 0.39% | 8%, 8.0% |
   | 150,000 | 64%, under 0.001% | 16%, 0.64% | 20%, 14% |

   So even the quiet seconds miss the target at 750,000. The first 3 s have 24% of all late commands, and the step has 3.5%.
2. **A grid process sends for longer than the hosts step.** Its 37,500 measurements are 2,100 datagrams, each with an HMAC, on one thread. That takes 19 ms, where the physics takes 6 and a host's step 11. A launcher's long datagrams avoid it, but no network carries those.
   With four grid processes in a cell, on the same machines, the last measurement left at 20 ms in place of 26. The slowest machine's loop took 56 ms in place of 76, and 0.19% were late in place of 2.8%, for about 0.2 more cores. But less was stolen in those two runs, so only the first figure is sure.
3. **Three phases are one process that reads or writes the whole fleet**: `prepare`, a grid process's start and the audit's start. Those phases make up the 154 s by which the job is over its limit. A cell's folder with only its own tables would mend the last two.
4. **An order to all zones waits for the operator's command**, which took 37 s on four cores. Then it reaches a cell's hosts all at once, and up to half of the commands of those seconds are late.

The job as a whole is within twice its limit, but only because 130 s of it are the scenario's. The loop is at eight times its limit, and so is the start.

## At the limits

Single runs on the same machines.

| case | what happened |
|---|---|
| Two cells on one machine: 150,000 devices on 8 cores | 5.3 cores, 1.2% late, and all six promises kept. The loop took 70 ms, and 45% were late in the second of the step |
| The same under `fairvolt run`, whose cells take turns and use long datagrams; 60 s | 4.0 cores with the live audit, 5.4 GB, 0.026% late, 66 ms for the slowest 1% |
| Three or four cells on one machine | It breaks: 88 to 97% late. Grid processes wait for a core for 68% of the time and skip ticks, and the starved recorders leave holes |
| A cell's grid processes on another machine than its hosts | It breaks: 80% late. The 108 MB/s of a cell go through tunnels on the machines' own cores, and the wire takes 44% of a grid process's time. A real network was not tried |
| 2,000 changes a second are offered through the step, 60% of them in four zones; 150,000 devices | 334 a second were acknowledged, and only 24% of those in the four zones. They waited 8.8 s, and the slowest 1% 29 s. 15% of commands were late meanwhile. Every device then had the right rating |
| The same among 750,000 | 944 a second, which waited 3.7 s and 74 s. One machine had 4.7 cores stolen and fell 4 s behind, so the scenario ended before the ratings could be read back. Of the four cells with a busy zone, two had 0 and 1.2% late, and two on machines with stolen cores 33% and 96%. Two slow machines without such a zone had over 50% |
| A pause of every zone | 15% of commands were late while the command ran among 150,000, and 18% among 750,000. The following band's command got no answer in time for 17,519 of 150,000 controllers, and said so |

## The storm, with most areas dark

`storm:150000` ran as five cells on five machines, with its own kills of 15 hosts. At 97 s four of the machines were cut off and lost power, with their grid processes and all unsynced data. Only their records were on a disk that kept its cache.
They were started again at 159 s, while the front was still passing.

| | the cell that stayed up | the four that were dark |
|---|---|---|
| control | went on throughout | was back 8 to 14 s after their start |
| acknowledged changes, and how many of them the inverters lacked at the end | 161, none | 1,010, none |
| late commands | 3.7% | 0.8, 1.6 and 2.7%; and 35% on a machine that had 1.7 cores stolen |
| longest spell where capacity suffices | 10.0 s | 14 to 17 s |
| safety and durability | kept | unproven, since the record has a hole; see below |
| the four timed promises | unproven: over 10% were late at 62 s | unproven |

A change for a dark cell was tried again until its cell was back. Two of 1,173 were still under way at the end, and the scenario's operator had not come to the 149 that were queued behind others.

**So real time was not kept, and this run proves no deadline.** Stolen time is only part of it, since 2% were late in the quiet seconds too. In the storm some single ticks take a host 120 to 165 ms, where the usual one takes 11. After the return they take up to 850 ms, in the first 5 s.

A profile of `simulate storm:11400` shows what such ticks do. In its first 220 s, 395 ticks took the controllers over 25 ms. A third of their time went to passing on facts, such as the news of a switch, for which the interpreter reads each frame.
Another third went to following the switches: 74 times, a host built new settings and a new rule, for 0.1 s each. Both would have to be compiled, or done only for the rows concerned, for a storm to keep real time. The ticks after a return were not profiled.

The audit also called safety broken in three cells, and durability in one. Both were [its own errors](../bugs/false-breaches-after-a-dark-cell.md), which are mended.
