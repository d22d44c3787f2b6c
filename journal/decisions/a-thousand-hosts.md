# A thousand hosts

## They did not start

The first `run` with 1,000 host processes on one machine had not reached its third tick after ten minutes. Each host tells each of its grid
processes once a second how much of the ledger it holds. For each such word the grid process went through the words of all hosts, which was 86% of
its time. A host that gets no answer repeats itself five times as often, so it never recovered. The tests have a few dozen hosts at most.

It now counts once for all the words that have come, and only if one is new. The quorum is the same. `tests/cluster/test_many_hosts.py` bounds the work.

## The question for separate machines

With that, 1,000 hosts run on 30 cores, which they fill to two thirds. But their first 20 s fall behind, so the audit calls every promise about
time unproven. They also share one launcher's key, where real hosts each prove a credential.

Do 1,000 hosts that are started one by one keep real time, and with it every promise, through real cuts and a real loss of power?
Ten machines with 100 hosts each are the fewest of which one is a tenth, as in the drill `cloud-and-step`. An eleventh has the grid processes.

## The answer

Single runs of `cloud-and-step`, with 4 grid processes.

| | one machine, at 7462faf | eleven machines, at 5788020 |
|---|---|---|
| faults | the scenario's (`field_drill.py scripted`, seed 9401) | real cuts and a real loss of power (seed 9402) |
| promises | no breach; those about time unproven | all six kept |
| longest spell | 1.7 s | 1.7 s |
| late ticks | 7.3%, nearly all in the first 20 s | none |
| late commands | 2.3% | 0.46% |
| latency, median and 99th percentile | 49, 164 ms | 23, 90 ms |
| cores | 21.5 | 32.3, of 88 |

A hundred hosts that are started apart take about 6 GB. After the loss of power they needed 22 s to be all back, on 8 cores.
The unfairness of the run on 1,000 machines below did not come again. It was of an older rule, and was not traced.

## Earlier runs

Virtual machines with one AMD EPYC core for each host and four for each grid process, joined by tunnels with an MTU of 1,500.
The tunnels use the machines' own cores, and their processors differ by up to a factor of two. Latency is that of the slowest grid process.

These are single runs of `cloud-and-step` under `corridor`. [The journal](real-time.md#the-first-drills-on-separate-machines) has earlier drills.

| | 100 machines, commit 39095b7 | 1,000 machines, commit 928262f |
|---|---|---|
| hosts, grid processes | 96, 4 | 996, 4 |
| safety, durability, fallback, no harm | kept | kept |
| voltage | **broken** in one zone of 36, which had 55% of its controllers dead or cut off: after 10 s three buses were still out, by up to 0.0031 pu | kept |
| fairness | kept | **broken**, for 12 group-ticks: one group at 163 s and one at 241 s, first by a spread of 0.056 and 0.053 where 0.04 is allowed |
| longest spell out of band | 15.3 s | 1.6 s |
| solar curtailed | 11.0 kWh of 4,021 | 4.2 kWh of 4,028 |
| messages, of naive: mean and worst second | 7.0%, 34.6% | 6.7%, 21.7% |
| ticks that a grid process began late; commands older than a tick | 0; 0.014% | 0; 0.013% |
| latency, median and 99th percentile | 8, 14 ms | 18, 32 ms |
| a host process, median: share of a core, memory | 3.3%, 48 MB | not measured |

On 1,000 machines the cuts and heals took up to 30 s to reach every machine, and the dead hosts were back at 254 s. Durability was exercised by restarts only: no operator made a request.

On one machine, at d3fe06e with seed 201, 96 hosts and 4 grid processes took 6.0 of 12 cores, kept real time, and kept all six promises. The longest spell was 1.7 s, 4.2 kWh were curtailed,
and messages were 7.8% of naive. That is one run, and no operator made a request in it.

On 96 hosts the verdict depends on which are struck. `python benchmarks/field_drill.py simulate --draws 40 --first-seed 201` runs the drill in virtual time:
at e7c67e5, 39 of the 40 draws keep every promise. In seed 201 one group is unfair for one tick. The run on 100 machines is older than [the roll call](../../docs/control.md#when-a-neighbor-dies). [The journal](real-time.md#a-zone-that-lost-half-its-controllers) has the cause.
