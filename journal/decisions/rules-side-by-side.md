# The rules side by side

What the default rule achieves, where it stops, and what each of its parts buys. All figures are from virtual time, with the controller
of commit `16b3368` unless another is named. [The baseline](baseline.md) has the other rules on the reference scenarios, and
[recharge](recharge.md) has the batteries over hours.

## The targets

    python benchmarks/control_targets.py REFERENCE/{cloud,noon,split,short,big-zone}

Worst zone, worst of seeds 1 to 10.

|  | cloud | noon | split | short | big-zone |
|---|---|---|---|---|---|
| promises broken, runs | none | none | none | none | none |
| longest spell where capacity suffices, s | 0.0 | 1.0 | 1.0 | 8.8 | 1.1 |
| bus-seconds out of band | 0 | 7,558 | 7,507 | 13,967 | 2,529 |
| time to fair, s | 0.3 | 15.0 | 29.1 | 11.5 | 25.8 |
| crossing time, s | 11.5 | 11.5 | 12.1 | 11.5 | 8.8 |
| zones that miss the target for fair | 0 of 360 | 0 of 360 | 7 of 360 | 0 of 360 | 4 of 10 |
| fair group-seconds | 99.99% | 93.08% | 93.62% | 99.76% | 93.30% |
| excused for silence | 0.002% | 0.002% | 0.009% | 0.002% | 0.004% |
| short: all at their limit after, s |  |  |  | 9.4 |  |
| messages, mean | 3.65% | 5.91% | 6.05% | 3.83% | 6.64% |
| messages, worst second | 7.2% | 21.6% | 21.5% | 7.0% | 22.2% |
| kvarh (least) | 264.2 (84.0) | 727.2 (489.8) | 884.4 (588.8) | 351.9 (123.6) | 275.6 (220.3) |
| battery kWh (least) | 44.3 (14.2) | 122.4 (81.8) | 147.8 (98.3) | 62.1 (24.0) | 48.3 (38.7) |
| curtailed kWh (least) | 0.0 (0.0) | 0.6 (0.0) | 1.2 (0.0) | 0.0 (0.0) | 0.4 (0.0) |

Three targets are missed.

- **Fair within 15 s, on `big-zone`.** This figure excuses nothing, and counts from the last disturbance to any unfair tick in the next
  30 s. In the four late seeds the zone was fair about 8 s after the step. The late ticks come before the step and are timed from the
  start of the run. In the two that I traced, two of the 3,000 devices heard nothing for 2 s and fell back for a few ticks.
- **Fair within 15 s, on `split`,** in 7 of 360 zones. The one that I traced was fair 8 s after the step; 21 s after it, three devices
  fell back for under a second.
- **Back in band within 3 s, on `short`.** On seed 1 all of the time out of band lies inside the overload, with the feeder's ratio at +2
  within a second of its start. The figure is the longest spell that ended before any verdict was due.

The limit is left at once, but not cleanly. On seed 1 the overloaded feeder's ratio drops from 2 to 0.33 within 2 s of the overload's end
and no bus leaves the band. It then climbs to 0.82 and is still at 0.38 after 80 s, where the cloud alone needs 0.07. That costs vars
only. I did not find the cause.

An idle zone sends under 1.5% of naive, which a test holds at 10 and 300 devices, and up to 1.6% after a recharge.

## Ratio against schedule, by size and hops

    python benchmarks/control_rules.py

One feeder that needs a ratio of 0.5, on the reference radio, worst of three seeds. Each cell is ratio : **schedule**.

A step of the sun. A time of 99.3 s is the rest of the run.

| devices | hops | crossing, s | longest spell, s | time to fair, s | fair | messages, mean | kvarh over least |
|---|---|---|---|---|---|---|---|
| 10 | 1 | 0.2 | 3.2 : **0.9** | 47.3 : **3.4** | 64.0% : **98.1%** | 16.3% : **5.2%** | 1.29 : **1.27** |
| 30 | 5 | 0.8 | 0.9 : **0.9** | 99.3 : **2.3** | 18.6% : **98.4%** | 28.4% : **6.8%** | 1.27 : **1.24** |
| 100 | 14 | 2.4 | 1.0 : **1.0** | 99.3 : **6.0** | 23.7% : **95.5%** | 28.2% : **5.4%** | 0.94 : **1.31** |
| 300 | 13 | 2.3 | 1.0 : **0.9** | 99.3 : **5.6** | 23.7% : **95.8%** | 27.1% : **5.1%** | 1.08 : **1.36** |
| 300 | 43 | 7.2 | 1.0 : **0.9** | 99.3 : **9.8** | 23.7% : **92.6%** | 25.3% : **6.0%** | 1.01 : **1.47** |
| 1,000 | 23 | 4.0 | 1.0 : **1.0** | 99.3 : **7.2** | 23.7% : **94.6%** | 27.6% : **5.5%** | 1.00 : **1.49** |
| 1,000 | 131 | 23.3 | 1.0 : **0.9** | 99.3 : **26.9** | 23.7% : **79.4%** | 22.5% : **5.9%** | 0.95 : **1.69** |
| 3,000 | 22 | 3.9 | 1.1 : **1.0** | 99.3 : **7.6** | 23.7% : **94.3%** | 27.5% : **6.4%** | 0.83 : **1.41** |
| 3,000 | 273 | 48.7 | 1.1 : **0.9** | 99.3 : **50.1** | 23.7% : **61.6%** | 20.3% : **5.6%** | 0.78 : **1.63** |

The cloud.

| devices | hops | crossing, s | longest spell, s | time to fair, s | fair | messages, mean | kvarh over least |
|---|---|---|---|---|---|---|---|
| 10 | 1 | 0.2 | 0.5 : **0.5** | 15.9 : **3.0** | 91.6% : **98.5%** | 20.3% : **6.5%** | 1.68 : **1.57** |
| 30 | 5 | 0.8 | 0 : **0** | 169.8 : **0.0** | 0.2% : **100.0%** | 31.4% : **7.1%** | 1.35 : **1.36** |
| 100 | 14 | 2.4 | 0 : **0** | 169.8 : **9.6** | 0.3% : **99.9%** | 28.9% : **6.1%** | 1.31 : **1.52** |
| 300 | 13 | 2.3 | 0 : **0** | 136.9 : **0.0** | 19.4% : **100.0%** | 25.4% : **5.4%** | 1.32 : **1.57** |
| 300 | 43 | 7.2 | 0 : **0** | 136.7 : **0.0** | 19.5% : **100.0%** | 20.8% : **6.5%** | 1.15 : **1.87** |
| 1,000 | 23 | 4.0 | 0 : **0** | 120.1 : **0.0** | 29.3% : **100.0%** | 19.1% : **5.3%** | 0.96 : **1.86** |
| 1,000 | 131 | 23.3 | 0 : **0** | 119.9 : **0.0** | 29.4% : **100.0%** | 14.1% : **6.1%** | 0.85 : **1.73** |
| 3,000 | 22 | 3.9 | 0 : **0** | 107.8 : **0.2** | 36.5% : **99.8%** | 19.1% : **5.7%** | 0.89 : **1.65** |
| 3,000 | 273 | 48.7 | 0 : **3.5** | 108.2 : **57.0** | 36.2% : **66.1%** | 14.4% : **5.6%** | 0.79 : **1.97** |

- The schedule's time to fair follows the hops and not the size: it is the crossing time plus 1 to 4 s.
- I expected averaging to be good enough on a small zone. It broke the fairness promise after the step even at one hop.
- The schedule broke it only at 273 hops. There the step takes longer to cross than the promise allows, and in the cloud a bus also left
  the band for 3.5 s. It holds at 131 hops.
- Averaging is the cheaper in vars from 100 devices up, and can beat the least of any common ratio, because it lets the devices nearest
  the trouble do the work.

## Where the ratio settles

    python benchmarks/control_stability.py --devices 10 100 --swing .35 .5 1 3 5 --lag .2 2 4
    python benchmarks/control_stability.py --devices 3000 --swing .35 .5 1 3

Noise is 0.0005 pu, and the 3,000 have every message 400 ms late. A cell is the largest rebound of the ratio between 120 and 180 s (the
lesser of its total rise and total fall), over zones that need -1.4, -0.5, +0.5 and +1.4. A star marks a bus out of band.

| devices | lag, s | swing x0.35 | x0.5 | x1 | x3 | x5 |
|---|---|---|---|---|---|---|
| 10 | 0.2 | 1.28\* | 0.00 | 0.02 | 0.00 | 0.00 |
| 10 | 2 | 2.86\* | 0.00 | 0.00 | 0.02 | 0.00 |
| 10 | 4 | 2.48\* | 0.00 | 0.02 | 0.02 | 0.03 |
| 100 | 0.2 | 0.83\* | 0.00 | 0.00 | 0.02 | 0.00 |
| 100 | 2 | 1.96\* | 0.00 | 0.00 | 0.00 | 0.00 |
| 100 | 4 | 1.58\* | 0.00 | 0.00 | 0.00 | 0.00 |
| 3,000 | 0.2 | 0.82\* | 0.00 | 0.00 | 0.00 | not run |
| 3,000 | 2 | 1.39\* | 0.00 | 0.00 | 0.00 | not run |

The edge is sharp, lies between 0.35 and 0.5 of the true swing, and does not move with size or lag. That fits letting go by half the
slack: at half the swing, half the apparent slack is all of the real one. Too large a swing only slows the zone.

Settling is not the same as being fair in time. At the range's corners, a 3,000-device zone that starts deep in the curtailing reserve
was still unfair after 30 s, at half and at three times the swing (measured before the last hardening, and not since).

The first such sweep failed inside the promised range, although the reference scenarios passed:

| symptom | cause | fix |
|---|---|---|
| 3,000 devices wandered by 0.12 at the true swing, and 0.25 at half | The max picks out whichever sensor's noise looks most like a trend | The trend is capped by the sum of five slopes, in which noise cancels |
| A cycle of about 20 s, up to 0.93 wide | Each release looked like worsening weather, which caused the next raise | No trend grows while the zone lets go |
| A 9 s cycle from -1.0 to -1.87, out of band each time | The zone's own help looked like a shock that had passed, and caused a reset | Relief must exceed 2.5 times the zone's own doing |
| A wholly silent zone crept by up to 0.56, at default settings too | A margin that grows with the controller's own push feeds that push | After 7 s of silence the margin is taken at the limit |
| A silent zone with 2 s of lag rang by 1.3 in the reserve | The ramp limit inside a loop with a gain of 10 | It moves no faster than its inverter can stop |

The last two broke the fallback promise in 16 of 24 cases, and now in none. Taking the margin at the limit from the first moment of
silence was worse: brief lapses pushed hard, and noon's time to fair went from 12 to 25 s. Taking it after 4 s doubled the messages of
a small idle zone.

## Bad sensors and wrong clocks

    python benchmarks/control_liars.py --devices 10 300

| sensor | from, s | runs | 300 devices: largest ratio | at the limit / out of band | 10 devices: largest ratio | at the limit / out of band |
|---|---|---|---|---|---|---|
| spike | 0 | 12 | 0.82 | 0 / 0 | 0.87 | 0 / 0 |
| spike | 30 | 12 | 0.82 | 0 / 0 | 0.68 | 0 / 0 |
| stuck | 0 | 24 | 0.82 | 0 / 0 | 0.87 | 0 / 6 |
| stuck | 30 | 24 | 0.82 | 0 / 0 | 0.68 | 0 / 4 |
| exaggerates by 0.01 to 0.05 | 0 | 18 | 1.00 | 0 / 0 | 2.00 | 3 / 0 |
| exaggerates by 0.01 to 0.05 | 30 | 18 | 1.00 | 0 / 0 | 1.00 | 0 / 0 |
| exaggerates by 0.1 | 0 | 6 | 0.82 | 0 / 0 | 0.77 | 0 / 1 |
| exaggerates by 0.1 | 30 | 6 | 0.82 | 0 / 0 | 0.68 | 0 / 1 |
| soothes by 0.01 to 0.05 | 0 | 18 | 0.82 | 0 / 0 | 0.87 | 0 / 5 |
| soothes by 0.01 to 0.05 | 30 | 18 | 0.82 | 0 / 0 | 0.68 | 0 / 3 |
| soothes by 0.1 | 0 | 6 | 0.85 | 0 / 0 | 1.00 | 0 / 2 |
| soothes by 0.1 | 30 | 6 | 0.82 | 0 / 0 | 0.82 | 0 / 2 |

At 300 devices no single sensor takes the zone out of band or to its limit. **In small zones one can:**

- **It is the only witness.** Every run that left the band at 10 devices had the fault in the device at the far end. It alone answers
  for the worst buses, so when it is stuck, soothing or disbelieved they go unseen. No bus left the band for a fault near the source.
- **A bias that is there from the start, and that the wires could explain,** cannot be told from the truth. The wires allow 0.05 to
  0.08 pu between neighbors at 10 devices, 0.03 to 0.06 at 60, and 0.01 to 0.03 at 300. Such a bias took an injecting zone to its limit
  in 3 of 168 runs at 10 devices and in 3 at 60, and an idle zone of 60 out of band in 2.
- **A large bias of the wrong sign** sends its own device to the wrong limit, which can hold its own house out of band (2 of 168 runs at
  60 devices). A check against the neighbors cured it, and was rejected because a large load at one house looks the same.

A small bias that sets in suddenly can also leave the group unfair for up to 3 s, when the controller loses patience and claims the
present: 3 of 168 runs at 300 devices, 8 at 60. And in an idle zone of 10, a device with a bias of 0.1 falls back often enough to pass the
limit on excused silence.

A host whose clock is an hour ahead or behind broke no promise in 96 runs: from the start, stepping, restarting or freezing, with 3 hosts
and 10. In 4 of them a bus left the band for up to 2 s during the host's 3 s outage, as it did just as often with a true clock.

## What each part buys

    python benchmarks/control_ablation.py REFERENCE/{cloud,noon,big-zone} --campaign 60

At `e0dacd7`, seed 1. A cell is the longest spell, time to fair, fair group-seconds, messages (mean / worst second) and kvarh over the
least. The last column is the campaign's first seeds. A difference of one or two there is chance, and so is much of the time to fair on
`big-zone`, which ranges up to 26 s over seeds with nothing turned off.

|  | cloud | noon | big-zone | failed, of 60 |
|---|---|---|---|---|
| everything | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 12.6 s, 93.4%, 5.9% / 21%, x1.48 | 1.1 s, 7.8 s, 94.1%, 6.5% / 22%, x1.25 | 5 |
| no trend | 0.0 s, 0.1 s, 100.0%, 3.1% / 6%, x2.01 | 0.9 s, 12.6 s, 93.4%, 5.8% / 21%, x1.47 | 1.1 s, 7.8 s, 94.1%, 6.5% / 22%, x1.25 | 7 |
| no guard | 0.0 s, 0.1 s, 100.0%, 3.1% / 6%, x1.76 | 2.8 s, 13.3 s, 93.0%, 5.7% / 21%, x1.19 | 1.2 s, 20.4 s, 93.2%, 6.8% / 23%, x1.12 | 6 |
| flat guard | 0.0 s, 0.1 s, 100.0%, 3.3% / 7%, x2.22 | 1.0 s, 15.4 s, 93.2%, 5.8% / 21%, x1.31 | 1.2 s, 20.4 s, 93.2%, 6.7% / 23%, x1.19 | 7 |
| release all slack | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.01 | 0.9 s, 12.0 s, 93.4%, 5.8% / 21%, x1.45 | 1.1 s, 7.8 s, 94.1%, 6.6% / 22%, x1.25 | 5 |
| no spare | 0.0 s, 0.2 s, 100.0%, 3.7% / 7%, x2.96 | 1.0 s, 13.3 s, 93.3%, 6.0% / 21%, x1.41 | 1.1 s, 7.7 s, 94.1%, 6.9% / 23%, x1.21 | 6 |
| no rescue | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 12.6 s, 93.4%, 5.9% / 21%, x1.48 | 1.1 s, 7.8 s, 94.1%, 6.5% / 22%, x1.25 | 4 |
| no patience | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 13.1 s, 93.5%, 5.9% / 21%, x1.48 | 1.1 s, 7.7 s, 94.1%, 6.6% / 22%, x1.25 | 6 |
| no droop credit | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 12.1 s, 93.3%, 5.9% / 21%, x1.48 | 1.1 s, 7.7 s, 94.1%, 6.5% / 22%, x1.25 | 6 |
| no resets | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 12.6 s, 93.4%, 5.9% / 21%, x1.48 | 1.1 s, 7.8 s, 94.1%, 6.5% / 22%, x1.25 | 6 |
| no corroboration | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.15 | 0.9 s, 13.3 s, 93.7%, 5.8% / 21%, x1.48 | 0.9 s, 6.1 s, 95.4%, 6.5% / 22%, x1.25 | 9 |
| no turns | 0.0 s, 0.2 s, 100.0%, 3.6% / 7%, x3.14 | 0.9 s, 18.7 s, 93.3%, 5.9% / 21%, x1.48 | 1.1 s, 17.1 s, 93.1%, 6.5% / 22%, x1.25 | 4 |
| no gaps | 0.0 s, 0.2 s, 100.0%, 3.6% / 8%, x3.13 | 0.9 s, 11.3 s, 93.8%, 5.9% / 22%, x1.48 | 1.1 s, 26.6 s, 93.6%, 6.6% / 23%, x1.25 | 5 |
| no beacons | 0.0 s, 0.2 s, 100.0%, 3.7% / 7%, x3.14 | 0.9 s, 12.6 s, 93.3%, 6.0% / 21%, x1.48 | 1.1 s, 24.5 s, 93.7%, 7.7% / 23%, x1.25 | 7 |
| no asking | 0.0 s, 5.1 s, 98.9%, 3.4% / 7%, x3.08, **fairness** | 1.0 s, 30.5 s, 83.7%, 5.5% / 20%, x1.49 | 1.0 s, 26.0 s, 75.6%, 5.9% / 22%, x1.25 | 11 |
| no repeats | 0.0 s, 0.0 s, 100.0%, 3.5% / 7%, x3.13 | 0.9 s, 11.4 s, 93.4%, 5.8% / 21%, x1.48 | 1.1 s, 30.0 s, 93.3%, 6.2% / 22%, x1.25 | 7 |

- **Asking** is the one part that the reference scenarios cannot do without.
- **The trend and the guard** cost most of the effort and buy nothing visible on the reference cloud. I took that to mean that the
  trend could go. On 180 campaign seeds at `aaae21c` the failures were 12 with everything, 20 with no trend and 15 with a flat guard.
- **Releasing half the slack** shows only when the swing is wrong. At half the swing, with all of it released, four small zones rebounded
  by 0.15 to 2.7 and two left the band; as tuned, none moved.
- **Corroboration** costs `big-zone` 0.2 s out of band and saves four campaign seeds.
- **Beacons** save messages where delays are long, because asking costs more.
- **Rescue** shows no gain: 12 failures of 180 with it and without it, though not the same ones. Turns, gaps, spare and patience show none
  beyond chance either, at this sample size.
