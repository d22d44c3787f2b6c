# The audit runs the scenario with no control

**Problem.** The audit held each tick against neutral inverters *with the taps as recorded*. So whatever control did through the taps was invisible to it. Three records of 0.3.0 kept no harm:

| record | what happened | now |
|---|---|---|
| J1 with 50 boxes, noon, 600 s | their roofs lose 98% of their sun; 13 tap moves, where no control makes 34 and ends lower | futile curtailment from 122 s, pushed out of band from 221 s, more time out of band from 380 s |
| J1, every default, 52 minutes of broken cloud | wound-up taps; 496 of 3,954 kWh spilled; 1.1135 pu, where no control peaks at 1.0813 | overloaded from 781 s, pushed out from 1,835 s, futile and needless curtailment from 2,441 s |
| four roofs on one transformer | the zone's vars take it from 94% to 115% | overloaded from 181 s |

## What runs

A second `Grid` that gets no command, a tick at a time, inside each region's auditor. It takes only ratings and enrollments from the record.

| option | outcome |
|---|---|
| Bring the taps to rest once a second, as the least effort does | Not built. A regulator rests anywhere in its band, by its history and its timer. A run under `none` would differ from its own baseline, and be called harm. |
| A leaner stepper of the audit's own | Not built. The power flow is 58% of a `Grid` step on J1, so it saves little, and jobs, trips, outages and own curves would all be written twice. |
| A plain `Grid` (chosen) | Under `none` it repeats the run: 133,152.1 bus-seconds and 34 tap moves on J1, in both. Tests hold that for a serial run, for parts and across the seams of a rolling record. |

It shares the simulator's physics, as the audit always did, and nothing of control. A part's baseline starts from the scouted taps, 180 s before the part, as the part's own grid does. A rolling audit keeps the baseline's taps, timers, relays and charge in its memory. Own curves are not kept: they settle in 10 s.

## What it costs

Seconds of CPU for the audit of one record in memory, as the median of three runs by turns on a busy machine:

| record | without it | with it |
|---|---|---|
| J1, cloud, 200 s | 2.3 | 3.1 |
| J1, broken cloud, 600 s | 12.1 | 15.2 |
| IEEE 8500, noon, 130 s | 4.9 | 7.8 |
| `cloud:2280` with own curves, 200 s | 0.6 | 1.5 |

It adds at most 2.3% of a core in real time. A whole `simulate --jobs 1` of 20 imports took a median of 20% longer than at 0.3.0, in one run each. Balanced tables with no own curves get no such run. Nor does `hosting`, which reads no verdict on harm.

Two what-ifs that bring the taps to rest cost more than the run itself at first: 5.7 of 14.8 s on the 8500 for futility, and 55 of 127 s on J1's wound-up hour for needless spills. Each is now worked out once a second, and the second every 5 s once the promise is broken.

## Readings of the promise

- **A run of under 5 minutes is one window.** Otherwise no shipped `noon` or `cloud` would ever be judged by the 10%.
- **The 10 s after a shock** count for a run as much as they do for no control, and no more. Leaving them out of both would hide what control gained in them.
- **Without taps or own curves the 10% is not judged.** I first judged it on every import. It broke 27 tests of the next phase, by 11 to 65%: a battery that helps a customer at 0.91 pu puts the next phase just out of band, and promise 2 demands that. The promise names taps and capacitors, so I kept to it. The trade is real, though.
- **A spill while a regulator waits.** "Needless once the taps had come to rest" is impossible as it stands if a regulator's delay is over 40 s: promise 2 wants the spill within 10 s, and 30 s later no tap has moved. So a control counts where it stands while the record itself is on its way to a step in the same direction. At first one such control froze all the others, with no time limit, so a spill that kept restarting a timer was never needless. It now holds for that control alone, for its own delay and 10 s. A spill that keeps the regulator content gets nothing. Where no smaller spill holds the band and still wakes the regulator, the two promises conflict, and voltage comes first.
- **A futile spill is judged by zone,** since a silent zone's islands each have a few buses. The finding stands for 20 minutes, which is when 5% of the sun has paid for another minute's trial. It must stand at all because ending the spill lets the taps move, and from there a spill looks useful again. One account replaces two rules: after the finding, futile spills may cost 30 s at their largest rate and 5% of the sun.
- **A spill that would be futile need not be tried.** That what-if puts the whole zone at its limit. My first version used the group, which excuses every island of one.
- **Wires and the limit.** My first excuse was any element over 90% that the common ratio loads further. It excused a battery for giving nothing behind a line at 121%, to which it adds one point, and an existing test caught that. An element that is full anyway must now gain the 2 points that the promise allows.
- **`most_spill` is also a limit on control.** The promise only says that a roof is then at its limit, but an owner's setting that nobody checks is none.

## Left as it was

Shocks are still measured on neutral inverters, so own curves do not damp them. What-ifs hold the curves of other inverters at their recorded outputs. Both err toward control.
