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
