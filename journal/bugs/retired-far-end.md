# Nobody held a far end whose devices were all retired

**Found by** a review of generated retirements. With 18 to 24 of a street's 30 roofs retired, its far end stayed under the band while the rest had capacity left.

**Cause.** A retired controller passes frames on, but its reading made no claim. Guardians stand in for a neighbor only.

**Fix.** A retired controller that still reads the grid claims for low buses, if all its neighbors have said that they are retired too. A retirement is now always announced for 3 s, so that they know in time.

**Not taken.** Letting every retired controller claim. Retirement is also how an operator silences a bad sensor, and that still works wherever one neighbor is enrolled. No retired reading can spill sun.

**Left.** A box that no longer reads its inverter cannot do this.

**Test.** `test_a_far_end_whose_devices_are_all_retired_is_held` in `tests/control/test_changed_devices.py`.
