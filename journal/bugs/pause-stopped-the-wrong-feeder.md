# After a transfer, the control room paused the wrong feeder

**Found** by outside testing, as fault 3 of the pages. A search for a device that a switch had moved to F02 chose F01, and `Pause` then stopped F01.

**Cause.** The search took the zone from the tables, and a device's status did not say in which zone it now is.

**Fix.** The status has `present_zone`. The page chooses only the zone that the device has named since it was picked, and follows it until the user chooses another. A device that does not answer chooses none, since the tables are the very thing that may be wrong.

**Test.** `test_a_transferred_device_is_paused_and_limited_with_its_present_zone` in `tests/web/test_room_truths.py`.
