# Keeping real time

## Who keeps the beat

A host has no timer. It steps when a tick's measurements are whole, or 40 ms after the first of them. So its clock can be
anything, it waits safely without a grid, and after a stall it reads on to the newest tick before it answers.

A grid process that is held up makes good the time, at up to four ticks in 100 ms. Letting time slip would be simpler, but
grid processes would drift apart, and a host with devices in two of them would wait 40 ms on every tick. They tell each other how
far they are and follow whoever is ahead. Delay can only make another look behind, so that needs no leader and cannot run away.

## Nothing slow on the tick's path

The recorder is a process, not a thread: the tick makes many short system calls, and after each one a busy thread could hold
the interpreter's lock for 5 ms. It also finishes the record when the grid process is killed. A test once found it still
importing a second into the run, so the first tick now waits for it.

An inverter's epoch must be on disk before a controller sees it. Waiting for the sync would put the disk in the tick. Instead,
measurements show the last saved numbers until a thread has saved the new ones, which costs a restart one tick.

## Overload

Two runs had too little processor, by accident, on a 32-thread machine shared with other work.

| | 114,000 controllers, load up to 58 | 1,000 hosts, `noon`, beside a load of 24 |
|---|---|---|
| late commands | 23% | 19% |
| the grid's worst lag | 3.7 s | 208 s |
| safety, voltage | kept | kept |
| fairness | broken in 233 group-ticks | broken in 1,992 |
| fallback | broken in 67 device-ticks | kept |

Overload costs fairness, and it can cost the fallback's 2 s: a late command is refused once the set-point has moved, so the
ramp is slower. It did not cost safety.

In the second run the grid processes got 7% of a core each, as four among a thousand equals, and the scenario ran four times
slow. That is the wrong process to starve, since hosts can skip ticks. `run` now lowers the hosts' priority when there are more
than eight to a core. The hosts used 38 core-seconds for each second of that scenario, so this machine cannot hold it in
real time in any case.

A second try of the 114,000, at a load of up to 60, ended the same way. On an idle machine with only 8 cores it had no late tick.

## A stall that took five drills to explain

In the first drill on seven machines, the host with the slow disk answered nothing for 3.8 s. I suspected a lazy import, a
page of NumPy read from the capped disk, and a loop over the hour by which a neighbor's clock was ahead. A hook showed no import
after start-up, and three shortened drills on the same machines skipped no tick, so I blamed the rented machine, and added a
`fell_behind` log line.

On fresh machines it came back at the same second: when the host whose clock was an hour ahead restarted. The rule then calls
`np.unique`, and NumPy imports `numpy.ma` inside that on first use. My hook's scenario had no clock step, and no shortened drill
had all three of the clock ahead, the capped disk and a cold cache. Hosts now import it at their start. A test fails if a
stepping host imports anything, and the next drill on fresh machines had no late command at all.

The three full drills also tracked the rule, which was changing. In islands left by a missing host, fairness was broken in 218
group-ticks, then in 2, then in none. The first also showed in `simulate` under the same faults. The margin is thin.

## The first drills on separate machines

Each column is one run of 11,400 controllers under the rule `schedule`, before member regulators and the sixth promise.

- **`durability`**, 300 s: the cloud and 1,820 operator changes. One disk is capped at 10 operations a second for a minute. One
  clock steps by an hour, and that machine then loses power. One host is partitioned for 35 s. Then all hosts lose power at once,
  and one machine is destroyed and replaced.
- **`cloud-and-step`**, 260 s: half the hosts are cut from the rest at 90 s, and healed at the cloud's peak. A twelfth of them
  lose power from 140 to 160 s. At 200 s the sun returns at once as the load drops, so every feeder goes from sagging to rising.

| | `durability`, 7 machines | `cloud-and-step`, 100 machines | `cloud-and-step`, 1,000 machines |
|---|---|---|---|
| hosts, and controllers on each | 6, 1,900 | 96, 119 | 996, 11 or 12 |
| grid processes | 1 | 4 | 4 |
| promises | all five kept | all five kept | four kept; fairness: see below |
| changes acknowledged | 1,820 of 1,820 | none asked | none asked |
| longest spell out of band | 2.6 s | 1.6 s | 1.7 s |
| longest time to fair, nothing excused | 31.1 s | 30.0 s | 24.9 or 28.1 s |
| messages, mean and worst second, of naive | 5.0%, 11.5% | 4.8%, 23.3% | 4.6%, 23.5% |
| late ticks, and commands that arrived late | 0, 0 | 0, 0.001% | 0, 0.0002% |
| measurement to command, median and 99th percentile | 19, 29 ms | 8, 14 ms | 20, 40 ms |
| a host process, median: share of a core, memory | 10%, 62 MB | 3.5%, 45 MB | 3.2%, 46 MB |
| a host's whole machine, median: share of its core | 14% | 9% | 7% |
| a grid process and its recorder: share of a core, memory | 20%, 375 MB | 6%, 325 MB | 17%, 325 MB |

Latencies are those of the slowest grid process. Fairness has little room in all three: it is due 30 s after the last shock.

## A thousand machines, and a verdict that I could not settle

The run kept real time at the first try, with 55 late commands in 29 million. But the partition took 13 s to reach every machine
and the heal 17 s, where at 100 machines each took under one. I had decided beforehand to tell the audit the longest possible
cut, thinking that the safe side: a group that is fair is fair in each of its parts.

That was wrong. Told so, the audit found fairness broken in 1,021 group-ticks from 158.2 s on, inside the heal's window of 149.4
to 166.3 s. A heal is a change of members, and the islands start to move toward a common ratio; an audit that has not yet heard of
it allows them no time. Told the shortest possible cut, it found no breach. As a check I simulated a heal at 157.5 s: audited
with that time it keeps the promise, and with 166.3 s it breaks it in 1,435 group-ticks from 157.8 s on.

So the breach is very likely the timing of the note, but the run cannot prove it, and both verdicts are reported. Hosts would have
to log when each peer falls silent and returns, which [they now do](real-partitions.md).

## 1,000 hosts, idle

With the hosts yielding to the grid processes and nothing else on the machine, `cloud` on 1,000 host processes kept real time: no late
tick and no broken promise, on 25 of 32 cores. The run differs from the failed one in load, scenario and priority, so it does not show
which of them mattered.

## A zone that lost half its controllers

`cloud-and-step` on 100 machines kept every promise at 928262f. At 39095b7, with other hosts drawn, it kept real time and broke the voltage promise in zone F11.

F11 lives on eight hosts. The draw killed three and cut off a fourth, which is 183 of its 333 controllers, and the living fell into 46 islands. The zone's ticks show:

| s | what happened |
|---|---|
| 210.7 to 213 | The step takes 321 devices' buses out, and the islands bring all back. |
| 214 to 215 | They give back their overshoot, and 19 are out again, too soon for the spell to have ended. Four of the five largest islands settle at -0.22 to -0.40 and stay there. |
| 217 to 221 | The few buses still out have dead controllers. Two islands, of 16 and 10, work for them. Each waits near -1 for about 3 s before it spends its reserve. |
| 220.7 | Three buses have been out for 10 s, by 0.0005 to 0.0031 pu. |
| 225 to 226 | The island of 10 is at -2, and the last bus comes back. |

So a small island must do slowly, by spilling, what its large neighbors could do with vars if they heard of it. That is the third of the [wards' open ends](wards.md#what-is-left), past its 10 s.

A new breach after a change of the rule looks like a regression, or like an effect of real time. It is neither: simulated with the same hosts, F11 breaks the promise in six seeds of six, at both commits.
The earlier pass was a lucky draw. Runs that break each promise, of 40 paired draws:

| draws | commit | voltage | fairness | no harm | any |
|---|---|---|---|---|---|
| `field_drill.py simulate --draws 40 --first-seed 201` | 928262f | 16 | 13 | 2 | 23 |
| | 39095b7 | 14 | 0 | 0 | 14 |
| | ee2a320 | 15 | 0 | 1 | 15 |
| | 884668a, with [the roll call](late-news.md#a-tenth-dead-and-a-tenth-cut-off) | 1 | 0 | 0 | 1 |
| 40 others, with the real run's times | 928262f | 12 | 23 | 2 | 28 |
| | 39095b7 | 12 | 0 | 1 | 12 |

Fairness was mended first, and voltage only by the roll call, which has not run on separate machines. Only F11 was traced. The audit calls that breach neither short of capacity nor out of reach, so it stands as a broken promise.
