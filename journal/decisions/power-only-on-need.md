# An agent commands power only while its zone or a cut needs it

**Problem.** An engaged agent held every control at every poll, also at 0 W or 100%. [Five harms](../bugs/agents-harmed-their-homes.md) came from that.

**Decision.** A control of power is switched off unless it is needed. A battery's command is its own job plus the zone's kW.

## Vars stay commanded

Letting them go at a ratio of 0 was weighed by argument only. They are the lease by which twins know each other. The inverter's own curve would make an idle zone unfair,
and OpenDER takes 5.9 s to change that mode. So an installer's volt-var curve is still overridden.

An idle twin now shows vars alone, as another client may. Switching those off at a release broke the test that such a client is left alone.
The release now lengthens the timers first, which stops a twin and no other client.

## A battery's job

| way | result |
|---|---|
| The zone's kW as the whole command, when they are not 0 | By argument: 3 kW of a job become 1.5 kW of "help". |
| The job is the last reading under no command | By argument: after a restart, the tail of the earlier command passes for a job. So the output must settle first. |
| Model 124 as a bound on one side | Chosen. A job that grows passes the command at once. A look tells that from a battery that gives too much, which is then held to one power and judged. |
| A look that is put off whenever the voltage is out of band | Tried. The look itself put it out, so it began anew every 5 s: 50 s out of band. |
| A look that goes on once it has begun, and gives up after two readings out of band | Chosen. 6 s out of band in 5 to 6 minutes, for a customer whom this battery alone holds, with a lag of 2.2 s. |

`WSet` has no bounds. Under a cut it could be left off until the job passes the cut, which would then be broken for a poll and a lag each time. Safety comes first, so it stays on, and the job stops.

A full battery at rest cannot be told from one with no job. So only a `soc_target` that was written down is returned to.

## Export limits

No SunSpec point has one. A spill's limit is therefore never above the roof's last free output, and is switched off where it would be. The cost is a poll or two of full sun: 1.055 pu in one run of two roofs.

A cut's limit must be in force before the sun comes, and so can lift an export limit that it outranks. These were weighed by argument, and the fault is pinned in `tests/agent/test_owners.py`:

| way | why not |
|---|---|
| Enable it only once the output nears the cut | Each clearing cloud passes an acknowledged cut. |
| Never set it above the last free output | A roof that is cut at night stays dark. |
| Let the probe try whether a limit lifts the output | It breaks the export limit on purpose, and shows nothing unless that limit binds just then. |

**Tests.** `tests/agent/test_owners.py` and `test_jobs.py`.
