# A late answer was called prompt

**Seen.** Inverters with a lag of 2 s idled for 5.5 s, so that a bus was not back for 2 s when the weather threw it across the band. The spell lasted over 10 s, and voltage was kept. Hardware seed 480029 drew attention to it.

**Cause.** Any return within a whole settling time earned a new deadline, and for slow inverters that is over 10 s.

**Fix.** Only the ramp that was used counts, with 3 s, the delays and one lag: short of its limit, an output at full ramp is no further behind. A group at its limit has its new deadline as before.

**Test.** `test_a_slow_inverter_s_lag_does_not_make_a_late_answer_prompt`.
