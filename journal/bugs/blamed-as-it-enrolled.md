# Blamed as it was enrolled

**Seen.** In the independent check's `drained`, seed 41, a device was "not at limit" at the very tick of its enrollment. From the next it ramped at its full rate.

**Cause.** Restarts had left the bus with nobody to answer for it, so all of the group had to. That spares a device in the first second after its start, but did not after its enrollment.

**Fix.** Both have that second.

**Test.** `test_a_fleet_that_keeps_restarting_is_not_judged_by_a_device_that_has_just_been_enrolled`.

## Blamed before it could hear

**Seen.** In simulated twins of `drained`, a device with its own bus in band was "not at limit" 0.9 and 1 s after its restart. It had its group's ratio at 1.1 s, and ramped at its full rate. Seed 43 of the real drill showed the same verdicts, but its record is gone.

**Cause.** One second is enough to act on a reading, but not to hear from neighbors that are restarting too. And if nobody was able to answer, all were blamed, however new.

**Fix.** A device that does not see the breach has the promise's 3 s. The last resort blames nobody who is that new.

**Tests.** `test_amid_restarts_...` and `test_a_device_that_has_just_started_...`. The two older tests of the first second now use a device that sees the breach, with the same limits.
