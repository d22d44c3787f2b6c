# Reserve on a held bus, among many groups

**Seen.** A group spent its reserve on a source's own bus, and was "short of capacity". Beside fewer than ten other short groups it broke the promise.

**Cause.** To save time, only the ten worst groups that are at their limit are examined, and the rest are taken to be short.

**Fix.** Up to ten more are examined if a bus of theirs is held against the whole fleet.

**Test.** `test_reserve_on_a_held_bus_is_not_lost_among_many_groups_that_are_short`.
