# An overloaded box kept its command alive, and passed the ramp

**How it showed.** In the drills `agents-storm` and `agents-twins` on shared cores, a Fronius's command lasted 5 s on a timer of 2, and writes were past the ramp.

**Causes.** The driver chose silence only between two polls. One that stalled inside a poll went on reading, and each read restarted the timer.
And only the set-point kept to the ramp, by the controller's clock: a write that landed late was followed at once by a much later set-point.
A first write could also start from an output that was seconds old.

**Fixes.** Each request is checked as it leaves (`silence.py`): once a control's write is a fifth of a poll overdue, nothing more is sent until the command has lapsed.
The written values have their own ramp, from the read-back of the last ones, or from a reading that is made just before a first one.

| option for the timer | |
|---|---|
| Read late, if a write is about to follow | The box may stall again before that write. |
| Write the old value again first | The same stale command lasts just as long. |
| Disable it when late | A box that stalls has often lost its leave to write. |

**Costs.** Such an inverter is let go for `revert_s` and about a second at each late poll. In one `noon-makes` on two cores, a plant that was 0.44 s late made
13 boxes let go at once, and the zone was still settling at the end; on three cores none did. A ramp at full speed is slower by the share of a poll that the writes take.

**Tests.** The first four in `tests/agent/test_stalls.py`. With one stall of 1.2 s, the command lasted 3.2 to 3.5 s before.

**Left.** A request that is delayed after it has left the box still restarts the timer when it arrives. With two drills and a busy loop on one core, and the plant 0.6 s late,
commands lasted up to 2.9 s on a timer of 2 and a poll of 0.3.
