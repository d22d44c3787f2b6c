# A released box kept its own command alive

**How it showed.** Found by reading. Beside a Fronius, a box was released just as it lost its leave to write, as in an island, or as the inverter began to refuse writes.
It went on polling, each poll restarted the timers, and the battery discharged for as long as that lasted.

**Cause.** The silences applied only while a box was engaged. A release was taken to end the command at once, so nothing provided for one that failed.
The same held for a probe that was cut short.

**Fix.** What the probe learned holds until the inverter is handed back, and before it has passed, any inverter may be of that kind. A box that may not write does not read,
and after a failed try it keeps silent until the command has lapsed. So a release that fails is tried every `revert_s` and a half second, not at every poll.

**Test.** `test_a_box_that_cannot_hand_back_does_not_keep_a_battery_discharging_by_reading`, in `tests/agent/test_late_fronius.py`.
