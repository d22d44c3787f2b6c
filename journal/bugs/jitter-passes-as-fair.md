# Jitter passes as fair

**Seen.** Ratios of 0.09 and 0.79 were fair while the commands jittered by a ramp step.

**Cause.** A device at full ramp fitted any ratio further on. Going up, the low one was catching up; going down, the high one was.

**Fix.** `audit/ramps.py`: while a group stays unfair, the same ground earns that credit once. Asking for two steps in one direction would not do, since a longer triangle passes.

**Test.** `test_devices_that_run_to_and_fro_at_full_ramp_are_not_catching_up`.
