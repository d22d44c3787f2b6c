# A battery that runs out while its host stumbles

**Problem.** In the drill `drained`, a battery near its floor got no command for 3.6 s after a freeze of 0.2 s, and its vars expired with its kW. The same faults
as scenario events broke voltage in `simulate` on five seeds of six.

A battery may give only what it could still stop from, if this command is its last. Near the floor it rode exactly on that limit, which falls at most of the ramp
rate. After two missed ticks the limit was more than one step below the command in force. Any new command would have prolonged one that was too high, so none was
sent, and the limit kept running away until the old command had expired and ramped most of the way down.

| option | verdict |
|---|---|
| Send the kvar alone | A command renews both. |
| Step further after a gap, as the promise allows | The controller cannot always know when its last command was accepted, and safety has no exceptions. With a slow ramp it would still need seconds to catch up. |
| Keep a fixed share of the capacity in hand | A battery would stop short of its floor. |
| **Aim as if a command were held 1.5 s longer, and refuse only at the true limit** | Chosen. No energy is lost, since the last of it only comes a little later. The spare is at most 0.05% of the capacity, half of what the promises allow an estimate. |

With 2 s every lapse would be covered, but by the independent check's measure a battery would then no longer be held by its charge. After a longer lapse than 1.5 s it
still waits, for about a fifth of its ramp.

Only the last was built; the others were weighed by argument.

## What I took for the audit's mistake

The same runs had devices "not at their limit" on the second tick after a restart. Most were a real fault. A restarted controller holds its last command until it hears a
plan, and its own droop must not end that. But it doubts any breach until it has heard a neighbor, the reason "doubted" hid the reason "droop", and so it dropped from its
limit at full ramp for two or three ticks.

One seed of eight was left. There the command had expired, and the controller was ramping up by its own voltage 0.2 s after its start, before any frame had reached it.
When a whole zone keeps restarting, the audit takes the usual excuses away, and had spared only a first command. No design knows its group's ratio by then, and the
promise gives a restart 3 s. The audit now gives it 1 s.

## A dip that is not a breach

In `short+slow` the independent check finds a solar inverter's vars 2 to 5% short of full for 2.5 s, and the audit does not. That device had heard nothing for 2.2 s, at 1.000 pu.
The fallback promise made it retreat for two ticks, its inverter happened to poll just then, and it held that for a second. With the dead time, the dip began to show 0.4 s
after the silence had ended. Since the command was full again, nothing could hurry it back.

The promise excuses a silent device "until it has ramped back", for at most 3 s and its ramp and lag. It was back after 3.2 s, with a lag of 2.2 s. The independent check ends
the excuse at the first tick at which the device looks right, which here is before the dip. So the audit is right, and no controller could avoid the dip but by never being silent.
