# The standing page dated its readings by the end of a slow round

**Found** by a tester. Beside 960 silent boxes, a dead zone showed as live and ok for 24 s.

**Cause.** A round takes 2 s for each 96 silent machines, and its first answers were stamped with its end.

**Fix.** Readings are as old as the start of their round. With so many silent machines the page stays stale, which is true.

**Test.** `web/test_fleet_blind_spots.py::test_readings_are_as_old_as_the_round_that_gathered_them`.
