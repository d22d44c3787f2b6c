# What a restarted grid process remembers

**Problem.** A grid process that was killed and started again put a member regulator back from tap 16 to tap 2. It saved the inverters' epochs and charge, and built the network afresh.
Looking for the same kind of fault found more: the controls' timers, a regulator's reverse mode, a capacitor's discharge time, and every overvoltage trip, so that a tripped
inverter came back at once. A device that joined a run reset the switches' timers too, since that also rebuilds the network.

| option | verdict |
|---|---|
| Add the position to each device's saved row | Rejected. Only members are devices, and a timer is no device's. |
| Read the last positions from the record | Rejected. The record is not synced, and has no timers. |
| Pickle the simulator | Rejected. It ties a stored file to the code, and set-points must not survive. |
| **Each class lists the arrays that last** | Chosen. One function saves them and one restores them, for a restart and for a join alike. The file keeps its format, and an older one lacks only those arrays. |

They are saved each second, and at once after a switch steps. Unlike an epoch, a new position is shown before it is on disk: holding it back would let a controller see the
voltage jump under a tap that had not moved. A kill in those milliseconds takes back the step together with the scenario's time.

**The test** does not name the state. It restarts the simulator every 3 s through a run of taps, a reversal and a cycling capacitor, and demands the same history as one unbroken run.

## Commands in force

Set-points began at neutral after each start, as no real inverter would, and so each handover caused a spell. Now the commands and the outputs' lag are saved with the rest,
as one table by device id: an array for each would have added 14 entries for each region to a file that is written at every commit. The commands lapse by their own ticks.

They are safe only with the charge and the rating of that same tick:

| case | what is done |
|---|---|
| hosts have seen up to a second more | Their counters are taken, and those ticks add no charge again. Otherwise each kill would use up more of the guard's 1.5 s. |
| up to a second is skipped | It is stepped, unrecorded. |
| a device's version proves later | Its output [shrinks with its rating](outputs-through-a-start.md). |
| the disk is older | All begin at rest. |

## What the drill had hidden

- It ran on a full record, whose stop came in mid-second, and a handover skipped a second whenever a change was in flight. So its audit was always unproven. A stop now waits for the whole second and says so in the file, and then nothing is skipped.
- A later edition's audit dropped, in silence, whatever it found in its first minute. It now reads the end of the last edition's record first, and what it finds in that minute is in doubt.
- With no end, a grid process audited its last minutes before it exited: up to 13 s of processor time on Harrowmere, in which nobody commanded. It now does so only at Ctrl-C.
- The drill shortened `--wait-s`. By default a restart waited 60 s for a dead host that it could do without; now it waits 1 s.
- At a handover, one grid process could shelve the record before another had noted its stop there, which then "ended early".
- Spells were in the grid's time, which stands still through a restart. The drill now counts each standstill as out of band at every bus.

## The wait for the verdict, and for the recorder

At SIGTERM a grid process audits for up to 5 s, and a supervisor waits for that. To drop it would break the promise that SIGTERM ends a run with a verdict. A child that outlives it is ended by the supervisor.
So it leaves the audit out only at SIGUSR1, which systemd's `RestartKillSignal` sends for restarts alone. That setting was not tried under systemd.
I also left it out once the folder had a later edition, and took that back: a script that reads the accounts after such a stop found them empty.

A restart also waited 1.2 s for its recorder's imports. The first ticks now wait in the feed.
