# The swing does not follow raises (open)

**Found by** the outside check of 0a5b6a60, `rule/raises-leave-swing-stale`. With 6 of 16 devices raised threefold and real meters, a step of sun makes control pull customers to 0.92 pu.

**Cause.** A ratio moves the far end about twice as much as the commissioned swing says, and raised devices take three times as long to reach it.

**Tried, and dropped.** Each lane's slew followed its own rating. That made it worse: 0.912 pu, 94 breaches of no harm where the case reports 20, and voltage broke too. The swing itself must follow, which needs the ratings of the whole zone.

**Test.** `test_a_zone_whose_far_end_was_raised_does_not_overshoot` in `tests/control/test_changed_devices.py`, an expected failure.
