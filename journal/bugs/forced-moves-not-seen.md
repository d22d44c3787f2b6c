# Forced moves that were called oscillation

**Seen.** Two scripted devices made only the moves that promises 2 and 5 ask for, and broke fallback.

**Causes.** One answered a member regulator's taps there and back, and only inverters counted as moving its voltage. The other was at 1.0485 pu on a meter with steps of 1 V, which shows the same from 1.0479 to 1.0521. No design can tell that from a bus that is out of band, so every design must act.

**Fix.** Taps count, unless only the silent devices can have provoked them. A move toward the band is forced if the meter's step reaches past the limit.

**Tests.** `test_a_member_s_taps_may_force_a_silent_device_there_and_back`, `test_a_meter_s_step_that_straddles_the_limit_forces_a_move`.
