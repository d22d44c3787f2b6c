# A shorter manual, and the figures that left it

The manual had grown to 75,000 words, and a newcomer could not tell what to do from how it works inside. We kept what a user acts on: commands, options, formats,
limits and one current figure for each claim. Thresholds of the default rule and the catalog of drills are now left to the code, which names and explains them.
[The audit's rarer allowances](audit-allowances.md) have their own entry. A second cut, from 55,000 words at 3a68a72, merged known issues that share a cause or a symptom. It left options to `--help`, warnings and alerts to their own texts, and each mechanism to its file's first lines.

The tables below were measured at earlier commits, and are kept as they stood.

## Member regulators with real meters, and own regulators

**With real meters** (`--slow`: 0.1 V steps, a poll a second, 0.5 s dead, 2.2 s lag), one noon on the IEEE 8500 was unfair for 0.6 s, and no other run broke a promise. The 8500's cloud and noon are of b7a7245.

| feeder | case | longest spell, s | under `local` (3 seeds, 39095b7), s |
|---|---|---|---|
| IEEE 8500 | cloud | 2.3 | 0 |
| | 70% of the sun lost in 40 s | 1.0 | 1.6 |
| | noon | 5.4 | 3.4 |
| | no sun, and the load from 0.6 to 1.02 in seven steps, 15 s apart | 5.4 | 55; it rings, and does harm |
| J1 | cloud | 0 | 0 |
| | noon | 2.7 | 2.9 |

On other seeds, that rising load breaks fairness in about one run of twenty. Three steps of 0.14 within 16 s broke it in every run tried, and sometimes did harm.

**With a regulator's controller lost** for 70 s from just before the noon step, all 120 runs kept every promise: killed, frozen and cut off, for a regulator at the head and
one further out on each feeder, five seeds each (as `--faults crash:transformer.vreg4_b:29:70`). The longest spell was 1.5 s on J1, and 3.6 s on the 8500, whose 30 runs are of b7a7245 and lose `feeder_rega` or `vreg4_b`.

**With their own settings.**

One seed (101) each. J1's cloud and noon are of commit b7a7245, the IEEE 8500 of 7f72f2b, and the rest of d34298f. None of these runs did harm.

| feeder | case | broken | longest spell, s | bus-s out | operations | kvarh | sun curtailed |
|---|---|---|---|---|---|---|---|
| IEEE 8500 | the first 15 minutes of broken cloud | **voltage and fairness** | 900 | 49,178 | 25 | 93 | 43% |
| J1 | cloud | none | 0 | 0 | 34 | 5 | 0 |
| | noon | **fairness** | 7.0 | 182 | 23 | 46 | 0 |
| | broken cloud | **fairness** | 1.4 | 78 | 50 | 720 | 0 |
| IEEE 123 | broken cloud | none | 0 | 0 | 40 | 285 | 0 |
| IEEE 34 | broken cloud | **voltage and fairness** | 1,800 | 3,698 | 17 | 189 | 6% |

On the 8500 and J1 the zone gives up fairness to keep the taps from ratcheting. On the 8500 it also spills first, which keeps a crash of its controllers after the noon step within 0.01 pu of no control.
That takes half of the noon sun, which members avoid. Its cloud and noon are below.

**A crash can leave customers further out than no control would.** Own regulators answer what the zone does, and their taps stay where they are when all controllers stop.
That adds over 0.01 pu in about one generated scenario of five, 0.05 pu at J1's noon and 0.06 pu in a steady noon on the 8500. [The journal](../bugs/wound-up-taps.md) has the method. Make the regulators members.

## Against InvControl

`fairvolt bench invcontrol --feeder DIR` runs the same feeder, fleet and weather under OpenDSS's InvControl with the IEEE 1547-2018
category B volt-var and volt-watt curves, at 1 Hz, timing only its solves. fairvolt steps at 10 Hz, and its time includes start-up, record and audit.
The other figures are from one sample a second, for both. Each cell is InvControl / fairvolt, on the IEEE 8500-node feeder with
`--solar 2400 --batteries 600` and its own regulators: e5a06b4, one seed, one core of a busy AMD EPYC.

| | cloud | noon |
|---|---|---|
| wall seconds for a simulated second | 0.74 / 0.13 | 1.79 / 0.16 |
| bus-seconds out of band | 222 / 382 | 184,835 / 21,963 |
| of them, after the first 10 s | 45 / 0 | 183,838 / 20,503 |
| lowest customer, pu | 0.969 / 0.972 | 0.997 / 0.975 |
| highest customer, pu | 1.058 / 1.066 | 1.097 / 1.167 |
| inverters within 2 points of their phase's median vars | 43% / 21% | 15% / 27% |
| kvarh | 32 / 83 | 117 / 165 |
| solar kWh curtailed | 0 / 0 | 16 / 23 |
| tap and capacitor operations | 58 / 58 | 63 / 58 |

fairvolt simulates 6 to 12 times as fast, and spends more vars. In the cloud it has nobody out of band after the start. At noon it leaves an eighth of InvControl's
bus-seconds out of band, but breaks its voltage promise: the feeder's capacitors take its absorption for load, and six close within two seconds. That is its
highest voltage, and `validate` warns of it. Fairness is broken in both.

## Advised settings

`python benchmarks/settings_advice.py FEEDER FEEDER/noon --drawn 30` simulates each with and without the advice, and a steady minute of each end of the day.
At a08ffa0, with one seed, as shipped / as advised:

| | bus-seconds out of band | longest spell, s | kWh curtailed | bus-seconds at light load in full sun | at the evening peak |
|---|---|---|---|---|---|
| IEEE 34, cloud | 0 / 0 | 0 / 0 | 0 / 0 | 172 / 0 | 69 / 62 |
| IEEE 34, noon | 337 / 49 | 130 / 1.1 | 5.1 / 0 | 172 / 0 | 69 / 73 |
| IEEE 8500, cloud | 940 / 13 | 7.1 / 1.7 | 21 / 0.5 | 16,690 / 10,966 | 292 / 1,051 |
| IEEE 8500, noon | 14,827 / 14,577 | 79 / 53 | 184 / 109 | 16,690 / 7,936 | 292 / 257 |
| EPRI J1, noon | 182 / 240 | 3.3 / 2.3 | 0 / 0 | 203 / 29 | 0 / 0 |

No settings were found that hold the 8500 all day, and `validate` says so. The IEEE 123-node feeder and J1's cloud get no warning. Of 30 generated feeders with their settings
put off by up to 4%, 14 get the warning. Those include all 8 that have a spell of over 10 s; with the advice none has.

## A day in parts

**Distance from the serial run.**

Serial / in parts, under the default rule, one seed. `benchmarks/day_parts.py` compares two records.

| | `day:small`, at 69b1d48 | J1, 11 to 14 h, own | J1's day, 9,000 kW added, members | 8500, 11 to 14 h, members |
|---|---|---|---|---|
| longest spell, s | 0 / 0 | 45.3 / 21.2 | 35.6 / 183.8 | 2.0 / 2.0 |
| kvarh | 1,817 / 1,787 | 6,367 / 6,884 | 53 / 61 | 21 / 25 |
| curtailed kWh | 0 / 0 | 26 / 101 | 0 / 0 | 0 / 0 |
| tap operations | | 82 / 158 | 567 / 678 | 186 / 201 |
| broken | none / none | voltage, fairness, harm / not harm | voltage / voltage | none / none |

The last three are at 6cdde14. On such a day try several `--seed`s: J1's serial run with own regulators broke the harm promise with two of three.

**Speed.**

On 16 cores of an idle AMD EPYC, with the record and the audit.

| day | each run in 28 parts, s | serially at b27fd7b |
|---|---|---|
| `day:small` | 180, 166, 165 | about 18.5 min |
| J1 with 800 devices and members, calm | 388 | |
| the IEEE 8500 with 3,000 devices and own regulators | 555, 580 | about an hour |

The last column is scaled from four quarter hours spread over the day, start-up included; one whole serial `day:small` took 22 minutes on one core of a busy machine. The runs in parts have the rule of 6cdde14.

## Hosting capacity

**EPRI J1 and the IEEE 8500-node feeder.**

kW of added solar in the `noon` that `import` writes: a quarter of the load, and the sun goes from 40% to full at once. Default limits and one seed, at commit ecc3d3c.
Every answer agrees with OpenDSS to within 0.003 pu. A 0 means that no size passed.

J1 is imported with `--solar 620 --batteries 155`, and keeps its own 1,814 kW beside these. With loading, from every case to the kindest of three:

| regulators | `none` | `power_factor` | `ieee1547` | `local` | `corridor` |
|---|---|---|---|---|---|
| own | 0 to 513 | 0 to 1,711 | 1,668 to 2,909 | 1,668 to 3,336 | 1,668 to 3,165 |
| advised | 642 to 1,412 | 577 to 2,395 | 1,711 to 3,336 | 1,198 to 3,336 | 1,796 to 3,251 |
| member | 1,796 to 3,422 | 1,711 to 2,481 | 1,796 to 3,251 | 1,796 to 3,251 | 1,796 to 3,336 |
| member, by voltage alone | 5,988 to 7,015 | 5,475 to 7,528 | 6,502 to 8,897 | 5,988 to 8,897 | 5,988 to 7,015 |

The 8500 is imported with `--solar 2400 --batteries 600`. With loading / by voltage, in one case:

| regulators | `ieee1547` | `corridor` |
|---|---|---|
| own | 0 / 0 | 0 / 0 |
| advised | 1,852 / 1,852 | 3,703 / 3,703 |
| member | 8,080 / 10,100 | 8,080 / 8,416 |

- **On J1 a cheap fix wins.** IEEE 1547 with the advised settings is within 5% of the best row, where a transformer binds.
- **On the 8500 member regulators take 4.4 times what that fix does.** The gain is the regulators': with members, `corridor` takes no more than IEEE 1547 on either feeder.
- By voltage alone, J1 with members takes over three times as much, but loads equipment to about 350%. What binds there is the peak in the tick of the sun's step.
- Placement and resting taps move J1's answer by more than the choice among the last three rules does.

All of J1's table took 112 minutes of processor time on a busy AMD EPYC, in one run.

## The pilot

`fairvolt pilot CASE`, once each on three cores, at e3f43c2f, and `noon-faults` at e09943ed. Runs differ, as they are in real time. The street is a long single-phase line
with 24 homes, 24 solar inverters and 8 batteries. Every third inverter has only the legacy models, and in another third a curve overrides a command. They are polled once a second, in steps of 0.1 V.
In `cloud` the sun falls by 70% in two minutes; in `noon` it steps from 40% to full, which lifts the far end to 1.075 pu.

| case | control | longest spell, s | bus-seconds out of band | fair after, s | kvarh | broken |
|---|---|---|---|---|---|---|
| `cloud-faults` | agents | 0 | 0 | 5.0 | 0.91 | none |
| | `simulate` | 0 | 0 | 5.9 | 0.90 | none |
| | the same inverters on IEEE 1547 alone | 36.6, to the end | 138.5 | never | 0.69 | voltage |
| `noon-faults` | agents | 2.5 | 32.6 | 9.8 | 1.18 | none |
| | `simulate` | 2.3 | 28.9 | 10.0 | 1.11 | none |
| | IEEE 1547 alone | 3.1 | 18.5 | never | 0.67 | none |
| `noon-makes` | agents | 2.7 | 30.3 | 9.3 | 1.12 | none |
| | `simulate` | 3.2 | 35.9 | 9.6 | 1.12 | none |
| `noon-silent` | agents | 3.0 | 35.1 | 8.6 | 1.03 | none |
| | `simulate` | 3.6 | 36.5 | 14.2 | 1.11 | none |

At noon the standard's curve, which needs no poll, leaves fewer bus-seconds out of band than the agents do, and spends fewer kvarh.

In `noon-silent` the radio is down through the step, and half of the boxes restart meanwhile, so their inverters meet it on their standby curves.
In the cases with faults, four agents are killed and four are frozen for 6 s. Half of the inverters drop their connection every 7 s, a fifth
change scale factors every 5 s, two have reversed vars, and one has dead timers. That one is refused, and stays on its own settings.
`noon-makes` has the kills and freezes, and 29 boxes of every make in the table, three of them hybrids. 24 are driven, and the five that are refused
stay on their own settings. `simulate` has the kills and freezes, but no Modbus. No server saw a write while its agent watched, a command of an
engaged agent outlived its last write by at most 3.0 s, and every setting was put back.

In `short` with 8 agents, each takes 202 MB and up to 3.2% of a core. Its first start compiles for a minute or two, in [under 440 MB](compiled-controllers.md#memory).

## Planned meshes and placement

`python benchmarks/mesh_plans.py SCENARIO 1500`, at commit b77915c. Crossing time is the mean over zones. A radio is stranded if it is
alive and outside its zone's largest group. The nearest-neighbor links have no range, and some are longer than 1,500 m.

| feeder | links | crossing, s | with `far_loss = 0.5` | stranded | one host of three dead | a random third dead |
|---|---|---|---|---|---|---|
| Harrowmere (`noon`) | nearest | 7.4 | 7.5 | 0 | 24.2% | 45.4% |
| | planned | 2.3 | 2.9 | 0 | 0 | 1.0% |
| IEEE 8500, 3,000 devices | nearest | 14.9 | 15.5 | 0 | 52.3% | 73.2% |
| | planned | 2.9 | 3.6 | 0.2% | 1.9% | 4.1% |
| EPRI J1, 788 devices | nearest | 3.6 | 3.2 | 0 | 18.3% | 33.2% |
| | planned | 2.0 | 2.5 | 1.1% | 1.1% | 5.1% |

A few radios of the 8500 and of J1 lie more than 1,500 m from all the others, and no plan reaches them.

**When hosts die.**

Placement puts these on different hosts where it can: the devices of one bus and their electrically nearest others, the five with a zone's
highest and lowest voltages, the beacons that one radio hears, and any few radios whose loss would part the mesh. Each radio's neighborhood
spans three hosts. A zone spans ten or more, or six or four where hosts have under 300 or 30 devices. Loads differ by at most one device. It takes 0.4 s for 11,400 devices and 5 s for 114,000.

`python benchmarks/placement.py`, on `noon` with its nearest-neighbor links, at commit b77915c. Islands are counted over its 36 zones.
"Unseen" is the most, in any zone, by which the sun lifts a dead sensor above every living one. Both are means over the draws.

| hosts | peers, mean (most) | dead | islands | unseen, pu | radios with no beacon left |
|---|---|---|---|---|---|
| 3 | 2 (2) | one | 52 | 0.0037 | 1.3% |
| 4 | 3 (3) | one | 39 | 0.0033 | 0.3% |
| 100 | 11.1 (19) | a random tenth | 19 | 0.0022 | 0.5% |
| | | ten in a row | 16 | 0.0014 | 0 |
| | | every third | 98 | 0.0041 | 5.5% |
| 1,000 | 9.3 (20) | a random tenth | 22 | 0.0019 | 0.5% |
| | | a hundred in a row | 17 | 0.0019 | 0.1% |
| | | every third | 189 | 0.0042 | 6.4% |

With nearest-neighbor links, many radios each part a zone alone, so no placement avoids islands. A planned mesh does.

## The radio model's cost

The work follows the messages sent, not the number of links. `python benchmarks/radio_medium.py` gives the median time for
one tick with 59-byte frames. These are the middle of three runs, on one core of a busy 32-core AMD EPYC machine:

| controllers | deliveries in the tick | reference radio | with bursts and churn |
|---|---|---|---|
| 12 | 0 | 0.02 ms | 0.05 ms |
| 12 | 6 | 0.14 ms | 0.22 ms |
| 11,400 | 4,000 | 0.52 ms | 0.83 ms |
| 15,000 | 100,000 | 7.4 ms | 22 ms |

## The shared channel

Tests hold it within 0.02 of the ALOHA and CSMA curves. Against ns-3.37's lr-wpan it delivers at most 0.002 more, and far less among hidden
terminals (`python benchmarks/channel_ns3.py 4000 11`, and 12):

| share delivered, here / in ns-3 | load 5% | 25% | 100% |
|---|---|---|---|
| all in range | 1.00 / 1.00 | 0.97 / 0.98 | 0.66 / 0.67 |
| a street, 8 ranges long | 0.96 / 0.98 | 0.82 / 0.90 | 0.41 / 0.49 |
| a town, 4 ranges square | 0.89 / 0.97 | 0.57 / 0.82 | 0.19 / 0.37 |

In `run`, a host gets the frames of every radio that can disturb its own, and works out the channel for itself. A frame that comes too
late for its tick takes the air of the next. Its loads are [within a tenth](shared-channel.md#checks) of `simulate`'s.

## The registry on a channel

| on `fsk150`: until half, and all | 3,000 devices on hosts | 60 agents' registries |
|---|---|---|
| are re-rated | 1.5 s, 2.5 s | 2.5 s, 43 s; one alone 1.5 s |
| may act, after all start at once | 0.2 s | 62 s, 195 s; one alone 4.5 s |
| have stored a release | | 47 s, 194 s |
| in `benchmarks/`, at commit 72df5910 | `channel_rerating.py big-zone fsk150 32` | `channel_agents.py 60 fsk150 7` |

## Switching

All with real meters. Five reference scenarios of two feeders and 276 to 360 devices, each simulated once; cells have no channel, and then `fsk150`.

| scenario | promises broken | all know in, s | longest spell, s | fair in, s | kvarh | curtailed kWh |
|---|---|---|---|---|---|---|
| a transfer at an evening peak | none | 9.2, 2.6 | 2.9, 2.7 | 28, 14 | 100, 94 | 0 |
| the same, commissioned for the new wires | none | | 3.7, 3.4 | 11, 9 | 106, 100 | 0 |
| a transfer at a bright noon | fairness, none | 7.7, 2.3 | 4.6, 3.6 | 14, 14 | 174, 174 | 22.2, 21.6 |
| the same, commissioned for the new wires | voltage and fairness, none | | 5.7, 4.5 | 38, 26 | 174, 174 | 22.0, 22.9 |
| there and back | none | 5.9, 2.0 | 3.1, 3.1 | 12, 12 | 61, 59 | 0.1, 0.1 |
| an outage | none | | 339, 341 | 12, 12 | 48, 44 | 0 |
| a back-feed | none | | 316, 316 | 13, 13 | 149, 145 | 0 |

The last two are short of capacity until their inverters re-enter, after 300 s. Seeds of the campaign's `brief` family:

| seeds | switching | result |
|---|---|---|
| 6001 to 6050, without `big-zone` | the four kinds in turn | 46 keep every promise, and 47 on `fsk150` |
| 7001 to 7025, small zones, no cuts or crashes | a transfer at the start | 2% more kvarh and 3% more battery energy than if commissioned for the new wires, and no more curtailed |
| 9301 to 9324, likewise | silent, or wrongly reported | all 48 runs lose fairness at most; half of the silent transfers are found |

## Durability on hosts

On a shared 32-core AMD EPYC machine under other load, with the reference radio (20% loss, 20 to 400 ms).

Seconds from request to acknowledgment, for 3,000 requests in virtual time (`python benchmarks/registry_costs.py latency`, commit 43f0f12):

| request | during the noon step: median / p99 | with every device at its limit: median / p99 |
|---|---|---|
| enroll, or raise the rating | 0.8 / 1.1 | 0.8 / 1.1 |
| cut to half | 0.8 / 1.2 | 1.6 / 2.3 |
| retire | 1.0 / 1.5 | 2.6 / 3.7 |

The copies take the same time in both. The rest is the device's ramp limit, which a cut or a retirement must obey before it is acknowledged.

| cost (`python benchmarks/registry_costs.py`) | |
|---|---|
| one change, with its first checks | 12 entries written, 98 radio messages |
| a quiet hour of 300 changed devices | no write; 0.27 messages a second for each, 0.34% of naive |
| a quiet tick, without the rule and the radio | 0.05 ms for 12 controllers, 0.25 ms for 11,400 |

A device that is changed again as soon as it has answered acknowledges about once a second. `pytest tests/durable/test_load.py` does that to a
whole zone, and [the journal](registry-load.md#result) has the same on real hosts.

**Under faults.**

| at commit b77915c | virtual time | real processes |
|---|---|---|
| command | `python benchmarks/fault_schedules.py` | `python benchmarks/host_kills.py OUT` |
| fleet | 2,000 seeded schedules; 12 to 32 devices on 1 to 5 hosts, loss up to 40% | 11,400 devices on 6 hosts, at the cloud's peak |
| faults | a strike at each step of a change; 3,972 power cuts, 1,394 of them with an old or lost disk; 1,040 twins; pauses, partitions, clock steps, slow and full disks; lost and late commands | one every 2 s: 147 SIGKILLs, 21 of them with the disk erased, and 63 SIGSTOPs; 6 changes in flight at each |
| changes | 26,201, all acknowledged | 1,260, all acknowledged |
| result | no unsafe command, no change lost or applied twice, nobody counted twice | no promise broken |

Each schedule ends with a power cut everywhere and, unless it has one host, the loss of a disk. After a real restart, all of a host's controllers were
commanding within 0.7 s at the median and 2.5 s at most, the process's start included. After 3 s, under 0.1% of them were more than 0.02
from their zone's ratio, against 1.2% of the other controllers.

Odd seeds add a `reseed` at the end of a long silence, up to 12 clients for one device, and starts on full disks. At commit 43f0f12,
`--first 10000 --schedules 600` acknowledged 19,927 changes, 1,368 of them with `reseed`, through 544 such starts, and lost or repeated none.

`pytest tests/durable` runs 26 of the schedules, and shows that taking away the sync, the copies or either side of the fence is caught.

## Durability on agents

`python benchmarks/fault_schedules.py --agents` runs the agents' own step in virtual time, on model inverters with a revert timer and no epochs.
The Modbus driver is a stand-in there; `tests/agent/test_commands.py` has the old disk and the frozen twin with real processes.

| | at cb09bf4, with `--first 1100000 --schedules 1000` |
|---|---|
| streets | 2 to 9 agents in pairs, lines, stars and meshes; loss up to 40% |
| faults | in half of them, 3,996 old or empty disks at any box: 364 rounds of disks lost in turn, and 550 power cuts that take two; in all, 1,742 twins, frozen, running or cut off; 500 shifting partitions; power cuts, freezes, silences, slow and full disks; 3,030 old requests repeated |
| requests | 11,688 acknowledged, 4,625 of them `engage` or `release`; 165 `engage` refused, as a restart had cut the probe short |
| result | no change lost or applied twice, no write past a cut or after a release, no epoch shared; 6 boxes asked for a restart. One schedule failed: a box lost a second neighbor just as the one left out came back, and waited for it. |

At 39324d3, none of 1,000 more from seed 2100000 failed. Of 1,300 from seed 2200000 (500 at 641d57d, 500 at 80dbfea and 300 at 22dbe1a), one failed, by that same wait.
Each ends with a power cut everywhere and the loss of two neighbors' disks, or of one where a box has a single neighbor.

In the same model, with 8 neighbors and 20% loss, a start catches up in 2.5 s at the median of 30: in 2.7 s with one neighbor down, 3.2 s on an empty disk, and 3.1 s after a power cut everywhere.

## The audit's speed

Regions are audited in parallel, a second of record at a time, and `simulate` gives the audit a core of its own when it has one to spare.
`python benchmarks/audit_share.py SCENARIO RULE` gives the processor time for each tick, in ms, on one core of an AMD EPYC. Each
figure is the worst of three runs under `corridor`, at commit 9f69a69 on a busy machine.

| scenario | simulation | audit |
|---|---|---|
| `cloud`, 11,400 devices | 26.1 | 4.1 |
| IEEE 8500 in broken cloud, member regulators | 12.5 | 2.6 |

A feeder whose customers stay out of band [takes two to three times as long](audit-speed.md#a-feeder-that-stays-out-of-band) as one that holds them.

## The pages' speed

Benchmarks has the commands' times. The pages, in Chromium with no GPU on a busy 32-core AMD EPYC,
by `python benchmarks/report_drawing.py FILE`:

| | `cloud`, 11,400 devices | IEEE 8500, 3,000 devices, 130 s |
|---|---|---|
| the file | 6.2 MB | 3.1 MB |
| opening it | 1.2 s | 0.7 s |
| a frame while zooming the map | 17 ms | 16 ms |
| a frame while moving the slider | 38 ms | 49 ms |

## The independent check, promise by promise

Under the default rule, on 3 to 15 cores of a busy 32-core AMD EPYC machine. The simulations, the pilots, and the drills of members, of 11,400 devices and
`third-at-noon` are of seed 71 at commit `22dbe1a`. The rest are of seed 73: the aimed drills of hosts at `bef9cf3`, and the others at `c47579d`. The simulations repeat exactly; the drills do not.
A run counts as broken if either judge says so. "Held" means in the runs named, and "part" that the rest of the promise was not tried.

| promise | result | runs |
|---|---|---|
| Rating, ramp and charge, also after a restart and under overload | held | the simulations, `full-size`, `restarts`, `blackout`, `installed-batteries`, `overload` |
| Back in band in 10 s | **broke** beside regulators on their own settings | `hill-cloud`, `ieee8500-noon` |
| At the limit when short of capacity | held | `drained`, `short`, `short+slow` |
| Fair after 30 s | **broke** beside regulators on their own settings | `ieee34-noon`, `j1-noon`, `ieee8500-cloud`, `ieee8500-noon` |
| Fallback | held | `crashes`, `blackout`, `islands`, `hill-lost` |
| No harm, with the switches as recorded | held | the simulations |
| Member regulators | held, but unproven in the drills on the IEEE 8500. There, with a host frozen in a noon step, seed 61 at `94fd253` had two customers out for up to 12.5 s, in a zone that takes 14 s to cross | the `+members` simulations and the drills of members |
| No storm, drift, oscillation or double count | held | `cloud`, `big-zone`, `split`, `storm`, `restarts` |
| Batteries share work by their charge | held | `reading`, and every verdict on fairness |
| Control needs no launcher or dashboard | held | every drill that starts its processes by hand |
| A restart has a new epoch and the right charge | held | `crashes`, `restarts`, `third-at-noon` |
| Acknowledged changes outlast crashes and one disk | held | `grid-lost-busy`, `grid-machine-old`, the `shared-machine` and `flapping` drills, `successor-lost`, `successor-lost-frozen`, the `recent-snapshots` drills, `one-of-five-dead`, `two-of-six-dead` |
| Acknowledged means on three disks | held, as far as the loss of one shows | `mid-cut-old`, `mid-cut-lost` |
| Acknowledged means in force; refused means unchanged; an id counts once; a version has one content | held on hosts | the aimed drills, `corners`, `api` |
| Every request is settled | held | `busy-device`, `crowded-device`, `odd-devices`, `many-changes` |
| Old, lost and damaged disks of hosts | held | `disks`, `damaged` |
| Lost copies and pages of ids are made again | held | `gone`, `orphans`, `busy-wiped`, `rolling-disks`, `busy-rolling-disks` |
| Full and slow disks | held | `full-disks`, `cramped`, `slow-disks` |
| Small islands acknowledge nothing; twins exit | held | `twins` |
| Hosts rejoin at new addresses | held | `moved`, `new-port` |
| `reseed` | held | `reseed-findable`, `reseed-lost`, `grid-flapping` |
| `--give-up` ends a wait, and loses nothing | held | the `given-up` drills |
| Installations; one name for one device | held | `installations`, `two-grids`, `damaged-folders`, `grid-lost-alone` |
| The registry's share of the radio; a quiet device writes nothing | held, with a broadcast counted as 8. A radio with 18 links sent 80 messages a second | `crowded-device` |
| The API's codes, limits and token; slips of units; another's data; logs and metrics | held | `api`, `crowded-device` |
| Operator commands' exit codes, and repeats with their id | held | `commands-in-faults`, `stopped-commands` |
| Stray and replayed datagrams are dropped | held | `api`, `repeated-datagrams` |
| Several grid processes' records merge | held | `merged` |
| `run`'s exit codes and children; the dashboard's address and token | held | `launcher` |
| Agents: changes outlast empty, old and full disks | held | `agents-blank-witnesses`, `agents-rolling-disks`, `agents-disks`, `agents-full-disks`, `agents-left-out`, `agents-twin-witness` |
| Agents: an acknowledged `engage` or `release` holds; every request is settled | held | `agents-storm`, `agents-probed-in-vain`, `agents-retired-at-start` |
| Agents start while over half of their neighbors are up | held | `agents-one-gone`, `agents-five-gone` |
| Agents: writes stay inside cuts; the later twin wins; a watching agent writes nothing | held | `agents-twins`, `agents-lossy-twins`, `agents-islands`, `agents-pair-twins` |
| Agents: a frozen twin lands one write at most | **broke**: it undoes a late enable with a second write | `agents-late-vars`, `agents-late-limit` |
| Agents: a command lapses within the revert time | **broke** on a Fronius, for two samples of 0.1 s, in a drill that replaces running boxes | `agents-islands`; held in the other drills of agents |
| Agents: writes keep to the ramp | held | every drill of agents |
| Agents: `--check`; the probe's refusals; a changed inverter is not driven | held | `guards` |
| Agents keep the six promises in a pilot | held | `pilot-cloud-faults`, `pilot-noon-faults` |
| Exit codes; no verdict by default; "excused" and "not exercised"; rewritten tables | held | `files`, `launcher` |
| The audit loads no controller; excuses end; a deadline out of reach is broken | part held: one case of each | `reading` |
| What the report and the dashboard say | part held: verdicts, colors, extremes and presses, but no bus's history | `reading` |
| A user's files; failed writes; the same bytes for a seed; a record that cannot fit; spreadsheets; names as formulas | held | `files` |
| Going on after an interrupt; saved state from somebody else | held | `going-on`, `going-on-more`, `hosting` |
| What earlier releases stored opens whole | held, for all three | the `upgrade` and `agents-prepared-again` drills, `earlier-files` |
| `compare`, `validate`, `import`, `replay`, `campaign`, `hosting`, a run in parts, a rule of one's own, the Python API | part held: one case of each | `studies`, `files`, `hosting` |
| 1,000 machines; that `hosting` finds the first limit; `ieee1547` against OpenDER | not checked | |

Each run was made once, but for `frozen-installs` and `ieee8500-lost`. Those fell behind the clock at seed 71, where the second was also unfair for a second too long, and were made again at seed 73.
In `ieee8500-killed` and in that second `ieee8500-lost`, this check finds every promise kept, but the audit calls the deadlines unproven.
A "held" does not deny the known issues, most of which no run here meets.

On the balanced campaign seeds 950000 to 950299, at commit `f3983a8`, this check and the audit agree on which promises are broken in 299 of 300, and on the spells and voltages in all.
The audit calls 13 broken. In the one that differs, 950217, the check allows a battery's lag less time after a silence. [The journal](two-judges.md) has each difference so far.
