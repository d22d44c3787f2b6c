# A whole utility on one machine

**Targets.** `run noon:150000` at a third of 3a68a72's cores, memory and 99th percentile, and `run noon:750000` in real time on 32 cores with a tenth
of the hosts killed. **All four are missed.** `benchmarks/run_cost.py` measures them, with the dashboard on.

| `noon:150000`, 60 s, on 32 cores of a quiet AMD EPYC; three runs each, alternately | 3a68a72 | 6cb0fb9 | ratio |
|---|---|---|---|
| cores | 12.5 (11.4 to 12.9) | 7.8 (7.0 to 7.8) | 0.62 |
| memory, GB, shared pages counted once | 10.3 (10.3 to 11.6) | 7.8 (7.7 to 7.8) | 0.75 |
| 99th percentile, ms | 98 (71 to 154) | 64 (54 to 72) | 0.65; the ranges overlap, and 3a68a72's two worse runs waited much for the machine |
| late commands | 0.51% (0.01 to 2.3) | 0.016% (0.013 to 0.039) | |

750,000 on 125 hosts and 30 grid processes, with 13 hosts killed, starts in 157 s and takes 40 GB, but needs more than 32 cores: 91% of ticks and 99% of commands were late, and the dashboard was dropped.
Safety held in both tries. In one the audit called durability broken, [most likely by a fault of its own](../bugs/a-stalled-host-taken-for-a-killed-one.md).

A host of 11 devices takes 25 MB in a run of 100, which would be 25 GB for 1,000. My one try of 1,000 gave no figure, since reading their memory took longer than the run.

## The roofline

A third of 12 cores is 2.7 µs for a device and tick, and 750,000 on 32 cores allow 4.3. Around the controllers, 175 bytes cross the wire (measurement 56,
answer 64, frames 55) and 80 go to the record and on to the live audit. A MAC at each end takes 0.2 µs, ten copies 0.15 and compression 0.1: **about 0.5 µs**.
The controllers' 6.2 kB take 0.2 µs to stream.

With 30,000 devices on five cores of a shared machine, a device and tick cost 2.7 to 3.7 µs. In a typical profile the controllers had 1.0, the radio model 0.2, the rest of the host 0.7,
the grid process 0.65, the recorder 0.2 and the live audit 0.25. **At 150,000 each of these roles costs about 1.7 times as much.** I did not find out why. A host then has twice the peers, each message costs about 100 µs
of Python on cold caches, and the 32 cores share one L3 cache and its memory.

In memory, the controllers need 0.9 GB at 150,000. The live audit takes 8 kB a device, and the 11 s of blocks that it keeps in case it must begin again take 9 kB: together 2.6 GB of the 3.9 allowed.

## What each change gained

On a shared machine, with 22,800 devices unless a size is named. Each is a single run.

| change | before | after |
|---|---|---|
| Hosts are forks of one warmed process; grid processes and recorders of another, which holds the scenario | a host 84 MB, a grid process 181, a recorder 125; start-up 11 s | 54, 86 and 65 MB; 7 s |
| `Shown` finds its rows by a compiled merge, not by `setdiff1d` | 7% of a host | 2% |
| A host sleeps until 20 ms after its step began, and then reads all its peers' frames | 3.8 to 5.2 turns a tick | 3.2 to 4.9: little, with six peers |
| Datagrams of 60,000 bytes within one launcher, with GMAC | sealing took a grid process 0.35 µs a device | 0.07 |
| The same with HMAC-SHA-256, as kept | | 0.12 |
| Answers put together in one compiled pass | 57 ns a device | 27 |
| 24 hosts for 150,000, not 43 (quiet machine) | 9.3 cores, 8.7 GB | 7.8, 8.1; the default is now 32 |
| Grid processes step 3 ms after each other (150,000, quiet machine) | 8.3 cores, 62 ms | 7.7, 59 ms. I had expected half the latency |

## The MAC

| µs for a text of | 100 bytes | 1,384 | 60,000 |
|---|---|---|---|
| keyed BLAKE2b | 0.4 | 2.1 | 53 |
| AES-GCM-SIV | 1.9 | 3.2 | 68 |
| AES-CMAC, 128 bits | 0.8 | 1.8 | 45 |
| **HMAC-SHA-256** | 1.0 | 1.7 | 36 |
| AES-GMAC | 0.7 | 0.9 | 3 |

GMAC ("Seal links with AES-GMAC, and send long datagrams within one launcher") lost although it is by far the quickest. It took its nonce from the start of the text,
which is a construction of our own, and one repeat would give the key away. HMAC costs about 0.15 µs more for a device and tick.

## What grew faster than the fleet

| cause | cure |
|---|---|
| The check before a run made a pass over the fleet for each zone: 35% of `prepare` at 750,000 | It studies bundles of regions, of 12,000 devices |
| Splitting the scenario made one for each region, and each grid process did that again for each live event | `Regions` sorts the fleet once |
| Each grid process loaded the scenario, and again under a lock at its end | Under a launcher they inherit one copy. At the end each notes itself in `run.json`. One that is started by hand still loads it once |
| `check` and `report` listed the record for each region, and `check` read all hosts' hearing | Once |
| Each region's live audit loaded the whole scenario to begin again | They share one reading |

`prepare` took 18 s at 150,000 and 106 s at 750,000; before, under a profiler, 25 s and 226 s. From the command to the first tick took 28 to 33 s, and 157 s.
`status` and the dashboard's page were not timed at size.

The report of 10 simulated seconds of 750,000 devices had 130 MB, took Chromium 21 s to draw, and 2 s for each frame. With the accounts packed and each pixel of the map drawn once, it has 100 MB, and takes 9 s and 0.6 s.

## The launcher's memory in a run with no end

It grew by 50 MB in an hour, which fits the audit's series: twelve small arrays for each second and region. Those are now packed. It also rose each time that the live audit began again, since the old auditor lay in cycles
and the allocators kept what had been read. With the hour shortened to 30 s on `cloud`:

| | at rest, after the 1st, 3rd and 6th start | later |
|---|---|---|
| as it was | 603, 667 and 688 MB | |
| tidied every 20 s | 504, 530 and 553 | peaks of 664 |
| tidied after each start, as kept (a later commit, which began 35 MB higher) | 551, 588 and 595 | 597 to 611 after the 16th; peaks of 641 |

A real hour was not run again.

## The launcher's memory at 150,000

The live audit kept the last 11 s of blocks, in case it had to begin again before the record held them. But an installation closes the record's open piece, so that start needs none.
The other two, a new hour and a change that no log announced, can wait: the audit keeps blocks only from then on, and begins again once the piece has closed.
The price is that a false breach from an unlogged change stays on the dashboard up to about 12 s longer. The verdict comes from the record, and is untouched.

On the same kind of quiet machine, with 32 hosts and 10 grid processes. The cores fell by other changes between the two commits, and 3a68a72 ran once, between our two runs:

| | 3a68a72 | 6cb0fb9 | d0f471c, two runs | ratio to 3a68a72 |
|---|---|---|---|---|
| the launcher, GB | 3.0 | 3.4 | 2.08, 2.07 | 0.69 |
| hosts, grid processes, recorders, GB | 2.45, 3.33, 1.54 | 4.4 in all | 2.5, 1.0, 0.65 | |
| all, GB | 10.3 | 7.8 | 6.26, 6.27 | 0.61 |
| cores | 12.3 | 7.8 | 6.35, 6.54 | 0.52 |
| 99th percentile, ms | 75.5 | 64 | 53, 53 | 0.70 |

What gave nothing, in single runs of 30,000 devices on a shared machine:

| attempt | result |
|---|---|
| Suspecting the film and the copies of the scenario | The cameras take 0.5 kB a device and the scenario with its regions 1.0, against 9 for the audits, by `tracemalloc` at 22,800 |
| Arrow on the system's allocator | 1.52 GB against 1.54 |
| That, with one arena in glibc | 1.49 GB |
| Looking for a hot spot in the loops outside `Node.step` | Most samples lie in the calls that wait and send. Sealing has 4% of a host's and of a grid process's, and the zones' metrics 2% of a host's. Nothing was changed |

Re-rating 30,000 of 150,000 devices took 46 s, where 3a68a72 did 5,542 in 60 s, but 0.21% of commands were late meanwhile. I did not trace those.

## What is left

- Teams of ten to twenty hosts span four or five grid processes, so every tick has hundreds of small messages. One compiled call that seals and sends all of a process's messages would take most of the Python out of that.
- The live audits still take about 8 kB a device, in many small parts. The largest is the 11 s of each bus's voltage by which shocks are found, at a seventh.
