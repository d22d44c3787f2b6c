# Crews that take turns

**Problem.** After [the second attempt](a-utility-again.md), `run noon:150000` took 0.43 of 3a68a72's cores, 0.51 of its memory and 0.62 of its 99th percentile. The target is a third of each: 4.0 cores, 3.5 GB and 25 ms.
Fewer processes had saved cores and cost latency. Re-rating waited 5 s, and installations on `fsk150` made 1.5% of commands late.

## The cause, and the design

A host's devices lay on several grid processes whose turns were up to 4 ms apart, and it waited for the last. Teams of hosts overlapped, so no order of turns could help.

`run` now deals regions to crews of ten hosts and three grid processes, for up to 75,000 devices. Crews share no device. A crew's grid processes step at once, and the crews take turns. A zone still [spans ten hosts](wide-teams.md).
A host has a socket for each grid process, so 7,500 measurements fit Linux's default buffers; I had taken that limit for one of the whole host.
But by the record, one peer's frames reach 500 kB in the tick after the step, and an `rmem_max` of 212,992 holds 420. So there a host gets at most 6,000 devices. All figures below are with 4 MB.

## The roofline

Milliseconds of processor in a tick, by timers in the second run below:

| a host of 7,500 | quiet | the six after the step | a grid process of 25,000 | |
|---|---|---|---|---|
| controllers | 3.1 | 8.8 | physics | 3.0 |
| radio model | 1.7 | 5.0 | taking answers | 1.1 |
| reading, in 4 turns | 1.8 | 3.5 | reading, in 10 turns | 2.8 |
| 13 messages to 12 peers | 1.2 | 1.8 | 12 messages to 10 hosts | 1.4 |
| all | 9.9 | 21.4 | all | 10.3 |

By `perf`, a third of each is the interpreter, under a fifth the kernel, and 2% the MAC. So I did not build one compiled pass that seals and sends.

A host's objects take 9.3 kB a device at the step, of which 1.4 are decoded frames. A grid process has 2.5 and the launcher 6.1, and each fork copies 17 MB.
That is 3.2 GB before the interpreters, blocks in flight and what allocators keep. **A third of the memory is out of reach** without a smaller state for control and the live audit.

## Results

Single runs of `benchmarks/run_cost.py`. The first two had cores of their own on a busy machine, and the others an idle one with 32 cores.

| `noon:150000`, 60 s | cores | GB | median and 99th percentile, ms |
|---|---|---|---|
| before, on 8 cores | 4.58 | 5.38 | 28, 81 |
| crews, on 26 cores | 3.56 | 4.41 | 11, 24 |
| crews, idle machine | 4.12 | 4.57 | 22, 57 |
| the same with cores apart, on another such machine | 4.51 | 4.90 | 15, 55 |

In [three runs by turns](benchmarks-of-earlier-commits.md#one-machine), crews take 0.34 of 3a68a72's cores, 0.45 of its memory and 0.71 of its 99th percentile. **So the percentile did not gain**, and may have lost.
The idle machines had twice the latency for a sixth more processor time. I suspect that their scheduler queues a crew on a few cores.
"Keep each process of a large crew to cores of its own" cut the median, which supports that. It gained nothing in the percentile and took more cores, so it was removed.

| `noon:750000`, a tenth of the hosts killed | cores | GB | late ticks, late commands |
|---|---|---|---|
| 100 hosts and 30 grid processes | 30.1 | 24.1 | 24%, 66% |
| 40 and 20, for 50 s | 28.7 | 22.1 | 4%, 50% |

**Real time is missed.** Safety and durability held. A device costs 1.4 times what it does at 150,000, in recorders too, and whatever the number of processes. So the cores probably share too little cache and memory bandwidth.

## What each change gained

Only the first was timed alone from end to end.

| change | gain |
|---|---|
| crews, with hosts of 5,000 | a median of 15 ms for 100,000 devices on 8 cores |
| The radio's fates are tossed while a host waits | 1.3 ms off the path of commands, and 3.6 after the step |
| A region gets only its own saved nameplates | it went at 3.4 ms of every tenth tick |
| The launcher keeps no block that it has audited; rings of short spells grow on demand; recorders inherit their regions | the launcher went from 1.58 to 1.28 GB |
| A region keeps four blocks for a starved audit, and a few at a time may keep twelve. The record fills the gaps | launcher and recorders hold 9.5 GB at 750,000, where they held 22 |
| Newcomers get their places together, and links are matched by a merge | the longest relinking on `fsk150` fell from 143 to 45 ms |

I did not let the live audit wait for a first viewer. That would save about 1 GB in a benchmark that has none, and make a late viewer wait for minutes.

## Changes in bulk

Under a burst, each host synced a file of tallies for each of its grid processes in every tick. Tallies now rise in every third tick, and the client sends each parcel to its least busy host.
The long waits that I traced were all on five of ten hosts that shared eight cores, and which turned changes away.

| `benchmarks/change_bursts.py` | a second | 99th percentile | late commands |
|---|---|---|---|
| re-rating 30,000 of 150,000, on 26 cores | 611 | 1.4 s | 0 |
| the same on 8 cores, which it saturates: before; after | 187; 190 | 13 s; 10 s | 71%; 26% |
| re-rating all of them, idle machine: 131,543 in 300 s | 438 | 5.9 s | 0.002% |
| installations on `fsk150`, on 26 cores | 132 | 2.0 s | 0 |
| the same twice on the idle machine | 116, 105 | 3.9 s, 4.7 s | 0, 0.099% |

The worst tick of an installation still took 96 ms there, so a shared channel's links are now built a tick ahead. That was not timed on free cores.

**The whole fleet in five minutes is missed.** Each changed device checks its copies after about 3, 9, 21, 45 and 93 s, and then every minute. After 40 s of re-rating the registry took 13 ms of a host's tick, and its profile is flat.
Rarer checks would leave lost copies lost for longer, so I left them.
