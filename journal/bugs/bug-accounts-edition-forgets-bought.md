# A new edition forgot what control had taken from a job

**Found** by a tester. After a kill, or once the old ticks were removed, 0.0000 kWh were booked for 0.1235.

**Cause.** The last record was found by a piece of detail that ended at just the new one's first tick.

**Fix.** It is the latest that began earlier. Its findings are read by name, from all of its regions.

**Test.** `tests/endless/test_seams.py`.
