# Changes in a second

**Problem.** 150,000 devices on 20 hosts took 641 changes a second on 32 quiet cores, against a target of 2,000, and only 23% of them in the four busy zones. Cores were idle. Each host's one thread is the limit: it may fill half of a tick, so with 10 changes a tick, one may cost about 2.5 ms there.

## What each step gained

In virtual time on 10 hosts, with every host's work added up. "Spread" changes each of 2,850 devices once, and "busy" each of 640 about once a second. One run each, on a busy machine, so the times are rough and the counts exact.

| | spread: ms, radio letters, letters between hosts | checks of the next 3 minutes: the same | busy | acknowledged after |
|---|---|---|---|---|
| before | 2.8, 34, 20 | 3.7, 41, 40 | 2.1, 22, 9 | 0.7 s |
| checks in lists, and backup hosts count at once | 1.8, 16, 11 | 1.1, 0.4, 23 | 1.7, 16, 9 | 0.5 s |
| **and neighbors get their copy over the hosts' network** | 1.3, 0, 18 | 1.1, 0, 24 | 1.1, 0.1, 16 | 0.5 s |

The writes stay at 18, or 27 with erasures, since every copy is still made. The lists are short here, at three records each, and grow with a host.
The second row took 961 a second at 150,000 devices, still with 22% in the busy zones. Its code is commit e734cbf4.

## Checks

| option | verdict |
|---|---|
| Fewer checks | A lost copy would be found later |
| One digest for each pair of hosts | A holder also has proposals, and cannot tell which version is in force |
| **A list of holders, versions and checksums for each other host, twice a second** | Taken: `control/registry/stocktaking.py` |

A check by radio went on until all backup hosts and neighbors on two hosts had the record. It is now made only if the lists do not show just that, and silence shows nothing. Lists go out a second early, so the call comes no later than before.
A neighbor that lacks its copy is sent the whole record. By radio, one that had missed three changes never caught up while two others had.

## The radio

| option | verdict |
|---|---|
| One call in place of two | A neighbor that misses two changes running can no longer complete a summary |
| Neighbors get their copy at the first check | For up to 4 s, and for good on a busy device, an island would have no copy |
| **At the commit, one letter to each host that has a neighbor** | Taken. The radio is called once the backup hosts have been silent for 0.5 s |

The price is that an island, or a host with three of its four backup hosts down, needs 0.5 s longer. Scenarios on hosts now seldom try the registry's use of the radio, which only agents and islands keep.

**A slip.** A node took 2,000 letters from hosts in a tick, and in a simulation one node stands for all hosts. To retire a whole feeder then waited for the radio, and a pinned overvoltage grew from 0.019 to 0.033 pu. The limit now grows with the rows.

**Wrong guess.** I took the checks for the limit, since they were two thirds of the cost. But a busy device is hardly checked. Its cost was the 16 letters and 37 deliveries of the change itself.

## On real processes

24,000 devices on three hosts and four busy cores, so 8,000 on each host, as at 150,000. Processor time is in milliseconds a tick. One run each.

| offered | acknowledged, in busy zones | median wait | a host's main thread, all its threads | the grid process | late |
|---|---|---|---|---|---|
| none | | | 8, 8 | 11 | |
| 150 | 150, 61% | 0.7 s | 17, 24 | 25 | none |
| 360 | 319, 60% | 1.4 s | 28, 38 | 30 | none |

**That did not carry over.** At 150,000 devices on 32 quiet cores it took 1,013 a second in one run, with 23% in the busy zones, a median wait of 3.9 s and 0.12% of commands late. So the target is missed by half.
A host there has four backup hosts where these have two, and waits for two grid processes of 37,500 devices. One such cell, on nine busy cores, took 199 a second while a host's main thread used only 18 ms of a tick.
The grid process went from 17 to 38 ms. So I took the limit to be its save in every tick. **That guess was wrong**, as the next section shows.

## The limit is the hosts' pace

The stream of `benchmarks/operator_load.py` at 150,000 devices and 2,200 changes offered, with timers in every process, on 32 otherwise idle AMD EPYC cores.
Each row is one run, and the machine's speed drifted by a fifth between them. Times are means in milliseconds, for one process and tick. Every rating was right afterwards.

| | code | acknowledged, in busy zones | wait: median, 99% | a host's step: idle, loaded, 99% | its main thread, for each change | late |
|---|---|---|---|---|---|---|
| as built | before | 1,329, 24% | 2.9, 9.0 s | 13, 31, 48 | 3.5 | 0.05% |
| | with indexes | 1,270, 24% | 2.9, 8.9 s | 13, 28, 48 | 3.0 | 0.05% |
| a commit's save leaves out the motion, which is 61% of its bytes | before | 887, 23% | 4.5, 11.6 s | 15, 30, 47 | 4.7 | 0.03% |
| | with indexes | 988, 23% | 4.2, 10.8 s | 16, 29, 46 | 3.6 | none |
| hosts begin every change at once, whatever their leeway | before | 2,194, 48% | 0.75, 1.07 s | 15, 48, 72 | 3.6 | 0.75% |
| | with indexes | 2,193, 50% | 0.69, 1.03 s | 14, 36, 57 | 2.5 | 0.17% |

The smaller save showed no gain, though the machine was at its slowest then. With it or without, the grid process begins its ticks 1 ms after they are due, and its measurements reach a host at most 1 ms later than when idle.
As built, about 140 changes queue in front of each host's `Admission`, which lets in 5 to 7 a tick. Without that, the same disks and grid processes take all that is offered.

The indexes end two searches. Each copy for a neighbor went through all of the host's links, and each waiting change searched structured rows in every tick.
Those two calls were 2.6 and 1.0 of the 18 ms that changes added to a host's profile. The cost of a change fell in all three pairs, but the paced rate did not rise beyond the noise.

## The roofline

| resource | what changes need | the limit, in changes a second |
|---|---|---|
| syncs | Each tick with any change: 3 in the grid process, and on a host 1 for its records, 3 for its nameplates and 3 for each grid process's tallies. All changes of that tick share them. The slowest kind took 36 ms on average | none seen |
| the grid process | It writes 7.6 MB in each such tick, however many changes there are. That takes 20 ms of its main thread and 15 of another | none seen, but its disk must take 76 MB/s |
| a host's one thread | 2 ms of the step for each change, with 18 writes on the hosts that hold copies. Half a tick, less 8 ms until the measurements are in and 14 of control, leaves 28 | 2,800 on 20 hosts, if all ticks were alike |
| the same, as paced | The pace falls at each tick that ends after 50 ms, and the slowest 1% are 20 ms over the mean. So the mean ends at 35 ms | 1,300, as measured |
| ticks | A change takes about 7: to be admitted, copied, synced, confirmed, commanded, saved at the inverter, and witnessed. That is the median of 0.69 s. A device takes one at a time | 1,280 in the four busy zones, which have 886 devices |

So the target of 2,000 is missed by the slack that the pace keeps, and its 1,200 in the busy zones are 94% of what one change at a time allows. Unpaced, those took 1,100.
Paced, a busy device's change queues behind all others, which explains the 24%.

**The pace stays.** Without it, three times as many commands were late, and the sun's step adds up to 25 ms to a tick. In a model of the pace, to rise by the leeway in place of its square gives a fifth more changes,
for 4 ms more in the slowest 1% of ticks. To aim at 60 ms as well gives 2,400, for 15 ms more. Neither was tried on real processes.

**Next.** A host is idle for half of each tick, yet it serves other hosts' copies and takes in finished writes before it sends its commands. That is about a third of a change's cost, and could follow the commands.
A log of commits would spare the grid process's disk, but it is a new stored format and would not raise the rate here.
