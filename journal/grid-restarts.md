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
