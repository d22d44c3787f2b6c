# A late box beside a Fronius

The drills `agents-storm` and `agents-twins`, sharing one core with a busy loop, showed these. The times of the requests came from the kernel, at the inverter's socket.

**It never drove again,** for 55 s and to the end, with no `problem`. Its first command was too late to be read back, so the lapse did not end its lease, and it still counted as writing.
It kept silent for want of an order; the controller gave none for want of a reading; and each new reading was followed by the next silence before any order came.
Now a command that has lapsed ends the lease, read back or not.

**A cut was called in force with no look at the output.** The answer was made while no command was in force, and held for the witnesses. When it left, the box drove again.
Now an answer that is older than the lease becomes "try again".
On any make, a command could also lapse in a stalled poll and be enabled again within the same lease, while the reading from before still vouched for the cut (0.83 of the rating, for 0.51).
Now a reading counts only while the command cannot have lapsed since. That test is the last of `tests/agent/test_stalls.py`.

**Commands lasted 5.0 and 6.3 s.** A replaced box that still ran read the inverter during its successor's silence. The successor's next look found its own command, took it for another's, and so renewed it too.
Beside any poller that never ended, also for a battery. Now a box disables its own command when it finds it overdue, unless it is checking for a poller.

**Still open.** The twin's reads prolong a command as any poller's do, and so does a request that waits on its way: the inverter restarts its timer when it serves a request, and Modbus cannot withdraw one.
Only a box that never read could avoid that. Requests waited up to 1.5 s in that rig. A box whose polls are always late drives a Fronius only in bursts, and says so.

**Wrong guess.** That a retirement is taken for a late write. The agent is silent then anyway.

**Tests.** `tests/agent/test_late_fronius.py`, and the last of `tests/durable/test_agent_answers.py`.
