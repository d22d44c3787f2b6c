# SIGTERM left the last minutes out of the accounts

**Found** by the outside check of 0a5b6a60 (records/bought-kwh-forgotten, month-accounts-never-written and others), when run against the mends.

**Cause.** A closing verdict had kept control off for 92 s at 3,000 devices, so a grid process no longer gave one at SIGTERM. One that was not started again never booked its last minutes.

**Fix.** It audits for up to 5 s of processor time. Sealing may be cut short anywhere, and the next start does the rest.
Not chosen: a limit on the wall clock, which makes the result depend on the machine's load; and a sealer that outlives the process, under which a new edition could shelve the record.

**Cost.** A restart leaves inverters without commands for up to that much longer.

**Test.** `tests/endless/test_real_processes.py` and `test_cpu_limit.py`.
