# Benchmarks of earlier commits

These figures stood in the manual until the runs of [Where the time goes](where-the-time-goes.md) replaced them. Each is of the commit that it names.

## One machine

Commit d669de9 against the release 3a68a72, by turns on an idle virtual machine with 32 AMD EPYC cores, Linux and Python 3.11.
`python benchmarks/run_cost.py OUT` runs `noon:150000` for 60 s with the dashboard on. No tick was late and no promise broken.

| `run noon:150000`, median and range of three runs | 3a68a72 | d669de9 | ratio; the target is a third |
|---|---|---|---|
| cores | 12.0 (11.3 to 12.5) | 5.2 (5.0 to 5.7) | 0.43, missed |
| GB, with shared pages counted once | 10.4 (10.4 to 10.6) | 5.3 (5.3 to 5.4) | 0.51, missed |
| latency in ms, 99th percentile in the worst grid process | 76 (70 to 79) | 47 (45 to 52) | 0.62, missed |
| late commands | 0.10% (0.004 to 0.19) | under 0.001% | |
| from the command to the first tick | 39 s (35 to 39) | 18 s (17 to 18) | |

`python benchmarks/limit_latency.py OUT` gives three [export limits](../../docs/limits.md) to every zone of `noon:150000` with real meters, and times each until the last PV system keeps to it. In one run with `--channel wisun150`, all 474 zones acknowledged within 5.2 s, and each limit was in force everywhere within 13.5 s. 0.08% of commands were late, and fairness was never due. `limit_stream.py OUT` shows what days of limits leave on a host.

`python benchmarks/operator_load.py noon:150000 0` gives orders to every zone. In two runs, a pause took 9 and 11 s until the last inverter had ramped down, a resume 6 and 8 s, and a band 5 and 6 s. In the first run 0.02% of commands were late during the pause, and none otherwise. In the second, on a busier machine, up to 3.6% were, and in a third 0.5% during the band.

`python benchmarks/change_bursts.py capacity noon:150000 30000 60 0` re-rates 30,000 of them as they run, and `install noon 3000 30 0` installs devices among 11,400 for up to 30 s.
These are single runs, not audited. Every acknowledged change was in force.

| | acknowledged in a second | wait, 99th percentile | late commands; the target is under 0.1% |
|---|---|---|---|
| `set-capacity --csv`; the target is 500, and 2 s | 501 | 5.0 s, missed | 0.002% |
| the same at 3a68a72, in an earlier run | 92 | 1.3 s | 0.46% |
| `enroll --csv`; the target is 100 | 121 | 4.2 s | 0 |
| the same on `fsk150` | 81, missed | 9.3 s | 1.5%, missed |

Latency runs from before a tick's physics until the grid process has read the command. A tick is late if it begins 50 ms after
its time, and a command if it arrives after the next tick.

These runs had 32 hosts and 10 grid processes. `run` now takes [20 and 4](the-cost-of-real-time.md#what-each-change-gained). One run of that for 40 s, at commit 56666453 on 32 idle Zen 3 cores, took 4.5 cores and 5.7 GB, with 59 ms at the 99th percentile and no command late.

The memory's bandwidth [limits a run](the-memory-wall.md) before the cores do. On 32 Zen 3 cores, `python benchmarks/trials/run_timeline.py noon:375000 5` kills a tenth of the hosts at a step of the sun. Under 1% of commands were late in the first 3 s and in the 3 s of the step, and none otherwise. In another run, 5% were late in the first 10 s.
525,000 and 750,000 devices do not keep real time there. One cell of a cluster costs as much in each tick among 750,000 devices as among 90,000.
Up to 750,000 devices `prepare`, `check`, `report`, `status --summary` and the dashboard's server [grow no faster than the fleet](a-utility-again.md#growth).
The report of 10 simulated seconds of it has 57 MB, and Chromium opens it in 10 s.

## Each command

Wall seconds with start-up at commit 26fce8c, held to that many cores by `taskset`, on an idle virtual machine with 32 AMD EPYC cores: the median and range of three runs.
`cloud` has 11,400 devices and 200 s. [The journal](simulate-speed.md#each-command-against-the-first-release) has the first release's times.

| command | cores | seconds | target |
|---|---|---|---|
| `simulate cloud` | 1 | 19.9 (19.5 to 20.6) | 10, missed |
| `simulate cloud` | 4 | 9.2 (7.4 to 9.6) | |
| `compare cloud` | 4 | 39.6 (34.0 to 53.0) | 15, missed |
| `check` | 4 | 3.3 (2.7 to 4.4) | |
| `report` | 4 | 3.0 (2.5 to 4.0) | |
| `validate cloud` | 4 | 2.0 (1.8 to 2.3) | |

The next rows ran on one core, by turns with 3a68a72, with a light record and no channel unless one is named. `hosting` and the whole day ran beside the commands above.
The IEEE 34 was imported with `--solar 120 --batteries 30`. Its day has members, and its `hosting` a source of 1.03 pu.

| | 3a68a72 | 26fce8c | target |
|---|---|---|---|
| `simulate` of the reference `noon` | 26.8 (25.4 to 27.7) | 13.4 (11.7 to 13.6) | 8.9, missed |
| the same on `fsk150` | | 13.2 (12.6 to 13.9) | 13.4, met in two runs of three |
| the IEEE 34's day, 12:00 to 12:15 | 78.6 (72.6 to 83.7) | 11.6 (11.4 to 12.3) | |
| all 24 hours, with `--parts 1`; one run | | stopped unfinished after 860 | 600, missed |
| `hosting` of its noon under `none`, `ieee1547` and `corridor` | | 112 (104 to 116) | 240 |

## A storm at 150,000 devices

`fairvolt run storm:150000` has 373 zones and 45 hosts. One run at 5788020 kept real time on 7.9 of 32 cores, with 0.14% of commands late.
It kept safety, durability, fallback and no harm. It [broke voltage and fairness in a few zones](the-storm-at-scale.md), for 29 and 8 group-seconds in all.
The longest spell where capacity suffices was 10.0 s, against a target of 5.

## Separate machines

Single runs, on virtual machines that are joined by tunnels with an MTU of 1,500, and whose processors differ by up to a factor of two.

**1,000 hosts** on ten machines of 8 cores ran `cloud-and-step` at 5788020, and kept real time and all six promises. The longest spell was 1.7 s,
0.5% of commands were late, and a host took 3% of a core. On one machine they need 21 cores, and fall behind for their first 20 s.

**Real losses of power** struck six hosts and their grid process, singly and all at once, under `benchmarks/busy_operator.py`.
[No acknowledged change, installation or order was lost](real-power-loss.md).

## Before 0.4.1 was measured beside 0.4.0

The last table is `run_cost.py` at 077352c5. The commits dc408cde and ef4d8651 were of a branch whose history was lost.

These are wall seconds with start-up, measured in the same way. The column 0.4.0 is of commit dc408cde. `cloud` has 11,400 devices and lasts 200 s. A `run` of it went on meanwhile, and took the operator's commands. Two other rows ran at the same time, on other cores.

| command | cores | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `simulate cloud`; the target is 10 s | 1 | 27 (24 to 30) | 30 (25 to 32), missed |
| `simulate cloud` | 4 | 11.1 (9.7 to 11.8) | 10.8 (10.3 to 11.7) |
| `compare cloud`; the target is 15 s | 4 | 43 (37 to 44) | 44 (38 to 47), missed |
| `check` | 4 | 4.0 (3.8 to 4.6) | 3.9 (3.6 to 4.5) |
| `report` | 4 | 4.3 (3.8 to 4.4) | 4.1 (3.2 to 4.5) |
| `validate cloud` | 4 | 2.5 (2.2 to 3.5) | 3.0 (2.6 to 3.3) |
| `status --summary` | | 1.1 (1.0 to 1.5) | 1.6 (1.2 to 1.9) |
| `pause` of one zone | | 1.6 (1.4 to 2.0) | 1.7 (1.6 to 1.8) |
| `limit` of one zone | | | 1.8 (1.6 to 2.0) |
| `orders` | | | 1.4 (1.1 to 1.6) |
| `token --may` | | | 1.4 (1.2 to 1.5) |

The main job is a little slower to simulate than in the first release, and its result is better. This is `simulate noon` on one core, at commits 870f34c and ef4d8651:

| | wall seconds | longest time out of band | bus-seconds out of band | time until fair |
|---|---|---|---|---|
| first release | 15.3 (13.5 to 15.3) | 1.0 s | 7,768 | 16.2 s |
| 0.4.0 | 17.7 (17.1 to 18.1) | 0.9 s | 4,611 | 13.6 s |

| | measured | target |
|---|---|---|
| cores | 4.8 (4.7 to 5.2) | 2.8, missed |
| memory in GB, with shared pages counted once | 5.9 (5.9 to 6.0) | 4, missed |
| latency in ms, 99th percentile | 48 (47 to 54) | 30, missed |
| late commands | 0 (0 to 0.006%) | under 0.1% |
| seconds from the command to the first tick | 17 (16 to 18) | |
