# A retired roof was said to be held by an export limit

**Found** by a tester, in the control room: "An export limit holds it to at most 40% of its rated power. It is not enrolled". A retired roof keeps to no limit.

**Cause.** The new `limit` in a device's status was given for every device that has a record.

**Fix.** Only an enrolled device has it.

**Test.** The end of `test_a_transferred_device_is_paused_and_limited_with_its_present_zone` in `tests/web/test_room_truths.py`.
