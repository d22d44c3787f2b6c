# A replaced inverter inherited what was true of the old one

**Found** by a tester's reading, and then on the bench: `only_client`, `no_backup` and the spent writes.

**Cause.** None of them named an inverter.

**Fix.** The two settings take a serial number. While one is `true`, the probe refuses a battery other than the last that was probed. A probe of another unit begins with no spent writes.

**Test.** `tests/agent/test_stated_settings.py`.
