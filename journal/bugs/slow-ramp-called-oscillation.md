# Slow ramp called oscillation

**Seen.** A device that went one way at full ramp for 44 s "oscillated".

**Cause.** The 20 s to settle ran while the ramp limit held it.

**Fix.** They leave out time at full ramp on new ground. To start them again at any full ramp would never judge hunting at full ramp.

**Test.** `test_the_time_to_settle_leaves_out_a_slow_ramp_but_no_hunting_at_full_ramp`.
