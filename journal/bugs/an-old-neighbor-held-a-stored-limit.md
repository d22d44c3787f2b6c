# A neighbor of an earlier release held a stored limit in place

**Found by** a tester: `limit_sticks_in_mixed_zone`. During a rolling upgrade, a box restarted under a standing limit. After the resume its roof stayed at that limit until the last box was upgraded.

**Cause.** A start raises `WMax` only once no neighbor has other orders than its own. An earlier release keeps a spent order that this one drops, so that never came about.

**Fix.** For this purpose, a neighbor that has answered 20 exchanges, while neither digest changed, has nothing more to give. Silent neighbors count against it as before. And a start needs nobody's word to go back up to a value that it has seen itself.

To let those that agree outvote it would fail for the first box that is upgraded. What a box does about a pause that it may have lost is unchanged.

**Tests.** `tests/facts/test_exhausted_poll.py`, and `test_a_limit_that_this_start_has_stored_ends_though_no_neighbor_has_told_its_orders` in `tests/agent/test_power_cap.py`.

**Measured** once on five real boxes: the roof rose between 45 and 90 s after the resume.
