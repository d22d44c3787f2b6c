# A replacement inherited what was vouched for or learned of the old inverter

**Found** by a tester's reading, and then on the bench. `only_client = true` and `no_backup = true` held for a replacement with no serial number. A replaced roof kept the old one's export limit.

**Cause.** Only a unit with a serial number counted as a replacement. What the driver learns of a job, a sun, trims and limits belonged to its start, and not to a unit.

**Fix.** The probe refuses `true` for any unit that does not name itself as the last one did. One without a serial number is vouched for by its whole identity. Another unit begins with nothing learned.

**Impossible.** Two units of one model and firmware with no serial numbers show the same registers.

**Test.** `tests/agent/test_stated_settings.py` and `test_owners.py`.
