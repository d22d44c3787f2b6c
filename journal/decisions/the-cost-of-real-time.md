# What real time costs, and what is left to gain

**Targets.** `run noon:150000` on 2.8 cores and 4 GB, with 30 ms at the 99th percentile; and `noon:750000`, with a tenth of the hosts killed, under 0.1% late on 32 cores.
**The first is missed, and the second was not shown.** All figures are from a shared machine at a load of 35 to 60. So versions ran side by side on the same six cores, and a latency says little.

## The roofline

[An earlier entry](a-utility-on-one-machine.md) found no reason why each role costs 1.7 times as much as in `simulate`. It is the cache. The same controllers, 7,500 in a batch, took 0.49 µs each when
ticks followed at once, and 0.84 with 100 ms between them. Spinning through the pause gave 0.80, so it is not the waking. In real time every tick begins cold: other work has pushed out both the lanes and the code.

| µs for a device and tick; 0.67 is a core at 150,000 | at the least | measured, in a cell of 75,000 |
|---|---|---|
| controllers | 0.35, to stream 5.6 kB at the 16 GB/s of one core | 1.07 |
| radio model | | 0.20 |
| a host's sending and receiving | | 0.52 |
| the rest of a host | | 0.30 |
| grid process | | 0.67 |
| recorder | | 0.36 |
| live audit and dashboard | | 0.33 |

The target allows 1.87. Controllers, radio, physics and the audit take about that much with no wire and no record at all. Outside the kernels, no line has over 2% of a host.

A team's width is part of the price. 47,000 devices took their hosts 2.3 µs each on ten hosts, and 1.5 on four, as a frame goes to about six of ten and is decoded at each. A host's fixed cost is only 1.9 ms a tick.
[Narrow teams lose whole zones](wide-teams.md), so the teams stay at ten.

Memory is about 8.3 kB a device in its host and 35 MB for each host, and 5.2 kB in the live audit with 0.3 GB for the launcher. That is 3.0 GB of the 4 before grid processes, recorders, blocks and the allocators' slack.

## What each change gained

| change | devices | before | after |
|---|---|---|---|
| One grid process for ten hosts, not three | 47,000 | 1.97 cores, 1.91 GB | 1.72, 1.78 |
| Larger hosts: 10,000 devices on each, not 2,000 | | 2.5 µs in the hosts | 1.75 |
| Arrays cross a pipe beside their pickle | 351 MB, alone | 0.55 s in the reader | 0.08 to 0.11 |
| That, a save without NumPy's copying and after the answers, and a grid process's heap kept; not timed apart | 47,000 | 1.55 cores | 1.52 |
| Cells take turns over the whole tick | | not timed: it needs a quiet machine | |

`run` now gives every 75,000 devices ten hosts and two grid processes. A host's death then takes 5% of 150,000 devices where it took 3%, but the same tenth of each zone that it touches.
With one grid process for each cell, 150,000 took 4.45 cores and 5.0 GB at a median of 27 ms; with two, 4.71 and 5.2 at 24 ms. Those ran one after the other, on all cores beside the load, and their 99th percentiles of 69 and 92 ms are the load's.
Two won for another reason: a host's rows from one of them should still fit Linux's default socket buffer, and a single one is busy for nearly half of each tick.

## The step sets the tail

In the four ticks after the sun breaks through, most radios speak, and a host of 7,500 takes 24 to 39 ms where it takes 13. Half of that is the rule, a fifth the radio model, and a fifth the wire.
Four ticks are 0.7% of a minute, so 30 ms at the 99th percentile needs hosts of about half that size, which costs cores. The two targets pull apart.

At 750,000 those ticks need about 4 core-seconds each, and 32 cores give 3.2. So by these figures they come late, while the mean of about 22 cores fits. A kill and the host's return made no command late at 75,000.
My one run at that size got 11 cores of the busy machine, and 95% of its commands were late. It began after 127 s and took 31 GB.

## A switch that moves costs more than a tick

In `storm:7500` as one batch in virtual time, the 30 slowest ticks took 130 to 370 ms, and the usual one 11. That was one run under the profiler, on busy cores.
Two thirds of the slowest twelve was `Controllers.with_settings`. Where a switch changes any relay or the width of a table, it builds every controller of the batch anew. That is not mended.

## What failed

| attempt | result |
|---|---|
| Huge pages and a kept heap for every process | 1.71 to 1.64 cores, nearly all in the grid process, which keeps its heap now |
| A kept heap for hosts and recorders | no gain, and 70 MB more for ten hosts |
| The step's ticks have 900 page faults each. Huge pages for the hosts' heap | 3 faults in the first, but it took 29 ms in place of 24 |
| Touching that memory beforehand | 760 faults, and no gain |
| A socket in place of the recorder's pipe | no gain |
| `vmsplice` | at best 0.03 µs for a device and tick; not worth keeping buffers alive for |

## Not built

- **Compiled sending and receiving.** System calls and the MAC are nearly half of the wire's share, so it could save about 0.35 µs. A grid process that is started by hand would gain more: with short datagrams and HMAC, the wire is about half of its work.
- **An audit by cell** saves nothing but one pipe. It is needed for another reason: the live audit is one thread, which has its hands full at about 300,000 devices, so at 750,000 the dashboard falls behind.
- **One `Grid` for all regions of a process** might save a fifth of that process. Its saved memory goes by region, and an installation would rebuild all.
- **A grid process that reads only its own part.** Its record has the whole fleet's tables, every order and live event is checked against them, and its budget is a share of theirs. So the record must be divided by cell first. It does keep the tables through a handover now.
