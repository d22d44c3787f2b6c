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

**A delayed request prolonged a command.** The inverter restarts its timer when it serves a request, and Modbus cannot withdraw one. But the late answer shows it, so the box now disables its controls at once, power first.
It does so with no look, and tries each write once, as every further request would prolong what is left. It does not wait until the timer is nearly out: a box that stalled between its two writes would then double the command's life.
The cost is two more writes, and a gap that begins up to `revert_s` sooner.

**Still open.** The twin's reads prolong a command as any poller's do, and so does a delayed request whose sender has died or may not write.
No design that reads can avoid that. Let a read be the last thing that a box sends before it dies: the command then ends `revert_s` after that read arrives, and nothing bounds when it does.
A design that never read could not see the voltage. Requests waited up to 1.5 s in that rig. A box whose polls are always late drives a Fronius only in bursts, and says so.

The box's own stall is such a delay. A read whose last check passes just before the silence is due lies in the kernel, which sends it 0.2 s later; the same stall ends the leave to write.
The test measured 0.63 s, where a poll and its margin are 0.5. Without the kernel's hold the delay would be the whole stall.

**A test that failed now and then.** `test_a_new_start_does_not_prolong_the_last_command_of_its_twin` failed in 2 of 32 runs, with 16 at once on two cores. The requests' times showed no fault of the new start:
the *earlier* box was late in its last poll, fell silent in mid-command, and so prolonged its own command by up to 0.5 s, as it may. The test allowed 0.3 s for both boxes together.
A plain client now sends the last command, under the same bound. It passed 40 of 40 runs with 20 at once, and fails without the new start's disable or its wait for leave.

**Wrong guess.** That a retirement is taken for a late write. The agent is silent then anyway.

**Tests.** `tests/agent/test_late_fronius.py`, and the last of `tests/durable/test_agent_answers.py`.
