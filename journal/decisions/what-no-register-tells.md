# What no register tells

These known issues of agents are left. Each was tried, or has two histories that show the same registers and need opposite answers.

## A scale factor that changes just before a write

A value that is read back before its enable is never in force magnified. So each command was tried as: off, value, read back, on.
It was measured once each on the bench, the last two rows with answers of 30 ms and a poll of 1 s. The bench runs ten times faster than an inverter, so the dips would be shallower on a real one.

| | as it is | read back first |
|---|---|---|
| most kvar for a magnified 1 kvar | 2.37 | 0.99 |
| mean kW and kvar, for 2 and 0.9 | 2, 0.9 | 1.70, 0.54 |
| mean and most kW of a 5 kW job, cut to 2 | 2, 2 | 2.45, 5 |

The control is off for 15% of the time. That breaks the ramp and the cut at every poll, to prevent what `make pilot` met once in two cases, for 0.05 s, on inverters that change scale every 5 s. It was not kept.
Values that are safe in the coarsest steps seen would give a tenth of what is asked, and to stop at the first change would end a cut. Neither helps with that first change.
A scale factor is read-only, so no request can carry it along.

## Two histories, one set of registers

| issue | the other history | chosen, and why |
|---|---|---|
| A release undoes a limit that an installer set, and did not enable, while the box was down. | The box died under a limit of that value, which then lapsed. Its record cannot take each command. | Put it back. A death is the commoner, and a limit that is off holds nothing. |
| A timer that the inverter lengthened stays, if the box dies before it has read that back. | The box died before its write, and an installer set that timer. | Leave it. An installer's next command would otherwise never end. |
| A unit whose serial number changes in its first probe keeps its timers. | The address has passed to a neighbor's engaged inverter. | Write nothing. Without timers, that one's commands would never end. |
| A thawed box ends its replacement's command, once. | That command is its own, and a poller keeps it alive. | End it, since it could drain a battery. |
| A cloud at the latched limit makes a roof pass for a GEN24. | It is one. | Give it edges, or its limits would not be taken. The probe now tries that step twice, so it takes two such clouds. |

## What nothing can hold

A dead box renews nothing, so only a lasting setting can hold its cut. A Fronius has none, and a battery's would bind its home in an outage. So only one that never carries its home [gets caps](caps-of-a-battery.md).
`WSet` is one power and no bound, so it holds a cut only by [stopping the job](power-only-on-need.md).
A dead inverter takes no write, so a retirement that waited for its timers might never end.
[The trial cap](../bugs/bug-curves-and-caps-not-put-back.md#the-trial-cap-stays), [late writes](../bugs/inflight-write-after-release.md) and [a GEN24's edge](../bugs/edges-for-a-trim.md) have their own entries.

## Tried again on the bench

One run each, of a 5 kW roof in 4 kW of sun.

| issue | tried | result |
|---|---|---|
| A cut without caps lapses with its box (K105) | Its limit is left with no revert timer. The box dies under a derating to 2.5 kW and a spill of 1.5 kW | The cut holds, but so does the spill: 1 kW. The next start takes that limit for another client's, and the roof still gives 1 kW after a raise and a release. It would also lift the home's export limit for good. Not kept |
| A derated and paused device holds its vars at 0 (K106) | A roof whose caps hold the derating is let go, at 1.08 pu | Still 0 vars, since its installer's curve stays off under a derating: no cap binds the vars. A mend must write that curve scaled to the rating, and the record knows an agent's curve only by its voltages, which would then be the installer's |

The reversion values of model 704 could hold a cut. No mock has them, and no Fronius does.

## Two more trials

Prototypes on the bench, one run of each history. Neither was kept.

| issue | tried | the history that it mends | the other history |
|---|---|---|---|
| A release undoes a limit that an installer set while the box was down (K110) | The next start is handed the values that the probe left, as a note in the record would do | The installer's 55% stays | The box died under its own limit of 60%. That now stays after the release, disabled, where it went back before |
| A cut lifts an export limit when the home's load falls (K119) | The limit of 2,985 W is switched off for 1 s, to see what the roof gives by itself | With an export limit of 2,000 W, the output falls to that | With none, it rises to 4,000 W, past the acknowledged derating |

For K110 the note would have to be withdrawn before each first limit, so a derating would wait for the witnesses. That is a worse risk than a lost value that was never enabled. Withdrawing it in the background was not built.
