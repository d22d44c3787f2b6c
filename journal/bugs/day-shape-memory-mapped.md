# A memory-mapped shape was read as stray memory

**How it showed.** The profile differed from run to run.

**Cause.** OpenDSS does not hand back a mapped shape's values.

**Fix.** MemoryMapping is not passed on.

**Test.** `test_the_day_is_that_of_opendss` in `tests/opendss/test_days.py`.
