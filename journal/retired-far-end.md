# Nobody holds a far end whose devices are all retired (open)

**Found by** a review of generated retirements. With 18 to 24 of a street's 30 roofs retired, its far end stays under the band while the rest have capacity left.

**Cause.** A retired controller passes frames on, but its reading makes no claim. Guardians stand in for a neighbor only.

**Not tried.** Letting retired controllers claim should mend it, as opted-out ones do. But retirement is also how an operator silences a bad sensor, and a retired device's frame has no room for its voltage. A cut to 0 keeps the reading.

**Test.** `test_a_far_end_whose_devices_are_all_retired_is_held` in `tests/control/test_changed_devices.py`, an expected failure.
