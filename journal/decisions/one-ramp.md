# One ramp for all that moves an inverter

The ramp was checked on parts of the output, and before a command took effect. Four cases and 4 of 2,000 fault schedules passed it, and the audit saw only some of that.
The rule is now that all that we change together moves the output by at most one step, judged where it takes effect.

## A limit beside a set-point

| option | why, or why not |
|---|---|
| Half a step for each | Every limit would take twice as long, also where nothing else moves. |
| The controller shares the step | A dead controller shares nothing, and both then lapse together. |
| The inverter clips the sum | It would hide a bad command. |
| **The limit takes what the set-point leaves** | No command is changed, so the audit sees each as it came. While the limit waits, the output is already going its way at the full ramp. |

The limit's move, the set-point's move and their sum each stay within a step. That set is convex, so it still holds behind a poll and a lag, and whether or not the limit binds.

## A command that the output has left behind

| option | why, or why not |
|---|---|
| Refuse every first command that is over a step from the output | A bad one would vanish into a count, and a controller that is always late would wait for a curve to rest. |
| Clip by a step for each tick of lateness | It was so before. It hid a bad command within that reach. |
| **Remember what was shown for 2 s** | Only a command that was right when it was made is moved or refused. The audit can then allow a late first command one step, in place of one for each tick. It costs 240 bytes for each device. |

## The audit

It sums how far the real power gets ahead of the ramp, and allows one poll's worth. A move of the sun counts as the sun's, even where a limit hides it.
No rule of the simulated inverter ramps a trip, a re-entry, a connection or a change of the panels, so those ticks are left out, and so is what the lag then has left to deliver.
A battery with an owner's program is left out, since the program has no ramp. So is a pilot, whose inverters end a command at their own pace.

## On a box

Three things outranked the ramp. Each is now left only for an output that is already over a step outside a bound. Any value on the ramp is then past the bound, and any value inside the bound is past the ramp. To write nothing leaves the bound broken for good.

| bound | can the box see it coming? | kept |
|---|---|---|
| the range of charge | Yes, while the charge moves with the power. The box now brakes in time. | Only for a reported charge that jumps. |
| the owner's settings | No. A rate or a reserve changes between two polls. | Yes. |
| a derating at a takeover | No. The output passed it while no command was in force. A battery at 5 kW, derated to 1 kW, would be asked for 4.5 kW. | Yes. A new derating is ramped, since it binds only from its acknowledgment. |

These still pass the ramp, and are known issues or limits of the design:

- **A limit that may lift an export limit.** Above what the PV system last gave by itself, no value is known to be safe, so the limit is switched off there. We tried to ramp on wherever `no_export_limit` is set. A home with a wrong setting then exported 3.7 to 4 kW for a limit of 2, so that is done only after an order or a derating, which have already relied on the setting.
- **Stored power limits that rise.** By default no limit may be written above them, and to raise them in steps would wear the flash. With `no_export_limit` we tried to put a limit in force first, and to raise `WMax` before `VAMax`. OpenDER slides a new limit down from its whole rating in 15 s, so the output went from 1.5 kW to 3.9, back to 1.9, and only then up the ramp. That is worse than one step. It needs a wait of 15 s before every raise is acknowledged, which was not built.
- **`WMax` under a limit.** The limit is a share of `WMax`, and the two are in different models, so no request writes both. To lower `WMax` first dips the output until the next write, which followed within 10 ms on the bench. The other order would pass the derating.
- **An inverter that takes a limit only when enabled anew** gives its full output at each new value, so it gets no steps.

## Evidence

`benchmarks/ramp_trials.py` has a judge that shares no code with the audit. It bounds the set-points, the first commands, and the real and reactive power over windows of 0.1 to 3 s.

| kind | first seed | runs | passed a ramp |
|---|---|---|---|
| streets, before the change | 7730000 | 200 | 81, and the audit of that time saw a breach of safety in 15 |
| streets | 7730000 | 1,700 | 0 |
| fault schedules | 7720000 | 4,000 | 0 |
| `as-built` without `hours`, with limits and a pause added | 7740000 | 120 | 0 |
| `hardware` and `brief`, likewise | 7740000 | 90 each | 0 |

Inverters took 512 late commands in part on the streets, and refused 44 as overtaken. In the schedules they took 34 in part.
An earlier 600 streets had found two mistakes. A limit that passed a depth of exactly 0 in a sun of over 1 freed its roof for a tick, and the audit misjudged [a swap of curves](../bugs/own-curve-swapped-called-off-its-curve.md).

These are paired campaigns from seed 7750000, before and after all of this and [the floor at volt-watt](../bugs/most-spill-below-own-volt-watt.md). Each side has its own audit.

| family | seeds | broken before | after | bus-seconds before | after |
|---|---|---|---|---|---|
| `hardware`, without `big-zone` | 40 | 6 | 6 | 23,401 | 23,401 |
| `as-built` with own curves, without `hours` and `large-feeder` | 60 | 18 | 19 | 42,596 | 42,601 |

The new one is seed 7750058, which is unfair for 14 ticks as its zone's ratio begins to move. Neither device is curtailed.
On 100 earlier seeds with `most_spill`, the floor at first added three cases of futile curtailment, and one each of needless curtailment and unfairness. The audit had counted as control's spill what the curve curtails with no control too.
