# A spill outlasts the roofs that needed it (open)

**Found by** the outside check of 0a5b6a60, `rule/retirements-leave-needless-spill`. With 12 of 20 devices retired or cut to 0.1, the rest spill up to half of their sun for no bus. The retirement now passes, for a reason that is not traced. The cut still fails.

**Cause,** by reading: the commissioned swing still counts those roofs, so the spill seems needed and its lease is renewed.

**Tried, and dropped.** A lane with 0.003 pu of room did not renew the lease. The zone still spilled 52% after 30 s.

**Test.** `test_a_spill_ends_once_most_roofs_are_cut` in `tests/control/test_changed_devices.py`, an expected failure.
