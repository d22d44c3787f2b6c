# A tick across machines

## The question

Every earlier run on separate machines that kept time had each cell on one machine, so that a tick's traffic stayed on loopback. Outside testing gave each process a machine of its own, and over 90% of commands were late.
One machine cannot show what a network's queues and a tunnel's cores do.

**With 150,000 devices, real meters on `fsk150`, 20 hosts and 4 grid processes each on its own machine, and an MTU of 1,500: where does a tick's time go, before and after only changes are sent?
And do spells stay under 5 s, with a pause in 5 s and nothing lost, while a third of the hosts lose power at the sun's step beside a busy operator?**

That takes 25 machines: 20 of 2 cores, 4 of 4 and one of 8 for the operator.

## The question for more machines

**Do the brief's 1,000 hosts keep real time and lose nothing with an operator at work, in four cells and in the one cell of an upgraded cluster? And do 750,000 devices, now that a tick is lighter?**

A thousand hosts need about 150 GB, which one machine lacks. They fit on 16 machines of 8 cores, beside four of 4 for the grid processes and one of 8 for the operator. Ten of those 16 take a cell of the 750,000 each.

## The table for 150,000 devices

These are single runs of 130 s on virtual machines with AMD EPYC cores. They differ by a factor of two, others steal their cores at times, and their traffic goes through tunnels on those same cores.
`benchmarks/machines/spread.py` makes the figures. "Changes" is 8ee88669, with [only the changes sent](only-what-has-changed.md). "Later" is c720039e, on other machines, from which less was stolen.

**Before,** at e78a57e6, 57% of the commands that came were late, and over a third of the measurements got no answer at all. 246 of 400 ticks began late. That is from one grid process's log, since its trace was too large to fetch before the machines were given back.

Times are from when a tick was due, for half of the four grid processes and for the last. With four, the last is also the 90%.

| phase of a usual tick | limit | changes: half, last | later: half, last |
|---|---|---|---|
| commands taken in | 0 | 4, 8 ms | 2, 3 ms |
| physics solved | 1 ms (m) | 12, 20 ms | 9, 12 ms |
| measurements sent | 2 ms (w) | 18, 34 ms | 15, 19 ms |
| the last host has begun | 3 ms (r) | 30, 47 ms | 18, 29 ms |
| **commands read** | 7 ms (m, w, r) | **65, 86 ms** | **40, 51 ms** |
| the same in the worst tick of the sun's step | 7 ms | 156, 169 ms | 60, 81 ms |
| a command: typical, and the slowest 1% | | 42, 136 ms | 32, 98 ms |
| late commands | | 1.9% | 0.52% |
| the last command's time: computing | | 39% | 66% |
| sending | | 4% | 6% |
| waiting for a core, or stolen, or for a lock | | 20% | 4% |
| for the tick to begin; its host to begin; to be read | | 7, 17, 13% | 6, 15, 4% |
| why the last was last | | a machine with 0.54 cores stolen | the slowest machines, whose hosts step in 15 to 18 ms and not 11 |

- **(m) Memory,** at the 16 GB/s of one core: about 400 bytes for each of a grid process's 37,500 devices, and 5.6 kB for each of a host's 7,500, which is 2.6 ms.
- **(w) The wire:** 335 datagrams, at about 3 µs for the kernel and the MAC.
- **(r)** Half of the least round trip, which was 2 ms.

In the later run, one cell had 0.012% of its commands late and kept every promise that it exercised. The other had 1.0%, nearly all between 48 and 78 s and four fifths of them at one grid process. That one's machine had 0.35 cores stolen in the mean, and its four timed promises are unproven. No promise was broken, and the longest spell was 3.5 s.

### With faults and an operator

Seven of the 20 hosts lost power at 30 s, just before the step, and were started again 10 s later. The operator offered 100 changes a second with four hot devices, gave every zone a limit each 30 s, and ran three readers of `status --all`.

| | changes | later | target |
|---|---|---|---|
| longest spell | not known: a pause lay in that run | 4.1 s | 5 s |
| acknowledged changes, and how many were lost | 4,440, none | 3,924, none | none |
| a change: typical, and the slowest 1%, dead hosts' included | 2.5, 21 s | 2.5, 27 s | |
| a limit to every zone | 6.9 to 10.4 s | 7.4 to 7.6 s | 15 s |
| a pause of every zone, until the command has seen every inverter ramp down | 14.5 s | 9.0 s, in a run with no fault | 5 s |
| a host's start to its first command | not read | 4.2 to 6.0 s | |
| late commands | 5.4% | 3.2% | |

So many were late [after the hosts' return](../bugs/a-missed-limit-stalls-returning-hosts.md) that the timed promises are unproven. Only 56 changes a second were made, since each caller waits for its answer.

## More machines

| case | what happened |
|---|---|
| 750,000 devices with real meters and no shared channel, a cell to a machine, at 3081213b | In the first 60 s, 0.06% of commands were late, and the loop took 40 to 46 ms. The longest spells of the cells were 3.1 to 5.4 s. A limit to all 2,368 zones took 31 s. While it and a pause were being given beside a reader, up to 37% were late, and 3.5% over the run. The run ended before the pause did |
| 1,000 hosts in four cells | [A quarter of the commands were late](../bugs/greetings-grew-with-the-square.md), and 2.4% after that was mended. With an operator, 5% were. None of 666 changes was lost. A limit took 17 to 24 s and a pause 25 s |
| 1,000 hosts in one cell | [Hosts crashed](../bugs/a-thread-for-each-name.md). After that was mended, 3.1% were late. The start took over two minutes, as each host links with 999 others. `status --all` took 3.8 s |

The thousand hosts kept their 16 machines 85 to 95% busy, so those late commands say little about a machine for each. In three of the five runs the operator's script stopped at its first `status --all`, which lacked a device's rating. A controller that is still starting has no rating to tell, and the script did not wait for that. It now does. Those runs were not repeated, so that cause is inferred from the code.

## What stands in the way

1. **Stolen time.** A loop of 40 ms leaves 60 for a machine that stands still, and these do so for longer. A plain loop of 16 ms took up to 65 after a sleep, and up to 32 when it never slept. Spinning would cost a core for each process, so it was not tried.
2. **Computing is now two thirds of the loop,** and the wire a sixteenth. A host's step is 11 to 18 ms, of which the radio model is 5 on `fsk150`. Its limit is 2.6. [No cheap gain was found there](a-hosts-tick.md).
3. **A cell on one machine has no spare time for all its hosts.** Each may work for the operator until 70 ms into the tick, and ten of them on eight cores then hold up each other and the grid processes. At 750,000 the hosts took 4.5 cores in place of 1.9, and their wait for a core rose from 3 ms to 23. That cause is inferred, and was not tested.
4. **Each change saves a grid process's whole state,** which is 8 MB. Under a stream of changes a machine wrote up to 160 MB/s.
5. **An order to all zones is one process's work,** and grows with the fleet.

## On one machine

These are three runs each, by turns, on 32 AMD EPYC cores with nothing else running.

| | e78a57e6 | 077352c5 | target |
|---|---|---|---|
| a cell by hand, with datagrams not joined: late commands | 19.3, 15.0, 19.8% | 0.01, 0.01, 0.00% | 0.1% |
| its busiest grid process, with its start | 1.02, 0.98, 1.01 cores | 0.36, 0.35, 0.34 | 0.5 |
| its slowest 1% of commands | 335, 244, 286 ms | 67, 58, 60 | |
| `run noon:150000`: cores | 5.02, 4.92, 4.71 | 4.76, 4.68, 5.21 | 2.8 |
| its slowest 1% of commands | 86, 53, 48 ms | 48, 47, 54 | 30 |
| its memory | 5.7 GB | 5.9 | |
| its start-up | 22, 20, 20 s | 18, 16, 17 | |

**`run` has not become cheaper.** Its long datagrams had already hidden the wire, and the hosts together now hold 0.1 GB more, as do the recorders. Its hosts alone take 2.8 cores, which is the whole target, and that is 1.9 µs for a device and tick.
Streaming a controller's 5.6 kB would take 0.35 µs. The grid processes take 0.9 cores, the live audit 0.5 and the recorders 0.5. So the target needs a smaller controller and half of everything else. The pipes to the recorders and the audit are about 0.5 cores of that by the profile, and shared memory for them was not tried.
