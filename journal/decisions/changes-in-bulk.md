# Installations and changes in bulk

## Problem
`enroll --csv` of new devices lost real time, and stopped at 1,000. `set-capacity --csv` made 93 changes a second at any size, since 96 threads each waited a second.
One installation cost the grid process 150 ms of commissioning, on the interpreter of its ticks, and each linked host a rebuild of 70 ms. Each also rewrote the whole ledger on every disk,
and the record's list.

## Roofline
A change is 12 entries and about 100 radio messages, which cost its hosts about 3 ms of Python together. So a host with 30 ms of a tick to spare carries 100 a second, and 500 a second
are 1.5 cores in all. It takes 0.9 s, nearly all of it radio delay, so 500 a second need about 500 in flight. An installation is one change and a ledger line of 1.2 kB. Commissioning,
a region's rebuild and a host's cost the same for one newcomer as for hundreds, so they must be shared.

## Options
| option | |
|---|---|
| Commission one device from its surroundings | A second version of `commission`, whose settings follow from the whole region. Not built. |
| Spare rows | A newcomer changes settings, links and the widths of tables, so most of the rebuild would stay. Not built. |
| A call for each change, from 768 threads | With 256 under way it cost the client 4.7 ms for each installation, so one process would stop near 200 a second. It was never committed. |
| A list that is answered whole | Its slowest device would hold up the rest. Not built. |
| **Rounds of installations, planned in another process; lists whose answers stream back** | Below. No quorum or message of the registry changed. |

## What each step gained
Installations on Harrowmere, by `benchmarks/change_bursts.py` on 5 or 6 cores of a shared, busy machine. Single runs, so small differences are chance.

| | a second | late commands |
|---|---|---|
| rounds, a planner at low priority, a ledger that appends | 97 | 38% |
| lists of changes; hosts begin changes as their ticks leave time; a compiled grid | 107 | 13% |
| wait for a whole round before growing; kept connections; enroll once hosts have heard | 162 | 6% |
| copy a host's state once, not three times (78 to 37 ms); a compiled rule | 154, 193 | 8%, 1.6% |
| a sliding window for the ledger; a host grows over three ticks; rare full collections | 131 | 0.65% |
| the API waits until a tick is answered | 150 | 0.62% |
| the planner keeps the scenario, and the API reads only new lines | 143 | 0.35% |
| one region grows in a tick | 144, 144, 137 | 0, 0, 0 |

## Result
| | 3a68a72, on 4 cores | now, on 6 |
|---|---|---|
| installations a second, and late commands | 0.7 in the first 25 s; 8.7% | 137 to 144; none |
| the same on 2 cores | | 74; 9%, and the longest spell was 0.9 s |
| changes a second on Harrowmere's 4 hosts; 99th percentile | 94; 1.2 s | 262; 1.4 s; none late |
| the same for 30,000 devices, which saturate 6 cores | | 337; 6.1 s; 0.097% late |

Saturated cores missed 0.1% by far during installations, until [they waited](#saturated-cores). The hosts of a team rebuild in the same ticks, and the checks that follow a change are not paced, only its start. Spreading a host's stages over random ticks, with a lower floor for changes, gave 6.5% at 48 a second, and was dropped.

On `fsk150`, in virtual time, 2,850 devices that were re-rated at once were all acknowledged in 2.5 s: mail keeps its budget, and the backup hosts' copies count after 1 s.
So the channel adds 0.6 s to the median and sets no rate. The worst place's load rose from 14% to 73% for 10 s, and was back at 19% after 80 s.

## Saturated cores
A trace of each tick on 2 cores showed what was late. A host's step takes 8 ms of processor, and each of its three stages of growth 15 to 30. All four hosts and the grid process grew in the same ticks.
Admission went by the step's own length, which hides the wait for a core, and a change's cost comes up to a second after its start. And installing ran at 200 a second, far ahead of enrolling.

Harrowmere on 2 cores, in single runs of 15 to 25 s. The machine was busy, and from the fifth row on other work shared those cores, so small differences are chance.

| | a second | late commands |
|---|---|---|
| before | 64, 45, 66 | 11.4%, 10.5%, 11.0% |
| leeway counts from the grid's beat; the rate of changes rises slowly and falls fast; hosts grow in turn | 39, 31 | 2.5%, 0.5% |
| installing leads enrolling by 150 and the last 8 s of answers | 31 | 0.5% |
| one save for a round | 22 | 3.0% |
| no lookup for a name that is on its way to this host | 28 | 0.2% |
| without the lead | 22, 32 | 2.1%, 1.8% |
| a fixed lead of 750, and at least one change a tick | 26, 31, 31 | 1.4%, 0.3%, 0.7% |
| **an idle host's rate follows its leeway; a lead of 900** | 30, 42 | 1.5%, 0.6% |

On 6 cores that makes 132 installations a second, and 245 changes with a 99th percentile of 1.5 s, against 248 and 1.4 s before. None was late. The lead of 150 gave 101 there, and a rate that always began at 2 a tick gave a 99th percentile of 2.9 s.
A wiped host among 10,391 installed devices has them back in 7 s, where it took 25, since it now grows by more than 500 at once.

0.1% is still missed. The grid process grows whatever the leeway, a host waits only 1 s for it, and a stage cannot be split. I blamed the ledger's window for the bursts that came with growing in turn.
They were lookups: each name that a host had not yet taken in cost a call to the grid process.

## A wrong final state that was none
With 16 clients for each of four devices, on 2 cores, 26 changes were given up after 30 s. Ten of them had taken effect, as "not acknowledged" allows, so the benchmark found all four ratings too low.
Repeating the 26 brought each device to exactly its number of requests, and no acknowledgment was out of order. The benchmark's clients now wait for 300 s.

## Wrong guesses
- I blamed the size of a rebuild, and it was their number. The ledger's window of lines arrived tick by tick, so a round made ten.
- Each word of a host's asked for a whole window again, and a host speaks after every read. That stalled hosts for up to 90 ms a round.
- Python's full collections took 50 to 110 ms once a host had 1,000 changed devices.
- In the grid process, 16 threads that wrote answers starved the tick: it gives up the interpreter at every datagram.
- With no limit, a thousand devices at one bus would all link to the same eight, and every row of a host is as wide as its widest. So a radio takes 16 later links.

## A ledger that appends
Lines are synced, and then a seal over the whole file. So a power cut leaves lines with no seal, which were never acknowledged, and a wrong seal still means damage.
With one sync, a power cut could have written a seal before its lines on every disk at once, and all would have been set aside.
A last seal that is damaged beyond recognition looks like an old disk, which the protocol allows for. It is logged as `unsealed_end`.
The checksum leaves out line breaks, so one more or less gave lines that were never written. A seal now has the size too. A file of format 1 or 2 has no size, so its lines must have the shapes that were written then.
