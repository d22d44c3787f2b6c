# A first command trusted an output that had stood still

**Found** by `generate_safety.py` with crashes added, in 2 of 200 seeds (20000 and 21056). An outage, or the sun on vars that fade, moved the output between two polls, and the first command lay 17 and 30 steps from it.

**Cause.** A reading that had not changed for a poll passed for the present output, at any point of the poll.

**Fix.** The controller sees its meter's beat in any reading that changes, the voltage too, and gives a first command on that beat. Stillness is enough only within a step of neutral, or for a meter that has shown no beat in two polls and a dead time.

**Rejected.** The reading's age in each measurement, which is exact but changes the wire.

**Test.** `tests/control/test_limits_after_restart.py`, the output that has stood still.
