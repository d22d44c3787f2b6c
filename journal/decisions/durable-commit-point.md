# Which record is in force

## Problem
A change must survive a crash at any step, a disk from 30 s ago, an empty disk, and a frozen twin that wakes. The starting design
had the inverter keep a version, and called any record "of that version or higher" usable.

## Options
These were weighed by argument; only the last was built.

| option | why not, or why |
|---|---|
| Versions count 1, 2, 3 | A start proposes version 4, gets one copy out, and loses its disk. The next start proposes another version 4. A later search can find either. |
| Epoch in the version, and any higher version usable | No clash, but a proposal that was answered "try again" can come back hours later, when a disk is lost and the first neighbor to answer happens to hold it. The inverter would then be behind its controller, on a record with one copy. |
| A majority of a fixed replica set for each device | A restart in an island would have to wait for a majority, and the set must itself be stored and changed. |
| **Epoch in the version, and only the inverter's exact version usable** | The inverter is a single commit point that already fences. One answer from any holder is enough. The price is that holders keep two versions. |

Each copy names the version in force, and a holder then drops every other older one: those were superseded, abandoned or fenced,
and none can commit again. As each drop is safe on its own, the store needs no read-modify-write, and twins can share a file.

Request ids live in the record, so "applied" and "remembered" commit together. Four fit one radio message. Keeping only those four
would apply a scale twice after a fifth change, so records travel in parts and keep 64. That too proved short: see [request-ids.md](request-ids.md).

The charge anchor was to be (charge, energy in, energy out), renewed now and then. With lifetime counters a renewal changes nothing
but rounding, so it is one number that is never rewritten.

## What the fault schedules found
I expected faults in copying and recovery. They found none there; all were where the registry meets the guards.

| found in | fault | fix |
|---|---|---|
| 21 of the first 100 | After a restart the first command was worked out from the table's rating. A solar device that had been re-rated upward never commanded again, or was asked for more than the sun gave. | The guard no longer needs the rating. |
| 2 of 300 | After lost commands the ramp held a battery above the power that it could still stop from, and each new command renewed the 2 s hold. The charge passed its ceiling. | Such a command is not sent; the last one expires safely. |
| 4 of 2,000 | A retirement committed once the set-point was 0, but the command that carried it was not 0: lag compensation pushed against the fading output. | A leaving device has a rating of 0, so the guards clip every command to 0. |
| 1 of 2,000 | A twin took some of a host's epochs and was then stopped. Those rows stayed fenced for good. | A host that stays partly fenced starts those rows again. |

The drill's own stand-in for an operator had hidden the last one, by restarting any partly fenced host. It now restarts a host only
when all of its rows are fenced, as `run` does.
