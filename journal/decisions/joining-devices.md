# A device that was in no table

## Problem
A new device touches everything: the simulator needs an inverter, the radio needs links at both ends, a host needs a row with
settings, and the record and the audit need a column. There is no coordinator to tell them.

## Options
Weighed by argument; only the last was built.

| option | |
|---|---|
| Spare rows in every array | No resizing, but each run pays for them, and bus, zone and ratings would still change under the audit. |
| The client tells each host, which stores it | A wiped host forgets the device, so its description would need copies and a search of its own, by a controller that does not yet exist. |
| **The grid process installs it; enrolling is then an ordinary request** | Wiring and radio range are physics, which that process stands for. It stores the description as it stores the table, and repeats it to the hosts concerned every second, so they store nothing. |

The record treats the device as a last row that was absent until then, which scenarios could already express. The audit needed no change.

The device borrows the settings of the electrically nearest one, since a host has no feeder model. Its neighbors begin their rule's
state afresh, because a rule may keep it in the order of their links; they keep their epochs and go on commanding.

## What it costs
Taking one in rebuilds every row: 19 ms on a host of 2,850. A host that thawed to 36 of them spent 0.7 s on that before it answered a tick, and the audit rightly
found it behind real time. It now takes in up to 16 at once, after the tick's commands have gone. In one drill each, the thawed host drove again after 1.2 s and after 0.2 s.

The first repeat of a description can come in any order, so applying it compares links rather than remembering what was seen.
Hosts know a scenario's faults by device id, so one aimed at a feeder does not hit a device that joined it.
