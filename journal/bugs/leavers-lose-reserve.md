# New tables took a reserve or a band off the devices that they moved

**Found** by a tester, in an upgrade: after `prepare` had exited with 0, an acknowledged reserve was in force on 12 of 24 devices, and the others discharged below it.

**Cause.** `ask_to_leave` refused for a reserve or a band only if the whole zone vanished.

**Fix.** It refuses for every standing order of the zone, as it did for a pause. The cost is that the operator must resume the order, and give it again in both zones.

**Test.** `tests/orders/test_parted_zones.py`.
