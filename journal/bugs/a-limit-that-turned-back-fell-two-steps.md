# A limit that turned back fell two steps

**Found by** a tester, with real boxes under seeded streams of overlapping limits.

**How it showed.** A roof was rising from one limit when a lower one began. Its limit went from 80 to 62% in one poll: 1,070 W, at a ramp of 500 W/s.

**Cause.** A limit falls from the output where that is lower. But the reading is taken just after the last write, so it lacks the step that this write has allowed since. The model in the tests read the output just before each write.

**Fix.** The last check adds the limit's last rise to the reading.

**Test.** `test_a_limit_that_turns_back_keeps_to_the_ramp_though_the_reading_is_a_poll_old` in `tests/agent/test_last_check.py`.
