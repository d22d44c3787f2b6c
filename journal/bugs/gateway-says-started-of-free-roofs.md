# The gateway said started of a limit that the PV systems could no longer follow

**Found by** a tester.

**How it showed.** Default boxes had spent their writes by the twelfth control. No PV system followed it, and the server was told started.

**Cause.** Whether devices follow a limit was asked only when it was ordered, up to twelve controls ahead.

**Fix.** A limit that was ordered ahead is repeated once it is in force, and started waits for that answer. That costs one more round of the zone for each control.

**Test.** `gateway/test_following.py::test_a_control_that_was_ordered_ahead_has_started_only_if_pv_systems_follow_it_by_then`.
