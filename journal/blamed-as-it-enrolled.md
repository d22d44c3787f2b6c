# Blamed as it was enrolled

**Seen.** In the independent check's `drained`, seed 41, a device was "not at limit" at the very tick of its enrollment. From the next it ramped at its full rate.

**Cause.** Restarts had left the bus with nobody to answer for it, so all of the group had to. That spares a device in the first second after its start, but did not after its enrollment.

**Fix.** Both have that second.

**Test.** `test_a_fleet_that_keeps_restarting_is_not_judged_by_a_device_that_has_just_been_enrolled`.
